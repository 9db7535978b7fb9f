/** The network that the bundle's `network.toml` names, and the page's one client. */

import { signal } from "@preact/signals";
import { Client, describeNetwork, loadModule, type NetworkDescription } from "tovana";
import { loadValue, saveValue } from "./storage";

const NETWORK_VALUE = "network";
const CACHE_VALUE = "client-cache";
/** The stored values that belong to no wallet. */
export const NETWORK_VALUE_NAMES = [NETWORK_VALUE, CACHE_VALUE];

export const network = signal<NetworkDescription>();
export const startError = signal<unknown>();

let connection: Promise<Client> | undefined;
let savedCache: string | undefined;

export function connectClient(): Promise<Client> {
  return (connection ??= (async () => {
    const [networkText, cache] = await Promise.all([
      loadNetworkText(),
      loadValue<string>(CACHE_VALUE),
      loadModule(),
    ]);
    performance.mark("module-loaded");
    network.value = describeNetwork(networkText);
    savedCache = cache;
    const client = await Client.connect(networkText, { cache });
    performance.mark("connected");
    return client;
  })());
}

export async function saveClientCache(): Promise<void> {
  const cache = (await connectClient()).exportCache();
  if (cache !== savedCache) await saveValue(CACHE_VALUE, (savedCache = cache));
}

/** The stored copy starts the wallet without a round trip. A new file applies from the next load. */
async function loadNetworkText(): Promise<string> {
  const download = downloadNetworkText();
  download.catch((error: unknown) => console.warn("cannot download network.toml", error));
  return (await loadValue<string>(NETWORK_VALUE)) ?? download;
}

async function downloadNetworkText(): Promise<string> {
  const response = await fetch("network.toml", { cache: "no-cache" });
  if (!response.ok) throw new Error(`network.toml has HTTP status ${response.status}`);
  const networkText = await response.text();
  await loadModule();
  // A file that does not parse must not replace the stored one.
  describeNetwork(networkText);
  await saveValue(NETWORK_VALUE, networkText);
  return networkText;
}
