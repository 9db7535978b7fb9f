/**
 * A SQLite file with group commit, which any number of processes may use. Each transaction begins
 * and ends in one turn of the event loop, so `process.exit` and `close` never find one open.
 */

import { setImmediate as waitForNextTurn, setTimeout as sleep } from "node:timers/promises";
import {
  DatabaseSync,
  type DatabaseSyncInstance,
  type StatementSyncInstance,
} from "@photostructure/sqlite";

const SQLITE_BUSY = 5;
const PRIMARY_CODE_MASK = 0xff;
export const BUSY_TIMEOUT_MS = 60_000;
export const BUSY_RETRY_DELAY_MS = 2;

/** Runs one statement, and returns its rows. The library ends a string parameter at U+0000. */
export type Query = <Row>(sql: string, ...parameters: (string | number)[]) => Row[];

export class Database {
  readonly #connection: DatabaseSyncInstance;
  readonly #statements = new Map<string, StatementSyncInstance>();
  /** The writes of the next transaction. */
  #queuedWrites: ((query: Query) => void)[] | undefined;
  /** Settles after every write that has been requested. */
  #lastCommit: Promise<void> = Promise.resolve();
  #closing: Promise<void> | undefined;

  private constructor(path: string) {
    // SQLite's own wait for another process would block the event loop.
    this.#connection = new DatabaseSync(path, { timeout: 0 });
  }

  /** A new file gets `schema`, and any other must have `formatVersion`. */
  static async open(path: string, formatVersion: number, schema: string): Promise<Database> {
    const database = new Database(path);
    const connection = database.#connection;
    const readVersion = () =>
      database.#query<{ user_version: number }>("PRAGMA user_version")[0]?.user_version;
    try {
      await retryWhileBusy(() =>
        connection.exec("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL"),
      );
      if ((await database.read(readVersion)) === 0) {
        await database.write(() => {
          if (readVersion() === 0)
            connection.exec(`${schema} PRAGMA user_version = ${formatVersion}`);
        });
      }
      const version = await database.read(readVersion);
      if (version !== formatVersion)
        throw new Error(`${path} has the format version ${version}; expected ${formatVersion}`);
      return database;
    } catch (error) {
      await database.close();
      throw error;
    }
  }

  /** Sees this object's earlier writes, and every write that any process has finished. */
  async read<T>(run: (query: Query) => T): Promise<T> {
    await this.#lastCommit.catch(() => undefined);
    return retryWhileBusy(() => {
      this.checkOpen();
      return run(this.#query);
    });
  }

  /** Resolves once the write is durable. An exception of `run` fails all that share its commit. */
  async write(run: (query: Query) => void): Promise<void> {
    this.checkOpen();
    if (!this.#queuedWrites) {
      this.#queuedWrites = [];
      this.#lastCommit = this.#commitAfter(this.#lastCommit, this.#queuedWrites);
    }
    this.#queuedWrites.push(run);
    await this.#lastCommit;
  }

  checkOpen(): void {
    if (this.#closing) throw new Error("the wallet is closed");
  }

  /** Finishes the writes that have been requested, and refuses every later call. */
  close(): Promise<void> {
    const closeConnection = () => this.#connection.close();
    return (this.#closing ??= this.#lastCommit.then(closeConnection, closeConnection));
  }

  async #commitAfter(previous: Promise<void>, writes: ((query: Query) => void)[]): Promise<void> {
    await Promise.allSettled([previous, waitForNextTurn()]);
    this.#queuedWrites = undefined;
    await retryWhileBusy(() => {
      this.#connection.exec("BEGIN IMMEDIATE");
      try {
        for (const run of writes) run(this.#query);
        this.#connection.exec("COMMIT");
      } finally {
        // After some errors, SQLite has already rolled the transaction back.
        if (this.#connection.isTransaction) this.#connection.exec("ROLLBACK");
      }
    });
  }

  readonly #query: Query = <Row>(sql: string, ...parameters: (string | number)[]) => {
    const statement = this.#statements.get(sql) ?? this.#connection.prepare(sql);
    // A statement that has failed may report that error again.
    this.#statements.delete(sql);
    const rows = statement.all(...parameters) as Row[];
    this.#statements.set(sql, statement);
    return rows;
  };
}

async function retryWhileBusy<T>(run: () => T): Promise<T> {
  for (const start = performance.now(); ;) {
    try {
      return run();
    } catch (error) {
      const { errcode = 0 } = error as { errcode?: number };
      const isBusy = (errcode & PRIMARY_CODE_MASK) === SQLITE_BUSY;
      if (!isBusy || performance.now() - start > BUSY_TIMEOUT_MS) throw error;
    }
    await sleep(BUSY_RETRY_DELAY_MS);
  }
}
