/** No call of the package `tovana` ignores an argument, keeps a lock, or hides a failure. */

import { Client, parsePaymentRequest, type Progress, TovanaError, Wallet } from "tovana";
import { BALANCE, TIMEOUT_MS } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";

type Options = Record<string, unknown>;

async function expectRefusal(call: () => unknown, field: string): Promise<void> {
  const error = await Promise.resolve()
    .then(call)
    .catch((error: unknown) => error);
  expect(error, `${field} in ${call.toString()}`).toBeInstanceOf(TovanaError);
  expect(error).toMatchObject({
    code: "invalid_argument",
    message: expect.stringContaining(field),
  });
}

test("payRequest refuses a key other than the request's own", async ({ devnet }) => {
  const [{ wallet }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  const { uri } = payee.wallet.createPaymentRequest({ amount: 900n });
  const idempotencyKey = parsePaymentRequest(uri).idempotencyKey ?? "";
  await expectRefusal(() => wallet.payRequest(uri, { idempotencyKey: "order-17" }), idempotencyKey);
  await expectRefusal(
    () => wallet.prepareOperation({ kind: "request", request: uri, idempotencyKey: "order-17" }),
    "order-17",
  );
  await wallet.payRequest(uri, { idempotencyKey });
  await wallet.payRequest(uri);
  await wallet.payRequest(payee.wallet.address, { amount: 5n, idempotencyKey: "order-17" });
  expect(await devnet.listDebits(wallet.address)).toEqual([900n, 5n]);
});

test("every call refuses an option that it does not read", async ({ devnet }) => {
  const [{ wallet, mnemonic }, { client }] = [await devnet.createUser(), devnet];
  const { address, baseAddress } = wallet;
  const link = await wallet.createLink(50_000n, { idempotencyKey: "link" });
  const [rows, baseRows] = [[{ payee: address, amount: 5n }], [{ payee: baseAddress, amount: 5n }]];
  const { uri } = wallet.createPaymentRequest({ amount: 5n });
  const plan = await wallet.prepareOperation({ kind: "transfer", rows });
  const addKey = (options: Options) => ({ idempotencyKey: "key", ...options });
  const calls: Record<string, (options: Options) => unknown> = {
    connect: (it) => Client.connect(devnet.networkText, it),
    open: (it) => Wallet.open(client, mnemonic, { stateDirectory: devnet.directory, ...it }),
    execute: (it) => plan.execute(it),
    getAccount: (it) => wallet.getAccount(it),
    getReceipt: (it) => client.getReceipt("00".repeat(32), it),
    verifyReceipt: (it) => client.verifyReceipt("{}", it),
    quoteTransferFee: (it) => client.quoteTransferFee([address], it),
    quoteWithdrawalFee: (it) => client.quoteWithdrawalFee(1, it),
    findRequestPayment: (it) => client.findRequestPayment(uri, it),
    streamPayments: (it) => client.streamPayments(address, it).next(),
    readStatement: (it) => client.readStatement(it),
    followStatement: (it) => client.followStatement(it),
    exportStatement: (it) => client.exportStatement(it),
    getBaseBalance: (it) => wallet.getBaseBalance(it),
    sendPayment: (it) => wallet.sendPayment(address, 5n, addKey(it)),
    sendBatch: (it) => wallet.sendBatch(rows, addKey(it)),
    makeDeposit: (it) => wallet.makeDeposit(5n, addKey(it)),
    makeWithdrawal: (it) => wallet.makeWithdrawal(baseAddress, 5n, addKey(it)),
    withdrawBatch: (it) => wallet.withdrawBatch(baseRows, addKey(it)),
    createPaymentRequest: (it) => wallet.createPaymentRequest(it),
    payRequest: (it) => wallet.payRequest(uri, it),
    createLink: (it) => wallet.createLink(5n, addKey(it)),
    collectLink: (it) => wallet.collectLink(link, it),
    cancelLink: (it) => wallet.cancelLink(link, it),
    exitLink: (it) => wallet.exitLink(link, baseAddress, it),
    quoteLinkExit: (it) => wallet.quoteLinkExit(link, baseAddress, it),
    readLink: (it) => wallet.readLink(link, it),
    listLinks: (it) => wallet.listLinks(it),
    readFundedLink: (it) => wallet.readFundedLink(0n, it),
    prepareOperation: (it) => wallet.prepareOperation({ kind: "transfer", rows }, it),
    listOperations: (it) => wallet.listOperations(it),
    resumeOperation: (it) => wallet.resumeOperation("link", it),
    lookupOperation: (it) => wallet.lookupOperation("link", it),
    cancelOperation: (it) => wallet.cancelOperation("link", it),
  };
  for (const call of Object.values(calls))
    await expectRefusal(() => call({ idempotency_key: "key" }), "idempotency_key");

  // Each of these applies to another call, or has a type that would count as its default.
  const misplaced: [string, Options][] = [
    ["sendPayment", { fee: 1n }],
    ["sendBatch", { reference: "rent" }],
    ["makeDeposit", { reference: "rent" }],
    ["makeWithdrawal", { maxFee: 1n }],
    ["makeWithdrawal", { isForced: "false" }],
    ["withdrawBatch", { reference: "rent" }],
    ["payRequest", { reference: "rent" }],
    ["createLink", { reference: "rent" }],
    ["collectLink", { idempotencyKey: "key" }],
    ["prepareOperation", { idempotencyKey: "key" }],
    ["resumeOperation", { isForced: 1 }],
    ["resumeOperation", { renews: 0 }],
    ["getAccount", { allowUnproved: "true" }],
    ["getAccount", { signal: new AbortController() }],
    ["followStatement", { end: new Date() }],
    ["open", { allowLocalKeys: 1 }],
  ];
  for (const [name, options] of misplaced)
    await expectRefusal(() => calls[name]?.(options), Object.keys(options).join());

  const requests: [Options, string][] = [
    [{ kind: "transfer", rows, amount: 5n }, "amount"],
    [{ kind: "transfer", rows: [{ ...rows[0], memo: "rent" }] }, "memo"],
    [{ kind: "transfer", rows, idempotencyKey: "key", allowEqual: true }, "allowEqual"],
    [{ kind: "deposit", amount: 5n, rows }, "rows"],
    [{ kind: "link", amount: 5n, fee: 1n }, "fee"],
    [{ kind: "request", request: uri, maxFee: 1n }, "maxFee"],
    [{ kind: "request", request: uri, allowEqual: true }, "allowEqual"],
  ];
  for (const [request, field] of requests)
    await expectRefusal(() => wallet.prepareOperation(request as never), field);
  await expectRefusal(() => wallet.createPaymentRequest(5n as never), "expected an object");
  await expectRefusal(() => wallet.getAccount(new AbortController().signal as never), "options");
  expect(await wallet.listOperations()).toHaveLength(1);

  // The manual has programs send a result's rows again.
  const first = await wallet.sendBatch(rows, { idempotencyKey: "first" });
  await wallet.sendBatch(first.rows, { idempotencyKey: "second" });
});

test("an abort after any number of steps leaves no lock held", async ({ devnet }) => {
  const [{ wallet }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  for (let stepCount = 0; stepCount < 16; stepCount++) {
    const controller = new AbortController();
    const abortAfterSteps = async () => {
      for (let step = 0; step < stepCount; step++) await Promise.resolve();
      controller.abort();
    };
    const idempotencyKey = `order-${stepCount}`;
    const pay = (options: Options) =>
      wallet.sendPayment(payee.wallet.address, 1n, { idempotencyKey, ...options });
    const onProgress = ({ event }: Progress) => event === "stored" && abortAfterSteps();
    await expect(pay({ signal: controller.signal, onProgress })).rejects.toThrow("aborted");
    await pay({ signal: AbortSignal.timeout(TIMEOUT_MS) });
  }
  await devnet.expectBalance(payee.wallet.address, 16n);
});

test("closing a wallet during a payment leaves it to the next one", async ({ devnet }) => {
  const [{ wallet, mnemonic }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  const [recipient, options] = [payee.wallet.address, { idempotencyKey: "order" }];
  const onProgress = () => void wallet.close();
  await expect(wallet.sendPayment(recipient, 7n, { ...options, onProgress })).rejects.toMatchObject(
    {
      code: "storage",
      operation: { state: "open" },
    },
  );
  await (await devnet.openWallet(mnemonic)).sendPayment(recipient, 7n, options);
  expect(await devnet.listDebits(wallet.address)).toEqual([7n]);
});

test("the quoted fee of a withdrawal is all that it costs", async ({ devnet }) => {
  const { wallet } = await devnet.createUser();
  const amount = BALANCE - (await devnet.client.quoteWithdrawalFee(1, { amount: BALANCE }));
  const rows = [{ payee: wallet.baseAddress, amount }];
  const plan = await wallet.prepareOperation({ kind: "withdrawal", rows, idempotencyKey: "all" });
  expect(plan.quote.total).toBe(BALANCE);
});

test("collectLink and cancelLink throw unless the wallet has the funds", async ({ devnet }) => {
  const [sender, first] = [await devnet.createUser(), await devnet.createUser(0n)];
  const second = await devnet.createUser(0n);
  const link = await sender.wallet.createLink(5_000n, { idempotencyKey: "link" });
  await first.wallet.collectLink(link);
  const expected = { code: "collected", link: { recipient: first.wallet.address } };
  await expect(second.wallet.collectLink(link)).rejects.toMatchObject(expected);
  await expect(sender.wallet.cancelLink(link)).rejects.toMatchObject(expected);
});
