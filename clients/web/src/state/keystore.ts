/** The mnemonics, under AES-256-GCM with a key that PBKDF2 derives from the user's password. */

import { signal } from "@preact/signals";
import { InputError } from "../text/errors";
import { loadValue, saveValue } from "./storage";

const KEYSTORE = "keystore";
const ITERATION_COUNT = 600_000;
export const MIN_PASSWORD_LENGTH = 8;

export interface Secrets {
  mnemonic: string;
  isBackedUp: boolean;
  /** The keys that `mnemonic` has replaced. People may still pay them. */
  retiredMnemonics: string[];
  /** Whether the funds of the last retired key have yet to be moved. */
  isMovePending: boolean;
  /** The links whose forced exit has begun, until the user has seen its outcome. */
  exitingLinks?: LinkExit[];
}

export interface LinkExit {
  link: string;
  /** What the fee leaves, in decimal digits, because JSON has no `bigint`. */
  amount: string;
}

interface Keystore {
  version: 1;
  address: string;
  salt: Uint8Array<ArrayBuffer>;
  iterationCount: number;
  nonce: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

export interface UnlockedKeystore {
  key: CryptoKey;
  secrets: Secrets;
}

/** `undefined` until the storage has answered. */
export const hasKeystore = signal<boolean>();

export async function findStoredAddress(): Promise<string | undefined> {
  return (await loadValue<Keystore>(KEYSTORE))?.address;
}

/** Replaces only a keystore of `replacedAddress`, so that a second tab cannot erase the first's. */
export async function createKeystore(
  password: string,
  secrets: Secrets,
  address: string,
  replacedAddress?: string,
): Promise<UnlockedKeystore> {
  const header = {
    version: 1,
    address,
    salt: generateBytes(16),
    iterationCount: ITERATION_COUNT,
  } as const;
  const key = await deriveKey(password, header);
  await navigator.locks.request(KEYSTORE, async () => {
    if ((await findStoredAddress()) !== replacedAddress) throw new InputError("walletExists");
    await saveValue(KEYSTORE, { ...header, ...(await encryptSecrets(key, secrets)) });
  });
  return { key, secrets };
}

export async function unlockKeystore(password: string): Promise<UnlockedKeystore> {
  const keystore = await loadKeystore();
  const key = await deriveKey(password, keystore);
  return { key, secrets: await decryptSecrets(key, keystore) };
}

/** Applies `change` to the stored secrets, which another tab may have changed. */
export async function updateKeystore(
  key: CryptoKey,
  change: (secrets: Secrets) => Secrets,
  address?: string,
): Promise<Secrets> {
  return await navigator.locks.request(KEYSTORE, async () => {
    const keystore = await loadKeystore();
    const secrets = change(await decryptSecrets(key, keystore));
    const encrypted = await encryptSecrets(key, secrets);
    await saveValue(KEYSTORE, { ...keystore, address: address ?? keystore.address, ...encrypted });
    return secrets;
  });
}

async function loadKeystore(): Promise<Keystore> {
  const keystore = await loadValue<Keystore>(KEYSTORE);
  if (!keystore) throw new Error("the browser's storage has no keystore");
  return keystore;
}

async function deriveKey(
  password: string,
  { salt, iterationCount }: Pick<Keystore, "salt" | "iterationCount">,
): Promise<CryptoKey> {
  const bytes = new TextEncoder().encode(password.normalize("NFKC"));
  return crypto.subtle.deriveKey(
    { name: "PBKDF2", hash: "SHA-256", salt, iterations: iterationCount },
    await crypto.subtle.importKey("raw", bytes, "PBKDF2", false, ["deriveKey"]),
    { name: "AES-GCM", length: 256 },
    false,
    ["encrypt", "decrypt"],
  );
}

async function encryptSecrets(key: CryptoKey, secrets: Secrets) {
  const [nonce, bytes] = [generateBytes(12), new TextEncoder().encode(JSON.stringify(secrets))];
  return {
    nonce,
    ciphertext: await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, key, bytes),
  };
}

async function decryptSecrets(key: CryptoKey, { nonce, ciphertext }: Keystore): Promise<Secrets> {
  const bytes = await crypto.subtle
    .decrypt({ name: "AES-GCM", iv: nonce }, key, ciphertext)
    .catch(() => {
      throw new InputError("wrongPassword");
    });
  return JSON.parse(new TextDecoder().decode(bytes)) as Secrets;
}

function generateBytes(byteCount: number): Uint8Array<ArrayBuffer> {
  return crypto.getRandomValues(new Uint8Array(byteCount));
}
