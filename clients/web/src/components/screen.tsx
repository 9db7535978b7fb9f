import { ArrowLeft } from "lucide-preact";
import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { text } from "../text/language";

interface ScreenProps {
  title: string;
  /** A route, or a function that returns to the last step. The default is the home screen. */
  back?: string | (() => void) | false;
  /** Shown after the title. */
  action?: ComponentChildren;
  children: ComponentChildren;
}

export function Screen({ title, back = "/", action, children }: ScreenProps) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => {
    document.title = title === "Tovana" ? title : `${title} · Tovana`;
    // A screen reader then starts at the new title, unless the user has already chosen a field.
    if (!document.activeElement?.matches("input, textarea, select")) heading.current?.focus();
  }, [title]);
  const backProps = {
    class: "icon-button",
    "aria-label": text.value.back,
    children: <ArrowLeft />,
  };
  return (
    <main>
      <header>
        {typeof back === "string" && <a href={`#${back}`} {...backProps} />}
        {typeof back === "function" && <button onClick={back} {...backProps} />}
        <h1 ref={heading} tabIndex={-1}>
          {title}
        </h1>
        {action}
      </header>
      {children}
    </main>
  );
}
