import { Link } from "lucide-preact";
import { useRef } from "preact/hooks";
import { formatLinkUrl, type LinkStatus } from "tovana";
import { AmountField } from "../components/form";
import { useQuery } from "../components/hooks";
import { Item } from "../components/lists";
import { ErrorNotice, Spinner } from "../components/notices";
import { PaymentForm } from "../components/review";
import { Screen } from "../components/screen";
import { getSession } from "../state/session";
import { formatAmount, parseAmount } from "../text/format";
import { text } from "../text/language";
import { canChange } from "./link";
import { formatAvailable } from "./send";

export function LinksScreen() {
  const { wallet } = getSession();
  const listed = useRef<LinkStatus[] | undefined>(undefined);
  // Listing reads the whole history, so later reads ask only for the links that can change.
  const readLinks = async (signal: AbortSignal) => {
    const refresh = async (it: LinkStatus) =>
      canChange(it) ? wallet.readLink(it.link, { signal }) : it;
    const reading = listed.current
      ? Promise.all(listed.current.map(refresh))
      : wallet.listLinks({ signal });
    return (listed.current = await reading);
  };
  const { value: links, error } = useQuery(readLinks, (links) => links.some(canChange));
  const labels = text.value;
  return (
    <Screen title={labels.paymentLinks}>
      <p>{labels.linkIntroduction}</p>
      <a class="button" href="#/new-link">
        {labels.sendLink}
      </a>
      <h2>{labels.ownLinks}</h2>
      <ErrorNotice error={error} />
      {!links && error === undefined && <Spinner />}
      {links?.length === 0 && <p class="muted">{labels.noLinks}</p>}
      <ul>
        {links?.map(({ link, address, amount, state }) => (
          <Item
            key={address}
            icon={Link}
            title={formatAmount(amount)}
            subtitle={labels.linkStates[state]}
            target={formatLinkUrl(link, "").slice(1)}
          />
        ))}
      </ul>
    </Screen>
  );
}

export function NewLinkScreen() {
  return (
    <PaymentForm
      title={text.value.sendLink}
      buildRequest={(getField) => ({ kind: "link", amount: parseAmount(getField("amount")) })}
    >
      <p>{text.value.linkIntroduction}</p>
      <AmountField hint={formatAvailable()} />
    </PaymentForm>
  );
}
