/** The three payments to a base address: a withdrawal, a forced exit, and one from base coins. */

import { useSignal } from "@preact/signals";
import type { Request } from "tovana";
import { AmountField, Checkbox, Field, type GetField } from "../components/form";
import { PaymentForm } from "../components/review";
import { getSession } from "../state/session";
import { InputError } from "../text/errors";
import { parseAmount } from "../text/format";
import { text } from "../text/language";
import { BaseCoins } from "./deposit";
import { OpenLinksNotice } from "./open-links";
import { formatAvailable } from "./send";

export function WithdrawScreen({ kind }: { kind: "withdrawal" | "exit" | "base_payment" }) {
  const [labels, isWhole] = [text.value, useSignal(false)];
  const spendsCoins = kind === "base_payment";
  const buildRequest = (getField: GetField): Request => {
    const destination = getField("destination").trim();
    if (spendsCoins && !destination) throw new InputError("missingAddress");
    const amount = isWhole.value ? "all" : parseAmount(getField("amount"));
    return { kind, rows: [{ payee: destination || getSession().wallet.baseAddress, amount }] };
  };
  const [title, introduction] = {
    withdrawal: [labels.withdraw, labels.withdrawIntroduction] as const,
    exit: [labels.exit, labels.exitIntroduction] as const,
    base_payment: [labels.sendBaseCoins, ""] as const,
  }[kind];
  return (
    <PaymentForm title={title} buildRequest={buildRequest}>
      {spendsCoins ? <BaseCoins /> : <p>{introduction}</p>}
      <AmountField disabled={isWhole.value} hint={spendsCoins ? undefined : formatAvailable()} />
      <Checkbox
        name="all"
        label={labels.everything}
        onChange={(isChecked) => (isWhole.value = isChecked)}
      />
      {isWhole.value && !spendsCoins && <OpenLinksNotice />}
      <Field
        name="destination"
        kind="code"
        label={labels.baseAddress}
        hint={spendsCoins ? undefined : labels.destinationHint}
      />
    </PaymentForm>
  );
}
