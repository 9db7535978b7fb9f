import { useSignal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { renderQrSvg } from "tovana";
import { text } from "../text/language";
import { useAction } from "./hooks";
import { ErrorNotice } from "./notices";

/** Shows `code` as a QR code and as text. A messaging app gets `url`, which it can open. */
export function SharedCode({ code, url = code }: { code: string; url?: string }) {
  const image = useMemo(
    () => `data:image/svg+xml,${encodeURIComponent(renderQrSvg(code))}`,
    [code],
  );
  const [action, isCopied] = [useAction(), useSignal(false)];
  const copy = async () => {
    await navigator.clipboard.writeText(code);
    isCopied.value = true;
  };
  const share = () =>
    navigator.share({ text: url }).catch((error: unknown) => {
      // The user has closed the system's dialog.
      if (!(error instanceof DOMException && error.name === "AbortError")) throw error;
    });
  return (
    <>
      <img class="qr-code" src={image} alt={text.value.qrCode} />
      <code>{code}</code>
      <div class="button-row">
        {"share" in navigator && (
          <button onClick={() => action.run(share)}>{text.value.share}</button>
        )}
        <button class="secondary" aria-live="polite" onClick={() => action.run(copy)}>
          {isCopied.value ? text.value.copied : text.value.copy}
        </button>
      </div>
      <ErrorNotice error={action.error} />
    </>
  );
}

export function DownloadButton({
  label,
  fileName,
  read,
}: {
  label: string;
  fileName: string;
  read: () => Promise<BlobPart>;
}) {
  const action = useAction();
  const download = async () => {
    const href = URL.createObjectURL(new Blob([await read()]));
    Object.assign(document.createElement("a"), { href, download: fileName }).click();
  };
  return (
    <>
      <button class="secondary" aria-busy={action.isBusy} onClick={() => action.run(download)}>
        {label}
      </button>
      <ErrorNotice error={action.error} />
    </>
  );
}
