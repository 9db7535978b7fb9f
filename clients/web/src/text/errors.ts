import type { Catalog } from "./english";
import { text } from "./language";

type ErrorName = keyof Catalog["errors"];

/** An error whose whole message the catalogs have. */
export class InputError extends Error {
  constructor(readonly errorName: ErrorName) {
    super(errorName);
  }
}

/** The SDK's codes after which the same call may succeed later. */
const TRANSIENT_CODES = [
  "nonce_too_high",
  "overloaded",
  "pending",
  "rate_limited",
  "timeout",
  "unavailable",
  "unexecuted",
  "unproved",
];

const ERROR_NAMES: Partial<Record<string, ErrorName>> = {
  cancelled: "cancelled",
  expired: "expired",
  fee_exceeds_amount: "feeExceedsAmount",
  idempotency_key_reused: "requestPaidOtherwise",
  insufficient_balance: "insufficientBalance",
  invalid_amount: "amountOutOfRange",
  invalid_argument: "invalidInput",
  invalid_deposit: "depositRefused",
  refunded: "refunded",
  storage: "storage",
};

export function getErrorCode(error: unknown): string {
  return (error as { code?: unknown } | null | undefined)?.code?.toString() ?? "";
}

export function isTransient(error: unknown): boolean {
  return TRANSIENT_CODES.includes(getErrorCode(error));
}

/** `detail` is the SDK's message, which exists only in English. */
export function describeError(error: unknown): { message: string; detail?: string } {
  const { errors } = text.value;
  if (error instanceof InputError) return { message: errors[error.errorName] };
  const name = isTransient(error) ? "unavailable" : (ERROR_NAMES[getErrorCode(error)] ?? "unknown");
  return { message: errors[name], detail: (error as { message?: string } | null)?.message };
}

/** Reports any exception of `parse` as the catalogs' error `errorName`. */
export function parseInput<T>(errorName: ErrorName, parse: () => T): T {
  try {
    return parse();
  } catch {
    throw new InputError(errorName);
  }
}
