/** The module's loader and the store for Node.js: an LMDB database, and a directory of lock files. */

import { createHash } from "node:crypto";
import { closeSync, fstatSync, mkdirSync, openSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { tryLock } from "fs-native-extensions";
import { open } from "lmdb";
import { initSync } from "../../wasm/tovana.js";
import { checkText } from "../arguments.js";
import { FINAL_STAGE, type Store } from "../store.js";

const NEXT_NONCE_VALUE = "next_nonce";

initSync({ module: readFileSync(new URL("../../wasm/tovana_bg.wasm", import.meta.url)) });

export function loadModule(): Promise<void> {
  return Promise.resolve();
}

export async function openStore(storeName: string, stateDirectory?: string): Promise<Store> {
  const directory = join(checkText("stateDirectory", stateDirectory), storeName);
  const lockDirectory = join(directory, "locks");
  mkdirSync(lockDirectory, { recursive: true, mode: 0o700 });
  // With `overlappingSync`, a write would resolve before it is on the disk.
  const root = open({ path: directory, noSubdir: false, overlappingSync: false, encoding: "json" });
  const records = root.openDB<{ stage: number; text: string }, number>("records", {});
  const positions = root.openDB<number, string>("positions", {});
  const unfinished = root.openDB<true, number>("unfinished", {});
  const values = root.openDB<string, string>("values", {});
  /** Sees every write that any process has finished. */
  const read = <T>(run: () => T) =>
    new Promise<T>((resolve) => {
      root.resetReadTxn();
      resolve(run());
    });
  const getRecord = (position?: number) =>
    position === undefined ? undefined : records.get(position);
  const getNextNonce = () => BigInt(values.get(NEXT_NONCE_VALUE) ?? 0);
  return Promise.resolve({
    tryLock: (name) =>
      new Promise((resolve) => resolve(tryLockFile(join(lockDirectory, hashText(name))))),
    loadRecord: (id) => read(() => getRecord(positions.get(hashText(id)))?.text),
    saveRecord: async (id, stage, nextNonce, text) =>
      root.transaction(() => {
        const [lastPosition = 0] = records.getKeys({ reverse: true, limit: 1 });
        const position = positions.get(hashText(id)) ?? lastPosition + 1;
        if (stage < (getRecord(position)?.stage ?? 0)) return;
        positions.putSync(hashText(id), position);
        records.putSync(position, { stage, text });
        if (stage < FINAL_STAGE) unfinished.putSync(position, true);
        else unfinished.removeSync(position);
        if (nextNonce > getNextNonce()) values.putSync(NEXT_NONCE_VALUE, nextNonce.toString());
      }),
    listUnfinished: () =>
      read(() => [...unfinished.getKeys()].flatMap((it) => getRecord(it)?.text ?? [])),
    listRecords: (beforeId, limit) =>
      read(() => {
        const start =
          beforeId === undefined ? undefined : (positions.get(hashText(beforeId)) ?? 0) - 1;
        return Array.from(records.getRange({ start, reverse: true, limit }), (it) => it.value.text);
      }),
    loadNextNonce: () => read(getNextNonce),
    loadValue: (name) => read(() => values.get(name)),
    async saveValue(name, value) {
      await values.put(name, value);
    },
    close: () => root.close(),
  });
}

function tryLockFile(path: string): (() => void) | undefined {
  for (;;) {
    const descriptor = openSync(path, "a");
    const isLocked = tryLock(descriptor);
    // The previous holder may have removed the file since it was opened.
    if (isLocked && fstatSync(descriptor).nlink > 0) {
      return () => {
        try {
          rmSync(path);
        } finally {
          closeSync(descriptor);
        }
      };
    }
    closeSync(descriptor);
    if (!isLocked) return undefined;
  }
}

/** Gives any text a length and characters that suit a file name and an LMDB key. */
function hashText(text: string): string {
  return createHash("sha256").update(text).digest("hex");
}
