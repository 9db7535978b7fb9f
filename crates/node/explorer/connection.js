// The badge that says whether the page shows the present.

/** @import { Schemas } from "./api.js" */
import { createBadge } from "./dom.js";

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
