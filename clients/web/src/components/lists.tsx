import type { LucideIcon } from "lucide-preact";
import type { ComponentChildren } from "preact";

interface ItemProps {
  icon: LucideIcon;
  title: string;
  subtitle?: string;
  value?: ComponentChildren;
  /** A route, or a handler. */
  target: string | (() => void);
}

/** `bdi` keeps a stranger's text from reversing the text around it. */
export function Item({ icon: Icon, title, subtitle, value, target }: ItemProps) {
  const content = (
    <>
      <span class="badge">
        <Icon />
      </span>
      <span class="item-text">
        <bdi>{title}</bdi>
        {subtitle && (
          <small>
            <bdi>{subtitle}</bdi>
          </small>
        )}
      </span>
      {value}
    </>
  );
  return (
    <li>
      {typeof target === "string" ? (
        <a class="item" href={`#${target}`}>
          {content}
        </a>
      ) : (
        <button type="button" class="item" onClick={target}>
          {content}
        </button>
      )}
    </li>
  );
}

/** Omits each row that has no value. */
export function Details({
  rows,
}: {
  rows: [label: string, value: string | false | null | undefined][];
}) {
  return (
    <dl>
      {rows
        .filter(([, value]) => value)
        .map(([label, value]) => (
          <div key={label}>
            <dt>{label}</dt>
            <dd class={/^\w{40,}$/.test(value || "") ? "identifier" : ""}>
              <bdi>{value}</bdi>
            </dd>
          </div>
        ))}
    </dl>
  );
}
