/** Locks between processes and threads, which end with their holder. */

import { closeSync, fstatSync, openSync, rmSync } from "node:fs";
import { tryLock } from "fs-native-extensions";

/** Returns the function that releases the lock, unless it is held. */
export function tryLockFile(path: string): (() => void) | undefined {
  for (;;) {
    const descriptor = openSync(path, "a");
    let isAcquired = false;
    try {
      if (!tryLock(descriptor)) return undefined;
      // The previous holder may have removed the file since it was opened.
      isAcquired = fstatSync(descriptor).nlink > 0;
    } finally {
      if (!isAcquired) closeSync(descriptor);
    }
    if (!isAcquired) continue;
    return () => {
      try {
        rmSync(path);
      } finally {
        closeSync(descriptor);
      }
    };
  }
}
