// An account, an operation, a dispute or a base transaction, found by its identifier.

/** @import { Schemas } from "./api.js" */
/** @import { Content, Tone } from "./dom.js" */
import { fetchResource, findResource } from "./api.js";
import { renderClaim, renderClaimOutcome } from "./claims.js";
import {
  CURSORS_PER_SEGMENT,
  isSideLedgerStalled,
  POSITIONS_PER_SEGMENT,
  renderFromLog,
} from "./connection.js";
import { listEndedClaims, listMoves, renderDispute } from "./disputes.js";
import {
  createBadge,
  createDefinitions,
  createElement,
  createLink,
  createPageLink,
  createTable,
  formatNumber,
  formatTime,
} from "./dom.js";
import { findWithdrawal, renderPendingDeposit, renderTransaction } from "./transactions.js";

/**
 * An operation's kind, and its parties and amount where it has them.
 * @typedef {object} Summary
 * @property {"Deposit" | "Payment" | "Withdrawal" | "Bridge operation"} kind
 * @property {string} [sender]
 * @property {number} [nonce]
 * @property {string} [recipient]
 * @property {string} [destination]
 * @property {number} [amount]
 * @property {number} [index] A deposit's vault index.
 * @property {Schemas["OutPoint"]} [outpoint] A deposit's vault.
 * @property {Schemas["Connector"]} [connector]
 * @property {string} [reference]
 */

const MAX_HISTORY_ROWS = 20;
/** The identifiers that a wallet generates, and prints as `Payment`. */
const PAYMENT_ID_PATTERN =
  /^(transfer-\d+|withdrawal|deposit|base|link|request|unkeyed)-[0-9a-f]{16}[0-9a-z-]*$/;
/** @type {Record<string, Tone>} */
const STATE_TONES = {
  pending: "warning",
  confirming: "warning",
  unknown: "warning",
  registered: "warning",
  refunded: "bad",
};

/**
 * @param {Schemas["Operation"]} operation
 * @returns {Summary}
 */
function summarizeOperation(operation) {
  if ("register_vault" in operation) return { kind: "Deposit", ...operation.register_vault.vault };
  if (!("signed" in operation)) return { kind: "Bridge operation" };
  const { sender, nonce, action } = operation.signed;
  if (typeof action === "object") {
    const { kind, reference = "" } = "pay" in action ? action.pay : { kind: action };
    const signed = { sender, nonce, reference };
    if ("transfer" in kind) return { kind: "Payment", ...signed, ...kind.transfer };
    if ("withdraw" in kind) return { kind: "Withdrawal", ...signed, ...kind.withdraw };
  }
  return { kind: "Bridge operation", sender, nonce };
}

/** @param {Summary} summary */
async function fetchState({
  kind,
  sender = "",
  nonce = 0,
  index = 0,
  amount = 0,
  destination: key = "",
  connector,
}) {
  if (kind === "Withdrawal" && connector) {
    const [destination, payout] = await Promise.all([
      fetchResource("/v1/base-addresses/{key}", { key }),
      findSpender(connector.outpoint),
    ]);
    const terms = { sender, nonce, amount, destination, connector: connector.outpoint, payout };
    return (await findWithdrawal(terms))?.state ?? "unknown";
  }
  if (kind === "Deposit") {
    return (await findResource("/v1/vaults/{vault_index}", { vault_index: index }))?.state;
  }
  return undefined;
}

/**
 * A receipt's own header is a recent one, so the block comes from the account's history.
 * @param {Summary} summary
 * @param {Schemas["InclusionProof"]} proof
 */
async function findHistoryEntry({ sender, recipient }, { segment_proof, operation_proof }) {
  const address = sender ?? recipient;
  if (!address) return undefined;
  const position = POSITIONS_PER_SEGMENT * segment_proof.leaf_index + operation_proof.leaf_index;
  const parameters = { address, before: position + 1, limit: 1 };
  const { entries } = await fetchResource("/v1/accounts/{address}/history", parameters);
  return entries.find((entry) => entry.position === position);
}

/**
 * Only the statement has the fee, because the ledger's records decide a part of it.
 * @param {string} id
 * @param {string} account
 * @param {Schemas["InclusionProof"]} proof
 */
