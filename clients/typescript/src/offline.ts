/** The functions that need no network. In a browser, each needs `loadModule` to have finished. */

import * as platform from "#platform";
import * as native from "../wasm/tovana.js";
import { checkText, encodeNetwork } from "./arguments.js";
import { runSync } from "./call.js";
import type { Link, NetworkDescription, PaymentRequest } from "./types.js";

/** Downloads the WebAssembly module once. `Client.connect` calls it, and Node.js needs no call. */
export function loadModule(): Promise<void> {
  return platform.loadModule();
}

export function generateMnemonic(): string {
  return native.generateMnemonic();
}

/** Checks the 24 words, and returns them in lower case without numbers or punctuation. */
export function normalizeMnemonic(mnemonic: string): string {
  return runSync(() => native.normalizeMnemonic(checkText("mnemonic", mnemonic)));
}

export function deriveAddress(mnemonic: string): string {
  return runSync(() => native.deriveAddress(checkText("mnemonic", mnemonic)));
}

/** `network` is the text of `network.toml`. */
export function describeNetwork(network: string): NetworkDescription {
  return runSync(() => native.describeNetwork(encodeNetwork(network)));
}

/** Accepts a `tovana:` URI, and an address alone. */
export function parsePaymentRequest(request: string): PaymentRequest {
  return runSync(() => native.parsePaymentRequest(checkText("request", request)));
}

/** Accepts any URL whose fragment is the link's code, and the code alone. */
export function parseLink(link: string): Link {
  return runSync(() => native.parseLink(checkText("link", link)));
}

/** Returns a URL that opens `link` in the web wallet at `baseUrl`. */
export function formatLinkUrl(link: string, baseUrl: string): string {
  return runSync(() =>
    native.formatLinkUrl(checkText("link", link), checkText("baseUrl", baseUrl)),
  );
}

export function renderQrSvg(text: string): string {
  return runSync(() => native.renderQrSvg(checkText("text", text)));
}
