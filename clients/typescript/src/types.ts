/** The arguments and results of calls. Every amount is a `bigint` of minor units. */

export interface CallOptions {
  /** Ends the call with the signal's reason. A payment that has begun stays open. */
  signal?: AbortSignal;
  /** An exception in it ends the call like an abort. */
  onProgress?: (progress: Progress) => void;
}

export interface NetworkDescription {
  id: string;
  /** One unit of `code` is `10 ** decimals` minor units. */
  currency: { code: string; decimals: number } | null;
  /** A base transaction is final with this many confirmations. */
  confirmationCount: number;
  /** The most that cancelling a transfer or a withdrawal costs. */
  maxCancellationFee: bigint;
}

export interface Account {
  address: string;
  balance: bigint;
  nonce: bigint;
  height: number;
  /** If false, no node had a recent certified root, and the account may be old or false. */
  isProved: boolean;
}

export interface BaseBalance {
  confirmed: bigint;
  /** Their sender can still replace these coins. */
  unconfirmed: bigint;
}

export interface Payment {
  /** Pass it as `after` to resume the stream. */
  position: bigint;
  sender: string;
  amount: bigint;
  reference: string;
  operationId: string;
  /** JSON text. */
  receipt: string;
}

export type EntryKind =
  | "transfer"
  | "deposit"
  | "withdrawal"
  | "exit"
  | "payout"
  | "refund"
  | "reimbursement"
  | "redeem"
  | "stake"
  | "bond"
  | "reward"
  | "fees"
  | "adjustment";

export interface StatementEntry {
  cursor: bigint;
  timestampMs: number;
  account: string;
  kind: EntryKind;
  credit: bigint;
  debit: bigint;
  fee: bigint;
  balance: bigint;
  counterparty: string | null;
  destination: string | null;
  reference: string;
  nonce: bigint | null;
  operationId: string | null;
  txid: string | null;
}

export interface Row {
  /** A side address (`tov1…`) for a transfer, and otherwise a base address (`bcrt1p…`). */
  payee: string;
  /** `"all"` pays what the fees leave of the balance. It needs a request with one row. */
  amount: bigint | "all";
  /** Public text of up to 256 bytes. */
  reference?: string;
}

export interface Identity {
  /** Without it, the wallet generates an identifier, and you must call `acknowledgeOperation`. */
  idempotencyKey?: string;
  /** Lets a request begin while an equal one is unfinished. One with a key refuses it. */
  allowEqual?: boolean;
}

export type Request = Identity &
  (
    | { kind: "transfer"; rows: Row[] }
    | { kind: "withdrawal" | "exit" | "base_payment"; rows: Row[]; fee?: bigint }
    | { kind: "deposit"; amount: bigint; fee?: bigint; maxFee?: bigint }
    | { kind: "link"; amount: bigint }
    | { kind: "request"; request: string; amount?: bigint }
  );

/** What a request would pay now. Rows that have executed do not count. */
export interface Quote {
  dueCount: number;
  amount: bigint;
  fee: bigint;
  /** The amount, the fee and `mergeFee`. */
  total: bigint;
  newAccountCount: number;
  /** The limit to which a deposit raises its fee. */
  maxFee: bigint | null;
  /** The fee of a transaction that prepares the coins of a deposit. */
  mergeFee: bigint | null;
}

/** A request that has passed its checks. Nothing is stored or sent before `execute`. */
export interface Plan {
  quote: Quote;
  kind: OperationKind;
  /** A withdrawal above the ledger's limit has several. */
  rows: Terms[];
  /** What the collector receives, if the plan funds a payment link. */
  linkAmount: bigint | null;
  /** A transfer without a key gets its identifier later, in the `stored` event. */
  idempotencyKey: string | undefined;
  /** Returns the operation in any state. A second call returns the first call's promise. */
  execute(options?: CallOptions): Promise<Operation>;
}

