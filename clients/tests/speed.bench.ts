/**
 * Prints the wallet's load and payment times on a 1.6 Mbit/s link with 150 ms round trips, and a
 * CPU slowed four times. It asserts no time. IDLE_BLOCKS sets the base blocks of the unused period.
 */

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "@playwright/test";
import { test } from "./support/fixtures.js";
import { Phone } from "./support/phone.js";

const RUN_COUNT = 5;
const IDLE_BLOCKS = Number(process.env.IDLE_BLOCKS ?? 43_200);
const BYTES_PER_SECOND = 1_600_000 / 8;

async function throttlePage(page: Page): Promise<void> {
  const browser = await page.context().newCDPSession(page);
  await browser.send("Network.enable");
  await browser.send("Network.emulateNetworkConditions", {
    offline: false,
    latency: 150,
    downloadThroughput: BYTES_PER_SECOND,
    uploadThroughput: BYTES_PER_SECOND,
  });
  await browser.send("Emulation.setCPUThrottlingRate", { rate: 4 });
}

/** Returns when the first screen was painted, when the module was ready, and when it had connected. */
async function measureLoad(phone: Phone): Promise<number[]> {
  await throttlePage(phone.page);
  await phone.openRoute("/");
  await phone.page.waitForFunction(
    () => performance.getEntriesByName("connected").length > 0,
    null,
    { polling: 200 },
  );
  return phone.page.evaluate(() =>
    ["first-contentful-paint", "module-loaded", "connected"].map(
      (name) => performance.getEntriesByName(name)[0]?.startTime ?? NaN,
    ),
  );
}

/** Returns the time from the tap to the verified receipt on the screen. */
async function measurePayment(phone: Phone, recipient: string, amount: number): Promise<number[]> {
  await phone.submitAmount(`/send/${recipient}`, amount.toString());
  await phone.expectTitle("Review");
  // A user reads the review, and the engine then reads the account again.
  await sleep(2_000);
  const durationMs = await phone.findControl("Send now").evaluate(
    (button: HTMLElement) =>
      new Promise<number>((resolve) => {
        const startMs = performance.now();
        const checkTitle = () =>
          document.querySelector("h1")?.textContent === "Sent" &&
          resolve(performance.now() - startMs);
        new MutationObserver(checkTitle).observe(document.body, {
          subtree: true,
          childList: true,
          characterData: true,
        });
        button.click();
      }),
  );
  return [durationMs];
}

test("load and payment times", async ({ devnet, openPhone }) => {
  test.setTimeout(0);
  const printTimes = (name: string, times: number[]) =>
    console.log(
      `${name}: ${times.map(Math.round).join(", ")} ms; load average ${Math.round(loadavg()[0] ?? 0)}`,
    );
  const { wallet: recipient } = await devnet.createUser();
  const phones = [];
  for (let index = 0; index < RUN_COUNT; index += 1) {
    const first = await openPhone({ serviceWorkers: "allow" });
    printTimes("first load (screen, module, connected)", await measureLoad(first));
    await first.restoreWallet((await devnet.createUser()).mnemonic);
    await first.page.waitForFunction(
      () => navigator.serviceWorker.controller?.state === "activated",
    );
    await first.page.close();
    const later = new Phone(await first.page.context().newPage(), devnet.walletUrl);
    printTimes("later load (screen, module, connected)", await measureLoad(later));
    await later.unlockWallet();
    printTimes("payment", await measurePayment(later, recipient.address, 1));
    await later.page.close();
    phones.push(later);
  }
  // Each step is below the watchers' lease, so that they renew it as in a real month.
  for (let height = 0; height < IDLE_BLOCKS; height += 120) await devnet.mineBlocks(120);
  for (const { page } of phones) {
    const phone = new Phone(await page.context().newPage(), devnet.walletUrl);
    printTimes(
      `load after ${IDLE_BLOCKS} blocks (screen, module, connected)`,
      await measureLoad(phone),
    );
    await phone.unlockWallet();
    printTimes(
      `payment after ${IDLE_BLOCKS} blocks`,
      await measurePayment(phone, recipient.address, 2),
    );
    await phone.page.close();
  }
});
