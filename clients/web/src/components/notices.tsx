import type { ComponentChildren } from "preact";
import { TovanaError } from "tovana";
import { describeError } from "../text/errors";
import { formatAmount } from "../text/format";
import { text } from "../text/language";

export function Notice({ children }: { children: ComponentChildren }) {
  return (
    <div class="notice" role="status">
      {children}
    </div>
  );
}

export function ErrorNotice({ error, children }: { error: unknown; children?: ComponentChildren }) {
  if (error === undefined) return null;
  const { message, detail } = describeError(error);
  const validAmount = error instanceof TovanaError ? error.validAmount : undefined;
  return (
    <div class="notice error">
      <p role="alert">
        {validAmount === undefined
          ? message
          : text.value.depositTooSmall(formatAmount(validAmount))}{" "}
        {children}
      </p>
      {detail && (
        <details>
          <summary>{text.value.details}</summary>
          <p lang="en">{detail}</p>
        </details>
      )}
    </div>
  );
}

export function Spinner({ label = text.value.loading }: { label?: string }) {
  return (
    <p class="spinner" role="status">
      {label}
    </p>
  );
}
