/** Follows each payment until it is paid or has failed, also after the page has been closed. */

import { signal } from "@preact/signals";
import {
  type CallOptions,
  type Operation,
  parseLink,
  type Plan,
  type Progress,
  type StoredOperation,
  TovanaError,
  type Wallet,
} from "tovana";
import { isTransient } from "../text/errors";
import type { LinkExit } from "./keystore";
import { waitForWakeup } from "./wakeup";

const RETRY_DELAY_MS = 3_000;
const RECENT_OPERATION_COUNT = 50;
/** The history finds the payments that no statement has among this many stored ones. */
export const LISTED_OPERATION_COUNT = 1_000;

export type PaymentTerms = Pick<Plan, "kind" | "rows" | "linkAmount">;

export interface TrackedPayment extends PaymentTerms {
  key: string;
  /** Set if it is the forced exit of this link, which pays from the link's own account. */
  exitingLink?: string;
  /** The last event of each kind, oldest first. */
  events: Progress[];
  /** Set once the payment is paid or has failed. */
  result?: Operation;
  /** Why the last attempt left the payment open. */
  error?: unknown;
  isRunning: boolean;
  isCancelling: boolean;
  /** Whether the user has tried to make it again. */
  isRepeated: boolean;
  isSeen: boolean;
}

type Attempt = (options: CallOptions) => Promise<Operation>;

export class PaymentTracker {
  readonly payments = signal<TrackedPayment[]>([]);
  readonly #runs = new Map<string, AbortController>();

  constructor(
    private readonly wallet: Wallet,
    private readonly onChange: () => void,
  ) {}

  findPayment(key: string): TrackedPayment | undefined {
    return this.payments.value.find((payment) => payment.key === key);
  }

  /** `code` is any route. */
  findLinkExit(code: string): TrackedPayment | undefined {
    return this.payments.peek().find((it) => it.exitingLink?.toLowerCase() === code.toLowerCase());
  }

  hasOpenPayment(): boolean {
    return this.payments.value.some((payment) => !payment.result);
  }

  /** A payment that another tab runs waits for that tab's lock, and then finds its outcome. */
  async resumeUnfinished(): Promise<void> {
    for (const stored of await this.wallet.listUnfinishedOperations()) this.#resumeStored(stored);
  }

  /** Tracks the stored payment `key`, and returns whether there is one. */
  async openPayment(key: string, isRepeated = false): Promise<boolean> {
    const stored = this.findPayment(key)
      ? []
      : [
          ...(await this.wallet.listUnfinishedOperations()),
          ...(await this.wallet.listOperations({ limit: LISTED_OPERATION_COUNT })),
        ];
    stored.filter((it) => it.idempotencyKey === key).forEach((it) => this.#resumeStored(it));
    if (isRepeated) this.#update(key, { isRepeated });
    return this.findPayment(key) !== undefined;
  }

  listRecent(): Promise<StoredOperation[]> {
    return this.wallet.listOperations({ limit: RECENT_OPERATION_COUNT });
  }

  /**
   * Returns the payment's key once it is stored. An exception means that nothing was sent. If
   * another tab has stored an equal payment that `reviewed` lacks, that one is returned instead.
   */
  async startPayment(plan: Plan, reviewed: StoredOperation[]): Promise<string> {
    return await navigator.locks.request("start-payment", async () => {
      const isNew = (it: StoredOperation) =>
        reviewed.every((old) => old.idempotencyKey !== it.idempotencyKey);
      const equal = (await this.listRecent()).find((it) => isNew(it) && hasEqualTerms(it, plan));
      if (!equal) return this.#executePlan(plan);
      await this.openPayment(equal.idempotencyKey, true);
      return equal.idempotencyKey;
    });
  }

  /** Starts or continues a link's exit to the wallet's base address, and returns its key. */
  followLinkExit({ link, amount }: LinkExit): string {
    const key = `link-exit-${parseLink(link).address}`;
    const rows = [{ payee: this.wallet.baseAddress, amount: BigInt(amount), reference: "" }];
    this.#add(key, { kind: "exit", rows, linkAmount: null });
    this.#update(key, { exitingLink: link });
    this.retryPayment(key);
    return key;
  }

  forgetPayment(key: string): void {
    this.payments.value = this.payments.value.filter((payment) => payment.key !== key);
  }

  /** Unlike an automatic retry, it signs an expired withdrawal again. */
  retryPayment(key: string, isForced = false): void {
    const link = this.findPayment(key)?.exitingLink;
    if (link !== undefined) {
      const exit: Attempt = (options) =>
        this.wallet.exitLink(link, this.wallet.baseAddress, options).catch((error: unknown) => {
          if (error instanceof TovanaError && error.operation) return error.operation;
          throw error;
        });
      void this.#follow(key, exit, exit);
      return;
    }
    if (isForced) this.#update(key, { kind: "exit" });
    void this.#follow(key, (options) => this.wallet.resumeOperation(key, { ...options, isForced }));
  }

  cancelPayment(key: string): void {
    this.#update(key, { isCancelling: true });
    const cancel: Attempt = (options) => this.wallet.cancelOperation(key, options);
    void this.#follow(key, cancel, cancel);
  }

  /** Until then, the engine refuses an equal payment, which could be the user's retry. */
  async markAsSeen(key: string): Promise<void> {
    await this.wallet.acknowledgeOperation(key);
    this.#update(key, { isSeen: true });
  }

  #executePlan(plan: Plan): Promise<string> {
    return new Promise((resolve, reject) => {
      const controller = new AbortController();
      let listener: CallOptions["onProgress"];
      const track = (key: string) => {
        if (listener) return;
        this.#add(key, plan);
        this.#update(key, { isRepeated: plan.quote.dueCount === 0 });
        void this.#follow(key, ({ signal, onProgress }) => {
          listener = onProgress;
          signal?.addEventListener("abort", () => controller.abort());
          return execution;
        });
        resolve(key);
      };
      const onProgress = (progress: Progress) =>
        progress.event === "stored" ? track(progress.id) : listener?.(progress);
      const execution = plan.execute({ signal: controller.signal, onProgress });
      // A payment that was stored before has no such event, nor has one whose first write fails.
      const trackResult = async ({ idempotencyKey, error }: Operation) => {
        if (!listener && error?.code === "storage" && !(await this.#mayBeStored(idempotencyKey)))
          throw new TovanaError(error);
        track(idempotencyKey);
      };
      execution.then(trackResult).catch(reject);
    });
  }

