import { AmountField } from "../components/form";
import { useQuery } from "../components/hooks";
import { Details } from "../components/lists";
import { ErrorNotice, Spinner } from "../components/notices";
import { PaymentForm } from "../components/review";
import { SharedCode } from "../components/sharing";
import { getSession } from "../state/session";
import { formatAmount, parseAmount } from "../text/format";
import { text } from "../text/language";

export function DepositScreen() {
  const labels = text.value;
  const header = (
    <>
      <h2>{labels.depositReceiveStep}</h2>
      <p>{labels.baseAddressHint}</p>
      <SharedCode code={getSession().wallet.baseAddress} />
      <h2>{labels.depositMoveStep}</h2>
    </>
  );
  const footer = (
    <a class="button plain" href="#/base-payment">
      {labels.sendBaseCoins}
    </a>
  );
  return (
    <PaymentForm
      title={labels.deposit}
      header={header}
      footer={footer}
      buildRequest={(getField) => ({ kind: "deposit", amount: parseAmount(getField("amount")) })}
    >
      <BaseCoins />
      <AmountField />
    </PaymentForm>
  );
}

export function BaseCoins() {
  const { value: coins, error } = useQuery(
    (signal) => getSession().wallet.getBaseBalance({ signal }),
    () => true,
  );
  const labels = text.value;
  if (!coins) return error === undefined ? <Spinner /> : <ErrorNotice error={error} />;
  return (
    <div class="field">
      <Details
        rows={[
          [labels.baseCoins, formatAmount(coins.confirmed)],
          [labels.unconfirmedCoins, coins.unconfirmed > 0n && formatAmount(coins.unconfirmed)],
        ]}
      />
      <small>{labels.baseCoinsTrust}</small>
    </div>
  );
}
