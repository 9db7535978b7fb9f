import { network } from "../state/network";
import { formatDecimal } from "./format";

const AMOUNT_COLUMNS = "credit,debit,fee,balance";
/** The time, the account and the kind precede the amounts. No line of a reference starts with a digit. */
const ROW_PATTERN = /(\n\d[^,]*,\w+,\w+,)(\d+,\d+,\d+,\d+)/g;

/** Converts the minor units of the SDK's CSV to the currency that the screens show. */
export function convertStatement(bytes: Uint8Array): string {
  const csv = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  const code = network.value?.currency?.code;
  if (code === undefined) return csv;
  const quoteAmount = (digits: string) => `"${formatDecimal(BigInt(digits))}"`;
  return csv
    .replace(AMOUNT_COLUMNS, (names) => names.replace(/\w+/g, (name) => `${name} (${code})`))
    .replace(
      ROW_PATTERN,
      (_, start: string, amounts: string) => start + amounts.replace(/\d+/g, quoteAmount),
    );
}
