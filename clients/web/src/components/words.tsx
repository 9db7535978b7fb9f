/** Shows a mnemonic after the password, and checks that the user has written it down. */

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import { unlockKeystore } from "../state/keystore";
import { InputError } from "../text/errors";
import { text } from "../text/language";
import { Field, Form, type GetField } from "./form";
import { Notice } from "./notices";
import { Screen } from "./screen";

const CHECKED_WORD_COUNT = 3;

interface BackupStepsProps {
  title: string;
  introduction: ComponentChildren;
  mnemonic: string;
  onVerified: () => Promise<void>;
}

export function BackupSteps({ title, introduction, mnemonic, onVerified }: BackupStepsProps) {
  const step = useSignal<"password" | "words" | "check">("password");
  const [words, labels] = [mnemonic.split(" "), text.value];
  const checkedIndexes = useMemo(() => {
    const groupLength = words.length / CHECKED_WORD_COUNT;
    return Array.from({ length: CHECKED_WORD_COUNT }, (_, group) =>
      Math.floor((group + Math.random()) * groupLength),
    );
  }, []);
  const checkPassword = async (getField: GetField) => {
    await unlockKeystore(getField("password"));
    step.value = "words";
  };
  const checkWords = async (getField: GetField) => {
    if (
      checkedIndexes.some(
        (index) => getField(`word-${index}`).trim().toLowerCase() !== words[index],
      )
    ) {
      throw new InputError("wrongWord");
    }
    await onVerified();
  };
  switch (step.value) {
    case "password":
      return (
        <Screen key="password" title={title} back="/settings">
          {introduction}
          <Form submitLabel={labels.continue} onSubmit={checkPassword}>
            <Field name="password" kind="current-password" label={labels.password} />
          </Form>
        </Screen>
      );
    case "words":
      return (
        <Screen key="words" title={labels.recoveryWords} back="/settings">
          <Notice>{labels.wordsWarning}</Notice>
          <ol class="words" lang="en" translate={false}>
            {words.map((word, index) => (
              <li key={index}>{word}</li>
            ))}
          </ol>
          <button onClick={() => (step.value = "check")}>{labels.wroteWords}</button>
        </Screen>
      );
    case "check":
      return (
        <Screen key="check" title={labels.checkWords} back={() => (step.value = "words")}>
          <Form submitLabel={labels.continue} onSubmit={checkWords}>
            {checkedIndexes.map((index) => (
              <Field
                key={index}
                name={`word-${index}`}
                kind="code"
                label={labels.wordNumber(index + 1)}
              />
            ))}
          </Form>
        </Screen>
      );
  }
}
