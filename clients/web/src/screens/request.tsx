import { useSignal } from "@preact/signals";
import { Check } from "lucide-preact";
import type { PaymentRequest } from "tovana";
import { AmountField, Form, type GetField, getReference, ReferenceField } from "../components/form";
import { useQuery } from "../components/hooks";
import { Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { SharedCode } from "../components/sharing";
import { formatParty } from "../state/contacts";
import { getWalletUrl } from "../state/router";
import { getSession } from "../state/session";
import { formatAmount, parseAmount } from "../text/format";
import { text } from "../text/language";

export function RequestScreen() {
  const { wallet } = getSession();
  const [labels, request] = [text.value, useSignal<PaymentRequest | undefined>(undefined)];
  const create = (getField: GetField) => {
    request.value = wallet.createPaymentRequest({
      amount: parseAmount(getField("amount")),
      reference: getReference(getField),
    });
  };
  if (request.value)
    return <OpenRequestScreen request={request.value} back={() => (request.value = undefined)} />;
  return (
    <Screen title={labels.requestMoney}>
      <Form submitLabel={labels.createRequest} onSubmit={create}>
        <AmountField />
        <ReferenceField />
      </Form>
      <h2>{labels.ownAddress}</h2>
      <p class="muted">{labels.ownAddressHint}</p>
      <SharedCode code={wallet.address} url={`${getWalletUrl()}#${wallet.address}`} />
    </Screen>
  );
}

function OpenRequestScreen({
  request: { uri, amount, reference },
  back,
}: {
  request: PaymentRequest;
  back: () => void;
}) {
  const { wallet, account } = getSession();
  const labels = text.value;
  // A search reads the whole history, so it runs only after the balance has changed.
  const searchedBalance = useSignal(account.proved.value?.balance);
  const findPayment = async (signal: AbortSignal) => {
    if (account.proved.value?.balance === searchedBalance.value) return null;
    return wallet.client.findRequestPayment(uri, { signal });
  };
  const payment = useQuery(findPayment, (found) => !found).value;
  if (payment) {
    return (
      <Screen title={labels.received}>
        <span class="badge large paid">
          <Check />
        </span>
        <p class="figure">{formatAmount(payment.amount)}</p>
        <p class="centered">
          <bdi>{labels.fromParty(formatParty(payment.sender))}</bdi>
        </p>
        <a class="button" href="#/">
          {labels.done}
        </a>
      </Screen>
    );
  }
  return (
    <Screen title={labels.ownRequest} back={back}>
      <p class="figure">{formatAmount(amount ?? 0n)}</p>
      {reference && (
        <p class="centered">
          <bdi>{reference}</bdi>
        </p>
      )}
      <SharedCode code={uri} url={`${getWalletUrl()}#${uri}`} />
      <Spinner label={labels.waitingForPayment} />
    </Screen>
  );
}
