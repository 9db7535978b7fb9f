import * as native from "../wasm/tovana.js";
import {
  checkBigInt,
  checkCount,
  checkDate,
  checkFlag,
  checkList,
  checkOptional,
  checkText,
  encodeNetwork,
} from "./arguments.js";
import { checkOptions, runCall, runSync } from "./call.js";
import { loadModule } from "./offline.js";
import { type Statement, wrapStatement } from "./statement.js";
import type { Account, CallOptions, LinkStatus, Payment, RequestPayment } from "./types.js";

export interface ClientOptions extends CallOptions {
  /** Limits each request. The default is 30,000. */
  timeoutMs?: number;
  /** The result of an earlier client's `exportCache`. The client trusts it, like the network file. */
  cache?: string;
  /** Accepts a takeover by each of these committees. Whoever supplies a digest can forge receipts. */
  trustedCommittees?: string[];
}

/** `cursor` and `start` are inclusive, and `end` is exclusive. No `account` selects all. */
export interface StatementFilter extends CallOptions {
  account?: string;
  txid?: string;
  cursor?: bigint;
  start?: Date;
  end?: Date;
}

const FILTER_FIELDS = ["account", "txid", "cursor", "start"] as const;

/** Reaches a network through any of its nodes, and verifies their answers. */
export class Client {
  readonly networkId: string;
  readonly era: number;
  /** @internal */
  readonly native: native.Client;

  /** @internal */
  constructor(client: native.Client) {
    this.native = client;
    this.networkId = client.getNetworkId();
    this.era = client.getEra();
  }

  /** `network` is the text of the trusted `network.toml`. */
  static async connect(network: string, options: ClientOptions = {}): Promise<Client> {
    const callOptions = checkOptions(options, "timeoutMs", "cache", "trustedCommittees");
    const { timeoutMs = 30_000, cache, trustedCommittees = [] } = options;
    await loadModule();
    return new Client(
      await runCall(callOptions, (call) =>
        native.Client.connect(
          encodeNetwork(network),
          checkCount("timeoutMs", timeoutMs),
          checkTexts("trustedCommittees", trustedCommittees),
          checkOptional("cache", cache, checkText),
          call,
        ),
      ),
    );
  }

  /** Returns the committees and watchers that the client has verified, for a faster `connect`. */
  exportCache(): string {
    return this.native.exportCache();
  }

  /** Fails with the code `unproved` if no node proves the account, unless `allowUnproved` is set. */
  async getAccount(
    address: string,
    options: CallOptions & { allowUnproved?: boolean } = {},
  ): Promise<Account> {
    return runCall(checkOptions(options, "allowUnproved"), (call) =>
      this.native.getAccount(
        checkText("address", address),
        checkFlag("allowUnproved", options.allowUnproved),
        call,
      ),
    );
  }

  /** Returns the JSON text that `verifyReceipt` and `tovana wallet verify` check. */
  getReceipt(operationId: string, options: CallOptions = {}): Promise<string | undefined> {
    return runCall(options, (call) =>
      this.native.getReceipt(checkText("operationId", operationId), call),
    );
  }

  /** Returns the receipt's operation identifier. It sends a request only to confirm a takeover. */
  verifyReceipt(receipt: string, options: CallOptions = {}): Promise<string> {
    return runCall(options, (call) =>
      this.native.verifyReceipt(checkText("receipt", receipt), call),
    );
  }

  /** Returns the total fee of one batch with a transfer to each of `recipients`. */
  quoteTransferFee(recipients: string[], options: CallOptions = {}): Promise<bigint> {
    return runCall(options, (call) =>
      this.native.quoteTransferFee(checkTexts("recipients", recipients), call),
    );
  }

  /** Returns all fees of each withdrawal of a batch whose mean amount is `amount`. */
  async quoteWithdrawalFee(
    withdrawalCount = 1,
    options: CallOptions & { amount?: bigint } = {},
  ): Promise<bigint> {
    return runCall(checkOptions(options, "amount"), (call) =>
      this.native.quoteWithdrawalFee(
        checkCount("withdrawalCount", withdrawalCount),
        checkBigInt("amount", options.amount ?? 0n),
        call,
      ),
    );
  }

  /** Reads the state of anyone's payment link. */
  readLink(link: string, options: CallOptions = {}): Promise<LinkStatus> {
    return runCall(options, (call) => this.native.readLink(checkText("link", link), call));
  }

  /** Returns the transfer that has paid the payment request `request` in full, if there is one. */
  findRequestPayment(request: string, options: CallOptions = {}): Promise<RequestPayment | null> {
    return runCall(options, (call) =>
      this.native.findRequestPayment(checkText("request", request), call),
    );
  }

  /** Yields each transfer to `recipient` whose position is above `after`, without end. */
  async *streamPayments(
    recipient: string,
    options: CallOptions & { after?: bigint } = {},
  ): AsyncGenerator<Payment, never> {
    const callOptions = checkOptions(options, "after");
    const after = checkBigInt("after", options.after ?? 0n);
    const stream = runSync<native.PaymentStream>(() =>
      this.native.streamPayments(checkText("recipient", recipient), after),
    );
    try {
      for (;;) yield await runCall<Payment>(callOptions, (call) => stream.receivePayment(call));
    } finally {
      stream.free();
    }
  }

  /** The statement ends at `filter.end`, or at the newest block. */
  async readStatement(filter: StatementFilter = {}): Promise<Statement> {
    const options = checkOptions(filter, ...FILTER_FIELDS, "end");
    return wrapStatement(await this.#openStatement(filter, options), false, options);
  }

  /** Like `readStatement`, but waits for new entries and never ends. */
  async followStatement(filter: Omit<StatementFilter, "end"> = {}): Promise<Statement> {
    const options = checkOptions(filter, ...FILTER_FIELDS);
    return wrapStatement(await this.#openStatement(filter, options), true, options);
  }

  /** Returns the bytes of the CSV file of `tovana wallet statement`. */
  async exportStatement(filter: StatementFilter = {}): Promise<Uint8Array<ArrayBuffer>> {
    const options = checkOptions(filter, ...FILTER_FIELDS, "end");
    const statement = await this.#openStatement(filter, options);
    return runCall(options, (call) => statement.readCsv(call));
  }

  #openStatement(filter: StatementFilter, options: CallOptions): Promise<native.Statement> {
    return runCall(options, (call) =>
      this.native.openStatement(
        checkOptional("account", filter.account, checkText),
        checkOptional("txid", filter.txid, checkText),
        checkBigInt("cursor", filter.cursor ?? 0n),
        checkOptional("start", filter.start, checkDate),
        checkOptional("end", filter.end, checkDate),
        call,
      ),
    );
  }
}

function checkTexts(name: string, texts: string[]): string[] {
  return checkList(name, texts).map((text, index) => checkText(`${name} at index ${index}`, text));
}
