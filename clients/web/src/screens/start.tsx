/** The screens before the wallet is unlocked. They need no WebAssembly until they are submitted. */

import { useSignal } from "@preact/signals";
import { deriveAddress, loadModule, normalizeMnemonic } from "tovana";
import { Checkbox, Field, Form, type GetField } from "../components/form";
import { LanguageSelect } from "../components/language-select";
import { Screen } from "../components/screen";
import { findStoredAddress, hasUnrecoverableSecrets, MIN_PASSWORD_LENGTH } from "../state/keystore";
import { isRequest, replaceRoute, route } from "../state/router";
import { createWallet, unlockWallet } from "../state/session";
import { InputError, parseInput } from "../text/errors";
import { text } from "../text/language";

export function WelcomeScreen() {
  const labels = text.value;
  return (
    <Screen title="Tovana" back={false} action={<LanguageSelect />}>
      <img class="logo" src="icon.svg" alt="" />
      <p class="headline">{labels.tagline}</p>
      <p class="muted centered">
        {isRequest(route.value) ? labels.requestNeedsWallet : labels.welcome}
      </p>
      <a class="button" href="#/create">
        {labels.createWallet}
      </a>
      <a class="button secondary" href="#/restore">
        {labels.restoreWallet}
      </a>
    </Screen>
  );
}

/** With `keepsRoute`, the screen of a link continues afterwards. */
export function CreateScreen({ back, keepsRoute }: { back?: () => void; keepsRoute?: boolean }) {
  const create = async (getField: GetField) => {
    await createWallet(getNewPassword(getField));
    if (!keepsRoute) replaceRoute("/");
  };
  return (
    <Screen title={text.value.createWallet} back={back}>
      <p>{text.value.passwordIntroduction}</p>
      <Form submitLabel={text.value.createWallet} onSubmit={create}>
        <NewPasswordFields />
      </Form>
    </Screen>
  );
}

export function RestoreScreen() {
  /** What the restore would remove from this phone. */
  const loss = useSignal<"otherWallet" | "oldKeys" | undefined>(undefined);
  const restore = async (getField: GetField) => {
    await loadModule();
    const mnemonic = parseInput("invalidWords", () => normalizeMnemonic(getField("words")));
    const [password, replacedAddress] = [getNewPassword(getField), await findStoredAddress()];
    if (replacedAddress === undefined) loss.value = undefined;
    else if (replacedAddress !== deriveAddress(mnemonic)) loss.value = "otherWallet";
    else loss.value = (await hasUnrecoverableSecrets(mnemonic)) ? "oldKeys" : undefined;
    if (loss.value && !getField(loss.value)) throw new InputError(loss.value);
    await createWallet(password, { mnemonic, replacedAddress });
    replaceRoute("/");
  };
  return (
    <Screen title={text.value.restoreWallet}>
      <Form submitLabel={text.value.restore} onSubmit={restore}>
        <Field
          name="words"
          kind="words"
          label={text.value.recoveryWords}
          hint={text.value.restoreHint}
        />
        <NewPasswordFields />
        {loss.value && (
          <Checkbox key={loss.value} name={loss.value} label={text.value.confirmLoss[loss.value]} />
        )}
      </Form>
    </Screen>
  );
}

export function UnlockScreen() {
  return (
    <Screen title="Tovana" back={false} action={<LanguageSelect />}>
      <img class="logo" src="icon.svg" alt="" />
      <p class="headline">{text.value.welcomeBack}</p>
      <Form
        submitLabel={text.value.unlock}
        onSubmit={(getField) => unlockWallet(getField("password"))}
      >
        <Field name="password" kind="current-password" label={text.value.password} />
      </Form>
      <a class="button plain" href="#/restore">
        {text.value.forgotPassword}
      </a>
    </Screen>
  );
}

function NewPasswordFields() {
  const labels = text.value;
  return (
    <>
      <Field
        name="password"
        kind="new-password"
        label={labels.newPassword}
        hint={labels.passwordHint}
      />
      <Field name="repeated" kind="new-password" label={labels.repeatPassword} />
    </>
  );
}

function getNewPassword(getField: GetField): string {
  const password = getField("password");
  if (password.length < MIN_PASSWORD_LENGTH) throw new InputError("shortPassword");
  if (password !== getField("repeated")) throw new InputError("passwordsDiffer");
  return password;
}
