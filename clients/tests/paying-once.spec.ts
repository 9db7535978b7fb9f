/** The web wallet under interruptions, repeats and lying nodes. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Route } from "@playwright/test";
import { formatLinkUrl } from "tovana";
import { BALANCE, type Devnet } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";
import { type Phone, SUBMISSION_URL } from "./support/phone.js";

const REPEAT_NOTICE = "It was not made twice.";

/** Returns a funded account in `phone`, and the route of the form that pays another. */
async function prepareSender(devnet: Devnet, phone: Phone) {
  const [{ wallet, mnemonic }, recipient] = [
    await devnet.createUser(),
    await devnet.createUser(0n),
  ];
  await phone.restoreWallet(mnemonic);
  await phone.expectBalance("$1,000.00");
  return { address: wallet.address, sendRoute: `/send/${recipient.wallet.address}` };
}

/** Loses the answer to each submission of the tab. Resolves after the first. */
async function loseAnswers(
  phone: Phone,
  isDelivered: boolean,
): Promise<{ firstLoss: Promise<void> }> {
  let onLoss: () => void;
  const firstLoss = new Promise<void>((resolve) => (onLoss = resolve));
  await phone.page.route(SUBMISSION_URL, async (route) => {
    // A retry may still be in flight when the test closes the tab.
    if (isDelivered && !(await route.fetch({ timeout: 0 }).catch(() => undefined))) return;
    await route.abort();
    onLoss();
  });
  return { firstLoss };
}

for (const isDelivered of [false, true]) {
  const moment = isDelivered ? "after a node has the payment" : "before any node has the payment";

  for (const kind of ["transfer", "link"]) {
    test(`closing the tab ${moment} makes one ${kind}, although the user repeats it`, async ({
      devnet,
      openPhone,
    }) => {
      let phone = await openPhone();
      const { address, sendRoute } = await prepareSender(devnet, phone);
      const [route, confirmLabel, title] =
        kind === "link"
          ? ["/new-link", "Create the link", "Your link is ready"]
          : [sendRoute, "Send now", "Sent"];
      await phone.submitAmount(route, "25");
      const { firstLoss } = await loseAnswers(phone, isDelivered);
      await phone.tap(confirmLabel);
      await firstLoss;

      phone = await phone.restartWallet();
      await expect(phone.page.getByRole("listitem").first()).toContainText(title);
      await phone.submitAmount(route, "25");
      await phone.expectText(REPEAT_NOTICE);
      await phone.expectTitle(title);
      expect(await devnet.listDebits(address)).toHaveLength(1);
    });
  }

  test(`losing the network ${moment} pays once`, async ({ devnet, openPhone }) => {
    const phone = await openPhone();
    const { address, sendRoute } = await prepareSender(devnet, phone);
    await phone.submitAmount(sendRoute, "25");
    const { firstLoss } = await loseAnswers(phone, isDelivered);
    await phone.tap("Send now");
    await firstLoss;
    await phone.page.context().setOffline(true);
    // One case outlasts the engine's own retries, so that the wallet has to resume the payment.
    if (isDelivered) await phone.expectText("Do not send it again.");
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    await phone.page.context().setOffline(false);
    await phone.expectTitle("Sent");
    expect(await devnet.listDebits(address)).toEqual([25_000n]);
  });
}

test("a double tap, and the same review in a second tab, pay once", async ({
  devnet,
  openPhone,
}) => {
  const first = await openPhone();
  const { address, sendRoute } = await prepareSender(devnet, first);
  const tabs = [first, await first.openTab()];
  for (const tab of tabs) {
    await tab.submitAmount(sendRoute, "25");
    await tab.expectTitle("Review");
  }
  const tapTwice = (button: HTMLElement) => [0, 1].forEach(() => button.click());
  await Promise.all(tabs.map((tab) => tab.findControl("Send now").evaluate(tapTwice)));
  for (const tab of tabs) await tab.expectTitle("Sent");
  expect(await devnet.listDebits(address)).toEqual([25_000n]);

  await first.submitAmount(sendRoute, "25");
  await first.expectText("Confirm only if you want to pay again.");
  await first.tap("Send now");
  await first.expectTitle("Sent");
  expect(await devnet.listDebits(address)).toEqual([25_000n, 25_000n]);
});

test("a second tab finishes the payment of a tab that closes", async ({ devnet, openPhone }) => {
  const first = await openPhone();
  const { address, sendRoute } = await prepareSender(devnet, first);
  await first.submitAmount(sendRoute, "25");
  const { firstLoss } = await loseAnswers(first, false);
  await first.tap("Send now");
  await firstLoss;
  const second = await first.openTab();
  await second.tapItem("$25.00");
  await first.page.close();
  await second.expectTitle("Sent");
  expect(await devnet.listDebits(address)).toEqual([25_000n]);
});

