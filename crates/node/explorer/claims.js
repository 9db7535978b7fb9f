// Repayment claims, with their countdowns or outcomes.

/** @import { Schemas } from "./api.js" */
/** @import { Field } from "./dom.js" */
import {
  createBadge,
  createDefinitions,
  createElement,
  createLink,
  createLinks,
  createTable,
  formatCount,
  formatNumber,
} from "./dom.js";

const MAX_LISTED_CLAIMS = 20;
const HEADINGS = ["Vault", "Claimant", "Verdict", "Base block", "Claim timeout"];
const OUTCOMES = /** @type {const} */ ({
  open: ["warning", "not judged yet"],
  rejected: ["muted", "rejected"],
  closed: ["muted", "closed, because its vault was swept"],
  unjudged: ["warning", "took its vault, and is not judged yet"],
  repaid: ["good", "repaid"],
  stolen: ["bad", "stole its vault"],
});

/**
 * @param {Schemas["ClaimStatus"]} claim
 * @param {number} tip
 */
function createCells(claim, tip) {
  const remainingBlocks = Math.max(0, claim.repay_height - tip);
  const max = claim.repay_height - claim.height;
  const progress = Object.assign(createElement("progress"), { max, value: max - remainingBlocks });
  return [
    formatNumber(claim.vault_index),
    createLink(claim.claimant),
    claim.is_true ? createBadge("good", "True") : createBadge("bad", "False"),
    formatNumber(claim.height),
    [progress, remainingBlocks > 0 ? `${formatCount(remainingBlocks, "block")} left` : "expired"],
  ];
}

/**
 * A game disputes all of its claimant's claims.
 * @param {Schemas["Dispute"][]} games
 * @returns {Field}
 */
function createGamesField(games) {
  return ["Games", games.length > 0 && createLinks(games.map((game) => game.challenge.txid))];
}

/**
 * @param {Schemas["ClaimStatus"][]} claims
 * @param {number} tip
 */
export function renderClaims(claims, tip) {
  const title = createElement("h2", "Repayment claims");
  if (claims.length === 0) return [title, createElement("p.muted", "No claim is open.")];
  const rows = claims
    .toSorted((a, b) => Number(a.is_true) - Number(b.is_true) || a.repay_height - b.repay_height)
    .slice(0, MAX_LISTED_CLAIMS)
    .map((claim) => [createLink(claim.txid), ...createCells(claim, tip)]);
  const falseCount = claims.filter((claim) => !claim.is_true).length;
  return [
    title,
    createElement(
      "p.muted",
      `${formatNumber(claims.length)} open, ${formatNumber(falseCount)} of them false.`,
      rows.length < claims.length && ` The ${rows.length} most urgent are shown.`,
    ),
    createTable(["Claim", ...HEADINGS], rows),
  ];
}

/**
 * @param {Schemas["ClaimStatus"]} claim
 * @param {Schemas["Dispute"][]} games Those against its claimant.
 * @param {number} tip
 */
export function renderClaim(claim, games, tip) {
  const defeat = games.find((it) => !it.dismiss && (it.disprove || it.forfeit));
  const cells = createCells(claim, tip);
  const command = `tovana challenge ${claim.txid} --key-file FILE`;
  return [
    createElement("h2", "Claim"),
    createDefinitions("fields", [
      ["Txid", createElement("code", claim.txid)],
      ...HEADINGS.map((heading, index) => /** @type {Field} */ ([heading, cells[index]])),
      createGamesField(games),
      ["Claimant defeated in", defeat && createLink(defeat.challenge.txid)],
      ["To challenge it", !claim.is_true && !defeat && createElement("code", command)],
    ]),
  ];
}

/**
 * @param {Schemas["BaseTransaction"]} transaction
 * @param {Schemas["ClaimOutcome"]} claim
 * @param {Schemas["Dispute"][]} games Those against its claimant.
 */
export function renderClaimOutcome(
  { txid, height },
  { claimant, vault_index, state, spender },
  games,
) {
  const [tone, text] = OUTCOMES[state];
  return [
    createElement("h2", "Claim ", createBadge(tone, text)),
    createDefinitions("fields", [
      ["Txid", createElement("code", txid)],
      ["Vault", formatNumber(vault_index)],
      ["Claimant", createLink(claimant)],
      ["Base block", formatNumber(height)],
      createGamesField(games),
      ["Ended by", spender && createLink(spender)],
    ]),
  ];
}
