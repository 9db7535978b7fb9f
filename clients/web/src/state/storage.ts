/** The wallet's own data. The SDK keeps the payments in another database. */

import { openDB } from "idb";

const STORE_NAME = "values";

const database = openDB("tovana-wallet", 1, {
  upgrade: (database) => database.createObjectStore(STORE_NAME),
});

export async function loadValue<T>(name: string): Promise<T | undefined> {
  return (await database).get(STORE_NAME, name) as Promise<T | undefined>;
}

/** The value is on the disk when the promise resolves. */
export async function saveValue(name: string, value: unknown): Promise<void> {
  const transaction = (await database).transaction(STORE_NAME, "readwrite", {
    durability: "strict",
  });
  await Promise.all([transaction.store.put(value, name), transaction.done]);
}