async function fetchFee(id, account, { segment_proof }) {
  const start = segment_proof.leaf_index * CURSORS_PER_SEGMENT;
  const end = start + CURSORS_PER_SEGMENT;
  const { entries } = await fetchResource("/v1/statement", { account, start, end });
  const own = entries.filter(({ cause }) => cause.operation_id === id);
  return formatNumber(own.reduce((sum, { change }) => sum + BigInt(change.fee), 0n));
}

/** @param {Schemas["OutPoint"]} outpoint */
async function findSpender({ txid, vout }) {
  const transaction = await findResource("/v1/base-transactions/{txid}", {
    txid,
    first_vout: vout,
  });
  return transaction?.outputs[0]?.spender;
}

/**
 * @param {string} id
 * @param {Schemas["Receipt"]} receipt
 */
async function renderOperation(id, receipt) {
  const summary = summarizeOperation(receipt.operation);
  const { kind, sender, recipient, destination, amount, nonce, connector, outpoint } = summary;
  const [state = "final", entry, baseAddress, fee] = await Promise.all([
    fetchState(summary),
    findHistoryEntry(summary, receipt.proof),
    destination && fetchResource("/v1/base-addresses/{key}", { key: destination }),
    sender && fetchFee(id, sender, receipt.proof).catch((error) => `unknown: ${error.message}`),
  ]);
  const payoutTxid =
    ["paid", "confirming"].includes(state) && connector && (await findSpender(connector.outpoint));
  return [
    createElement("h2", `${kind} `, createBadge(STATE_TONES[state] ?? "good", state)),
    createDefinitions("fields", [
      ["Id", createElement("code", id)],
      ["From", sender && createLink(sender, false)],
      ["To", recipient && createLink(recipient, false)],
      ["To", baseAddress && createElement("code", baseAddress)],
      ["Amount", amount !== undefined && formatNumber(amount)],
      ["Fee", fee],
      ["Nonce", nonce?.toString()],
      ["Reference", summary.reference],
      ["Time", entry && formatTime(entry.timestamp_ms)],
      ["Side block", entry && formatNumber(entry.height)],
      ["Base transaction", outpoint && createLink(outpoint.txid, false)],
      ["Payout", payoutTxid && createLink(payoutTxid, false)],
    ]),
  ];
}

/** @param {Schemas["StatementEntry"]} entry */
function createStatementRow({ timestamp_ms, change, cause }) {
  const amount = BigInt(change.credit) - BigInt(change.debit);
  const id = cause.operation_id ?? cause.txid;
  return [
    formatTime(timestamp_ms),
    change.kind,
    amount < 0 ? `−${formatNumber(-amount)}` : `+${formatNumber(amount)}`,
    formatNumber(change.fee),
    formatNumber(change.balance),
    cause.counterparty && createLink(cause.counterparty),
    id && createLink(id),
  ];
}

/**
 * A statement is read oldest first, so a page is the segments that one page of the history spans.
 * @param {string} address
 * @param {string} cursor The segment that ends the page, then `.` and a statement cursor. Each is optional.
 * @param {number} [segmentCount] Ends the newest page.
 */
async function renderStatement(address, cursor, segmentCount) {
  const [pageEnd = "", start = ""] = cursor.split(".");
  const endSegment = pageEnd || segmentCount?.toString();
  const history = await fetchResource("/v1/accounts/{address}/history", {
    address,
    limit: MAX_HISTORY_ROWS,
    ...(endSegment && { before: Number(endSegment) * POSITIONS_PER_SEGMENT }),
  });
  const firstSegment = Math.floor((history.next_before ?? 0) / POSITIONS_PER_SEGMENT);
  const { entries, next_start } = await fetchResource("/v1/statement", {
    account: address,
    start: start || firstSegment * CURSORS_PER_SEGMENT,
    ...(endSegment && { end: Number(endSegment) * CURSORS_PER_SEGMENT }),
  });
  const headings = ["Time", "Entry", "Amount", "Fee", "Balance", "Counterparty", "Id"];
  return [
    typeof next_start === "number" &&
      createPageLink("Newer operations", address, `${pageEnd}.${next_start}`),
    entries.length > 0 && createTable(headings, entries.toReversed().map(createStatementRow)),
    firstSegment > 0 && createPageLink("Older operations", address, firstSegment),
  ];
}

/**
 * @param {string} address
 * @param {string} cursor
 */
