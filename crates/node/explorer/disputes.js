// A dispute, drawn from its Challenge through each stage of the bisection to its outcome.

/** @import { Schemas } from "./api.js" */
/** @import { Content, Tone } from "./dom.js" */
import { findResource } from "./api.js";
import {
  createBadge,
  createElement,
  createLink,
  createLinks,
  formatCount,
  formatNumber,
} from "./dom.js";

const MAX_DRAWN_DISPUTES = 3;
const MAX_LINKED_CLAIMS = 20;
/** A claim tree has this many levels of transactions, each with this many leaves and an anchor. */
const [FAN_OUT_DEPTH, FAN_OUT_ARITY] = [3, 1024];
/** A stage belongs to the first phase whose pattern matches its name. */
const PHASES = [
  { pattern: /heights?$/, title: "Base blocks", question: "Which block is settled wrongly?" },
  { pattern: /steps?$/, title: "Settlement steps", question: "Which step of that block?" },
  { pattern: /instructions?$/, title: "Instructions", question: "Which instruction of that step?" },
  { pattern: /^/, title: "Circuits", question: "Which part of that instruction?" },
];

/**
 * @param {string} tone A `Tone`, and any other classes.
 * @param {string} title
 * @param {Content} detail
 */
function createStep(tone, title, detail) {
  return createElement(
    `li.${tone}`,
    createElement("strong", title),
    createElement("small", detail),
  );
}

/**
 * @param {string} title
 * @param {string} question
 * @param {Content[]} steps
 */
function createPhase(title, question, steps) {
  return createElement(
    steps.length > 0 ? "li.reached" : "li",
    createElement("div", createElement("h4", title), createElement("small", question)),
    createElement("ol.stages", steps),
  );
}

/** @param {Schemas["DisputeMove"]} move */
function createMoveLink({ txid, height }) {
  return Object.assign(createElement("a", formatNumber(height)), { href: `#${txid}`, title: txid });
}

/** @param {Schemas["Dispute"]} dispute */
export function listMoves({ rounds, disprove, dismiss, forfeit }) {
  const moves = rounds.flatMap(({ assert, select }) => [assert, select]);
  return [...moves, disprove, dismiss, forfeit].flatMap((move) => move ?? []);
}

/** @param {Schemas["DisputeRound"]} round */
function createRound({ stage_name: name, assert, select }) {
  // The phase's title names the unit of a span, such as "512 heights".
  const span = /^(\d*) ?(?:height|step|instruction)s?$/.exec(name);
  const title = span ? formatNumber(BigInt(span[1] || 1)) : name;
  const links = [createMoveLink(assert), select && [" → ", createMoveLink(select)]];
  return Object.assign(createStep("accent", title, links), { title: name });
}

/**
 * @param {Tone} tone
 * @param {string} title
 * @param {Schemas["DisputeMove"] | null | undefined} move
 */
function createMove(tone, title, move) {
  return move ? [createStep(tone, title, createMoveLink(move))] : [];
}

/**
 * @param {Schemas["Dispute"]} dispute
 * @param {number} tip
 */
function createOutcome({ rounds, disprove, dismiss, forfeit, forfeit_height }, tip) {
  if (dismiss) return createMove("good", "Dismiss: the claims stand", dismiss);
  if (forfeit) return createMove("bad", "Forfeit: the claims can be rejected", forfeit);
  /** @type {(title: string, timeout: string, height: number) => HTMLElement[]} */
  const createCountdown = (title, timeout, height) => {
    const remaining = height > tip ? `in ${formatCount(height - tip, "block")}` : "is due";
    return [createStep("warning.pending", title, `${timeout} ${remaining}`)];
  };
  const lastRound = rounds.at(-1);
  if (lastRound && !lastRound.select && !disprove) {
    return createCountdown("Challenger to move", "Dismiss", lastRound.dismiss_height);
  }
  return createCountdown(disprove ? "Waiting" : "Claimant to move", "Forfeit", forfeit_height);
}

/** @param {Schemas["Dispute"]} dispute */
function createTitle({ challenge, dismiss, forfeit, disprove }) {
  let state = createBadge("warning", "In progress");
  if (dismiss) state = createBadge("good", "Claimant won");
  else if (forfeit || disprove) state = createBadge("bad", "Claimant defeated");
  return createElement("h3", "Challenge ", createLink(challenge.txid), " ", state);
}

