import {
  ArrowDown,
  ArrowUp,
  Check,
  Clock,
  KeyRound,
  Landmark,
  Link,
  Plus,
  ScanLine,
  Settings,
  ShieldAlert,
} from "lucide-preact";
import { formatLinkUrl } from "tovana";
import { useQuery } from "../components/hooks";
import { Item } from "../components/lists";
import { Notice } from "../components/notices";
import { Screen } from "../components/screen";
import type { ProvedBalance } from "../state/account";
import { listUnseenCollections } from "../state/collection";
import { readRemainder } from "../state/move";
import { getSession } from "../state/session";
import { formatAmount, formatTime } from "../text/format";
import { text } from "../text/language";
import { EntryList } from "./history";
import { describePayment } from "./payment";

const RECENT_ENTRY_COUNT = 5;
const POLL_INTERVAL_MS = 30_000;

export function HomeScreen() {
  const { secrets, payments } = getSession();
  const labels = text.value;
  const remainder = useQuery(
    () => readRemainder(false),
    () => secrets.retiredMnemonics.length > 0,
    POLL_INTERVAL_MS,
  ).value;
  const collections = useQuery(
    listUnseenCollections,
    () => !!getSession().secrets.collectingLinks?.length,
    POLL_INTERVAL_MS,
  ).value;
  const actions = [
    ["send", ArrowUp, labels.send],
    ["request", ArrowDown, labels.request],
    ["scan", ScanLine, labels.scan],
    ["links", Link, labels.links],
    ["deposit", Plus, labels.deposit],
    ["withdraw", Landmark, labels.withdraw],
  ] as const;
  const settings = (
    <a class="icon-button" href="#/settings" aria-label={labels.settings}>
      <Settings />
    </a>
  );
  return (
    <Screen title="Tovana" back={false} action={settings}>
      <Funds />
      <nav class="actions">
        {actions.map(([name, Icon, label]) => (
          <a key={name} href={`#/${name}`}>
            <Icon />
            {label}
          </a>
        ))}
      </nav>
      <ul class="tasks">
        {payments.payments.value
          .filter((it) => !it.isSeen)
          .map((payment) => {
            const { title, amount, status } = describePayment(payment);
            return (
              <Item
                key={payment.key}
                icon={payment.result?.state === "paid" ? Check : Clock}
                title={title}
                subtitle={status}
                value={<b>{amount}</b>}
                target={`/payment/${payment.key}`}
              />
            );
          })}
        {collections?.map(({ link, address, amount }) => (
          <Item
            key={address}
            icon={Link}
            title={labels.link}
            subtitle={labels.needsAttention}
            value={<b>{formatAmount(amount)}</b>}
            target={formatLinkUrl(link, "").slice(1)}
          />
        ))}
        {(secrets.isMovePending || !!remainder?.amount) && (
          <Item
            icon={KeyRound}
            title={labels.moveTitle}
            subtitle={labels.moveReminder}
            target="/move"
          />
        )}
        {!secrets.isBackedUp && (
          <Item
            icon={ShieldAlert}
            title={labels.backup}
            subtitle={labels.backupReminder}
            target="/backup"
          />
        )}
      </ul>
      <div class="section-heading">
        <h2>{labels.history}</h2>
        <a href="#/history">{labels.seeAll}</a>
      </div>
      <EntryList limit={RECENT_ENTRY_COUNT} />
    </Screen>
  );
}

/** Without the base coins, a withdrawal to the wallet's own address would seem to have vanished. */
function Funds() {
  const { wallet, account } = getSession();
  const readCoins = (signal: AbortSignal) => wallet.getBaseBalance({ signal });
  const amount = useQuery(readCoins, () => true, POLL_INTERVAL_MS).value?.confirmed;
  const showsCoins = !!amount && account.status.value !== "checking";
  // An exit may have turned the last verified balance into these coins.
  const isDoubtful = showsCoins && account.status.value !== "current";
  return (
    <>
      <Balance proved={isDoubtful ? undefined : account.proved.value} />
      {showsCoins && (
        <a class="button plain" href="#/deposit">
          {text.value.hasBaseCoins(formatAmount(amount))}
        </a>
      )}
    </>
  );
}

function Balance({ proved }: { proved: ProvedBalance | undefined }) {
  const { status } = getSession().account;
  const labels = text.value;
  const isCurrent = status.value === "current";
  const lastCheck = proved ? labels.lastVerified(formatTime(proved.timeMs)) : labels.notVerified;
  return (
    <>
      <section class="balance" aria-label={labels.balance}>
        <span>{labels.balance}</span>
        <p class="figure" aria-live="polite">
          {proved ? formatAmount(proved.balance) : "—"}
        </p>
        <small>
          {isCurrent ? (
            <>
              <Check /> {labels.verified}
            </>
          ) : (
            lastCheck
          )}
        </small>
      </section>
      {status.value === "unavailable" && (
        <Notice>
          <p>{labels.balanceUnavailable}</p>
          <a href="#/exit">{labels.exit}</a>
        </Notice>
      )}
    </>
  );
}