async function renderAccount(address, cursor) {
  const [account, members, statement] = await Promise.all([
    fetchResource("/v1/accounts/{address}", { address }),
    fetchResource("/v1/members"),
    renderFromLog((segmentCount) => renderStatement(address, cursor, segmentCount)).catch((error) =>
      createElement("p.warning", `Its statement is unknown: ${error.message}`),
    ),
  ]);
  const isSlashed = members.some((it) => it.member.address === account.address && it.is_slashed);
  const staleWarning =
    "This node gets no new side blocks. This is the last balance that it knows, and it may be out of date.";
  return [
    createElement("h2", "Account ", isSlashed && createBadge("bad", "slashed")),
    isSideLedgerStalled() && createElement("p.warning", staleWarning),
    createDefinitions("fields", [
      ["Address", createElement("code", account.address)],
      ["Balance", formatNumber(account.balance)],
      ["Next nonce", formatNumber(account.nonce)],
    ]),
    statement,
  ];
}

/** @param {string} txid */
function listPendingVaults(txid) {
  return fetchResource("/v1/pending-deposits/{txid}", { txid }).catch(() => []);
}

/**
 * @param {Schemas["BaseTransaction"]} transaction
 * @param {number} firstVout
 * @param {number} tip
 */
async function renderConfirmed(transaction, firstVout, tip) {
  const { txid, claim } = transaction;
  // The guard answers for the games, and the rest of the result does not need it.
  const [challenge, disputes, claims, vaults] = await Promise.all([
    findResource("/v1/disputes/{challenge_txid}", { challenge_txid: txid }).catch(() => null),
    findResource("/v1/disputes").then(
      (list) => list ?? [],
      () => [],
    ),
    fetchResource("/v1/claims").catch(() => []),
    listPendingVaults(txid),
  ]);
  if (challenge) {
    const endedTxids = await listEndedClaims(challenge, claims).catch(() => []);
    return renderDispute(challenge, claims, tip, endedTxids);
  }
  if (claim) {
    const games = disputes.filter((dispute) => dispute.claimant === claim.claimant);
    const open = claims.find((it) => it.txid === txid);
    return open ? renderClaim(open, games, tip) : renderClaimOutcome(transaction, claim, games);
  }
  const game = disputes.find((dispute) => listMoves(dispute).some((move) => move.txid === txid));
  return [
    vaults.length > 0 && renderPendingDeposit(txid, vaults, "not credited yet"),
    await renderTransaction(transaction, firstVout, game),
  ];
}

/**
 * @param {string} query
 * @param {string} cursor Selects a page of the result, unless it is empty.
 * @param {number} tip
 * @returns {Promise<Content>}
 */
export async function renderSearchResult(query, cursor, tip) {
  // A phone's keyboard capitalizes the first letter.
  const id = query.toLowerCase();
  if (id.startsWith("tov1")) return renderAccount(id, cursor);
  if (PAYMENT_ID_PATTERN.test(id)) {
    return createElement(
      "p.warning",
      "This is a wallet's name for a payment, and does not say whose it is. Search for the payer's ",
      "address, or for the identifier that this command prints: ",
      createElement("code", `tovana wallet --json lookup ${id}`),
    );
  }
  if (!/^[0-9a-f]{64}$/.test(id)) {
    const message = `“${query}” is neither an address (tov1…) nor an identifier of 64 hex digits.`;
    return createElement("p.warning", message);
  }
  // The base ledger comes first, because only a receipt needs a quorum.
  const firstVout = Number(cursor);
  const parameters = { txid: id, first_vout: firstVout };
  const transaction = await findResource("/v1/base-transactions/{txid}", parameters);
  if (transaction) return renderConfirmed(transaction, firstVout, tip);
  const vaults = await listPendingVaults(id);
  if (vaults.length > 0) return renderPendingDeposit(id, vaults, "Waiting for a block");
  let receipt;
  try {
    receipt = await findResource("/v1/operations/{id}", { id });
  } catch (error) {
    const text =
      "No confirmed base transaction has this identifier, and the side log is unavailable";
    return createElement("p.warning", `${text}: ${/** @type {Error} */ (error).message}`);
  }
  if (receipt) return renderOperation(id, receipt);
  return createElement("p", "No operation or confirmed base transaction has this identifier.");
}