  #mayBeStored(key: string): Promise<boolean> {
    return this.wallet.listUnfinishedOperations().then(
      (stored) => stored.some((it) => it.idempotencyKey === key),
      () => true,
    );
  }

  #resumeStored(stored: StoredOperation): void {
    const key = stored.idempotencyKey;
    if (this.findPayment(key)) return;
    this.#add(key, stored);
    this.#update(key, { isCancelling: stored.isCancelling && !stored.isFinished });
    void this.#follow(key);
  }

  /** Replaces any earlier run of the payment, and retries while the network is the obstacle. */
  async #follow(key: string, firstAttempt?: Attempt, laterAttempt?: Attempt): Promise<void> {
    this.#runs.get(key)?.abort();
    const controller = new AbortController();
    this.#runs.set(key, controller);
    const { signal } = controller;
    const onProgress = (progress: Progress) => {
      const earlier =
        this.findPayment(key)?.events.filter((it) => it.event !== progress.event) ?? [];
      this.#update(key, {
        events: [...earlier, progress],
        ...(progress.event !== "waiting" && { error: undefined }),
      });
    };
    const retry: Attempt =
      laterAttempt ??
      ((options) => this.wallet.resumeOperation(key, { ...options, renews: false }));
    this.#update(key, { isRunning: true, error: undefined });
    for (let attempt = firstAttempt ?? retry; ; attempt = retry) {
      const outcome = await attempt({ signal, onProgress }).then(
        (operation) =>
          operation.state === "open" ? { error: operation.error } : { result: operation },
        (error: unknown) => ({ error }),
      );
      if (signal.aborted) return;
      const isRunning = "error" in outcome && isTransient(outcome.error);
      this.#update(key, { error: undefined, ...outcome, isRunning });
      this.onChange();
      if (!isRunning) return;
      await waitForWakeup(RETRY_DELAY_MS, signal);
    }
  }

  #add(key: string, { kind, rows, linkAmount }: PaymentTerms): void {
    const flags = { isRunning: true, isCancelling: false, isRepeated: false, isSeen: false };
    const others = this.payments.value.filter((payment) => payment.key !== key);
    this.payments.value = [...others, { key, kind, rows, linkAmount, events: [], ...flags }];
  }

  #update(key: string, change: Partial<TrackedPayment>): void {
    this.payments.value = this.payments.value.map((it) =>
      it.key === key ? { ...it, ...change } : it,
    );
  }
}

export function sumAmounts({ rows }: PaymentTerms): bigint {
  return rows.reduce((sum, row) => sum + row.amount, 0n);
}

/** Each link has a payee of its own, so two links are equal if their amounts are. */
export function hasEqualTerms(left: PaymentTerms, right: PaymentTerms): boolean {
  const getPayee = ({ rows: [row], linkAmount }: PaymentTerms) => linkAmount ?? row?.payee;
  return (
    left.kind === right.kind &&
    getPayee(left) === getPayee(right) &&
    sumAmounts(left) === sumAmounts(right)
  );
}
