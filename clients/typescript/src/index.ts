export { Client, type ClientOptions, type StatementFilter } from "./client.js";
export { TovanaError } from "./errors.js";
export * from "./offline.js";
export type { Statement } from "./statement.js";
export type * from "./types.js";
export { Wallet, type WalletOptions } from "./wallet.js";
