import {
  test as base,
  type BrowserContext,
  type BrowserContextOptions,
  expect,
} from "@playwright/test";
import { Devnet, TIMEOUT_MS } from "./devnet.js";
import { Phone } from "./phone.js";

interface TestFixtures {
  /** Returns a page in a new browser profile. An uncaught exception in it fails the test. */
  openPhone: (options?: BrowserContextOptions) => Promise<Phone>;
}

interface WorkerFixtures {
  /** A file that sets others gets a devnet of its own. */
  devnetOptions: string;
  devnet: Devnet;
}

export const test = base.extend<TestFixtures, WorkerFixtures>({
  devnetOptions: ["--operators=4", { scope: "worker", option: true }],
  devnet: [
    async ({ devnetOptions }, use) => {
      const devnet = await Devnet.start(...devnetOptions.split(" "));
      await use(devnet);
      await devnet.stop();
    },
    { scope: "worker", timeout: 3 * TIMEOUT_MS },
  ],
  openPhone: async ({ browser, devnet }, use) => {
    const [contexts, errors]: [BrowserContext[], string[]] = [[], []];
    await use(async (options) => {
      const context = await browser.newContext(options);
      contexts.push(context);
      context.setDefaultTimeout(TIMEOUT_MS);
      context.on("weberror", (error) => errors.push(String(error.error())));
      return new Phone(await context.newPage(), devnet.walletUrl);
    });
    for (const context of contexts) {
      await context.unrouteAll({ behavior: "ignoreErrors" });
      await context.close();
    }
    expect(errors).toEqual([]);
  },
});

export { expect };
