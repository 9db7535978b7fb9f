/** The module's loader and the store for Node.js: a SQLite database, and a directory of lock files. */

import { createHash } from "node:crypto";
import { mkdirSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { initSync } from "../../wasm/tovana.js";
import { checkText } from "../arguments.js";
import { FINAL_STAGE, type Store } from "../store.js";
import { tryLockFile } from "./file-lock.js";
import { importLmdb, type LmdbContents } from "./lmdb-import.js";
import { Database, type Query } from "./sqlite.js";

const NEXT_NONCE_VALUE = "next_nonce";
const FORMAT_VERSION = 1;
const SCHEMA = `
  CREATE TABLE records (
    position INTEGER PRIMARY KEY,
    id_hash TEXT NOT NULL UNIQUE,
    stage INTEGER NOT NULL,
    text TEXT NOT NULL
  ) STRICT;
  CREATE INDEX unfinished_records ON records (position) WHERE stage < ${FINAL_STAGE};
  CREATE TABLE named_values (name_hash TEXT PRIMARY KEY, text TEXT NOT NULL) STRICT;
`;

initSync({ module: readFileSync(new URL("../../wasm/tovana_bg.wasm", import.meta.url)) });

export function loadModule(): Promise<void> {
  return Promise.resolve();
}

export async function openStore(storeName: string, stateDirectory?: string): Promise<Store> {
  const directory = resolve(checkText("stateDirectory", stateDirectory), storeName);
  const lockDirectory = join(directory, "locks");
  mkdirSync(lockDirectory, { recursive: true, mode: 0o700 });
  const database = await Database.open(join(directory, "store.sqlite"), FORMAT_VERSION, SCHEMA);
  try {
    await importLmdb(directory, (contents) =>
      database.write((query) => writeContents(query, contents)),
    );
  } catch (error) {
    await database.close();
    throw error;
  }
  const readTexts = (sql: string, ...parameters: (string | number)[]) =>
    database.read((query) => query<{ text: string }>(sql, ...parameters).map((row) => row.text));
  return {
    tryLock: (name) =>
      new Promise((resolve) => {
        database.checkOpen();
        resolve(tryLockFile(join(lockDirectory, hashText(name))));
      }),
    loadRecord: async (id) =>
      (await readTexts("SELECT text FROM records WHERE id_hash = ?", hashText(id)))[0],
    saveRecord: (id, stage, nextNonce, text) =>
      database.write((query) => {
        writeRecord(query, id, stage, text);
        raiseNextNonce(query, nextNonce);
      }),
    listUnfinished: () =>
      readTexts(`SELECT text FROM records WHERE stage < ${FINAL_STAGE} ORDER BY position`),
    listRecords: (beforeId, limit) =>
      beforeId === undefined
        ? readTexts("SELECT text FROM records ORDER BY position DESC LIMIT ?", limit)
        : readTexts(
            `SELECT text FROM records
             WHERE position < (SELECT position FROM records WHERE id_hash = ?)
             ORDER BY position DESC LIMIT ?`,
            hashText(beforeId),
            limit,
          ),
    loadNextNonce: () => database.read(readNextNonce),
    loadValue: (name) => database.read((query) => readValue(query, name)),
    saveValue: (name, value) => database.write((query) => writeValue(query, name, value)),
    close: () => database.close(),
  };
}

function writeContents(query: Query, { records, values }: LmdbContents): void {
  for (const { stage, text } of records)
    writeRecord(query, (JSON.parse(text) as { id: string }).id, stage, text);
  for (const [name, value] of values) {
    if (name === NEXT_NONCE_VALUE) raiseNextNonce(query, BigInt(value));
    else writeValue(query, name, value);
  }
}

function writeRecord(query: Query, id: string, stage: number, text: string): void {
  query(
    `INSERT INTO records (id_hash, stage, text) VALUES (?, ?, ?)
     ON CONFLICT (id_hash) DO UPDATE SET stage = excluded.stage, text = excluded.text
     WHERE excluded.stage >= stage`,
    hashText(id),
    stage,
    text,
  );
}

function readNextNonce(query: Query): bigint {
  return BigInt(readValue(query, NEXT_NONCE_VALUE) ?? 0);
}

function raiseNextNonce(query: Query, nextNonce: bigint): void {
  if (nextNonce > readNextNonce(query)) writeValue(query, NEXT_NONCE_VALUE, nextNonce.toString());
}

function readValue(query: Query, name: string): string | undefined {
  const sql = "SELECT text FROM named_values WHERE name_hash = ?";
  return query<{ text: string }>(sql, hashText(name))[0]?.text;
}

function writeValue(query: Query, name: string, value: string): void {
  query("INSERT OR REPLACE INTO named_values VALUES (?, ?)", hashText(name), value);
}

/** Gives any text a length and characters that suit a file name and a parameter of a query. */
function hashText(text: string): string {
  return createHash("sha256").update(text).digest("hex");
}
