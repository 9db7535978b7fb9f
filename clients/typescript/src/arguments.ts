/** Checks of the arguments that a call would otherwise convert or ignore without an error. */

import { parse } from "smol-toml";
import { TovanaError } from "./errors.js";
import type { Request, Row } from "./types.js";

const MAX_U64 = 2n ** 64n - 1n;
const MAX_U32 = 2 ** 32 - 1;
const REQUEST_FIELDS: Record<Request["kind"], string[]> = {
  transfer: ["rows"],
  withdrawal: ["rows", "fee"],
  exit: ["rows", "fee"],
  base_payment: ["rows", "fee"],
  deposit: ["amount", "fee", "maxFee"],
  link: ["amount"],
  request: ["request", "amount"],
};
const ROW_FIELDS = ["payee", "amount", "reference"];
/** A result's rows have these too, and a program may send its unpaid rows again. */
const ROW_STATUS_FIELDS = ["state", "nonce", "operationId", "txid", "error"];

export function buildArgumentError(name: string, value: unknown, expected: string): TovanaError {
  const isShown = typeof value === "bigint" || typeof value === "number";
  const actual = isShown ? `the ${typeof value} ${value}` : `of type ${typeof value}`;
  return new TovanaError({
    code: "invalid_argument",
    message: `${name} is ${actual}; expected ${expected}`,
  });
}

export function checkText(name: string, value: unknown): string {
  if (typeof value !== "string") throw buildArgumentError(name, value, "a string");
  return value;
}

/** A missing flag has `defaultValue`. */
export function checkFlag(name: string, value: unknown, defaultValue = false): boolean {
  if (value !== undefined && typeof value !== "boolean")
    throw buildArgumentError(name, value, "a boolean");
  return value ?? defaultValue;
}

/** Refuses each field of `value` that is defined and is not one of `fieldNames`. */
export function checkFields(name: string, value: unknown, fieldNames: string[]): void {
  if (typeof value !== "object" || value === null || value instanceof Date)
    throw buildArgumentError(name, value, "an object");
  // Unlike `Object.keys`, this finds the fields of a signal that is passed in place of the options.
  for (const field in value) {
    if (fieldNames.includes(field) || Reflect.get(value, field) === undefined) continue;
    throw new TovanaError({
      code: "invalid_argument",
      message: `${name} has the field ${JSON.stringify(field)}; expected only ${fieldNames.join(", ")}`,
    });
  }
}

export function checkBigInt(name: string, value: unknown, min = 0n): bigint {
  if (typeof value !== "bigint" || value < min || value > MAX_U64) {
    throw buildArgumentError(name, value, `a bigint from ${min} to ${MAX_U64}`);
  }
  return value;
}

export function checkCount(name: string, value: unknown): number {
  if (typeof value !== "number" || !Number.isInteger(value) || value < 1 || value > MAX_U32) {
    throw buildArgumentError(name, value, `a whole number from 1 to ${MAX_U32}`);
  }
  return value;
}

/** Returns Unix time in milliseconds. */
export function checkDate(name: string, value: unknown): bigint {
  if (!(value instanceof Date) || Number.isNaN(value.getTime())) {
    throw buildArgumentError(name, value, "a valid Date");
  }
  return BigInt(Math.max(0, value.getTime()));
}

export function checkOptional<T>(
  name: string,
  value: unknown,
  check: (name: string, value: unknown) => T,
): T | undefined {
  return value === undefined ? undefined : check(name, value);
}

export function checkList<T>(name: string, value: T[]): T[] {
  if (!Array.isArray(value)) throw buildArgumentError(name, value, "an array");
  return value;
}

/** Returns `network.toml` as the JSON that the module reads. A parser in the module would be larger. */
export function encodeNetwork(network: string): string {
  const text = checkText("network", network);
  try {
    return encodeToml(parse(text, { integersAsBigInt: true }));
  } catch (error) {
    const message = `network is invalid: ${(error as Error).message}`;
    throw new TovanaError({ code: "invalid_argument", message });
  }
}

/** `JSON.stringify` refuses a `bigint`. */
function encodeToml(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  if (Array.isArray(value)) return `[${value.map(encodeToml).join()}]`;
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const encodeField = ([name, field]: [string, unknown]) =>
    `${JSON.stringify(name)}:${encodeToml(field)}`;
  return `{${Object.entries(value).map(encodeField).join()}}`;
}

/** Returns the JSON that the module reads. `address` is the payee of a deposit. */
export function encodeRequest(request: Request, address: string): string {
  const kind = checkText("kind", (request as Request | undefined)?.kind);
  if (!Object.hasOwn(REQUEST_FIELDS, kind)) {
    const message = `kind is ${JSON.stringify(kind)}; expected one of ${Object.keys(REQUEST_FIELDS).join(", ")}`;
    throw new TovanaError({ code: "invalid_argument", message });
  }
  const fieldNames = ["kind", "idempotencyKey", "allowEqual", ...REQUEST_FIELDS[request.kind]];
  checkFields(`a request of the kind ${kind}`, request, fieldNames);
  const fields: Partial<Record<"amount" | "fee" | "maxFee" | "request" | "kind", unknown>> =
    request;
  const encodeAmount = (name: "amount" | "fee" | "maxFee") =>
    checkOptional(name, fields[name], checkBigInt)?.toString();
  let rows: Row[] = [];
  if (request.kind === "deposit") rows = [{ payee: address, amount: request.amount }];
  else if (request.kind !== "link" && request.kind !== "request")
    rows = checkList("rows", request.rows);
  return JSON.stringify({
    kind,
    rows: Array.from(rows, encodeRow),
    amount: encodeAmount("amount"),
    request: checkOptional("request", fields.request, checkText),
    idempotencyKey: checkOptional("idempotencyKey", request.idempotencyKey, checkText),
    fee: encodeAmount("fee"),
    maxFee: encodeAmount("maxFee"),
    allowEqual: checkFlag("allowEqual", request.allowEqual),
  });
}

function encodeRow(row: Row, index: number): string[] {
  const isStatus = Object.hasOwn(Object(row) as object, "state");
  const fieldNames = isStatus ? [...ROW_FIELDS, ...ROW_STATUS_FIELDS] : ROW_FIELDS;
  checkFields(`the row at index ${index}`, row, fieldNames);
  const { payee, amount, reference = "" } = row;
  return [
    checkText(`payee at index ${index}`, payee),
    amount === "all" ? amount : checkBigInt(`amount at index ${index}`, amount, 1n).toString(),
    checkText(`reference at index ${index}`, reference),
  ];
}
