/** The package `tovana` in Node.js. */

import { copyFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Client, deriveAddress, generateMnemonic, TovanaError, Wallet } from "tovana";
import {
  BALANCE,
  BANK_BALANCE,
  type Devnet,
  REPOSITORY,
  runProgram,
  TIMEOUT_MS,
  type User,
} from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";

/** Pays 7 under each key at once. With a `killEvent`, it kills itself at that progress event. */
const PAYING_PROGRAM = `
import { Client, Wallet } from "tovana";
const [network, mnemonic, stateDirectory, recipient, killEvent, ...keys] = process.argv.slice(1);
const client = await Client.connect(network, { timeoutMs: ${TIMEOUT_MS} });
const wallet = await Wallet.open(client, mnemonic, { stateDirectory });
const onProgress = ({ event }) => event === killEvent && process.kill(process.pid, "SIGKILL");
const pay = (idempotencyKey) => wallet.sendPayment(recipient, 7n, { idempotencyKey, onProgress });
console.log((await Promise.all(keys.map(pay))).map(({ rows }) => rows[0].operationId).join());
`;

function generateAddress(): string {
  return deriveAddress(generateMnemonic());
}

async function runPayer(
  devnet: Devnet,
  user: User,
  ...args: [deviceName: string, recipient: string, killEvent: string, ...keys: string[]]
): Promise<string> {
  const [deviceName, ...rest] = args;
  const programArguments = [
    devnet.networkText,
    user.mnemonic,
    join(devnet.directory, deviceName),
    ...rest,
  ];
  const options = { cwd: join(REPOSITORY, "clients") };
  return (
    await runProgram(
      "node",
      ["--input-type=module", "--eval", PAYING_PROGRAM, ...programArguments],
      options,
    )
  ).stdout;
}

test("a payment is made once, and has a receipt that the CLI verifies", async ({ devnet }) => {
  const [{ wallet, mnemonic }, recipient] = [await devnet.createUser(), generateAddress()];
  const options = { idempotencyKey: "rent", reference: "año 😀" };
  const first = await wallet.sendPayment(recipient, 250n, options);
  expect(first).toMatchObject({
    state: "paid",
    isRepeat: false,
    rows: [{ amount: 250n, nonce: 0n }],
  });
  const otherDevice = await devnet.openWallet(mnemonic, "other");
  expect(await otherDevice.sendPayment(recipient, 250n, options)).toEqual({
    ...first,
    isRepeat: true,
  });
  await expect(wallet.sendPayment(recipient, 251n, options)).rejects.toMatchObject({
    code: "idempotency_key_reused",
  });
  expect(await devnet.listDebits(wallet.address)).toEqual([250n]);

  const operationId = first.rows[0]?.operationId ?? "";
  const receipt = (await devnet.client.getReceipt(operationId)) ?? "";
  expect(await devnet.client.verifyReceipt(receipt)).toBe(operationId);
  const forged = receipt.replace('"amount":250', '"amount":950');
  await expect(devnet.client.verifyReceipt(forged)).rejects.toMatchObject({
    code: "invalid_receipt",
  });
  await writeFile(join(devnet.directory, "receipt.json"), receipt);
  await devnet.runWallet("verify", join(devnet.directory, "receipt.json"));
});

test("amounts above 2^53 are exact in streams, statements and CSV", async ({ devnet }) => {
  const [bank, { wallet }] = [await devnet.getBank(), await devnet.createUser(0n)];
  const statement = await devnet.client.readStatement({ account: bank.address });
  expect(statement.openingBalance).toBe(BANK_BALANCE);

  const stream = devnet.client.streamPayments(wallet.address);
  const followed = (await devnet.client.followStatement({ account: wallet.address }))[
    Symbol.asyncIterator
  ]();
  const rows = [5n, 6n].map((amount) => ({
    payee: wallet.address,
    amount,
    reference: `=${amount}`,
  }));
  await bank.sendBatch(rows, { idempotencyKey: wallet.address });
  const { value: payment } = await stream.next();
  expect(payment).toMatchObject({ sender: bank.address, amount: 5n, reference: "=5" });
  expect((await followed.next()).value).toMatchObject({
    kind: "transfer",
    credit: 5n,
    balance: 5n,
  });
  const controller = new AbortController();
  const resumed = devnet.client.streamPayments(wallet.address, {
    after: payment.position,
    signal: controller.signal,
  });
  expect((await resumed.next()).value.amount).toBe(6n);
  const next = resumed.next();
  controller.abort(new Error("aborted by the test"));
  await expect(next).rejects.toThrow("aborted by the test");
  await stream.return(undefined as never);

  const whole = await devnet.client.readStatement({ account: wallet.address });
  await whole[Symbol.asyncIterator]().next();
  const rest = [];
  for await (const entry of await devnet.client.readStatement({
    account: wallet.address,
    cursor: whole.nextCursor,
  }))
    rest.push(entry.credit);
  expect(rest).toEqual([6n]);
  const csv = new TextDecoder().decode(
    await devnet.client.exportStatement({ account: wallet.address }),
  );
  expect(
    csv
      .trim()
      .split("\n")
      .map((line) => line.split(",")[8]),
  ).toEqual(["reference", "'=5", "'=6"]);
});

