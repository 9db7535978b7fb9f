declare module "fs-native-extensions" {
  /** Takes an exclusive lock that belongs to the open file, and ends when that is closed. */
  export function tryLock(descriptor: number): boolean;
}
