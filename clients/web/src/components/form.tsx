import type { ComponentChildren } from "preact";
import { useId } from "preact/hooks";
import { network } from "../state/network";
import { InputError } from "../text/errors";
import { getDecimalSeparator } from "../text/format";
import { text } from "../text/language";
import { useAction } from "./hooks";
import { ErrorNotice } from "./notices";

const MAX_REFERENCE_BYTES = 256;

/** Returns the value of the field `name`, or an empty string if the form has none. */
export type GetField = (name: string) => string;

interface FormProps {
  submitLabel: string;
  onSubmit: (getField: GetField) => unknown;
  children?: ComponentChildren;
}

export function Form({ submitLabel, onSubmit, children }: FormProps) {
  const action = useAction();
  const submit = (event: Event) => {
    event.preventDefault();
    const fields = new FormData(event.currentTarget as HTMLFormElement);
    action.run(() => onSubmit((name) => (fields.get(name) as string | null) ?? ""));
  };
  return (
    <form onSubmit={submit} noValidate>
      {children}
      <ErrorNotice error={action.error} />
      <button type="submit" aria-busy={action.isBusy}>
        {submitLabel}
      </button>
    </form>
  );
}

interface FieldProps {
  name: string;
  label: string;
  hint?: string;
  defaultValue?: string;
  /** `code` is text that a keyboard must not correct, and `words` has several lines of it. */
  kind?: "text" | "code" | "words" | "amount" | "current-password" | "new-password";
  disabled?: boolean;
}

export function Field({ label, hint, kind = "text", ...attributes }: FieldProps) {
  const id = useId();
  const common = {
    ...attributes,
    id,
    "aria-describedby": hint && `${id}-hint`,
    autocomplete: "off",
    ...(kind !== "text" && ({ autocapitalize: "none", spellcheck: false } as const)),
  };
  return (
    <div class="field">
      <label for={id}>{label}</label>
      {kind === "words" ? (
        <textarea {...common} rows={5} />
      ) : kind === "amount" ? (
        <input
          {...common}
          class="amount"
          inputMode="decimal"
          placeholder={network.value?.currency?.decimals ? `0${getDecimalSeparator()}00` : "0"}
        />
      ) : kind.endsWith("password") ? (
        <input {...common} type="password" autocomplete={kind} />
      ) : (
        <input {...common} />
      )}
      {hint && <small id={`${id}-hint`}>{hint}</small>}
    </div>
  );
}

export function AmountField({ label = text.value.amount, ...props }: Partial<FieldProps>) {
  const code = network.value?.currency?.code;
  return (
    <Field {...props} name="amount" kind="amount" label={code ? `${label} (${code})` : label} />
  );
}

export function ReferenceField() {
  return <Field name="reference" label={text.value.optionalNote} hint={text.value.noteHint} />;
}

export function getReference(getField: GetField): string {
  const reference = getField("reference").trim();
  if (new TextEncoder().encode(reference).length > MAX_REFERENCE_BYTES)
    throw new InputError("noteTooLong");
  return reference;
}

export function Checkbox({
  name,
  label,
  onChange,
}: {
  name: string;
  label: string;
  onChange?: (isChecked: boolean) => void;
}) {
  return (
    <label class="checkbox">
      <input
        type="checkbox"
        name={name}
        onChange={(event) => onChange?.(event.currentTarget.checked)}
      />
      {label}
    </label>
  );
}
