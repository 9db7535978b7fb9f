// A base transaction: its outputs, and what it did on the side ledger.

/** @import { Schemas } from "./api.js" */
import { fetchResource, findResource } from "./api.js";
import { CURSORS_PER_SEGMENT, renderFromLog } from "./connection.js";
import {
  createBadge,
  createDefinitions,
  createElement,
  createLink,
  createPageLink,
  createTable,
  formatNumber,
} from "./dom.js";

/** @param {Schemas["StatementEntry"]} entry */
function createEntryRow({ change, cause }) {
  const amount = BigInt(change.credit) - BigInt(change.debit) - BigInt(change.fee);
  return [change.kind, createLink(change.account), formatNumber(amount), cause.nonce?.toString()];
}

/**
 * Returns the state of an executed withdrawal, and the nonce under which the ledger lists it.
 * @param {Omit<Schemas["PostedExit"], "fee">} terms
 */
export async function findWithdrawal({
  sender: address,
  nonce: signedNonce,
  amount,
  destination,
  connector,
  payout,
}) {
  // An exit that was posted first is listed under another nonce.
  const path = "/v1/accounts/{address}/connectors/{txid}/{vout}";
  const use = await findResource(path, { address, ...connector });
  // From era 2 on, a withdrawal with no use of its connector has not executed, whatever has its nonce.
  if (!use && (await fetchResource("/v1/genesis")).era_2) return undefined;
  const nonce = use?.nonce ?? signedNonce;
  const status = await findResource("/v1/accounts/{address}/withdrawals/{nonce}", {
    address,
    nonce,
  });
  if (status?.state !== "pending" || !payout) return status && { state: status.state, nonce };
  // The side ledger learns of a Payout only from an import, and none may come for hours.
  const spender = await findResource("/v1/base-transactions/{txid}", { txid: payout });
  const isPaid = spender?.outputs.some((it) => it.address === destination && it.amount >= amount);
  return { state: isPaid ? (spender?.is_final ? "paid" : "confirming") : "pending", nonce };
}

/** @param {number} height That of the base block which posts an exit that has not executed. */
async function describeUnexecuted(height) {
  const [status, settlement] = await Promise.all([
    fetchResource("/v1/status"),
    fetchResource("/v1/settlement"),
  ]);
  const isImported = height <= Math.max(status.base_height, settlement.imported_height);
  return isImported ? "not executed" : "waiting for the side ledger";
}

/**
 * The exit's transaction is final long before its payment.
 * @param {Schemas["PostedExit"]} exit
 * @param {number} height
 * @param {Schemas["StatementEntry"][]} entries Those of its transaction.
 */
async function renderExit(exit, height, entries) {
  const { sender, amount, fee, destination, payout } = exit;
  const { state, nonce } = await findWithdrawal(exit)
    .then(async (found) => found ?? { state: await describeUnexecuted(height), nonce: undefined })
    .catch(() => ({ state: "state unknown", nonce: undefined }));
  // Only the statement has the whole fee, because the ledger's records decide a part of it.
  const own = entries.filter((it) => it.change.account === sender && it.cause.nonce === nonce);
  const totalFee = own.reduce((sum, { change }) => sum + BigInt(change.fee), 0n);
  return [
    createElement("h2", "Forced exit ", createBadge(state === "paid" ? "good" : "warning", state)),
    createDefinitions("fields", [
      ["From", createLink(sender, false)],
      ["To", createElement("code", destination)],
      ["Amount", formatNumber(amount)],
      own.length > 0 ? ["Fee", formatNumber(totalFee)] : ["Payer's fee", formatNumber(fee)],
      ["Payout", payout && createLink(payout, false)],
    ]),
  ];
}

/**
 * @param {string} txid
 * @param {Schemas["Vault"][]} vaults
 * @param {string} state
 */
export function renderPendingDeposit(txid, vaults, state) {
  const amount = vaults.reduce((sum, vault) => sum + BigInt(vault.amount), 0n);
  return [
    createElement("h2", "Deposit ", createBadge("warning", state)),
    createDefinitions("fields", [
      ["Txid", createElement("code", txid)],
      ["To", vaults[0] && createLink(vaults[0].recipient, false)],
      ["Amount", formatNumber(amount)],
    ]),
  ];
}

/**
 * @param {Schemas["BaseTransaction"]} transaction
 * @param {number} firstVout
 * @param {Schemas["Dispute"]} [dispute] The game in which it is a move.
 */
export async function renderTransaction(
  { txid, height, is_final, outputs, output_count, exits },
  firstVout,
  dispute,
) {
  /** @type {Schemas["StatementEntry"][]} */
  let entries = [];
  // A node that is still building its statements knows the rest.
  const effects = await renderFromLog(async (segmentCount) => {
    const end = segmentCount !== undefined && { end: segmentCount * CURSORS_PER_SEGMENT };
    ({ entries } = await fetchResource("/v1/statement", { txid, ...end }));
    const headings = ["On the side ledger", "Account", "Change", "Nonce"];
    return entries.length > 0
      ? createTable(headings, entries.map(createEntryRow))
      : createElement("p.muted", "The side log has no entry for it so far.");
  }).catch((error) =>
    createElement("p.warning", `Its side ledger entries are unknown: ${error.message}`),
  );
  const renderedExits = await Promise.all(exits.map((exit) => renderExit(exit, height, entries)));
  const rows = outputs.map(({ amount, address, spender }, index) => [
    `${firstVout + index}`,
    address && createElement("code.wrapped", address),
    formatNumber(amount),
    spender && createLink(spender),
  ]);
  const nextVout = firstVout + outputs.length;
  // The outputs of a post are the change of whoever has relayed it, and not the exit's payment.
  if (exits.length > 0) {
    const status = is_final ? "final" : "confirming";
    const post = createDefinitions("fields", [
      ["Posted in", createElement("code", txid)],
      ["Base block", `${formatNumber(height)} (${status})`],
    ]);
    return [renderedExits, post, effects];
  }
  return [
    createElement(
      "h2",
      "Base transaction ",
      is_final ? createBadge("good", "final") : createBadge("warning", "confirming"),
    ),
    createDefinitions("fields", [
      ["Txid", createElement("code", txid)],
      ["Base block", formatNumber(height)],
      ["A move in the game", dispute && createLink(dispute.challenge.txid)],
    ]),
    effects,
    createTable(["Output", "Address", "Amount", "Spent by"], rows),
    nextVout < output_count && createPageLink("More outputs", txid, nextVout),
  ];
}
