// A base transaction: its outputs, and what it did on the side ledger.

/** @import { Schemas } from "./api.js" */
import { fetchResource, findResource } from "./api.js";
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
 * @param {string} address
 * @param {number} nonce
 * @param {Schemas["OutPoint"]} connector
 */
export async function findWithdrawalState(address, nonce, connector) {
  // An exit that was posted first is listed under another nonce.
  const path = "/v1/accounts/{address}/connectors/{txid}/{vout}";
  const use = await findResource(path, { address, ...connector });
  // From era 2 on, a withdrawal with no use of its connector has not executed, whatever has its nonce.
  if (!use && (await fetchResource("/v1/genesis")).era_2) return undefined;
  const parameters = { address, nonce: use?.nonce ?? nonce };
  return (await findResource("/v1/accounts/{address}/withdrawals/{nonce}", parameters))?.state;
}

/**
 * The exit's transaction is final long before its payment.
 * @param {Schemas["PostedExit"]} exit
 */
async function renderExit({ sender, nonce, amount, fee, destination, connector, payout }) {
  const state = await findWithdrawalState(sender, nonce, connector).then(
    (found) => found ?? "not executed",
    () => "state unknown",
  );
  return [
    createElement("h2", "Forced exit ", createBadge(state === "paid" ? "good" : "warning", state)),
    createDefinitions("fields", [
      ["From", createLink(sender, false)],
      ["To", createElement("code", destination)],
      ["Amount", formatNumber(amount)],
      ["Fee", formatNumber(fee)],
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
  // A node that is still building its statements, or that has no quorum, knows the rest.
  const readEffects = fetchResource("/v1/statement", { txid }).then(
    ({ entries }) =>
      entries.length > 0
        ? createTable(
            ["On the side ledger", "Account", "Change", "Nonce"],
            entries.map(createEntryRow),
          )
        : createElement("p.muted", "The side log has no entry for it so far."),
    (error) => createElement("p.warning", `Its side ledger entries are unknown: ${error.message}`),
  );
  const [effects, renderedExits] = await Promise.all([
    readEffects,
    Promise.all(exits.map(renderExit)),
  ]);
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
