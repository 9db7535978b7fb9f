/** Imports the LMDB database in which earlier releases stored an account's payments. */

import { mkdirSync, renameSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { tryLockFile } from "./file-lock.js";
import { BUSY_RETRY_DELAY_MS, BUSY_TIMEOUT_MS } from "./sqlite.js";

export interface LmdbContents {
  /** Oldest first. */
  records: { stage: number; text: string }[];
  values: [name: string, value: string][];
}

/** `save` must be atomic and durable. After a crash it may get the same contents again. */
export async function importLmdb(
  directory: string,
  save: (contents: LmdbContents) => Promise<void>,
): Promise<void> {
  const path = join(directory, "data.mdb");
  const isPresent = () => statSync(path, { throwIfNoEntry: false })?.isFile() === true;
  if (!isPresent()) return;
  const releaseImportLock = await waitForLock(join(directory, "locks", "import"));
  try {
    if (!isPresent()) return;
    // Each process that has the database open holds a shared lock on this file.
    const releaseLmdbLock = tryLockFile(join(directory, "lock.mdb"));
    if (!releaseLmdbLock)
      throw new Error(`a process of an earlier release has ${path} open; stop that process first`);
    try {
      if (statSync(path).size > 0) await save(await readContents(path));
      renameSync(path, join(directory, "imported.mdb"));
      // An earlier release then fails to open the store. With an empty one, it could pay again.
      mkdirSync(path);
    } finally {
      releaseLmdbLock();
    }
  } finally {
    releaseImportLock();
  }
}

async function waitForLock(path: string): Promise<() => void> {
  for (const start = performance.now(); ;) {
    const release = tryLockFile(path);
    if (release) return release;
    if (performance.now() - start > BUSY_TIMEOUT_MS)
      throw new Error(`another process has held ${path} for ${BUSY_TIMEOUT_MS} ms`);
    await sleep(BUSY_RETRY_DELAY_MS);
  }
}

async function readContents(path: string): Promise<LmdbContents> {
  const { open } = await import("lmdb");
  // With `noSubdir`, the library has a lock file of its own, which no other process uses.
  const root = open({ path, noSubdir: true, readOnly: true, encoding: "json" });
  try {
    // A process that was killed during its first open has left no tables.
    const names = new Set(root.getKeys());
    const listEntries = <Value>(name: string) =>
      names.has(name) ? [...root.openDB<Value>(name, {}).getRange()] : [];
    return {
      records: listEntries<LmdbContents["records"][number]>("records").map((it) => it.value),
      values: listEntries<string>("values").map((it) => [it.key as string, it.value]),
    };
  } finally {
    await root.close();
    rmSync(`${path}-lock`, { force: true });
  }
}
