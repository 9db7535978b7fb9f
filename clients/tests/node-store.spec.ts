/** The Node.js store under several processes, kills, exits and a full disk, and its import of LMDB. */

import { type ChildProcessByStdio, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { open } from "lmdb";
import { openStore } from "../typescript/dist/platform/node.js";
import { REPOSITORY } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";

const STORE_NAME = "store";
const PRELUDE = `
import { writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import * as platform from "./typescript/dist/platform/node.js";
const [directory, prefix] = process.argv.slice(1);
const openStore = () => platform.openStore("${STORE_NAME}", directory);
const printLine = (text) => writeSync(1, text + "\\n");
const saveRecord = (store, id) => store.saveRecord(id, 0, 0n, id).then(() => printLine(id));
`;
/** Prints each record once it is durable. It closes the store after every few writes. */
const WRITER = `
for (let index = 0; ; ) {
  const store = await openStore();
  await Promise.all([0, 1, 2].map(() => saveRecord(store, prefix + index++)));
  await store.close();
}`;

interface Program {
  child: ChildProcessByStdio<null, Readable, null>;
  listLines: () => string[];
  /** The exit code, or the signal. */
  outcome: Promise<number | string>;
}

let directory: string;
const programs: Program[] = [];

test.beforeEach(async () => {
  directory = await mkdtemp(join(tmpdir(), "tovana-store-"));
});

test.afterEach(async () => {
  for (const program of programs.splice(0)) await killProgram(program);
  await rm(directory, { recursive: true });
});

function startProgram(source: string, prefix = ""): Program {
  const options = ["--input-type=module", "--eval", PRELUDE + source, directory, prefix];
  const cwd = join(REPOSITORY, "clients");
  const child = spawn("node", options, { cwd, stdio: ["ignore", "pipe", "inherit"] });
  let output = "";
  child.stdout.on("data", (chunk: Buffer) => (output += chunk.toString()));
  const outcome = once(child, "close").then(
    ([code, signal]) => (code ?? signal) as number | string,
  );
  const program = { child, listLines: () => output.split("\n").slice(0, -1), outcome };
  programs.push(program);
  return program;
}

function killProgram({ child, outcome }: Program): Promise<number | string> {
  child.kill("SIGKILL");
  return outcome;
}

async function waitForLines({ child, listLines }: Program, lineCount: number): Promise<void> {
  await expect
    .poll(() => child.exitCode !== null || listLines().length >= lineCount, { intervals: [10] })
    .toBe(true);
}

async function expectStored(texts: string[]): Promise<void> {
  const store = await openStore(STORE_NAME, directory);
  const stored = new Set(await store.listUnfinished());
  await store.close();
  expect(texts.filter((text) => !stored.has(text))).toEqual([]);
}

/** Writes the tables of the releases that used LMDB. Each record's stage is its index modulo 3. */
async function writeLmdb(recordCount: number): Promise<string[]> {
  const root = open({ path: join(directory, STORE_NAME), noSubdir: false, encoding: "json" });
  const [records, positions] = [root.openDB("records", {}), root.openDB("positions", {})];
  const [unfinished, values] = [root.openDB("unfinished", {}), root.openDB("values", {})];
  const texts: string[] = [];
  root.transactionSync(() => {
    for (let index = 0; index < recordCount; index++) {
      const [id, stage] = [`año\0${index}`, index % 3];
      const text = JSON.stringify({ id, rows: "x".repeat(index === 1 ? 5_000_000 : 100) });
      texts.push(text);
      records.putSync(index + 1, { stage, text });
      positions.putSync(createHash("sha256").update(id).digest("hex"), index + 1);
      if (stage < 2) unfinished.putSync(index + 1, true);
    }
    values.putSync("next_nonce", "9007199254740993");
    values.putSync("spare_connectors", "a b");
  });
  await root.close();
  return texts;
}

test("processes that open, write, close and are killed lose no durable record", async () => {
  const durable = [];
  for (let round = 0; round < 3; round++) {
    const writers = [0, 1, 2, 3].map((index) => startProgram(WRITER, `${round}-${index}-`));
    for (const writer of writers) await waitForLines(writer, 300);
    for (const writer of writers) {
      expect(await killProgram(writer)).toBe("SIGKILL");
      durable.push(...writer.listLines());
    }
  }
  await expectStored(durable);
});

test("process.exit during writes ends the process, and blocks no other", async () => {
  const source = `
    const store = await openStore();
    for (let index = 0; ; index++) {
      void saveRecord(store, prefix + "-" + index);
      await new Promise(setImmediate);
      if (index === 20 * Number(prefix)) process.exit(0);
    }`;
  for (let round = 0; round < 8; round++) {
    const program = startProgram(source, round.toString());
    await expect.poll(() => program.child.exitCode).toBe(0);
    await expectStored(program.listLines());
  }
});

test("close finishes the requested writes, and each later call fails without a crash", async () => {
  const program = startProgram(`
    const store = await openStore();
    const running = [saveRecord(store, "requested"), store.close(), store.close()];
    await Promise.all(running);
    const calls = [store.saveValue("a", "b"), saveRecord(store, "late"), store.loadValue("a"), store.tryLock("a")];
    for (const { status } of await Promise.allSettled(calls)) printLine(status);
    await sleep(100);`);
  expect(await program.outcome).toBe(0);
  expect(program.listLines()).toEqual(["requested", ...Array<string>(4).fill("rejected")]);
  await expectStored(["requested"]);
});

test("a full disk fails the write, and the same store works once there is space", async () => {
  const program = startProgram(`
    const { execFileSync } = await import("node:child_process");
    const limitFileSize = (limit) => execFileSync("prlimit", ["--pid=" + process.pid, "--fsize=" + limit + ":"]);
    const store = await openStore();
    await saveRecord(store, "before");
    limitFileSize(0);
    for (const id of ["lost", "repeated"]) await saveRecord(store, id).catch(() => printLine("failed"));
    printLine(await store.listUnfinished());
    await sleep(100);
    limitFileSize("unlimited");
    await saveRecord(store, "repeated");
    printLine(await store.listUnfinished());`);
  expect(await program.outcome).toBe(0);
  const expected = ["before", "failed", "failed", "before", "repeated", "before,repeated"];
  expect(program.listLines()).toEqual(expected);
});

test("a paused writer delays another's write, but not its event loop", async () => {
  const store = await openStore(STORE_NAME, directory);
  const holder = startProgram(`
    const { DatabaseSync } = await import("@photostructure/sqlite");
    globalThis.connection = new DatabaseSync(directory + "/${STORE_NAME}/store.sqlite");
    connection.exec("BEGIN IMMEDIATE");
    printLine("locked");
    await sleep(1e9);`);
  await waitForLines(holder, 1);
  const write = store.saveValue("name", "value");
  expect(await Promise.race([write, sleep(200, "waiting")])).toBe("waiting");
  await killProgram(holder);
  await write;
  expect(await store.loadValue("name")).toBe("value");
  await store.close();
});

test("an LMDB store is imported whole and once, by processes that start together", async () => {
  const texts = await writeLmdb(3_000);
  const counter = `printLine((await (await openStore()).listRecords(undefined, 1e6)).length);`;
  for (const program of [0, 1, 2, 3].map(() => startProgram(counter))) {
    expect(await program.outcome).toBe(0);
    expect(program.listLines()).toEqual(["3000"]);
  }
  let store = await openStore(STORE_NAME, directory);
  expect(await store.listRecords(undefined, 1e6)).toEqual(texts.toReversed());
  expect(await store.listRecords("año\u00005", 2)).toEqual([texts[4], texts[3]]);
  expect(await store.listUnfinished()).toEqual(texts.filter((_, index) => index % 3 < 2));
  expect(await store.loadNextNonce()).toBe(9_007_199_254_740_993n);
  expect(await store.loadValue("spare_connectors")).toBe("a b");

  await store.saveRecord("año\u00000", 0, 1n, "changed");
  await store.saveRecord("año\u00002", 1, 1n, "a lower stage");
  await store.close();
  store = await openStore(STORE_NAME, directory);
  expect(await store.loadRecord("año\u00000")).toBe("changed");
  expect(await store.loadRecord("año\u00002")).toBe(texts[2]);
  expect(await store.loadNextNonce()).toBe(9_007_199_254_740_993n);
  await store.close();
});

test("an earlier release and this one never use one directory together", async () => {
  const texts = await writeLmdb(2);
  const source = `
    (await import("lmdb")).open({ path: directory + "/${STORE_NAME}", noSubdir: false });
    printLine("opened");
    await sleep(1e9);`;
  const earlier = startProgram(source);
  await waitForLines(earlier, 1);
  await expect(openStore(STORE_NAME, directory)).rejects.toThrow("stop that process first");
  await killProgram(earlier);
  await expectStored(texts);
  const later = startProgram(`process.on("uncaughtException", () => process.exit(1)); ${source}`);
  expect(await later.outcome).not.toBe(0);
  expect(later.listLines()).toEqual([]);
});

test("an LMDB store whose first open was killed is imported as empty", async () => {
  const [emptyPath, tablelessPath] = [join(directory, "empty"), join(directory, "tableless")];
  await mkdir(emptyPath);
  await writeFile(join(emptyPath, "data.mdb"), "");
  await open({ path: tablelessPath, noSubdir: false }).close();
  for (const name of ["empty", "tableless"]) {
    const store = await openStore(name, directory);
    expect(await store.listUnfinished()).toEqual([]);
    await store.close();
  }
});
