import { useSignal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import { useAction } from "../components/hooks";
import { ErrorNotice, Notice } from "../components/notices";
import { Screen } from "../components/screen";
import { findRoute, replaceRoute } from "../state/router";
import { InputError } from "../text/errors";
import { text } from "../text/language";
import { CodeForm } from "./send";

const FRAME_INTERVAL_MS = 150;

export function ScanScreen() {
  const video = useRef<HTMLVideoElement>(null);
  const [labels, action, lacksCamera] = [text.value, useAction(), useSignal(false)];
  useEffect(() => {
    const controller = new AbortController();
    const onCode = (code: string) => action.run(() => openCode(code));
    if (video.current)
      scanFrames(video.current, onCode, controller.signal).catch(() => (lacksCamera.value = true));
    return () => controller.abort();
  }, []);
  const scanPicture = async (file: File) => {
    const image = await createImageBitmap(file).catch(() => undefined);
    const code = image && (await decodeImage(image, image.width, image.height, Infinity));
    if (code === undefined) throw new InputError("noCodeInPicture");
    openCode(code);
  };
  return (
    <Screen title={labels.scanCode}>
      {lacksCamera.value ? (
        <Notice>{labels.noCamera}</Notice>
      ) : (
        <video ref={video} muted playsInline aria-label={labels.camera} />
      )}
      <ErrorNotice error={action.error} />
      <label class="button secondary">
        {labels.choosePicture}
        <input
          type="file"
          accept="image/*"
          onChange={({ currentTarget: { files } }) => {
            const file = files?.[0];
            if (file) action.run(() => scanPicture(file));
          }}
        />
      </label>
      <CodeForm />
    </Screen>
  );
}

function openCode(code: string): void {
  const next = findRoute(code);
  if (next === undefined) throw new InputError("invalidCode");
  replaceRoute(next);
}

async function scanFrames(
  video: HTMLVideoElement,
  onCode: (code: string) => void,
  signal: AbortSignal,
): Promise<void> {
  const stream = await navigator.mediaDevices.getUserMedia({
    video: { facingMode: "environment" },
  });
  try {
    video.srcObject = stream;
    await video.play();
    for (let lastCode; !signal.aborted;) {
      const code = await decodeImage(video, video.videoWidth, video.videoHeight, FRAME_INTERVAL_MS);
      if (code !== undefined && code !== lastCode) onCode((lastCode = code));
      await new Promise((resolve) => setTimeout(resolve, FRAME_INTERVAL_MS));
    }
  } finally {
    stream.getTracks().forEach((track) => track.stop());
  }
}

/** Returns `undefined` if the image has no QR code. */
async function decodeImage(
  image: CanvasImageSource,
  width: number,
  height: number,
  timeLimitMs: number,
): Promise<string | undefined> {
  const { default: decodeQr } = await import("qr/decode.js");
  const context = new OffscreenCanvas(width, height).getContext("2d");
  try {
    context?.drawImage(image, 0, 0);
    return context
      ? decodeQr(context.getImageData(0, 0, width, height), {
          effort: Infinity,
          timeLimit: timeLimitMs,
        })
      : undefined;
  } catch {
    return undefined;
  }
}
