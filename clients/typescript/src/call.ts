/** Runs the functions of the WebAssembly module, and converts their errors. */

import { buildArgumentError, checkFields } from "./arguments.js";
import { TovanaError } from "./errors.js";
import type { CallOptions, ErrorFields, Progress } from "./types.js";

interface Call {
  aborted: Promise<unknown>;
  onEvent: (progress: Progress) => void;
}

/** Returns the options that every call has, and refuses any other that is not in `ownNames`. */
export function checkOptions<Options extends CallOptions>(
  options: Options,
  ...ownNames: (keyof Options & string)[]
): CallOptions {
  checkFields("options", options, [...ownNames, "signal", "onProgress"]);
  const { signal, onProgress }: Partial<Record<keyof CallOptions, unknown>> = options;
  if (signal != null && typeof (signal as Partial<AbortSignal>).throwIfAborted !== "function")
    throw buildArgumentError("signal", signal, "an AbortSignal");
  if (onProgress != null && typeof onProgress !== "function")
    throw buildArgumentError("onProgress", onProgress, "a function");
  return { signal: options.signal, onProgress: options.onProgress };
}

/** A call with options of its own passes the result of `checkOptions`. */
export async function runCall<T>(
  options: CallOptions,
  start: (call: Call) => Promise<unknown>,
): Promise<T> {
  const { signal, onProgress } = checkOptions(options);
  signal?.throwIfAborted();
  const controller = new AbortController();
  const forwardAbort = () => controller.abort(signal?.reason);
  let hasCallbackFailed = false as boolean;
  const call: Call = {
    aborted: new Promise((resolve) => controller.signal.addEventListener("abort", resolve)),
    onEvent(progress) {
      try {
        onProgress?.(progress);
      } catch (error) {
        hasCallbackFailed = true;
        controller.abort(error);
      }
    },
  };
  signal?.addEventListener("abort", forwardAbort);
  try {
    const result = await start(call);
    // A result that precedes an abort is returned, because a repeat may not give it again.
    if (hasCallbackFailed) controller.signal.throwIfAborted();
    return result as T;
  } catch (error) {
    controller.signal.throwIfAborted();
    throw convertError(error);
  } finally {
    signal?.removeEventListener("abort", forwardAbort);
    // The module frees its handlers of `aborted` only when that promise settles.
    controller.abort();
  }
}

// eslint-disable-next-line @typescript-eslint/no-unnecessary-type-parameters -- The module's results are untyped.
export function runSync<T>(run: () => unknown): T {
  try {
    return run() as T;
  } catch (error) {
    throw convertError(error);
  }
}

function convertError(error: unknown): unknown {
  return error instanceof Error ? error : new TovanaError(error as ErrorFields);
}
