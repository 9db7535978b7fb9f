import type { ErrorFields, LinkStatus, Operation } from "./types.js";

type Details = Pick<
  Partial<TovanaError>,
  "operation" | "link" | "resumeFrom" | "earlierKey" | "validAmount"
>;

/** `code` is stable, and is the HTTP API's where that has one. `message` may change. */
export class TovanaError extends Error {
  override readonly name = "TovanaError";
  readonly code: string;
  /** The payment, if the call has stored it. While its `state` is `open`, it may still execute. */
  declare readonly operation?: Operation;
  /** Set once a link's call has begun. Repeat it unless the code is `collected` or `cancelled`. */
  declare readonly link?: LinkStatus;
  /** With the code `dropped_by_takeover`: the position or cursor from which to read again. */
  declare readonly resumeFrom?: bigint;
  /** With the code `duplicate_payment`: the equal payment that is unfinished. */
  declare readonly earlierKey?: string;
  /** With the code `invalid_deposit`: the next higher amount that a deposit can have. */
  declare readonly validAmount?: bigint;

  constructor({ code, message, ...details }: ErrorFields & Details) {
    super(message);
    this.code = code;
    Object.assign(this, details);
  }
}
