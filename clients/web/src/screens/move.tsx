/** Replaces a key that someone else may have, and moves its funds. */

import { useSignal } from "@preact/signals";
import { Check } from "lucide-preact";
import { useMemo } from "preact/hooks";
import { generateMnemonic } from "tovana";
import { useAction, useQuery } from "../components/hooks";
import { Details } from "../components/lists";
import { ErrorNotice, Notice, Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { BackupSteps } from "../components/words";
import { moveRemainder, readRemainder } from "../state/move";
import { replaceRoute } from "../state/router";
import { getSession, replaceKey } from "../state/session";
import { formatAmount } from "../text/format";
import { text } from "../text/language";

export function NewKeyScreen() {
  const [labels, mnemonic] = [text.value, useMemo(generateMnemonic, [])];
  if (getSession().payments.hasOpenPayment()) {
    return (
      <Screen title={labels.newKey} back="/settings">
        <Notice>{labels.finishPaymentsFirst}</Notice>
      </Screen>
    );
  }
  const switchKey = async () => {
    await replaceKey(mnemonic);
    replaceRoute("/move");
  };
  return (
    <BackupSteps
      title={labels.newKey}
      introduction={<p>{labels.newKeyIntroduction}</p>}
      mnemonic={mnemonic}
      onVerified={switchKey}
    />
  );
}

export function MoveScreen() {
  const [labels, action, isMoved] = [text.value, useAction(), useSignal(false)];
  const { value: remainder, error } = useQuery(() => readRemainder(true));
  const move = async () => {
    await moveRemainder();
    isMoved.value = true;
  };
  if (isMoved.value) {
    return (
      <Screen title={labels.moved}>
        <span class="badge large paid">
          <Check />
        </span>
        <p>{labels.movedHint}</p>
        <a class="button" href="#/">
          {labels.done}
        </a>
      </Screen>
    );
  }
  return (
    <Screen title={labels.moveTitle}>
      {remainder ? (
        <>
          <p class="figure">{formatAmount(remainder.amount)}</p>
          <Details
            rows={[
              [labels.fee, formatAmount(remainder.fee)],
              [labels.linksToCancel, remainder.linkCount > 0 && remainder.linkCount.toString()],
            ]}
          />
          <ErrorNotice error={action.error} />
          <button aria-busy={action.isBusy} onClick={() => action.run(move)}>
            {labels.moveEverything}
          </button>
          {action.isBusy && <p class="muted">{labels.keepOpen}</p>}
        </>
      ) : error === undefined ? (
        <Spinner />
      ) : (
        <ErrorNotice error={error} />
      )}
    </Screen>
  );
}
