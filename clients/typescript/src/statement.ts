import type * as native from "../wasm/tovana.js";
import { runCall } from "./call.js";
import type { CallOptions, StatementEntry } from "./types.js";

/** Changes of balances, oldest first. It holds one page in memory. */
export interface Statement extends AsyncIterable<StatementEntry> {
  /** `null` unless the statement is of one account. */
  readonly openingBalance: bigint | null;
  /** The cursor from which a later statement continues after the entries that were read. */
  readonly nextCursor: bigint;
}

interface Position {
  balance: bigint | null;
  nextCursor: bigint;
}

/** `change` and `cause` each have a part of the entry's fields. */
type NestedEntry = Pick<StatementEntry, "cursor" | "timestampMs"> &
  Record<"change" | "cause", Omit<StatementEntry, "cursor" | "timestampMs">>;

/** @internal */
export async function wrapStatement(
  pages: native.Statement,
  followsBlocks: boolean,
  options: CallOptions,
): Promise<Statement> {
  const getPosition = () => pages.getPosition() as Promise<Position>;
  const readPage = () =>
    runCall<NestedEntry[] | null>(options, (call) => pages.readPage(followsBlocks, call));
  const { balance, nextCursor } = await getPosition();
  // The entries outlive a loop, so that the next loop continues after an error or a `break`.
  let unread: NestedEntry[] = [];
  const statement = {
    openingBalance: balance,
    nextCursor,
    async *[Symbol.asyncIterator]() {
      for (;;) {
        for (let entry; (entry = unread.pop());) {
          const { change, cause, ...position } = entry;
          statement.nextCursor = entry.cursor + 1n;
          yield { ...position, ...change, ...cause };
        }
        statement.nextCursor = (await getPosition()).nextCursor;
        const page = await readPage();
        if (page === null) return;
        unread = page.reverse();
      }
    },
  };
  return statement;
}