test("a deposit and a withdrawal happen once, although the tab closes at each step", async ({
  devnet,
  openPhone,
}) => {
  const { wallet, mnemonic } = await devnet.createUser(0n);
  await devnet.requestCoins(wallet.baseAddress, BALANCE);
  let phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  const interruptSteps = async (finalTitle: string) => {
    await expect(phone.page).toHaveURL(/#\/payment\//);
    const route = new URL(phone.page.url()).hash.slice(1);
    const [steps, heading] = [
      new Set<string>(),
      () => phone.page.getByRole("heading", { level: 1 }),
    ];
    while ((await heading().innerText()) !== finalTitle) {
      const [label] = await phone.page.locator("[aria-current=step]").allInnerTexts();
      const step = label?.split(":")[0];
      if (step !== undefined && !steps.has(step)) {
        steps.add(step);
        phone = await phone.restartWallet(route);
      } else {
        await Promise.all([devnet.mineBlocks(1), sleep(500)]);
      }
    }
  };

  await phone.submitAmount("/deposit", "600");
  await phone.expectText("Highest possible fee");
  await phone.tap("Add now");
  await interruptSteps("Money added");
  await phone.submitAmount("/withdraw", "200");
  await phone.tap("Withdraw now");
  await interruptSteps("Withdrawn");
  const entries = await devnet.listEntries(wallet.address);
  expect(entries.map((it) => it.credit).filter((credit) => credit > 0n)).toEqual([600_000n]);
  expect(await devnet.listDebits(wallet.address)).toEqual([200_000n]);
});

test("collecting races cancelling, and exactly one wins", async ({ devnet, openPhone }) => {
  const [sender, relative] = [await devnet.createUser(), await devnet.createUser(0n)];
  const link = await sender.wallet.createLink(80_000n, { idempotencyKey: "race" });
  const [senderPhone, relativePhone] = [await openPhone(), await openPhone()];
  await senderPhone.restoreWallet(sender.mnemonic);
  await relativePhone.restoreWallet(relative.mnemonic);
  // Each submission waits until both phones have signed.
  const requests = [senderPhone, relativePhone].map((phone) =>
    phone.page.waitForRequest(SUBMISSION_URL),
  );
  for (const phone of [senderPhone, relativePhone]) {
    await phone.page.route(SUBMISSION_URL, (route) =>
      Promise.all(requests).then(() => route.continue()),
    );
    await phone.page.goto(formatLinkUrl(link, devnet.walletUrl));
  }
  await senderPhone.tap("Cancel the link");
  await relativePhone.tap("Collect");
  await relativePhone.expectTitle(/^(Collected|Cancelled)$/);
  const isCollected = (await relativePhone.page.getByRole("heading").innerText()) === "Collected";
  await senderPhone.expectTitle(isCollected ? "Already collected" : "Cancelled");
  await devnet.expectBalance(relative.wallet.address, isCollected ? 80_000n : 0n);
  await devnet.expectBalance(sender.wallet.address, BALANCE - (isCollected ? 80_320n : 220n));
});

test("lying nodes cannot show a false balance", async ({ devnet, openPhone }) => {
  const [{ mnemonic }, phone] = [await devnet.createUser(), await openPhone()];
  const encodeAmount = (amount: bigint) =>
    Buffer.from(new BigUint64Array([amount]).buffer).toString("hex");
  const [liarUrls, falseBalance] = [new Set(devnet.nodeUrls), 7n * BALANCE];
  let lieCount = 0;
  await phone.page.route(/\/v1\/accounts\/tov1\w+(\/proof)?(\?|$)/, async (route) => {
    if (!liarUrls.has(new URL(route.request().url()).origin)) return route.continue();
    const response = await route.fetch({ timeout: 0 });
    const text = await response.text();
    const body = text
      .replace(encodeAmount(BALANCE), encodeAmount(falseBalance))
      .replace(`:${BALANCE},`, `:${falseBalance},`);
    lieCount += Number(body !== text);
    await route.fulfill({ response, body });
  });
  await phone.restoreWallet(mnemonic);
  await expect.poll(() => lieCount).toBeGreaterThan(liarUrls.size);
  await phone.expectText("Your balance cannot be verified now.");
  await expect(phone.balance).toHaveText("Balance—Not verified yet");

  liarUrls.delete(devnet.nodeUrls[1] ?? "");
  await phone.expectBalance("$1,000.00");
  await phone.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("lying nodes cannot show a false receipt", async ({ devnet, openPhone }) => {
  const phone = await openPhone();
  const { address, sendRoute } = await prepareSender(devnet, phone);
  let genuineAnswer: Parameters<Route["fulfill"]>[0];
  await phone.page.route(SUBMISSION_URL, async (route) => {
    const response = await route.fetch({ timeout: 0 });
    await route.fulfill(
      (genuineAnswer = { headers: response.headers(), body: await response.body() }),
    );
  });
  await phone.submitAmount(sendRoute, "1");
  await phone.tap("Send now");
  await phone.expectTitle("Sent");
  await phone.page.unrouteAll({ behavior: "ignoreErrors" });

  // Every node drops the next payment, and answers with the certified receipt of the first.
  let lieCount = 0;
  await phone.page.route(SUBMISSION_URL, (route) =>
    route.fulfill(genuineAnswer).then(() => (lieCount += 1)),
  );
  await phone.submitAmount(sendRoute, "2");
  await phone.tap("Send now");
  await expect.poll(() => lieCount).toBeGreaterThan(devnet.nodeUrls.length);
  await phone.expectTitle("In progress");
  expect(await devnet.listDebits(address)).toEqual([1_000n]);

  await phone.page.unrouteAll({ behavior: "ignoreErrors" });
  await phone.expectTitle("Sent");
  expect(await devnet.listDebits(address)).toEqual([1_000n, 2_000n]);
});
