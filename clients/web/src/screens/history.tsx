import { useSignal } from "@preact/signals";
import { ArrowDown, ArrowUp } from "lucide-preact";
import type { StatementEntry, StoredOperation } from "tovana";
import { useQuery } from "../components/hooks";
import { Details, Item } from "../components/lists";
import { Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { DownloadButton } from "../components/sharing";
import { findContactName, formatParty } from "../state/contacts";
import { LISTED_OPERATION_COUNT, sumAmounts } from "../state/payments";
import { getSession } from "../state/session";
import { InputError } from "../text/errors";
import { formatAmount, formatTime } from "../text/format";
import { text } from "../text/language";
import { convertStatement } from "../text/spreadsheet";

const PAGE_LENGTH = 50;

interface HistoryItem {
  title: string;
  note: string;
  change: bigint;
  timeMs: number;
  /** A route. */
  target: string;
}

export function HistoryScreen() {
  const { wallet } = getSession();
  const limit = useSignal(PAGE_LENGTH);
  return (
    <Screen title={text.value.history}>
      <EntryList limit={limit.value} onShowMore={() => (limit.value += PAGE_LENGTH)} />
      <DownloadButton
        label={text.value.saveStatement}
        fileName="statement.csv"
        read={() =>
          wallet.client.exportStatement({ account: wallet.address }).then(convertStatement)
        }
      />
      <p class="muted">{text.value.historyTrust}</p>
    </Screen>
  );
}

export function EntryList({ limit, onShowMore }: { limit: number; onShowMore?: () => void }) {
  const { wallet, account } = getSession();
  const operations = useQuery(() => wallet.listOperations({ limit: LISTED_OPERATION_COUNT })).value;
  if (!account.history.value && account.status.value !== "unavailable") return <Spinner />;
  const items = listItems(operations ?? [], limit + 1);
  if (items.length === 0)
    return account.history.value ? <p class="muted">{text.value.noHistory}</p> : null;
  return (
    <>
      <ul>
        {items.slice(0, limit).map(({ title, note, change, timeMs, target }) => (
          <Item
            key={target}
            icon={change > 0n ? ArrowDown : ArrowUp}
            title={title}
            subtitle={note || formatTime(timeMs)}
            value={<b class={change > 0n ? "credit" : ""}>{formatAmount(change, true)}</b>}
            target={target}
          />
        ))}
      </ul>
      {onShowMore && items.length > limit && (
        <button class="secondary" onClick={onShowMore}>
          {text.value.showMore}
        </button>
      )}
    </>
  );
}

export function EntryScreen({ cursor }: { cursor: string }) {
  const entry = listEntries().find((it) => it.cursor.toString() === cursor);
  if (!entry) return <HistoryScreen />;
  const [{ title, note, change, fee, party }, labels] = [describeEntry(entry), text.value];
  return (
    <Screen title={labels.entryDetails} back="/history">
      <p class="figure">{formatAmount(change, true)}</p>
      <p class="centered">
        <bdi>{party ? (change > 0n ? labels.fromParty : labels.toParty)(title) : title}</bdi>
      </p>
      <Details
        rows={[
          [labels.time, formatTime(entry.timestampMs)],
          [labels.address, party ?? entry.destination],
          [labels.note, note],
          [labels.includedFee, fee > 0n && formatAmount(fee)],
          [labels.balanceAfter, formatAmount(entry.balance)],
          [labels.transaction, entry.txid],
        ]}
      />
      {party && <PartyButtons address={party} />}
      {entry.operationId && <ReceiptButton operationId={entry.operationId} />}
    </Screen>
  );
}

export function ReceiptButton({ operationId }: { operationId: string }) {
  const readReceipt = async () => {
    const receipt = await getSession().wallet.client.getReceipt(operationId);
    if (receipt === undefined) throw new InputError("noReceipt");
    return receipt;
  };
  return (
    <DownloadButton
      label={text.value.saveReceipt}
      fileName={`receipt-${operationId.slice(0, 8)}.json`}
      read={readReceipt}
    />
  );
}

function PartyButtons({ address }: { address: string }) {
  return findContactName(address) === undefined ? (
    <a class="button secondary" href={`#/contacts/${address}`}>
      {text.value.addContact}
    </a>
  ) : (
    <a class="button secondary" href={`#/send/${address}`}>
      {text.value.sendMoney}
    </a>
  );
}

/**
 * Lists the newest `limit` items, newest first. A statement has no base payments, and no exits while
 * the operators are gone, so this phone's stored payments complete it.
 */
function listItems(operations: StoredOperation[], limit: number): HistoryItem[] {
  const entries = listEntries();
  const items: HistoryItem[] = entries.slice(-limit).map((entry) => ({
    ...describeEntry(entry),
    timeMs: entry.timestampMs,
    target: `/entry/${entry.cursor}`,
  }));
  const nonces = new Set(entries.filter((it) => it.debit > 0n).map((it) => it.nonce));
  for (const operation of operations) {
    const { kind, rows, createdMs, idempotencyKey } = operation;
    if (kind === "transfer" || kind === "deposit") continue;
    const unlisted = rows.filter(
      (it) =>
        it.state === "paid" &&
        (kind === "base_payment" || (it.nonce !== null && !nonces.has(it.nonce))),
    );
    if (unlisted.length === 0) continue;
    items.splice(items.findLastIndex((it) => it.timeMs <= createdMs) + 1, 0, {
      title: text.value.paymentKinds[kind],
      note: "",
      change: -sumAmounts({ ...operation, rows: unlisted }),
      timeMs: createdMs,
      target: `/payment/${idempotencyKey}`,
    });
  }
  return items.slice(-limit).reverse();
}

/** Omits the entries that change no balance. */
function listEntries(): StatementEntry[] {
  return (
    getSession().account.history.value?.entries.filter(
      (it) => it.credit + it.debit + it.fee > 0n,
    ) ?? []
  );
}

/** A link's account pays once, so it is no `party` whom the user could pay. */
function describeEntry(entry: StatementEntry): {
  title: string;
  note: string;
  change: bigint;
  fee: bigint;
  party?: string;
} {
  const { kind, counterparty, reference, credit, debit, fee } = entry;
  const labels = text.value;
  const change = credit - debit - fee;
  if (kind !== "transfer" || counterparty === null) {
    return { title: labels.entryKinds[kind] ?? labels.otherEntry, note: reference, change, fee };
  }
  if (counterparty === entry.account) return { title: labels.ownTransfer, note: "", change, fee };
  const linkTitles: [RegExp, string][] = [
    [/^collects a payment link$/, labels.linkCollectedEntry],
    [/^cancels a payment link [0-9a-f]{16}$/, labels.linkCancelledEntry],
  ];
  const linkAmount = getSession().account.history.value?.linkAmounts?.[entry.operationId ?? ""];
  // As on the review, the fee of a link includes that of its collection.
  if (linkAmount) return { title: labels.link, note: "", change, fee: -change - linkAmount };
  const linkTitle = change > 0n && linkTitles.find(([pattern]) => pattern.test(reference))?.[1];
  if (linkTitle) return { title: linkTitle, note: "", change, fee };
  return { title: formatParty(counterparty), note: reference, change, fee, party: counterparty };
}