test("bad input names its field, and stores nothing", async ({ devnet }) => {
  const [{ wallet }, recipient] = [await devnet.createUser(), generateAddress()];
  const options = { idempotencyKey: "key" };
  const cases: [() => Promise<unknown>, string, string][] = [
    [
      () => wallet.sendPayment(recipient, 5 as never, options),
      "invalid_argument",
      "amount at index 0 is the number 5",
    ],
    [() => wallet.sendPayment(recipient, -5n, options), "invalid_argument", "the bigint -5"],
    [
      () => wallet.sendPayment(recipient, 2n ** 64n + 5n, options),
      "invalid_argument",
      "amount at index 0",
    ],
    [
      () => wallet.sendPayment(recipient.slice(0, -1), 5n, options),
      "invalid_argument",
      "payee at index 0",
    ],
    [() => wallet.sendPayment(recipient, 5n, {} as never), "invalid_argument", "idempotencyKey"],
    [
      () => wallet.sendPayment(recipient, 5n, { ...options, reference: "x".repeat(257) }),
      "invalid_argument",
      "reference",
    ],
    [() => wallet.sendPayment(recipient, BALANCE, options), "insufficient_balance", `${BALANCE}`],
    [
      () => wallet.makeWithdrawal(recipient, 5_000n, options),
      "invalid_argument",
      "payee at index 0",
    ],
    [() => wallet.payRequest(recipient, { amount: 5n }), "invalid_argument", "idempotencyKey"],
    [() => wallet.collectLink("tovlink1"), "invalid_argument", "link"],
    [() => Client.connect("nodes = 1"), "invalid_argument", "network"],
    [() => Wallet.open(devnet.client, "one two"), "invalid_argument", "2 words"],
    [() => Wallet.open(devnet.client, generateMnemonic()), "invalid_argument", "stateDirectory"],
    [
      () => devnet.openWallet(generateMnemonic(), "network.toml"),
      "storage",
      "cannot open the store",
    ],
  ];
  for (const [call, code, message] of cases) {
    const error = await call().catch((error: unknown) => error);
    expect(error).toBeInstanceOf(TovanaError);
    expect(error).toMatchObject({ code, message: expect.stringContaining(message) });
  }
  expect(await wallet.listOperations()).toEqual([]);
});

test("processes pay each key once, with one directory or with several", async ({ devnet }) => {
  const [user, recipient, keys] = [
    await devnet.createUser(),
    generateAddress(),
    ["a", "b", "c", "d"],
  ];
  const outputs = await Promise.all(
    ["device", "device", "other"].map((name) =>
      runPayer(devnet, user, name, recipient, "", ...keys),
    ),
  );
  expect(new Set(outputs).size).toBe(1);
  expect(await devnet.listDebits(user.wallet.address)).toEqual([7n, 7n, 7n, 7n]);
  const stored = (await user.wallet.listOperations()).map((it) => it.idempotencyKey);
  expect(stored.toSorted()).toEqual(keys);
  const page = await user.wallet.listOperations({ beforeKey: stored[0], limit: 2 });
  expect(page.map((it) => it.idempotencyKey)).toEqual(stored.slice(1, 3));
  expect(await user.wallet.listOperations({ beforeKey: stored[3] })).toEqual([]);
});

test("a killed process leaves its payment to resume or to cancel", async ({ devnet }) => {
  const [user, recipient] = [await devnet.createUser(), generateAddress()];
  const { wallet } = user;
  for (const key of ["resumed", "cancelled"]) {
    await expect(runPayer(devnet, user, "device", recipient, "stored", key)).rejects.toMatchObject({
      signal: "SIGKILL",
    });
  }
  const unfinished = await wallet.listUnfinishedOperations();
  expect(unfinished.map((it) => it.idempotencyKey)).toEqual(["resumed", "cancelled"]);
  expect((await wallet.lookupOperation("resumed")).state).toBe("open");
  expect((await wallet.resumeOperation("resumed")).state).toBe("paid");
  expect(await wallet.cancelOperation("cancelled")).toMatchObject({
    state: "failed",
    error: { code: "cancelled" },
  });
  await expect(
    wallet.sendPayment(recipient, 7n, { idempotencyKey: "cancelled" }),
  ).rejects.toMatchObject({ code: "cancelled", operation: { state: "failed" } });
  expect(await wallet.listUnfinishedOperations()).toEqual([]);
  await devnet.expectBalance(recipient, 7n);
});

