/** The stage of a record that needs no resume. */
export const FINAL_STAGE = 2;

/**
 * The payments of one account on one network, as `crates/wasm/src/store.rs` calls them. A record is
 * opaque text. Each write is atomic, and is durable when its promise resolves.
 */
export interface Store {
  /** Returns the function that releases the lock, unless it is held. It ends with its holder. */
  tryLock(name: string): Promise<(() => void) | undefined>;
  loadRecord(id: string): Promise<string | undefined>;
  /** Keeps a stored record that has a higher `stage`. */
  saveRecord(id: string, stage: number, nextNonce: bigint, text: string): Promise<void>;
  /** Lists the records below `FINAL_STAGE`, oldest first. */
  listUnfinished(): Promise<string[]>;
  /** Lists up to `limit` records that are older than `beforeId`, newest first. */
  listRecords(beforeId: string | undefined, limit: number): Promise<string[]>;
  /** Returns the highest `nextNonce` that was saved. */
  loadNextNonce(): Promise<bigint>;
  loadValue(name: string): Promise<string | undefined>;
  saveValue(name: string, value: string): Promise<void>;
  close(): Promise<void>;
}
