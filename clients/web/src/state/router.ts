/** The route is the URL's fragment, which a browser sends to no server. */

import { signal } from "@preact/signals";

export const route = signal(location.hash.slice(1));

addEventListener("hashchange", () => (route.value = location.hash.slice(1)));

/** Leaves no entry in the history, so that the browser's back button cannot repeat a step. */
export function replaceRoute(next: string): void {
  location.replace(`#${next}`);
}

export function isLink(code: string): boolean {
  return /^tovlink1/i.test(code);
}

export function isRequest(code: string): boolean {
  return /^(tovana:|tov1)/i.test(code);
}

/** Returns the route of a scanned or pasted link, request or address, also inside any wallet's URL. */
export function findRoute(input: string): string | undefined {
  const code = input.slice(input.indexOf("#") + 1).trim();
  return isLink(code) || isRequest(code) ? code : undefined;
}

export function getWalletUrl(): string {
  return location.origin + location.pathname;
}
