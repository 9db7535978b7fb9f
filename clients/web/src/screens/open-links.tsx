import { useQuery } from "../components/hooks";
import { Notice, Spinner } from "../components/notices";
import { getSession } from "../state/session";
import { formatAmount } from "../text/format";
import { text } from "../text/language";

/** A link's money is in an account of its own, so a withdrawal of the whole balance leaves it. */
export function OpenLinksNotice() {
  const labels = text.value;
  const { value: links, error } = useQuery((signal) => getSession().wallet.listLinks({ signal }));
  if (!links && error === undefined) return <Spinner label={labels.checkingLinks} />;
  const openLinks = links?.filter((link) => link.state === "open");
  if (openLinks?.length === 0) return null;
  const amount = openLinks?.reduce((sum, link) => sum + link.amount, 0n);
  return (
    <Notice>
      <p>
        {amount === undefined ? labels.linksNotChecked : labels.linksLeftOut(formatAmount(amount))}
      </p>
      <a href="#/links">{labels.ownLinks}</a>
    </Notice>
  );
}
