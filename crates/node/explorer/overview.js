// Throughput, locked funds and settlement.

/** @import { Schemas } from "./api.js" */
import { isSideLedgerStalled } from "./connection.js";
import { createBadge, createDefinitions, createElement, formatCount, formatNumber } from "./dom.js";

const MAX_RATE_SAMPLES = 60;
const MIN_SAMPLE_INTERVAL_MS = 900;
/** A ledger that advances imports each base block once it is final. */
const MAX_IMPORT_LAG_BLOCKS = 30;
const LIABILITIES = /** @type {const} */ ([
  { field: "balances", name: "Balances", tone: "accent" },
  { field: "stakes", name: "Stakes", tone: "violet" },
  { field: "pending_withdrawals", name: "Pending withdrawals", tone: "warning" },
  { field: "assigned_vaults", name: "Owed to claimants", tone: "good" },
  { field: "reserve", name: "Forfeited", tone: "bad" },
]);

/** @type {number[]} */
const rates = [];
/** @type {{ operationCount: number, timeMs: number } | undefined} */
let lastSample;

/** @param {number} operationCount */
function recordRate(operationCount) {
  const sample = { operationCount, timeMs: performance.now() };
  if (lastSample) {
    const elapsedMs = sample.timeMs - lastSample.timeMs;
    if (elapsedMs < MIN_SAMPLE_INTERVAL_MS) return;
    const rate = ((operationCount - lastSample.operationCount) * 1000) / elapsedMs;
    rates.push(Math.max(0, Math.round(rate)));
    if (rates.length > MAX_RATE_SAMPLES) rates.shift();
  }
  lastSample = sample;
}

/**
 * @param {string} selector
 * @param {"width" | "height"} dimension
 * @param {number} fraction
 */
function createBar(selector, dimension, fraction) {
  const bar = createElement(selector);
  bar.style[dimension] = `${100 * fraction}%`;
  return bar;
}

/**
 * @param {Schemas["Status"]} status
 * @param {number} tip
 */
export function renderActivity(status, tip) {
  recordRate(status.operation_count);
  const [rate, peakRate] = [rates.at(-1), Math.max(0, ...rates)];
  const bars = rates.map((sample) => createBar("span", "height", sample / (peakRate || 1)));
  return [
    createDefinitions("figures", [
      ["Operations a second", rate === undefined ? "–" : formatNumber(rate)],
      ["Operations in all", formatNumber(status.operation_count)],
      ["Side block", formatNumber(status.height)],
      ["Base block", formatNumber(tip)],
      ["Imported base block", formatNumber(status.base_height)],
    ]),
    createElement("div.chart", bars),
    createElement(
      "p.muted",
      `The last minute, since this page opened. Peak: ${formatNumber(peakRate)} a second.`,
    ),
  ];
}

/**
 * @param {Schemas["Totals"]} totals
 * @param {number} tip
 */
export function renderFunds(totals, tip) {
  const locked = BigInt(totals.unspent_vaults);
  const owed = LIABILITIES.reduce((sum, { field }) => sum + BigInt(totals[field]), 0n);
  const scale = Math.max(Number(locked), Number(owed), 1);
  const segments = LIABILITIES.map(({ field, tone }) =>
    createBar(`span.${tone}`, "width", Number(totals[field]) / scale),
  );
  const labels = LIABILITIES.map(({ field, name, tone }) => {
    const swatch = createElement(`span.swatch.${tone}`);
    return createElement("span", swatch, `${name} ${formatNumber(totals[field])}`);
  });
  let badge = createBadge("good", "Fully backed");
  if (!totals.is_open) badge = createBadge("warning", "Waiting for the genesis deposits");
  else if (owed > locked) badge = createBadge("bad", "Not fully backed");
  return [
    createElement("h2", "Funds ", badge),
    (isSideLedgerStalled() || tip - totals.base_height > MAX_IMPORT_LAG_BLOCKS) &&
      createElement(
        "p.warning",
        `These figures are from base block ${formatNumber(totals.base_height)}, and may be out of date.`,
      ),
    totals.is_open &&
      owed > locked &&
      createElement(
        "p.bad",
        `Shortfall: ${formatNumber(owed - locked)}. Vaults of that value were spent to parties that `,
        "the ledger did not owe, as when a false Claim is not rejected before its timeout. Such a ",
        "Claim is no longer open.",
      ),
    `Locked in vaults on the base ledger: ${formatNumber(locked)}`,
    createElement("div.bar", createBar("span.muted", "width", Number(locked) / scale)),
    `Recorded on the side ledger: ${formatNumber(owed)}`,
    createElement("div.bar", segments),
    createElement("div.legend", labels),
  ];
}

/**
 * @param {Schemas["SettlementStatus"]} settlement
 * @param {number} tip
 */
export function renderSettlement(settlement, tip) {
  const checkpoints = settlement.pending_checkpoints;
  const demandCount = checkpoints.filter((pending) => pending.missing_segment_count).length;
  const remainingBlocks = checkpoints[0] && Math.max(0, checkpoints[0].window_end - tip);
  return [
    createElement(
      "h2",
      "Settlement ",
      settlement.is_forced && createBadge("bad", "Forced progress: no receipts are issued"),
      demandCount > 0 &&
        createBadge("warning", `Data of ${formatCount(demandCount, "checkpoint")} is demanded`),
    ),
    createDefinitions("fields", [
      ["Executed up to", `base block ${formatNumber(settlement.height)}`],
      ["Pending checkpoints", formatNumber(checkpoints.length)],
      [
        "Oldest one's window",
        remainingBlocks !== undefined && `${formatCount(remainingBlocks, "block")} left`,
      ],
    ]),
  ];
}
