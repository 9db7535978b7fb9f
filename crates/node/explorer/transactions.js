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
async function createEntryRow({ change, cause }) {
  const amount = BigInt(change.credit) - BigInt(change.debit) - BigInt(change.fee);
  const [address, nonce] = [change.account, cause.nonce?.toString()];
  // The exit's transaction is final long before its payment.
  const path = "/v1/accounts/{address}/withdrawals/{nonce}";
  const exit = change.kind === "exit" && nonce && (await findResource(path, { address, nonce }));
  const kind = exit ? `exit: ${exit.state}` : change.kind;
  return [kind, createLink(address), formatNumber(amount), nonce];
}

/**
 * @param {Schemas["BaseTransaction"]} transaction
 * @param {number} firstVout
 */
export async function renderTransaction(
  { txid, height, is_final, outputs, output_count },
  firstVout,
) {
  // A node that is still building its statements knows the rest.
  const effects = await fetchResource("/v1/statement", { txid }).then(
    async ({ entries }) =>
      entries.length > 0
        ? createTable(
            ["On the side ledger", "Account", "Change", "Nonce"],
            await Promise.all(entries.map(createEntryRow)),
          )
        : createElement("p.muted", "The side log has no entry for it so far."),
    (error) => createElement("p.warning", `Its side ledger entries are unknown: ${error.message}`),
  );
  const rows = outputs.map(({ amount, address, spender }, index) => [
    `${firstVout + index}`,
    address && createElement("code.wrapped", address),
    formatNumber(amount),
    spender && createLink(spender),
  ]);
  const nextVout = firstVout + outputs.length;
  return [
    createElement(
      "h2",
      "Base transaction ",
      is_final ? createBadge("good", "final") : createBadge("warning", "confirming"),
    ),
    createDefinitions("fields", [
      ["Txid", createElement("code", txid)],
      ["Base block", formatNumber(height)],
    ]),
    effects,
    createTable(["Output", "Address", "Amount", "Spent by"], rows),
    nextVout < output_count && createPageLink("More outputs", txid, nextVout),
  ];
}
