/** An agent pays cash on "Collected", so each collection has that screen exactly once. */

import { formatLinkUrl } from "tovana";
import type { Devnet } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";
import { type Phone, SUBMISSION_URL } from "./support/phone.js";

/** Returns an open link, which `phone` shows to its new agent. */
async function showLink(devnet: Devnet, phone: Phone) {
  const [sender, agent] = [await devnet.createUser(), await devnet.createUser(0n)];
  const link = await sender.wallet.createLink(80_000n, { idempotencyKey: "link" });
  const route = formatLinkUrl(link, "").slice(1);
  await phone.restoreWallet(agent.mnemonic);
  await phone.openRoute(route);
  await phone.expectTitle("Money for you");
  return { agent, link, route };
}

/** A user cannot leave the screen before the wallet has recorded it, but a test can. */
async function expectCollected(phone: Phone): Promise<void> {
  await phone.expectTitle("Collected");
  const countLocks = async () => (await navigator.locks.query()).held?.length;
  await expect.poll(() => phone.page.evaluate(countLocks)).toBe(0);
}

function setHidden(phone: Phone, isHidden: boolean): Promise<void> {
  return phone.page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, isHidden);
}

test("a collection whose tab closes is shown once after the next unlock", async ({
  devnet,
  openPhone,
}) => {
  let phone = await openPhone();
  const { agent, route } = await showLink(devnet, phone);
  await phone.page.route(SUBMISSION_URL, (route) =>
    route.fetch({ timeout: 0 }).catch(() => undefined),
  );
  await setHidden(phone, true);
  await phone.tap("Collect");
  await devnet.expectBalance(agent.wallet.address, 80_000n);

  phone = await phone.restartWallet();
  await phone.tapItem("Needs your attention");
  await expectCollected(phone);
  phone = await phone.restartWallet(route);
  await phone.expectTitle("Already collected");
});

test("a collection that ends in a hidden tab is shown in one visible tab", async ({
  devnet,
  openPhone,
}) => {
  const first = await openPhone();
  const { agent, route } = await showLink(devnet, first);
  await setHidden(first, true);
  await first.tap("Collect");
  await devnet.expectBalance(agent.wallet.address, 80_000n);
  await expectCollected(await first.openTab(route));
  await setHidden(first, false);
  await first.expectTitle("Already collected");
});

test("a phone whose tap reached no node does not show another phone's collection", async ({
  devnet,
  openPhone,
}) => {
  const [first, second] = [await openPhone(), await openPhone()];
  const { agent, route } = await showLink(devnet, first);
  await first.page.context().setOffline(true);
  await first.tap("Collect");
  await first.expectText("The network does not answer.");
  await second.restoreWallet(agent.mnemonic);
  await second.openRoute(route);
  await second.tap("Collect");
  await second.expectTitle("Collected");
  await first.page.context().setOffline(false);
  await first.expectTitle(/ollected$/);
  expect(await first.page.getByRole("heading").innerText()).toBe("Already collected");
});

test("the SDK reports a collection as new once, or until it is acknowledged", async ({
  devnet,
}) => {
  const [sender, { wallet }] = [await devnet.createUser(), await devnet.createUser(0n)];
  const first = await sender.wallet.createLink(5_000n, { idempotencyKey: "first" });
  const results = await Promise.all([wallet.collectLink(first), wallet.collectLink(first)]);
  expect(results.map((it) => it.isRepeat).sort()).toEqual([false, true]);

  const second = await sender.wallet.createLink(5_000n, { idempotencyKey: "second" });
  const isRepeat = async () => (await wallet.collectLink(second, { acknowledges: false })).isRepeat;
  expect([await isRepeat(), await isRepeat()]).toEqual([false, false]);
  await wallet.acknowledgeLink(second);
  expect(await isRepeat()).toBe(true);
});