export type OperationKind = "transfer" | "withdrawal" | "exit" | "deposit" | "base_payment";

/** `paid` and `failed` are final. An `open` operation may still execute. */
export type State = "open" | "paid" | "failed";

export interface ErrorFields {
  code: string;
  message: string;
}

export interface Terms {
  payee: string;
  amount: bigint;
  reference: string;
}

export interface RowStatus extends Terms {
  state: State;
  nonce: bigint | null;
  /** That of a paid transfer. */
  operationId: string | null;
  /** The base transaction of any other paid row. */
  txid: string | null;
  /** Why the row has failed, or is still open. */
  error: ErrorFields | null;
}

/** What the ledgers show under one idempotency key. */
export interface Operation {
  idempotencyKey: string;
  /** `null` if no row is known. */
  kind: OperationKind | null;
  /** `open` while any row may execute. Otherwise `failed` if any row has failed. */
  state: State;
  /** A store that never held the operation lists only the rows that have executed. */
  rows: RowStatus[];
  error: ErrorFields | null;
  /** The payment link that the operation has funded. */
  link: string | null;
  /** Whether an earlier call may have returned the same payment. */
  isRepeat: boolean;
}

/** What the store knows of an operation, which may be older than the ledgers. */
export interface StoredOperation {
  idempotencyKey: string;
  kind: OperationKind;
  createdMs: number;
  isFinished: boolean;
  isCancelling: boolean;
  /** What the collector receives, if the operation funds a payment link. */
  linkAmount: bigint | null;
  rows: StoredRow[];
}

export interface StoredRow extends Terms {
  /** An open row is `stored`, `signed`, or `debited` if it is a withdrawal that awaits its payout. */
  state: "stored" | "signed" | "debited" | "paid" | "failed";
  nonce: bigint | null;
  txid: string | null;
}

/**
 * A payment is open from `storing` on, and durable at `stored`. `index` is that of a withdrawal's
 * row. `confirmationCount` may fall after a reorg.
 */
export type Progress =
  | { event: "storing" | "stored"; id: string }
  | { event: "waiting" | "requesting_connector" | "certifying" }
  | { event: "progress"; paidCount: number; rowCount: number }
  | { event: "signed"; nonce: bigint }
  | { event: "acknowledged"; index: number; nonce: bigint; receipt: string }
  | { event: "escalating"; index: number; nonce: bigint; tip: number }
  | { event: "posted"; index: number; nonce: bigint; txid: string }
  | { event: "paid"; index: number; nonce: bigint; txid: string; confirmationCount: number }
  | { event: "registered"; signerCount: number }
  | { event: "broadcast"; txid: string }
  | { event: "fee_bumped"; fee: bigint }
  | { event: "fee_limited"; maxFee: bigint }
  | { event: "cancelling"; reason: string }
  | { event: "confirmed"; confirmationCount: number; txid?: string }
  | { event: "credited"; tip: number };

export interface PaymentRequest {
  uri: string;
  recipient: string;
  /** Without it, the payer chooses the amount. */
  amount: bigint | null;
  reference: string;
  /** The key under which any payer pays it once. A bare address has none. */
  idempotencyKey: string | null;
}

export interface RequestPayment {
  sender: string;
  amount: bigint;
  operationId: string;
}

export interface Link {
  /** Whoever holds this text can collect the amount. */
  link: string;
  amount: bigint;
  /** The account that holds the funds. It is no secret. */
  address: string;
}

export interface LinkStatus extends Link {
  /** `collected` and `cancelled` are final. */
  state: "unfunded" | "open" | "collected" | "cancelled";
  recipient: string | null;
  /** Whether the wallet that has read the link has created it. */
  isOwn: boolean;
}

export interface LinkResult {
  /** This wallet has the funds. Any other outcome throws. */
  state: "paid";
  error: null;
  status: LinkStatus;
  /** A collection is new only in the store that has made it, and only once. */
  isRepeat: boolean;
}
