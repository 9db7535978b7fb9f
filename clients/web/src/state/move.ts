/** Moves all that the retired keys hold to the wallet's current key. Each step is safe to repeat. */

import { type LinkStatus, type Operation, type Plan, TovanaError, Wallet } from "tovana";
import { getErrorCode, isTransient } from "../text/errors";
import { getSession, updateSecrets } from "./session";

const RETRY_DELAY_MS = 1_000;

export interface Remainder {
  /** What the current key receives, from the balances, the base coins and the open links. */
  amount: bigint;
  fee: bigint;
  linkCount: number;
}

/** `listsLinks` reads each retired account's whole history. */
export async function readRemainder(listsLinks: boolean): Promise<Remainder> {
  const remainder = { amount: 0n, fee: 0n, linkCount: 0 };
  await visitRetiredWallets(async (retired) => {
    const links = listsLinks ? await listOpenLinks(retired) : [];
    const plans = await Promise.all([
      prepareSweep(retired, "transfer"),
      prepareSweep(retired, "base_payment"),
    ]);
    for (const { amount } of [...links, ...plans.flatMap((plan) => plan?.quote ?? [])])
      remainder.amount += amount;
    for (const plan of plans) remainder.fee += plan?.quote.fee ?? 0n;
    if (links.length > 0 && !plans[0]) {
      remainder.fee += await retired.client.quoteTransferFee([getSession().wallet.address]);
    }
    remainder.linkCount += links.length;
  });
  return remainder;
}

export async function moveRemainder(): Promise<void> {
  await navigator.locks.request("move", () => visitRetiredWallets(emptyWallet));
  await updateSecrets({ isMovePending: false });
}

/** A node may report a balance without the cancelled links, so only a proof ends the move. */
async function emptyWallet(retired: Wallet): Promise<void> {
  const { wallet, account } = getSession();
  const maxFee = await wallet.client.quoteTransferFee([wallet.address]);
  for (;;) {
    try {
      await moveFunds(retired);
      account.requestRefresh();
      if ((await retired.getAccount()).balance <= maxFee) return;
    } catch (error) {
      if (!isTransient(error)) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

async function moveFunds(retired: Wallet): Promise<void> {
  for (const { idempotencyKey } of await retired.listUnfinishedOperations()) {
    // The whole balance may have fallen since, and then only a cancellation ends the payment.
    let operation = await retired.resumeOperation(idempotencyKey);
    if (operation.error?.code === "insufficient_balance")
      operation = await retired.cancelOperation(idempotencyKey);
    await requireFinished(retired, operation);
  }
  // Whoever has the retired key can derive its links.
  for (const { link } of await listOpenLinks(retired)) {
    await retired.cancelLink(link).catch((error: unknown) => {
      if (getErrorCode(error) !== "collected") throw error;
    });
  }
  for (const kind of ["transfer", "base_payment"] as const) {
    const operation = await (await prepareSweep(retired, kind))?.execute();
    if (operation) await requireFinished(retired, operation);
    if (operation?.error) throw new TovanaError(operation.error);
  }
}

async function visitRetiredWallets(visit: (retired: Wallet) => Promise<void>): Promise<void> {
  const { wallet, secrets } = getSession();
  for (const mnemonic of secrets.retiredMnemonics) {
    const retired = await Wallet.open(wallet.client, mnemonic);
    await visit(retired).finally(() => retired.close());
  }
}

async function listOpenLinks(retired: Wallet): Promise<LinkStatus[]> {
  return (await retired.listLinks()).filter((link) => link.state === "open");
}

/** Returns `undefined` if the fee would take all. */
async function prepareSweep(
  retired: Wallet,
  kind: "transfer" | "base_payment",
): Promise<Plan | undefined> {
  const { address, baseAddress } = getSession().wallet;
  const payee = kind === "transfer" ? address : baseAddress;
  try {
    return await retired.prepareOperation({
      kind,
      rows: [{ payee, amount: "all" }],
      allowEqual: true,
    });
  } catch (error) {
    const code = error instanceof TovanaError ? error.code : "";
    if (["insufficient_balance", "fee_exceeds_amount"].includes(code)) return undefined;
    throw error;
  }
}

async function requireFinished(
  retired: Wallet,
  { idempotencyKey, state, error }: Operation,
): Promise<void> {
  if (state === "open" && error) throw new TovanaError(error);
  await retired.acknowledgeOperation(idempotencyKey);
}
