/** A devnet whose base blocks are mined on request, so that no test races a deadline. */

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { expect } from "@playwright/test";
import { parse } from "smol-toml";
import { Client, generateMnemonic, type StatementEntry, Wallet } from "tovana";

export const TIMEOUT_MS = Number(process.env.TOVANA_TEST_TIMEOUT_MS ?? 300_000);
/** Odd and above 2^53, so that a reader that uses floating point gets another number. */
export const BANK_BALANCE = 9_007_199_254_740_993n;
/** $1,000 in the devnet's currency. */
export const BALANCE = 1_000_000n;
export const REPOSITORY = fileURLToPath(new URL("../../..", import.meta.url));
export const runProgram = promisify(execFile);

const EXECUTABLE = process.env.TOVANA_EXECUTABLE ?? join(REPOSITORY, "target/debug/tovana");
const FINALITY_DEPTH = 5;
const BLOCK_INTERVAL_MS = 250;

interface NetworkFile {
  base_admin_url: string;
  nodes: { role: string; api_url: string }[];
}

export interface User {
  mnemonic: string;
  wallet: Wallet;
}

export class Devnet {
  /** Those that process base blocks. */
  #runningNodes: NetworkFile["nodes"];
  #pausedGroupIds: number[] = [];
  #bank?: Wallet;

  private constructor(
    private readonly child: ChildProcess,
    readonly directory: string,
    readonly walletUrl: string,
    readonly networkText: string,
    private readonly network: NetworkFile,
    readonly client: Client,
  ) {
    this.#runningNodes = network.nodes;
  }

