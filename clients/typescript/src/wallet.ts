import { openStore } from "#platform";
import * as native from "../wasm/tovana.js";
import {
  checkBigInt,
  checkCount,
  checkFields,
  checkFlag,
  checkOptional,
  checkText,
  encodeRequest,
} from "./arguments.js";
import { checkOptions, runCall, runSync } from "./call.js";
import type { Client } from "./client.js";
import { TovanaError } from "./errors.js";
import { deriveAddress, parseLink } from "./offline.js";
import type { Store } from "./store.js";
import type {
  Account,
  BaseBalance,
  CallOptions,
  ErrorFields,
  Link,
  LinkResult,
  LinkStatus,
  Operation,
  PaymentRequest,
  Plan,
  Quote,
  Request,
  Row,
  StoredOperation,
} from "./types.js";

export interface WalletOptions {
  /** Node.js needs it, and processes may share it. It holds no secret. A browser refuses it. */
  stateDirectory?: string;
  /** In era 1, whose ledger records no keys, accepts keys that only this store knows. */
  allowLocalKeys?: boolean;
}

interface PaymentOptions extends CallOptions {
  idempotencyKey: string;
}

/**
 * One account. A call that moves money returns its paid operation, or throws. After any exception
 * or crash, repeat the call with the same `idempotencyKey`.
 */
export class Wallet {
  readonly client: Client;
  readonly address: string;
  readonly baseAddress: string;
  readonly #native: native.Wallet;
  readonly #store: Store;
  readonly #stateDirectory: string | undefined;

  /** @internal */
  constructor(
    client: Client,
    address: string,
    wallet: native.Wallet,
    store: Store,
    stateDirectory?: string,
  ) {
    this.client = client;
    this.address = address;
    this.#stateDirectory = stateDirectory;
    this.baseAddress = wallet.getBaseAddress();
    this.#native = wallet;
    this.#store = store;
  }

  /** Restores the keys of `mnemonic`, which are those of `tovana wallet`. */
  static async open(
    client: Client,
    mnemonic: string,
    options: WalletOptions = {},
  ): Promise<Wallet> {
    checkFields("options", options, ["stateDirectory", "allowLocalKeys"]);
    const allowsLocalKeys = checkFlag("allowLocalKeys", options.allowLocalKeys);
    const address = deriveAddress(mnemonic);
    const directory = checkOptional("stateDirectory", options.stateDirectory, checkText);
    const store = await openAccountStore(client, address, directory);
    const wallet = runSync<native.Wallet>(
      () => new native.Wallet(client.native, mnemonic, store, allowsLocalKeys),
    );
    return new Wallet(client, address, wallet, store, directory);
  }

  /** Closes the store. Calls that are still running then fail, and their payments stay open. */
  close(): Promise<void> {
    return this.#store.close();
  }

  getAccount(options: CallOptions & { allowUnproved?: boolean } = {}): Promise<Account> {
    return this.client.getAccount(this.address, options);
  }

  /** The base server reports it without a proof. */
  getBaseBalance(options: CallOptions = {}): Promise<BaseBalance> {
    return runCall(options, (call) => this.#native.readBaseBalance(call));
  }

  /** Returns once the transfer is final. */
  async sendPayment(
    recipient: string,
    amount: bigint | "all",
    options: PaymentOptions & { reference?: string },
  ): Promise<Operation> {
    const paymentOptions = checkPaymentOptions(options, "reference");
    return this.sendBatch(
      [{ payee: recipient, amount, reference: options.reference }],
      paymentOptions,
    );
  }

  /** Pays the unpaid `rows`. The result has them in the same order. */
  sendBatch(rows: Row[], options: PaymentOptions): Promise<Operation> {
    return this.#pay({ kind: "transfer", rows }, options);
  }

  /** Deposits the coins of `baseAddress`, and waits for the credit. `fee` rises up to `maxFee`. */
  async makeDeposit(
    amount: bigint,
    options: PaymentOptions & { fee?: bigint; maxFee?: bigint },
  ): Promise<Operation> {
    const paymentOptions = checkPaymentOptions(options, "fee", "maxFee");
    return this.#pay(
      { kind: "deposit", amount, fee: options.fee, maxFee: options.maxFee },
      paymentOptions,
    );
  }

  /** Waits for the final payout. It forces the exit if no operator pays, or at once with `isForced`. */
  async makeWithdrawal(
    destination: string,
    amount: bigint | "all",
    options: PaymentOptions & { reference?: string; fee?: bigint; isForced?: boolean },
  ): Promise<Operation> {
    checkPaymentOptions(options, "reference", "fee", "isForced");
    const { reference, ...batchOptions } = options;
    return this.withdrawBatch([{ payee: destination, amount, reference }], batchOptions);
  }

