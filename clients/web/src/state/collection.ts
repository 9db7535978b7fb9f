/** Collects a payment link. An agent pays cash for a new collection, so exactly one screen shows it. */

import { type LinkResult, type LinkStatus, parseLink } from "tovana";
import { getSession, storeCollection } from "./session";
import { waitForWakeup } from "./wakeup";

const VISIBILITY_CHECK_INTERVAL_MS = 60_000;

/**
 * Calls `show` while the page is visible, and only then records that the user has seen the result.
 * Until then, a later call on this phone finds the collection new, and Home lists it.
 */
export async function collectLink(
  link: string,
  signal: AbortSignal,
  show: (result: LinkResult) => void,
): Promise<void> {
  const { wallet, account } = getSession();
  const collectAndShow = async () => {
    const result = await wallet.collectLink(link, { signal, acknowledges: false });
    account.requestRefresh();
    signal.throwIfAborted();
    if (document.hidden) return false;
    show(result);
    await wallet.acknowledgeLink(link);
    return true;
  };
  const { address, link: code } = parseLink(link);
  await storeCollection(code, true);
  // A hidden tab gives the lock up, because a scanned link may open in another tab.
  while (!(await navigator.locks.request(`collection ${address}`, { signal }, collectAndShow))) {
    while (document.hidden && !signal.aborted)
      await waitForWakeup(VISIBILITY_CHECK_INTERVAL_MS, signal);
  }
  await storeCollection(code, false);
}

/** Lists the links that this wallet has, and whose collection this phone began and has not shown. */
export async function listUnseenCollections(signal: AbortSignal): Promise<LinkStatus[]> {
  const { wallet, secrets } = getSession();
  const unseen = [];
  for (const link of secrets.collectingLinks ?? []) {
    const status = await wallet.readLink(link, { signal });
    if (status.recipient === wallet.address) unseen.push(status);
    // A signed collection of an open link may still execute. Only the user starts another.
    else if (status.state === "collected" || status.state === "cancelled")
      await storeCollection(link, false);
  }
  return unseen;
}
