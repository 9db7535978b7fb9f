import { execFileSync } from "node:child_process";
import { defineConfig } from "@playwright/test";
import { TIMEOUT_MS } from "./support/devnet.js";

const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();

export default defineConfig({
  outputDir: "../../target/playwright",
  reporter: "list",
  // The tests of one project share a devnet, whose base blocks they mine.
  workers: 1,
  timeout: 3 * TIMEOUT_MS,
  expect: { timeout: TIMEOUT_MS },
  use: {
    locale: "en-US",
    viewport: { width: 375, height: 667 },
    hasTouch: true,
    // Playwright cannot intercept the requests of a page that a service worker controls.
    serviceWorkers: "block",
    launchOptions: {
      executablePath,
      args: [
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
      ],
    },
  },
  projects: [
    { name: "tests", testMatch: "*.spec.ts" },
    { name: "benchmark", testMatch: "*.bench.ts" },
  ],
});