  /** Like `makeWithdrawal`, for up to 4,096 payouts. `fee` applies to each. */
  async withdrawBatch(
    rows: Row[],
    options: PaymentOptions & { fee?: bigint; isForced?: boolean },
  ): Promise<Operation> {
    const paymentOptions = checkPaymentOptions(options, "fee", "isForced");
    const kind = checkFlag("isForced", options.isForced) ? "exit" : "withdrawal";
    return this.#pay({ kind, rows, fee: options.fee }, paymentOptions);
  }

  /** Returns a request to pay this account. It needs no network. */
  createPaymentRequest(terms: { amount?: bigint; reference?: string } = {}): PaymentRequest {
    checkFields("terms", terms, ["amount", "reference"]);
    const { amount, reference = "" } = terms;
    return runSync(() =>
      this.#native.createPaymentRequest(
        checkOptional("amount", amount, checkBigInt),
        checkText("reference", reference),
      ),
    );
  }

  /**
   * The key is the `idempotencyKey` of `parsePaymentRequest`, and any other is refused. Only a
   * request without one needs `options.idempotencyKey`, and one without an amount `options.amount`.
   */
  async payRequest(
    request: string,
    options: Partial<PaymentOptions> & { amount?: bigint } = {},
  ): Promise<Operation> {
    const callOptions = checkOptions(options, "amount", "idempotencyKey");
    const { amount, idempotencyKey } = options;
    const plan = await this.prepareOperation(
      { kind: "request", request, amount, idempotencyKey },
      callOptions,
    );
    checkText("idempotencyKey, which a request without an identifier needs,", plan.idempotencyKey);
    return requirePaid(await plan.execute(callOptions));
  }

  /** Funds a payment link, and returns its text. The same key and amount give the same link. */
  async createLink(amount: bigint, options: PaymentOptions): Promise<string> {
    return checkText("link", (await this.#pay({ kind: "link", amount }, options)).link);
  }

  /**
   * Moves the link's amount to this account, or throws if another has it. It is safe to repeat. With
   * `acknowledges: false`, each repeat finds the collection new until `acknowledgeLink`.
   */
  async collectLink(
    link: string,
    options: CallOptions & { acknowledges?: boolean } = {},
  ): Promise<LinkResult> {
    const callOptions = checkOptions(options, "acknowledges");
    const acknowledges = checkFlag("acknowledges", options.acknowledges, true);
    return requireFunds(
      await runCall(callOptions, (call) =>
        this.#native.collectLink(checkText("link", link), acknowledges, call),
      ),
    );
  }

  /** Records that the user has seen the collection of `link`. From then on it is a repeat. */
  acknowledgeLink(link: string): Promise<void> {
    return runCall({}, () => this.#native.acknowledgeLink(checkText("link", link)));
  }

  /** Takes back the funds of an own link, or throws if it is collected first. It is safe to repeat. */
  async cancelLink(link: string, options: CallOptions = {}): Promise<LinkResult> {
    return requireFunds(
      await runCall(options, (call) => this.#native.cancelLink(checkText("link", link), call)),
    );
  }

  /** Withdraws a link's funds with no operator. It is safe to repeat with the same `destination`. */
  async exitLink(link: string, destination: string, options: CallOptions = {}): Promise<Operation> {
    return requirePaid(await this.#runLinkExit(link, destination, false, options));
  }

  /** Makes the checks of `exitLink`, and returns the amount that its fee leaves. */
  quoteLinkExit(link: string, destination: string, options: CallOptions = {}): Promise<Quote> {
    return this.#runLinkExit(link, destination, true, options);
  }

  readLink(link: string, options: CallOptions = {}): Promise<LinkStatus> {
    return runCall(options, (call) => this.#native.readLink(checkText("link", link), call));
  }

  /** Lists the links that any device of this account has funded, newest first. */
  listLinks(options: CallOptions = {}): Promise<LinkStatus[]> {
    return runCall(options, (call) => this.#native.listLinks(call));
  }

  /** Returns the link that this account's transfer with `nonce` has funded, if it has funded one. */
  readFundedLink(nonce: bigint, options: CallOptions = {}): Promise<Link | null> {
    return runCall(options, (call) =>
      this.#native.readFundedLink(checkBigInt("nonce", nonce), call),
    );
  }

  /** Makes every check of `request`, and computes its fees. */
  async prepareOperation(request: Request, options: CallOptions = {}): Promise<Plan> {
    const plan = await runCall<native.Plan>(options, (call) =>
      this.#native.prepare(encodeRequest(request, this.address), call),
    );
    const { idempotencyKey, kind, rows, linkAmount } = this.#native.describePlan(
      plan,
    ) as StoredOperation;
    let execution: Promise<Operation> | undefined;
    return {
      quote: plan.getQuote() as Quote,
      kind,
      rows: rows.map(({ payee, amount, reference }) => ({ payee, amount, reference })),
      linkAmount,
      idempotencyKey: idempotencyKey || undefined,
      execute: (options = {}) =>
        (execution ??= runCall(options, (call) => this.#native.execute(plan, call))),
    };
  }

  /** Lists the stored operations that may still move money or are unacknowledged, oldest first. */
  listUnfinishedOperations(): Promise<StoredOperation[]> {
    return runCall({}, () => this.#native.listUnfinished());
  }

  /** Lists up to `limit` stored operations that are older than `beforeKey`, newest first. */
  async listOperations(
    options: { beforeKey?: string; limit?: number } = {},
  ): Promise<StoredOperation[]> {
    checkFields("options", options, ["beforeKey", "limit"]);
    const { beforeKey, limit = 100 } = options;
    return runCall({}, () =>
      this.#native.listRecords(
        checkOptional("beforeKey", beforeKey, checkText),
        checkCount("limit", limit),
      ),
    );
  }

  /**
   * Like repeating the call that stored the operation, and returns it in any state. `isForced` turns
   * a withdrawal into an exit. With `renews: false`, an expired withdrawal is not signed again.
   */
  async resumeOperation(
    idempotencyKey: string,
    options: CallOptions & { isForced?: boolean; renews?: boolean } = {},
  ): Promise<Operation> {
    const callOptions = checkOptions(options, "isForced", "renews");
    const renews = checkFlag("renews", options.renews, true);
    const isForced = checkFlag("isForced", options.isForced);
    return runCall(callOptions, (call) =>
      this.#native.resume(checkKey(idempotencyKey), renews, isForced, call),
    );
  }

  /** Reads the key's outcome from the ledgers, and sends nothing. An unused key is `open`. */
  lookupOperation(idempotencyKey: string, options: CallOptions = {}): Promise<Operation> {
    return runCall(options, (call) => this.#native.lookup(checkKey(idempotencyKey), call));
  }

  /** Ends each row that has not executed, for every device. A row may execute first. */
  cancelOperation(idempotencyKey: string, options: CallOptions = {}): Promise<Operation> {
    return runCall(options, (call) => this.#native.cancel(checkKey(idempotencyKey), call));
  }

  /** Records that the user has seen the outcome of an operation whose key the wallet generated. */
  acknowledgeOperation(idempotencyKey: string): Promise<void> {
    return runCall({}, () => this.#native.acknowledge(checkKey(idempotencyKey)));
  }

  async #pay(request: Request, options: PaymentOptions): Promise<Operation> {
    const { idempotencyKey, ...callOptions } = checkPaymentOptions(options);
    const plan = await this.prepareOperation({ ...request, idempotencyKey }, callOptions);
    return requirePaid(await plan.execute(callOptions));
  }

  async #runLinkExit<T>(
    link: string,
    destination: string,
    isDryRun: boolean,
    options: CallOptions,
  ): Promise<T> {
    const { address } = parseLink(link);
    const store = await openAccountStore(this.client, address, this.#stateDirectory);
    const exit = runCall<T>(options, (call) =>
      this.#native.exitLink(link, checkText("destination", destination), store, isDryRun, call),
    );
    return exit.finally(() => store.close());
  }
}

async function openAccountStore(
  client: Client,
  address: string,
  stateDirectory?: string,
): Promise<Store> {
  const name = `tovana-${client.networkId.slice(0, 16)}-${address}`;
  try {
    return await openStore(name, stateDirectory);
  } catch (error) {
    if (error instanceof TovanaError) throw error;
    throw new TovanaError({
      code: "storage",
      message: `cannot open the store ${name}: ${String(error)}`,
    });
  }
}

function checkPaymentOptions<Options extends PaymentOptions>(
  options: Options,
  ...ownNames: (keyof Options & string)[]
): PaymentOptions {
  const callOptions = checkOptions(options, "idempotencyKey", ...ownNames);
  return { ...callOptions, idempotencyKey: checkKey(options.idempotencyKey) };
}

function checkKey(idempotencyKey: unknown): string {
  return checkText("idempotencyKey", idempotencyKey);
}

function requirePaid(operation: Operation): Operation {
  const { idempotencyKey, state, error } = operation;
  if (error === null) return operation;
  const message = `idempotencyKey ${JSON.stringify(idempotencyKey)} is ${state}: ${error.message}`;
  throw new TovanaError({ code: error.code, message, operation });
}

function requireFunds(result: LinkResult | { error: ErrorFields; status: LinkStatus }): LinkResult {
  if (result.error === null) return result;
  throw new TovanaError({ ...result.error, link: result.status });
}