/**
 * Lists the first transactions that spend the leaves of `txid`, if it is a level of a claim tree.
 * @param {string} txid
 */
async function listLeafSpenders(txid) {
  /** @type {Schemas["BaseOutput"][]} */
  const outputs = [];
  while (outputs.length < FAN_OUT_ARITY) {
    const parameters = { txid, first_vout: outputs.length };
    const transaction = await findResource("/v1/base-transactions/{txid}", parameters);
    if (!transaction || transaction.output_count <= FAN_OUT_ARITY) return [];
    outputs.push(...transaction.outputs);
  }
  return outputs.slice(0, FAN_OUT_ARITY).flatMap((output) => output.spender ?? []);
}

/**
 * No route lists a Claim that has ended, so this follows the claimant's tree from its root.
 * @param {Schemas["OutPoint"]} root
 */
async function listTreeClaims({ txid, vout }) {
  const parent = await findResource("/v1/base-transactions/{txid}", { txid, first_vout: vout });
  let txids = [parent?.outputs[0]?.spender ?? []].flat();
  for (let level = 0; level < FAN_OUT_DEPTH; level++) {
    txids = (await Promise.all(txids.map(listLeafSpenders))).flat().slice(0, MAX_LINKED_CLAIMS);
  }
  return txids;
}

/** @type {Map<string, string[]>} By the txid of a finished game's Challenge. */
const treeClaims = new Map();

/**
 * @param {Schemas["Dispute"]} dispute
 * @param {Schemas["ClaimStatus"][]} claims All open claims.
 */
export async function listEndedClaims({ challenge, claim_root, dismiss, forfeit }, claims) {
  if (!dismiss && !forfeit) return [];
  const txids = treeClaims.get(challenge.txid) ?? (await listTreeClaims(claim_root));
  treeClaims.set(challenge.txid, txids);
  return txids.filter((txid) => claims.every((open) => open.txid !== txid));
}

/**
 * @param {Schemas["Dispute"]} dispute
 * @param {Schemas["ClaimStatus"][]} claims All open claims.
 * @param {number} tip
 * @param {string[]} endedTxids The claimant's other claims.
 */
export function renderDispute(dispute, claims, tip, endedTxids = []) {
  const disputed = claims
    .filter((claim) => claim.claimant === dispute.claimant)
    .sort((a, b) => Number(a.is_true) - Number(b.is_true));
  const claimLinks = createLinks(disputed.slice(0, MAX_LINKED_CLAIMS).map((claim) => claim.txid));
  const claimant = dispute.claimant ? createLink(dispute.claimant) : "an unknown claimant";
  const phases = PHASES.map((phase) => {
    const rounds = dispute.rounds.filter(
      (round) => PHASES.find(({ pattern }) => pattern.test(round.stage_name)) === phase,
    );
    return createPhase(phase.title, phase.question, rounds.map(createRound));
  });
  const gate = createMove("bad", "Disprove: one gate is wrong", dispute.disprove);
  const height = formatNumber(dispute.challenge.height);
  return createElement(
    "article",
    createTitle(dispute),
    createElement(
      "p.muted",
      [createLink(dispute.challenger), " challenged ", claimant, ` in base block ${height}. `],
      "Each stage shows what is still in dispute, and the blocks of its Assert and Select.",
    ),
    disputed.length > 0 &&
      createElement("p.claims", `${formatCount(disputed.length, "open claim")}: `, claimLinks),
    endedTxids.length > 0 && createElement("p.claims", "Ended claims: ", createLinks(endedTxids)),
    createElement(
      "ol.phases",
      phases,
      createPhase("Gate", "Hash locks check it.", gate),
      createPhase(
        dispute.dismiss || dispute.forfeit ? "Outcome" : "Next",
        "",
        createOutcome(dispute, tip),
      ),
    ),
  );
}

/**
 * @param {Schemas["Dispute"][]} disputes
 * @param {Schemas["ClaimStatus"][]} claims
 * @param {number} tip
 */
export function renderDisputes(disputes, claims, tip) {
  return [
    createElement("h2", "Disputes"),
    disputes.length === 0 && createElement("p.muted", "No claim has been challenged."),
    disputes.slice(0, MAX_DRAWN_DISPUTES).map((dispute) => renderDispute(dispute, claims, tip)),
    disputes.slice(MAX_DRAWN_DISPUTES).map((old) => createElement("article", createTitle(old))),
  ];
}
