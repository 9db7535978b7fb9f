import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { waitForWakeup } from "../state/wakeup";
import { isTransient } from "../text/errors";

const RETRY_DELAY_MS = 3_000;

/** Runs one task at a time, so that a double tap starts one. */
export function useAction() {
  const isBusy = useSignal(false);
  const error = useSignal<unknown>(undefined);
  const run = (task: () => unknown) => {
    if (isBusy.value) return;
    [isBusy.value, error.value] = [true, undefined];
    new Promise((resolve) => resolve(task()))
      .catch((cause: unknown) => (error.value = cause))
      .finally(() => (isBusy.value = false));
  };
  return { isBusy: isBusy.value, error: error.value, run };
}

/**
 * Reads while the component is mounted. It reads again after a failure of the network, and after
 * any result for which `isChanging` holds.
 */
export function useQuery<T>(
  read: (signal: AbortSignal) => Promise<T>,
  isChanging?: (value: T) => boolean,
  intervalMs = RETRY_DELAY_MS,
) {
  const state = useSignal<{ value?: T; error?: unknown }>({});
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    const readOnce = async () => {
      try {
        const value = await read(signal);
        state.value = { value };
        return isChanging?.(value) ?? false;
      } catch (error) {
        state.value = { ...state.value, error };
        return isTransient(error);
      }
    };
    void (async () => {
      while (!signal.aborted && (await readOnce())) await waitForWakeup(intervalMs, signal);
    })();
    return () => controller.abort();
  }, []);
  return state.value;
}
