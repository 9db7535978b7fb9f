/** Amounts and times in the user's locale. No amount passes through a floating-point number. */

import { network } from "../state/network";
import { InputError } from "./errors";
import { locale, text } from "./language";

const MAX_AMOUNT = 2n ** 64n - 1n;

export function formatAmount(amount: bigint, showsSign = false): string {
  const currency = network.value?.currency;
  const signDisplay = showsSign ? "exceptZero" : "auto";
  if (!currency)
    return text.value.units(new Intl.NumberFormat(locale.value, { signDisplay }).format(amount));
  const format = new Intl.NumberFormat(locale.value, {
    style: "currency",
    currency: currency.code,
    minimumFractionDigits: Math.min(2, currency.decimals),
    maximumFractionDigits: currency.decimals,
    signDisplay,
  });
  // With large text, a line must be able to break beside the symbol, and not inside the number.
  return format.format(`${amount}e-${currency.decimals}` as `${number}`).replace("\u00a0", " ");
}

/** Accepts either decimal separator, unless the text could be a thousand times that amount. */
export function parseAmount(input: string): bigint {
  const decimals = network.value?.currency?.decimals ?? 0;
  const [, whole = "", separator, fraction = ""] =
    /^(\d*)(?:([.,])(\d*))?$/.exec(input.trim()) ?? [];
  const isAmbiguous = fraction.length === 3 && separator !== getDecimalSeparator();
  if (isAmbiguous) throw new InputError("ambiguousAmount");
  if (fraction.length > decimals) throw new InputError("tooManyDecimals");
  const amount = BigInt(whole + fraction.padEnd(decimals, "0"));
  if (amount === 0n || amount > MAX_AMOUNT) throw new InputError("invalidAmount");
  return amount;
}

export function getDecimalSeparator(): string {
  const parts = new Intl.NumberFormat(locale.value).formatToParts(0.5);
  return parts.find((part) => part.type === "decimal")?.value ?? ".";
}

export function formatTime(timeMs: number): string {
  return new Date(timeMs).toLocaleString(locale.value, { dateStyle: "medium", timeStyle: "short" });
}
