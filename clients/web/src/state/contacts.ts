import { signal } from "@preact/signals";
import { loadValue, saveValue } from "./storage";

const CONTACTS = "contacts";

export interface Contact {
  name: string;
  address: string;
}

export const contacts = signal<Contact[]>([]);

export async function loadContacts(): Promise<void> {
  contacts.value = (await loadValue<Contact[]>(CONTACTS)) ?? [];
}

/** Without a `name`, it removes the contact. It keeps what other tabs have saved. */
export async function saveContact(address: string, name?: string): Promise<void> {
  await navigator.locks.request(CONTACTS, async () => {
    const stored = (await loadValue<Contact[]>(CONTACTS)) ?? [];
    const changed = stored.filter((contact) => contact.address !== address);
    if (name !== undefined) changed.push({ name, address });
    await saveValue(
      CONTACTS,
      changed.sort((left, right) => left.name.localeCompare(right.name)),
    );
    contacts.value = changed;
  });
}

export function findContactName(address: string): string | undefined {
  return contacts.value.find((contact) => contact.address === address)?.name;
}

/** Returns the contact's name, or else the two ends of the address. */
export function formatParty(address: string): string {
  return findContactName(address) ?? `${address.slice(0, 7)}…${address.slice(-4)}`;
}
