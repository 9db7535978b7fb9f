/** Amounts and times in the user's locale. No amount passes through a floating-point number. */

import { network } from "../state/network";
import { InputError } from "./errors";
import { locale, text } from "./language";

const MAX_AMOUNT = 2n ** 64n - 1n;
/** With this many digits after it, a decimal separator looks like a thousands separator. */
const GROUP_LENGTH = 3;

export function formatAmount(amount: bigint, showsSign = false): string {
  const currency = network.value?.currency;
  const signDisplay = showsSign ? "exceptZero" : "auto";
  if (!currency)
    return text.value.units(new Intl.NumberFormat(locale.value, { signDisplay }).format(amount));
  const digitCount = countFractionDigits(amount, currency.decimals);
  const format = new Intl.NumberFormat(locale.value, {
    style: "currency",
    currency: currency.code,
    minimumFractionDigits: digitCount,
    maximumFractionDigits: digitCount,
    signDisplay,
  });
  // With large text, a line must be able to break beside the symbol, and not inside the number.
  return format
    .format(`${amount}e-${currency.decimals}` as `${number}`)
    .replace(/(\D)\u00a0|\u00a0(\D)/, "$1 $2");
}

/** Returns the amount as a spreadsheet reads a number: with no symbol and no thousands separator. */
export function formatDecimal(amount: bigint): string {
  const decimals = network.value?.currency?.decimals ?? 0;
  const digitCount = countFractionDigits(amount, decimals);
  const format = new Intl.NumberFormat(locale.value, {
    useGrouping: false,
    minimumFractionDigits: digitCount,
    maximumFractionDigits: digitCount,
  });
  return format.format(`${amount}e-${decimals}` as `${number}`);
}

/** Omits the zeros after the second digit, but adds a fourth digit to exactly three. */
function countFractionDigits(amount: bigint, decimals: number): number {
  let digitCount = decimals;
  for (let rest = amount; digitCount > 2 && rest % 10n === 0n; rest /= 10n) digitCount -= 1;
  return digitCount === GROUP_LENGTH ? digitCount + 1 : digitCount;
}

/**
 * Accepts either decimal separator, unless the text could be a thousand times that amount. The
 * locale decides nothing, because a phone's locale need not be its user's.
 */
export function parseAmount(input: string): bigint {
  const decimals = network.value?.currency?.decimals ?? 0;
  const [, whole = "", fraction = ""] = /^(\d*)(?:[.,](\d*))?$/.exec(input.trim()) ?? [];
  if (fraction.length === GROUP_LENGTH && /[1-9]/.test(whole))
    throw new InputError(decimals < GROUP_LENGTH ? "ambiguousAmount" : "ambiguousDecimals");
  const maxDigitCount =
    decimals === GROUP_LENGTH && fraction.endsWith("0") ? decimals + 1 : decimals;
  if (fraction.length > maxDigitCount) throw new InputError("tooManyDecimals");
  const amount = BigInt(whole + fraction.slice(0, decimals).padEnd(decimals, "0"));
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