test("a deposit and a withdrawal survive an exception in the callback", async ({ devnet }) => {
  const { wallet } = await devnet.createUser(0n);
  await devnet.requestCoins(wallet.baseAddress, BALANCE);
  const onProgress = ({ event }: { event: string }) => {
    if (event === "broadcast" || event === "signed") throw new RangeError(event);
  };
  const deposit = { idempotencyKey: "deposit" };
  await expect(
    devnet.mineUntil(wallet.makeDeposit(500_000n, { ...deposit, onProgress })),
  ).rejects.toThrow(RangeError);
  await devnet.mineUntil(wallet.makeDeposit(500_000n, deposit));
  await devnet.expectBalance(wallet.address, 500_000n);

  const { wallet: payee } = await devnet.createUser(0n);
  const withdrawal = { idempotencyKey: "withdrawal" };
  await expect(
    devnet.mineUntil(
      wallet.makeWithdrawal(payee.baseAddress, "all", { ...withdrawal, onProgress }),
    ),
  ).rejects.toThrow(RangeError);
  const { rows } = await devnet.mineUntil(
    wallet.makeWithdrawal(payee.baseAddress, "all", withdrawal),
  );
  await devnet.expectBalance(wallet.address, 0n);
  expect(await payee.getBaseBalance()).toEqual({ confirmed: rows[0]?.amount, unconfirmed: 0n });
});

test("a request is paid once, and exactly one of collecting and cancelling wins", async ({
  devnet,
}) => {
  const [{ wallet: sender, mnemonic }, { wallet: relative }] = [
    await devnet.createUser(),
    await devnet.createUser(0n),
  ];
  const { uri } = relative.createPaymentRequest({ amount: 900n, reference: "books" });
  expect(await devnet.client.findRequestPayment(uri)).toBeNull();
  await Promise.all([
    sender.payRequest(uri),
    (await devnet.openWallet(mnemonic, "other")).payRequest(uri),
  ]);
  await expect
    .poll(() => devnet.client.findRequestPayment(uri))
    .toMatchObject({ sender: sender.address, amount: 900n });

  let expected = 900n;
  for (const idempotencyKey of ["1", "2", "3"]) {
    const link = await sender.createLink(5_000n, { idempotencyKey });
    await expect.poll(async () => (await devnet.client.readLink(link)).state).toBe("open");
    const [collection, cancellation] = await Promise.allSettled([
      relative.collectLink(link),
      sender.cancelLink(link),
    ]);
    const isCollected = collection.status === "fulfilled";
    expect(isCollected ? [collection, cancellation] : [cancellation, collection]).toMatchObject([
      { value: { state: "paid" } },
      { reason: { code: isCollected ? "collected" : "cancelled" } },
    ]);
    if (isCollected) expected += 5_000n;
  }
  await devnet.expectBalance(relative.address, expected);
});

test("the packed SDK installs outside the checkout, and runs the manual's example", async ({
  devnet,
}) => {
  const [{ wallet, mnemonic }, recipient] = [await devnet.createUser(), generateAddress()];
  const cwd = await mkdtemp(join(tmpdir(), "tovana-project-"));
  await runProgram(join(REPOSITORY, "clients/tests/install-packed"), [cwd]);
  const manual = await readFile(join(REPOSITORY, "docs/sdks.md"), "utf8");
  await writeFile(join(cwd, "pay.ts"), /```ts\n(.*?)```/s.exec(manual)?.[1] ?? "");
  await copyFile(join(devnet.directory, "network.toml"), join(cwd, "network.toml"));
  const modules = join(REPOSITORY, "clients/node_modules");
  const compilerOptions = [
    "--strict",
    "--module",
    "nodenext",
    "--typeRoots",
    join(modules, "@types"),
    "--types",
    "node",
  ];
  await runProgram(join(modules, ".bin/tsc"), [...compilerOptions, "pay.ts"], { cwd });
  const env = { ...process.env, TOVANA_MNEMONIC: mnemonic };
  await runProgram("node", ["pay.js", recipient], { cwd, env });
  await runProgram("node", ["pay.js", recipient], { cwd, env });
  expect(await devnet.listDebits(wallet.address)).toEqual([250n]);
  await rm(cwd, { recursive: true });
});
