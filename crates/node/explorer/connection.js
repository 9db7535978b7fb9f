// Whether the page shows the present, and what it reads if it does not.

/** @import { Schemas } from "./api.js" */
/** @import { Content } from "./dom.js" */
import { fetchResource, findResource, InputError } from "./api.js";
import { createBadge, createElement, formatTime } from "./dom.js";

export const POSITIONS_PER_SEGMENT = 256;
export const CURSORS_PER_SEGMENT = 2 ** 24;
/** An idle side ledger still has several blocks a second. */
const SIDE_TIMEOUT_MS = 10_000;
/** Five base blocks. */
const BASE_TIMEOUT_SECONDS = 300;

/** @type {{ height: number, timeMs: number, hasAdvanced: boolean } | undefined} */
let lastBlock;

export function isSideLedgerStalled() {
  return !!lastBlock && performance.now() - lastBlock.timeMs > SIDE_TIMEOUT_MS;
}

/**
 * A node that gets no blocks answers only for a part of the log that has an end. So `read` gets the
 * length of the node's log if it fails without one, and its content then has a note.
 * @param {(segmentCount?: number) => Promise<Content>} read
 * @returns {Promise<Content>}
 */
export async function renderFromLog(read) {
  try {
    if (!isSideLedgerStalled()) return await read();
  } catch (error) {
    if (error instanceof InputError) throw error;
  }
  const { timestamp_ms } = await fetchResource("/v1/status");
  const certified = await findResource("/v1/header", { before_ms: timestamp_ms });
  const note = `This node's side log ends at ${formatTime(timestamp_ms)}. Later entries are missing.`;
  return [createElement("p.warning", note), await read(certified?.header.segment_count ?? 0)];
}

/**
 * Uses only the page's own observations, because the browser's clock may be wrong.
 * @param {Schemas["Status"]} status
 * @param {Schemas["BaseStatus"]} base
 */
export function renderConnection({ height, is_synced }, base) {
  const timeMs = performance.now();
  if (lastBlock?.height !== height) lastBlock = { height, timeMs, hasAdvanced: !!lastBlock };
  if (base.is_stale || base.tip_age_seconds > BASE_TIMEOUT_SECONDS) {
    return createBadge("bad", "Base ledger stalled");
  }
  if (isSideLedgerStalled()) return createBadge("bad", "Side ledger stalled");
  if (!is_synced) return createBadge("warning", "Catching up");
  return lastBlock.hasAdvanced ? createBadge("good", "Live") : createBadge("muted", "Connecting");
}
