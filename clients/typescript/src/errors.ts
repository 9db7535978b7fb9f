import type { ErrorFields, Operation } from "./types.js";

type Details = Pick<Partial<TovanaError>, "operation" | "resumeFrom" | "earlierKey">;

/** `code` is stable, and is the HTTP API's where that has one. `message` may change. */
export class TovanaError extends Error {
  override readonly name = "TovanaError";
  readonly code: string;
  /** The payment, if the call has stored it. While its `state` is `open`, it may still execute. */
  declare readonly operation?: Operation;
  /** With the code `dropped_by_takeover`: the position or cursor from which to read again. */
  declare readonly resumeFrom?: bigint;
  /** With the code `duplicate_payment`: the equal payment that is unfinished. */
  declare readonly earlierKey?: string;

  constructor({ code, message, ...details }: ErrorFields & Details) {
    super(message);
    this.code = code;
    Object.assign(this, details);
  }
}
