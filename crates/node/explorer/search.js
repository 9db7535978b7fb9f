// An account, an operation, a dispute or an open claim, found by its identifier.

/** @import { Schemas } from "./api.js" */
/** @import { Content, Tone } from "./dom.js" */
import { fetchResource, findResource } from "./api.js";
import { renderClaim } from "./claims.js";
import { renderDispute } from "./disputes.js";
import {
  createBadge,
  createDefinitions,
  createElement,
  createLink,
  createTable,
  formatNumber,
} from "./dom.js";

/**
 * An operation's kind, and its parties and amount where it has them.
 * @typedef {object} Summary
 * @property {"Deposit" | "Payment" | "Withdrawal" | "Bridge operation"} kind
 * @property {string} [sender]
 * @property {number} [nonce]
 * @property {string} [recipient]
 * @property {string} [destination]
 * @property {number} [amount]
 * @property {number} [fee]
 * @property {number} [index] A deposit's vault index.
 */

const MAX_HISTORY_ROWS = 20;
/** @type {Record<string, Tone>} */
const STATE_TONES = { pending: "warning", registered: "warning", refunded: "bad" };

/**
 * @param {Schemas["Operation"]} operation
 * @returns {Summary}
 */
function summarizeOperation(operation) {
  if ("register_vault" in operation) return { kind: "Deposit", ...operation.register_vault.vault };
  if (!("signed" in operation)) return { kind: "Bridge operation" };
  const { sender, nonce, action } = operation.signed;
  if (typeof action === "object") {
    if ("transfer" in action) return { kind: "Payment", sender, nonce, ...action.transfer };
    if ("withdraw" in action) return { kind: "Withdrawal", sender, nonce, ...action.withdraw };
  }
  return { kind: "Bridge operation", sender, nonce };
}

/** @param {Summary} summary */
async function fetchState({ kind, sender: address = "", nonce = 0, index = 0 }) {
  if (kind === "Withdrawal") {
    const path = "/v1/accounts/{address}/withdrawals/{nonce}";
    return (await findResource(path, { address, nonce }))?.state;
  }
  if (kind === "Deposit") {
    return (await findResource("/v1/vaults/{vault_index}", { vault_index: index }))?.state;
  }
  return undefined;
}

/**
 * @param {string} id
 * @param {Schemas["Receipt"]} receipt
 */
async function renderOperation(id, receipt) {
  const summary = summarizeOperation(receipt.operation);
  const { kind, sender, recipient, destination, amount, fee, nonce } = summary;
  const state = (await fetchState(summary)) ?? "final";
  const { header, certificate } = receipt.certified_header;
  const [voteCount, height] = [certificate.votes.length, formatNumber(header.height)];
  return [
    createElement("h2", `${kind} `, createBadge(STATE_TONES[state] ?? "good", state)),
    createDefinitions("fields", [
      ["Id", createElement("code", id)],
      ["From", sender && createLink(sender, false)],
      ["To", recipient && createLink(recipient, false)],
      ["To base key", destination && createElement("code", destination)],
      ["Amount", amount !== undefined && formatNumber(amount)],
      ["Fee", fee !== undefined && formatNumber(fee)],
      ["Nonce", nonce?.toString()],
      ["Receipt", `${voteCount} operators certify it, as of side block ${height}`],
    ]),
  ];
}

/**
 * @param {Schemas["HistoryEntry"]} entry
 * @param {string} address
 */
function createHistoryRow(entry, address) {
  const { kind, sender, recipient, amount } = summarizeOperation(entry.operation);
  const isSent = sender === address;
  const counterparty = isSent ? recipient : sender;
  return [
    new Date(entry.timestamp_ms).toLocaleString(),
    kind,
    amount !== undefined && `${isSent ? "−" : "+"}${formatNumber(amount)}`,
    counterparty && createLink(counterparty),
    createLink(entry.id),
  ];
}

/** @param {string} address */
async function renderAccount(address) {
  const [account, history] = await Promise.all([
    fetchResource("/v1/accounts/{address}", { address }),
    fetchResource("/v1/accounts/{address}/history", { address, limit: MAX_HISTORY_ROWS }),
  ]);
  const rows = history.entries.map((entry) => createHistoryRow(entry, account.address));
  return [
    createElement("h2", "Account"),
    createDefinitions("fields", [
      ["Address", createElement("code", account.address)],
      ["Balance", formatNumber(account.balance)],
      ["Next nonce", formatNumber(account.nonce)],
    ]),
    rows.length > 0 && createTable(["Time", "Operation", "Amount", "Counterparty", "Id"], rows),
    typeof history.next_before === "number" &&
      createElement("p.muted", `The newest ${rows.length} operations are shown.`),
  ];
}

/**
 * @param {string} query
 * @param {number} tip
 * @returns {Promise<Content>}
 */
export async function renderSearchResult(query, tip) {
  if (/^tov1/i.test(query)) return renderAccount(query);
  if (!/^[0-9a-f]{64}$/i.test(query)) {
    const message = `“${query}” is neither an address (tov1…) nor an identifier of 64 hex digits.`;
    return createElement("p.bad", message);
  }
  const receipt = await findResource("/v1/operations/{id}", { id: query });
  if (receipt) return renderOperation(query, receipt);
  const dispute = await findResource("/v1/disputes/{challenge_txid}", { challenge_txid: query });
  if (dispute) return renderDispute(dispute, tip);
  const claim = (await fetchResource("/v1/claims")).find(
    ({ txid }) => txid === query.toLowerCase(),
  );
  if (claim) return renderClaim(claim, tip);
  return createElement("p", "No operation, Challenge or open Claim has this identifier.");
}
