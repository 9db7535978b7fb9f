/** The wallet's own data. The SDK keeps the payments in another database. */

import { type IDBPDatabase, openDB } from "idb";

const STORE_NAME = "values";

let connection = connectDatabase();

export function loadValue<T>(name: string): Promise<T | undefined> {
  return useDatabase((database) => database.get(STORE_NAME, name) as Promise<T | undefined>);
}

/** The value is on the disk when the promise resolves. The same write deletes `deletedNames`. */
export function saveValue(
  name: string,
  value: unknown,
  deletedNames: string[] = [],
): Promise<void> {
  return useDatabase(async (database) => {
    const { store, done } = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
    await Promise.all([
      ...deletedNames.map((it) => store.delete(it)),
      store.put(value, name),
      done,
    ]);
  });
}

export function listValueNames(): Promise<string[]> {
  return useDatabase((database) => database.getAllKeys(STORE_NAME) as Promise<string[]>);
}

/** A browser may close a connection at any time, so a failed `run` is repeated on a new one. */
async function useDatabase<T>(run: (database: IDBPDatabase) => Promise<T>): Promise<T> {
  const used = connection;
  try {
    return await run(await used);
  } catch {
    if (connection === used) {
      used.then((database) => database.close()).catch(() => undefined);
      connection = connectDatabase();
    }
    return run(await connection);
  }
}

function connectDatabase(): Promise<IDBPDatabase> {
  return openDB("tovana-wallet", 1, {
    upgrade: (database) => database.createObjectStore(STORE_NAME),
  });
}
