/**
 * The mnemonics, under AES-256-GCM with a key that PBKDF2 derives from the user's password.
 * A second copy has a key from the current mnemonic, so that a forgotten password loses no other.
 */

import { signal } from "@preact/signals";
import { InputError } from "../text/errors";
import { NETWORK_VALUE_NAMES } from "./network";
import { listValueNames, loadValue, saveValue } from "./storage";

const KEYSTORE = "keystore";
const ITERATION_COUNT = 600_000;
const RECOVERY_KEY_DOMAIN = "tovana web wallet keystore recovery";
/** The tag and the JSON around the mnemonic take less than this, and any other secret takes more. */
const MAX_OVERHEAD_BYTES = 160;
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
  /** The links whose collection has begun, until the user has seen its outcome. */
  collectingLinks?: string[];
}

export interface LinkExit {
  link: string;
  /** What the fee leaves, in decimal digits, because JSON has no `bigint`. */
  amount: string;
}

interface Encrypted {
  nonce: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

interface Keystore extends Encrypted {
  version: 1;
  address: string;
  salt: Uint8Array<ArrayBuffer>;
  iterationCount: number;
  /** The same secrets under the current mnemonic. Earlier releases did not write it. */
  recovery?: Encrypted;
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

/** Whether the stored keystore of `mnemonic` has other secrets, which only its password opens. */
export async function hasUnrecoverableSecrets(mnemonic: string): Promise<boolean> {
  const keystore = await loadKeystore();
  const hasOthers = keystore.ciphertext.byteLength > mnemonic.length + MAX_OVERHEAD_BYTES;
  return hasOthers && !(await recoverSecrets(keystore, mnemonic));
}

/**
 * Replaces only a keystore of `replacedAddress`, so that a second tab cannot erase the first's. One
 * of the same mnemonic keeps its other secrets, and any other is removed with its wallet's data.
 */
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
  return await navigator.locks.request(KEYSTORE, async () => {
    const replaced = await loadValue<Keystore>(KEYSTORE);
    if (replaced?.address !== replacedAddress) throw new InputError("walletExists");
    const recovered = replaced && (await recoverSecrets(replaced, secrets.mnemonic));
    const merged = { ...secrets, ...recovered, isBackedUp: secrets.isBackedUp };
    const oldNames = replacedAddress === address ? [] : await listValueNames();
    await saveValue(
      KEYSTORE,
      { ...header, ...(await encryptCopies(key, merged)) },
      oldNames.filter((name) => !NETWORK_VALUE_NAMES.includes(name)),
    );
    return { key, secrets: merged };
  });
}

export async function unlockKeystore(password: string): Promise<UnlockedKeystore> {
  const keystore = await loadKeystore();
  const key = await deriveKey(password, keystore);
  const secrets = await decryptSecrets(key, keystore);
  if (
    JSON.stringify(await recoverSecrets(keystore, secrets.mnemonic)) !== JSON.stringify(secrets)
  ) {
    // A full disk must not keep the user out.
    await updateKeystore(key, (stored) => stored).catch((error: unknown) =>
      console.warn("cannot store the keystore's second copy", error),
    );
  }
  return { key, secrets };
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
    const encrypted = await encryptCopies(key, secrets);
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

/** A mnemonic has 256 random bits, so it needs no slow derivation. */
async function deriveRecoveryKey(mnemonic: string): Promise<CryptoKey> {
  const encoder = new TextEncoder();
  const info = encoder.encode(RECOVERY_KEY_DOMAIN);
  return crypto.subtle.deriveKey(
    { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info },
    await crypto.subtle.importKey("raw", encoder.encode(mnemonic), "HKDF", false, ["deriveKey"]),
    { name: "AES-GCM", length: 256 },
    false,
    ["encrypt", "decrypt"],
  );
}

/** Returns `undefined` unless the keystore has a second copy under `mnemonic`. */
async function recoverSecrets(
  { recovery }: Keystore,
  mnemonic: string,
): Promise<Secrets | undefined> {
  const key = await deriveRecoveryKey(mnemonic);
  return recovery && decryptSecrets(key, recovery).catch(() => undefined);
}

async function encryptCopies(key: CryptoKey, secrets: Secrets) {
  const recovery = await encryptSecrets(await deriveRecoveryKey(secrets.mnemonic), secrets);
  return { ...(await encryptSecrets(key, secrets)), recovery };
}

async function encryptSecrets(key: CryptoKey, secrets: Secrets): Promise<Encrypted> {
  const [nonce, bytes] = [generateBytes(12), new TextEncoder().encode(JSON.stringify(secrets))];
  return {
    nonce,
    ciphertext: await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, key, bytes),
  };
}

async function decryptSecrets(key: CryptoKey, { nonce, ciphertext }: Encrypted): Promise<Secrets> {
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
