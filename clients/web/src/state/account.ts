/** The balance and the history, which follow the ledger while the page is visible. */

import { signal } from "@preact/signals";
import { type Account, type StatementEntry, TovanaError, type Wallet } from "tovana";
import { saveClientCache } from "./network";
import { loadValue, saveValue } from "./storage";
import { waitForWakeup } from "./wakeup";

const POLL_INTERVAL_MS = 4_000;
/** A proof can be one block older than a receipt, so the read after a payment is repeated soon. */
const SECOND_READ_DELAY_MS = 500;
const PROOF_TIMEOUT_MS = 10_000;
/** A transfer that funds a link has this reference, but so may any other. */
const LINK_REFERENCE = "payment link of ";
const CONCURRENT_READ_COUNT = 16;

export interface ProvedBalance {
  balance: bigint;
  timeMs: number;
}

interface History {
  /** Oldest first. */
  entries: StatementEntry[];
  nextCursor: bigint;
  /** By operation identifier: the amount of the link that a transfer has funded, or `null`. */
  linkAmounts?: Record<string, bigint | null>;
}

export class AccountView {
  /** The last balance that a node has proved, until money has left it. No other is ever shown. */
  readonly proved = signal<ProvedBalance>();
  /** `checking` until the first read of this session has ended. */
  readonly status = signal<"checking" | "current" | "unavailable">("checking");
  /** `undefined` until it has been read once. */
  readonly history = signal<History>();
  #wakeup = new AbortController();
  #isClosed = false;
  #isCheckingBalance = false;
  /** The account's nonce at the last read of the history. */
  #historyNonce?: bigint;

  private constructor(private readonly wallet: Wallet) {}

  static async open(wallet: Wallet): Promise<AccountView> {
    const view = new AccountView(wallet);
    view.proved.value = await loadValue(view.#formatName("balance"));
    view.history.value = await loadValue(view.#formatName("history"));
    void view.#poll();
    return view;
  }

  requestRefresh(): void {
    this.#wakeup.abort();
  }

  close(): void {
    this.#isClosed = true;
  }

  async #poll(): Promise<void> {
    while (!this.#isClosed) {
      const isRequested = this.#wakeup.signal.aborted;
      this.#wakeup = new AbortController();
      if (!document.hidden) {
        await this.#refresh().catch((error: unknown) =>
          console.warn("cannot refresh the account", error),
        );
      }
      await waitForWakeup(
        isRequested ? SECOND_READ_DELAY_MS : POLL_INTERVAL_MS,
        this.#wakeup.signal,
      );
    }
  }

  async #refresh(): Promise<void> {
    let account: Account;
    try {
      account = await this.wallet.getAccount({ signal: AbortSignal.timeout(PROOF_TIMEOUT_MS) });
    } catch (error) {
      this.status.value = "unavailable";
      void this.#discardSpentBalance();
      throw error;
    }
    this.proved.value = { balance: account.balance, timeMs: Date.now() };
    this.status.value = "current";
    await Promise.all([
      saveValue(this.#formatName("balance"), this.proved.value),
      saveClientCache(),
    ]);
    const listedBalance = this.history.value?.entries.at(-1)?.balance;
    if (account.nonce !== this.#historyNonce || account.balance !== (listedBalance ?? 0n)) {
      await this.#readHistory();
      this.#historyNonce = account.nonce;
    }
  }

  /** No proof follows an exit while the operators are gone. A false answer only hides the balance. */
  async #discardSpentBalance(): Promise<void> {
    const proved = this.proved.value;
    if (!proved || this.#isCheckingBalance) return;
    this.#isCheckingBalance = true;
    try {
      const { balance } = await this.wallet.getAccount({ allowUnproved: true });
      if (balance >= proved.balance || this.proved.value !== proved) return;
      this.proved.value = undefined;
      await saveValue(this.#formatName("balance"), undefined);
    } catch (error) {
      console.warn("cannot check the last verified balance", error);
    } finally {
      this.#isCheckingBalance = false;
    }
  }

  async #readHistory(): Promise<void> {
    let { entries, nextCursor } = this.history.value ?? { entries: [], nextCursor: 0n };
    try {
      const statement = await this.wallet.client.readStatement({
        account: this.wallet.address,
        cursor: nextCursor,
      });
      entries = [...entries];
      for await (const entry of statement) entries.push(entry);
      nextCursor = statement.nextCursor;
    } catch (error) {
      const resumeFrom = error instanceof TovanaError ? error.resumeFrom : undefined;
      if (resumeFrom === undefined) throw error;
      [entries, nextCursor] = [entries.filter((it) => it.cursor < resumeFrom), resumeFrom];
      this.requestRefresh();
    }
    this.history.value = { entries, nextCursor, linkAmounts: await this.#readLinkAmounts(entries) };
    await saveValue(this.#formatName("history"), this.history.value);
  }

  /** An entry whose read fails is shown as a transfer, until the history is read again. */
  async #readLinkAmounts(entries: StatementEntry[]): Promise<History["linkAmounts"]> {
    const linkAmounts = { ...this.history.value?.linkAmounts };
    const unread = entries.filter(
      ({ debit, reference, operationId }) =>
        debit > 0n &&
        reference.startsWith(LINK_REFERENCE) &&
        linkAmounts[operationId ?? ""] === undefined,
    );
    const signal = AbortSignal.timeout(PROOF_TIMEOUT_MS);
    const readEntries = async () => {
      for (let entry; (entry = unread.pop());) {
        if (entry.nonce === null || entry.operationId === null) continue;
        const link = await this.wallet.readFundedLink(entry.nonce, { signal });
        const isFunded = link?.address === entry.counterparty;
        linkAmounts[entry.operationId] = isFunded ? link.amount : null;
      }
    };
    await Promise.allSettled(Array.from({ length: CONCURRENT_READ_COUNT }, readEntries));
    return linkAmounts;
  }

  #formatName(subject: string): string {
    return `${subject} ${this.wallet.client.networkId} ${this.wallet.address}`;
  }
}
