/** The module's loader and the store for browsers: IndexedDB and Web Locks. */

import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import initialize from "../../wasm/tovana.js";
import { buildArgumentError } from "../arguments.js";
import { FINAL_STAGE, type Store } from "../store.js";

const NEXT_NONCE_VALUE = "next_nonce";
const STRICT = { durability: "strict" } as const;

interface Schema extends DBSchema {
  records: {
    key: number;
    value: { position?: number; id: string; stage: number; text: string };
    indexes: { id: string; stage: number };
  };
  values: { key: string; value: string };
}

let loading: Promise<void> | undefined;

export function loadModule(): Promise<void> {
  const url = new URL("../../wasm/tovana_bg.wasm", import.meta.url);
  return (loading ??= initialize({ module_or_path: url }).then(
    () => undefined,
    (error: unknown) => {
      loading = undefined;
      throw error;
    },
  ));
}

export async function openStore(storeName: string, stateDirectory?: string): Promise<Store> {
  if (stateDirectory !== undefined)
    throw buildArgumentError("stateDirectory", stateDirectory, "none in a browser");
  let connection = connectDatabase(storeName);
  let isClosed = false;
  await connection;
  /** A browser may close a connection at any time, so a failed `run` is repeated on a new one. */
  const useDatabase = async <T>(run: (database: IDBPDatabase<Schema>) => Promise<T>) => {
    const used = connection;
    try {
      return await run(await used);
    } catch (error) {
      if (isClosed) throw error;
      if (connection === used) {
        void closeConnection(used);
        connection = connectDatabase(storeName);
      }
      return run(await connection);
    }
  };
  // A release takes effect later, and this tab must not find its own released lock held.
  let releases: Promise<unknown> = Promise.resolve();
  return {
    async tryLock(name) {
      await releases;
      return new Promise((resolve, reject) => {
        const holdLock = (lock: Lock | null) =>
          new Promise<void>((release) => {
            const releaseLock = () => {
              release();
              releases = Promise.allSettled([releases, request]).then(() => undefined);
            };
            resolve(lock ? releaseLock : undefined);
            if (!lock) release();
          });
        const request: Promise<unknown> = navigator.locks
          .request(`${storeName} ${name}`, { ifAvailable: true }, holdLock)
          .catch(reject);
      });
    },
    loadRecord: (id) =>
      useDatabase(async (database) => (await database.getFromIndex("records", "id", id))?.text),
    saveRecord: (id, stage, nextNonce, text) =>
      useDatabase(async (database) => {
        const transaction = database.transaction(["records", "values"], "readwrite", STRICT);
        const [records, values] = [
          transaction.objectStore("records"),
          transaction.objectStore("values"),
        ];
        const write = async () => {
          const stored = await records.index("id").get(id);
          if (stage >= (stored?.stage ?? 0)) await records.put({ ...stored, id, stage, text });
          if (nextNonce > BigInt((await values.get(NEXT_NONCE_VALUE)) ?? 0)) {
            await values.put(nextNonce.toString(), NEXT_NONCE_VALUE);
          }
        };
        await Promise.all([write(), transaction.done]);
      }),
    listUnfinished: () =>
      useDatabase(async (database) => {
        const stages = IDBKeyRange.upperBound(FINAL_STAGE, true);
        const records = await database.getAllFromIndex("records", "stage", stages);
        return records
          .sort((left, right) => (left.position ?? 0) - (right.position ?? 0))
          .map((it) => it.text);
      }),
    listRecords: (beforeId, limit) =>
      useDatabase(async (database) => {
        const records = database.transaction("records").store;
        const end = beforeId === undefined ? Infinity : await records.index("id").getKey(beforeId);
        const texts = [];
        let cursor = await records.openCursor(IDBKeyRange.upperBound(end ?? 0, true), "prev");
        for (; cursor && texts.length < limit; cursor = await cursor.continue()) {
          texts.push(cursor.value.text);
        }
        return texts;
      }),
    loadNextNonce: () =>
      useDatabase(async (database) =>
        BigInt((await database.get("values", NEXT_NONCE_VALUE)) ?? 0),
      ),
    loadValue: (name) => useDatabase((database) => database.get("values", name)),
    saveValue: (name, value) =>
      useDatabase(async (database) => {
        const transaction = database.transaction("values", "readwrite", STRICT);
        await Promise.all([transaction.store.put(value, name), transaction.done]);
      }),
    close() {
      isClosed = true;
      return closeConnection(connection);
    },
  };
}

function connectDatabase(storeName: string): Promise<IDBPDatabase<Schema>> {
  return openDB<Schema>(storeName, 1, {
    upgrade(database) {
      const records = database.createObjectStore("records", {
        keyPath: "position",
        autoIncrement: true,
      });
      records.createIndex("id", "id", { unique: true });
      records.createIndex("stage", "stage");
      database.createObjectStore("values");
    },
  });
}

/** The connection's running transactions still finish. */
async function closeConnection(connection: Promise<IDBPDatabase<Schema>>): Promise<void> {
  (await connection.catch(() => undefined))?.close();
}
