/** The unlocked wallet. Locking reloads the page, which drops the keys from memory. */

import { signal } from "@preact/signals";
import { deriveAddress, generateMnemonic, Wallet } from "tovana";
import { AccountView } from "./account";
import { loadContacts } from "./contacts";
import {
  createKeystore,
  findStoredAddress,
  hasKeystore,
  type LinkExit,
  type Secrets,
  type UnlockedKeystore,
  unlockKeystore,
  updateKeystore,
} from "./keystore";
import { connectClient, startError } from "./network";
import { PaymentTracker } from "./payments";

const AUTO_LOCK_DELAY_MS = 15 * 60_000;

export interface Session extends UnlockedKeystore {
  wallet: Wallet;
  account: AccountView;
  payments: PaymentTracker;
}

export const session = signal<Session>();

/** Tells the other tabs that the wallet has another key. */
const keyChanges = new BroadcastChannel("key-changes");

export async function startApplication(): Promise<void> {
  keyChanges.onmessage = lockWallet;
  lockAfterAbsence();
  try {
    if (!isSecureContext) throw new Error(`${location.origin} is not secure; expected HTTPS`);
    const findKeystore = async () =>
      (hasKeystore.value = (await findStoredAddress()) !== undefined);
    await Promise.all([connectClient(), findKeystore(), loadContacts()]);
  } catch (error) {
    startError.value = error;
  }
}

/** For the screens that exist only while the wallet is unlocked. */
export function getSession(): Session {
  if (!session.value) throw new Error("the wallet is locked");
  return session.value;
}

export function lockWallet(): void {
  location.reload();
}

/** Without `restored`, it generates a mnemonic. */
export async function createWallet(
  password: string,
  restored?: { mnemonic: string; replacedAddress?: string },
): Promise<void> {
  await connectClient();
  const mnemonic = restored?.mnemonic ?? generateMnemonic();
  const secrets = { mnemonic, isBackedUp: !!restored, retiredMnemonics: [], isMovePending: false };
  const keystore = await createKeystore(
    password,
    secrets,
    deriveAddress(mnemonic),
    restored?.replacedAddress,
  );
  keyChanges.postMessage(null);
  // Without it, a browser may delete the keystore when its disk is full.
  void navigator.storage.persist();
  await loadContacts();
  await openSession(keystore);
}

export async function unlockWallet(password: string): Promise<void> {
  await openSession(await unlockKeystore(password));
}

export async function updateSecrets(change: Partial<Secrets>): Promise<void> {
  const secrets = await updateKeystore(getSession().key, (stored) => ({ ...stored, ...change }));
  session.value = { ...getSession(), secrets };
}

/** The link is a secret, so the keystore remembers its exit. Without `exit`, it forgets that. */
export async function storeLinkExit(link: string, exit?: LinkExit): Promise<void> {
  const secrets = await updateKeystore(getSession().key, (stored) => {
    const others = stored.exitingLinks?.filter((it) => it.link !== link) ?? [];
    return { ...stored, exitingLinks: exit ? [...others, exit] : others };
  });
  session.value = { ...getSession(), secrets };
}

export async function storeCollection(link: string, isUnseen: boolean): Promise<void> {
  const secrets = await updateKeystore(getSession().key, (stored) => {
    const others = stored.collectingLinks?.filter((it) => it !== link) ?? [];
    return { ...stored, collectingLinks: isUnseen ? [...others, link] : others };
  });
  session.value = { ...getSession(), secrets };
}

/** Keeps the old key, and stores the new one before any funds move to it. */
export async function replaceKey(mnemonic: string): Promise<void> {
  const { key } = getSession();
  const retireKey = (stored: Secrets) => ({
    mnemonic,
    isBackedUp: true,
    retiredMnemonics: [...stored.retiredMnemonics, stored.mnemonic].filter((it) => it !== mnemonic),
    isMovePending: true,
  });
  const secrets = await updateKeystore(key, retireKey, deriveAddress(mnemonic));
  keyChanges.postMessage(null);
  await openSession({ key, secrets });
}

async function openSession(keystore: UnlockedKeystore): Promise<void> {
  const wallet = await Wallet.open(await connectClient(), keystore.secrets.mnemonic);
  const account = await AccountView.open(wallet);
  const payments = new PaymentTracker(wallet, () => account.requestRefresh());
  await payments.resumeUnfinished();
  keystore.secrets.exitingLinks?.forEach((exit) => payments.followLinkExit(exit));
  session.value?.account.close();
  session.value = { ...keystore, wallet, account, payments };
}

/** A payment in progress needs the keys, so it postpones the lock. */
function lockAfterAbsence(): void {
  let hiddenTimeMs = Date.now();
  document.addEventListener("visibilitychange", () => {
    const isDue = !document.hidden && Date.now() - hiddenTimeMs > AUTO_LOCK_DELAY_MS;
    if (isDue && session.value?.payments.hasOpenPayment() === false) lockWallet();
    hiddenTimeMs = Date.now();
  });
}
