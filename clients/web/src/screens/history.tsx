import { useSignal } from "@preact/signals";
import { ArrowDown, ArrowUp } from "lucide-preact";
import type { StatementEntry } from "tovana";
import { Details, Item } from "../components/lists";
import { Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { DownloadButton } from "../components/sharing";
import { findContactName, formatParty } from "../state/contacts";
import { findLinkAmount } from "../state/payments";
import { getSession } from "../state/session";
import { InputError } from "../text/errors";
import { formatAmount, formatTime } from "../text/format";
import { text } from "../text/language";

const PAGE_LENGTH = 50;

export function HistoryScreen() {
  const { wallet } = getSession();
  const limit = useSignal(PAGE_LENGTH);
  return (
    <Screen title={text.value.history}>
      <EntryList limit={limit.value} />
      {listEntries().length > limit.value && (
        <button class="secondary" onClick={() => (limit.value += PAGE_LENGTH)}>
          {text.value.showMore}
        </button>
      )}
      <DownloadButton
        label={text.value.saveStatement}
        fileName="statement.csv"
        read={() => wallet.client.exportStatement({ account: wallet.address })}
      />
      <p class="muted">{text.value.historyTrust}</p>
    </Screen>
  );
}

export function EntryList({ limit }: { limit: number }) {
  const { history, status } = getSession().account;
  if (!history.value) return status.value === "unavailable" ? null : <Spinner />;
  const entries = listEntries().slice(-limit).reverse();
  if (entries.length === 0) return <p class="muted">{text.value.noHistory}</p>;
  return (
    <ul>
      {entries.map((entry) => {
        const { title, note, change } = describeEntry(entry);
        const value = <b class={change > 0n ? "credit" : ""}>{formatAmount(change, true)}</b>;
        return (
          <Item
            key={entry.cursor}
            icon={change > 0n ? ArrowDown : ArrowUp}
            title={title}
            subtitle={note || formatTime(entry.timestampMs)}
            value={value}
            target={`/entry/${entry.cursor}`}
          />
        );
      })}
    </ul>
  );
}

export function EntryScreen({ cursor }: { cursor: string }) {
  const entry = listEntries().find((it) => it.cursor.toString() === cursor);
  if (!entry) return <HistoryScreen />;
  const [{ title, note, change, party }, labels] = [describeEntry(entry), text.value];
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
          [labels.includedFee, entry.fee > 0n && formatAmount(entry.fee)],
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
  party?: string;
} {
  const { kind, counterparty, reference, credit, debit, fee } = entry;
  const labels = text.value;
  const change = credit - debit - fee;
  if (kind !== "transfer" || counterparty === null) {
    return { title: labels.entryKinds[kind] ?? labels.otherEntry, note: reference, change };
  }
  if (counterparty === entry.account) return { title: labels.ownTransfer, note: "", change };
  const linkTitles: [RegExp, string][] = [
    [/^collects a payment link$/, labels.linkCollectedEntry],
    [/^cancels a payment link [0-9a-f]{16}$/, labels.linkCancelledEntry],
  ];
  const linkTitle =
    change > 0n
      ? linkTitles.find(([pattern]) => pattern.test(reference))?.[1]
      : findLinkAmount(reference) && labels.link;
  if (linkTitle) return { title: linkTitle, note: "", change };
  return { title: formatParty(counterparty), note: reference, change, party: counterparty };
}
