/** Resolves after `delayMs`, or earlier if the network returns, the page is shown or `signal` aborts. */
export function waitForWakeup(delayMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const listeners = new AbortController();
    const wake = () => {
      clearTimeout(timer);
      listeners.abort();
      resolve();
    };
    const timer = setTimeout(wake, signal.aborted ? 0 : delayMs);
    addEventListener("online", wake, listeners);
    document.addEventListener("visibilitychange", wake, listeners);
    signal.addEventListener("abort", wake, listeners);
  });
}
