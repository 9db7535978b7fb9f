/** The forced exit of a link's funds to the wallet's base address, which needs no operator. */

import { parseLink } from "tovana";
import { useAction, useQuery } from "../components/hooks";
import { Details } from "../components/lists";
import { ErrorNotice, Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { replaceRoute } from "../state/router";
import { getSession, storeLinkExit } from "../state/session";
import { formatAmount } from "../text/format";
import { text } from "../text/language";

export function LinkExitScreen({ link, back }: { link: string; back: () => void }) {
  const { wallet, payments } = getSession();
  const [labels, action] = [text.value, useAction()];
  const { value: quote, error } = useQuery((signal) =>
    wallet.quoteLinkExit(link, wallet.baseAddress, { signal }),
  );
  const startExit = async (amount: bigint) => {
    const exit = { link, amount: amount.toString() };
    await storeLinkExit(link, exit);
    replaceRoute(`/payment/${payments.followLinkExit(exit)}`);
  };
  return (
    <Screen title={labels.exit} back={back}>
      <p>{labels.exitIntroduction}</p>
      <ErrorNotice error={error ?? action.error} />
      {!quote && error === undefined && <Spinner />}
      {quote && (
        <>
          <Details
            rows={[
              [labels.to, labels.ownBaseAddress],
              [labels.linkAmount, formatAmount(parseLink(link).amount)],
              [labels.fee, formatAmount(parseLink(link).amount - quote.amount)],
              [labels.youReceive, formatAmount(quote.amount)],
            ]}
          />
          <button
            aria-busy={action.isBusy}
            onClick={() => action.run(() => startExit(quote.amount))}
          >
            {labels.confirm.exit}
          </button>
        </>
      )}
    </Screen>
  );
}
