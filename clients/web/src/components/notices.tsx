import type { ComponentChildren } from "preact";
import { describeError } from "../text/errors";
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
  return (
    <div class="notice error">
      <p role="alert">
        {message} {children}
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