  static async start(...options: string[]): Promise<Devnet> {
    const directory = await mkdtemp(join(tmpdir(), "tovana-"));
    options.push("--accounts=1", `--starting-balance=${BANK_BALANCE}`, "--block-interval=300ms");
    options.push(`--data-dir=${directory}`, `--web-wallet=${join(REPOSITORY, "clients/web/dist")}`);
    const child = spawn(EXECUTABLE, ["devnet", ...options], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    process.once("exit", () => child.kill());
    for await (const line of createInterface(child.stdout)) {
      const walletUrl = /^Web wallet: (\S+)$/.exec(line)?.[1];
      if (walletUrl === undefined) continue;
      const networkText = await readFile(join(directory, "network.toml"), "utf8");
      const network = parse(networkText, { integersAsBigInt: true }) as unknown as NetworkFile;
      await callAdmin(network, "schedule", { interval_ms: null });
      const client = await Client.connect(networkText, { timeoutMs: TIMEOUT_MS });
      return new Devnet(child, directory, walletUrl, networkText, network, client);
    }
    throw new Error("the devnet has ended without printing the web wallet's URL");
  }

  async stop(): Promise<void> {
    this.resumeOperators();
    this.child.kill();
    await once(this.child, "exit");
    await rm(this.directory, { recursive: true });
  }

  get nodeUrls(): string[] {
    return this.network.nodes.map((node) => node.api_url);
  }

  async runCommand(...args: string[]): Promise<string> {
    return (await runProgram(EXECUTABLE, args)).stdout;
  }

  /** Runs `tovana wallet` as devnet account 0, after `getBank` has created that wallet. */
  async runWallet(...args: string[]): Promise<Record<string, string>> {
    const options = [
      `--wallet=${join(this.directory, "wallet")}`,
      "--json",
      `--timeout=${TIMEOUT_MS}ms`,
    ];
    return JSON.parse(await this.runCommand("wallet", ...options, ...args)) as Record<
      string,
      string
    >;
  }

  /** Returns devnet account 0. */
  async getBank(): Promise<Wallet> {
    if (this.#bank) return this.#bank;
    const network = `--network=${join(this.directory, "network.toml")}`;
    const { mnemonic = "" } = await this.runWallet(
      "new",
      "--no-passphrase",
      "--devnet-account=0",
      network,
    );
    return (this.#bank = await this.openWallet(mnemonic));
  }

  /** Another `deviceName` has another store. */
  openWallet(mnemonic: string, deviceName = "device"): Promise<Wallet> {
    const stateDirectory = join(this.directory, deviceName);
    return Wallet.open(this.client, mnemonic, {
      stateDirectory,
      allowLocalKeys: this.client.era === 1,
    });
  }

  async createUser(balance = BALANCE): Promise<User> {
    const mnemonic = generateMnemonic();
    const wallet = await this.openWallet(mnemonic);
    if (balance > 0n) {
      await (
        await this.getBank()
      ).sendPayment(wallet.address, balance, { idempotencyKey: wallet.address });
      await this.expectBalance(wallet.address, balance);
    }
    return { mnemonic, wallet };
  }

  /** Waits, because a proof may be a block older than a receipt. */
  async expectBalance(address: string, expected: bigint): Promise<void> {
    await expect.poll(async () => (await this.client.getAccount(address)).balance).toBe(expected);
  }

  /** Makes a payment first, because a statement covers the receipts that its client has verified. */
  async listEntries(account: string): Promise<StatementEntry[]> {
    await this.createUser(1n);
    const entries = [];
    for await (const entry of await this.client.readStatement({ account })) entries.push(entry);
    return entries;
  }

  async listDebits(account: string): Promise<bigint[]> {
    const entries = await this.listEntries(account);
    return entries.filter((it) => it.debit > 0n && it.kind !== "fees").map((it) => it.debit);
  }

  async requestCoins(baseAddress: string, amount: bigint): Promise<void> {
    await this.getBank();
    await this.runWallet("faucet", amount.toString(), `--to=${baseAddress}`);
    await this.mineBlocks(FINALITY_DEPTH + 1);
  }

  /** Returns once every running node has settled the blocks that became final. */
  async mineBlocks(blockCount: number): Promise<void> {
    const tip = Number(await callAdmin(this.network, "mine", blockCount));
    for (const { api_url: url } of this.#runningNodes) {
      const readHeight = async () =>
        ((await (await fetch(`${url}/v1/settlement`)).json()) as { height?: number }).height;
      await expect.poll(readHeight, { intervals: [20, 50] }).toBe(tip - FINALITY_DEPTH);
    }
  }

  async mineUntil<T>(task: Promise<T>, blocksPerStep = 1): Promise<T> {
    const hasEnded = task.then(
      () => true,
      () => true,
    );
    while (!(await Promise.race([hasEnded, sleep(BLOCK_INTERVAL_MS, false)])))
      await this.mineBlocks(blocksPerStep);
    return task;
  }

  /**
   * Pauses the operators from `firstIndex` on. Each is a process group, which a child of the devnet's
   * process leads.
   */
  async pauseOperators(firstIndex = 0): Promise<void> {
    const { stdout } = await runProgram("ps", [
      "-o",
      "pid=",
      "-o",
      "args=",
      "-ww",
      `--ppid=${this.child.pid ?? 0}`,
    ]);
    const children = stdout
      .trim()
      .split("\n")
      .map((line) => line.trim().split(/\s+/));
    const getIndex = (words: string[]) => Number(/\/operator-(\d+)\//.exec(words.join(" "))?.[1]);
    this.#pausedGroupIds = children
      .filter((words) => words[2] === "operator" && getIndex(words) >= firstIndex)
      .map((words) => Number(words[0]));
    const paused = this.network.nodes.filter((node) => node.role === "operator").slice(firstIndex);
    this.#runningNodes = this.network.nodes.filter((node) => !paused.includes(node));
    expect(this.#pausedGroupIds).toHaveLength(paused.length);
    for (const groupId of this.#pausedGroupIds) process.kill(-groupId, "SIGSTOP");
  }

  /** A request to a killed operator fails at once, and one to a paused operator times out. */
  async killOperators(): Promise<void> {
    await this.pauseOperators();
    for (const groupId of this.#pausedGroupIds.splice(0)) process.kill(-groupId, "SIGKILL");
  }

  resumeOperators(): void {
    for (const groupId of this.#pausedGroupIds.splice(0)) process.kill(-groupId, "SIGCONT");
    this.#runningNodes = this.network.nodes;
  }
}

async function callAdmin(network: NetworkFile, route: string, body: unknown): Promise<string> {
  const request = {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  };
  const response = await fetch(`${network.base_admin_url}/${route}`, request);
  expect(response.ok).toBe(true);
  return response.text();
}
