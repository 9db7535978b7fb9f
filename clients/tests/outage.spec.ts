/** The web wallet while the operators change, and after all have stopped. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { parse } from "smol-toml";
import { formatLinkUrl } from "tovana";
import { expect, test } from "./support/fixtures.js";

test.use({ devnetOptions: "--operators=5 --short-windows" });

const BLOCKS_PER_STEP = 5;

test("the wallet follows a committee change that happened while it was closed", async ({
  devnet,
  openPhone,
}) => {
  const [{ mnemonic }, recipient] = [await devnet.createUser(), await devnet.createUser(0n)];
  let phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  await phone.expectBalance("$1,000.00");
  await phone.page.close();

  // The first operator leaves, so that every other one votes under another index.
  const config = parse(await readFile(join(devnet.directory, "operator-0/node.toml"), "utf8"));
  await devnet.runCommand("member", `--admin=${config.admin_listen as string}`, "leave", "--yes");
  const countChanges = async () =>
    (
      (await (
        await fetch(`${devnet.nodeUrls[1] ?? ""}/v1/committees?from_height=0`)
      ).json()) as unknown[]
    ).length;
  await devnet.mineUntil(expect.poll(countChanges).toBeGreaterThan(0), BLOCKS_PER_STEP);

  phone = await phone.openTab();
  await phone.submitAmount(`/send/${recipient.wallet.address}`, "25");
  await phone.tap("Send now");
  await phone.expectTitle("Sent");
  const download = phone.page.waitForEvent("download");
  await phone.tap("Save the receipt");
  const receipt = await readFile(await (await download).path(), "utf8");
  expect(JSON.parse(receipt)).toMatchObject({ committee_changes: [expect.anything()] });
  await devnet.client.verifyReceipt(receipt);
});

test("with all operators gone, a restored wallet exits with its whole balance, and a link too", async ({
  devnet,
  openPhone,
}) => {
  const { wallet, mnemonic } = await devnet.createUser();
  const [sender, relative] = [await devnet.createUser(), await devnet.createUser(0n)];
  const link = await sender.wallet.createLink(80_000n, { idempotencyKey: "link" });
  const phoneLink = await sender.wallet.createLink(60_000n, { idempotencyKey: "phone" });
  const collector = await devnet.createUser(0n);
  await devnet.pauseOperators();
  let phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  await phone.expectText("Your balance cannot be verified now.");
  await phone.tap("Emergency exit");
  await phone.page.getByLabel("Everything").check();
  await phone.tap("Continue");
  await phone.expectText("You pay$1,000.00");
  const figure = await phone.page.getByText(/^\$/).first().innerText();
  await phone.tap("Exit now");
  const currentStep = phone.page.locator("[aria-current=step]");
  // The SDK's exit of a link shares the wait for forced progress.
  const linkExit = relative.wallet.exitLink(link, relative.wallet.baseAddress);
  let linkPhone = await openPhone();
  await linkPhone.restoreWallet(collector.mnemonic);
  const linkRoute = formatLinkUrl(phoneLink, "").slice(1);
  await linkPhone.openRoute(linkRoute);
  await linkPhone.expectText("you can still take this link's money out");
  await linkPhone.tap("Emergency exit");
  await linkPhone.expectText("Fee$0.99You receive$59.01");
  await linkPhone.tap("Exit now");
  await linkPhone.expectTitle("In progress");
  // The exit has no connector yet, so only the unlock can continue it.
  linkPhone = await linkPhone.restartWallet(linkRoute);
  await devnet.mineUntil(expect(currentStep).toHaveText("Waiting for the payout"));
  phone = await phone.restartWallet(new URL(phone.page.url()).hash.slice(1));
  const exits = [phone.expectTitle("Withdrawn"), linkPhone.expectTitle("Withdrawn"), linkExit];
  await devnet.mineUntil(Promise.all(exits), BLOCKS_PER_STEP);
  await linkPhone.tap("Done");
  await linkPhone.expectText("You also have $59.01 on the main network");
  expect((await collector.wallet.getBaseBalance()).confirmed).toBe(59_010n);
  expect((await relative.wallet.getBaseBalance()).confirmed).toBeGreaterThan(78_000n);
  const { confirmed } = await wallet.getBaseBalance();
  expect(Number(confirmed)).toBe(Math.round(Number(figure.slice(1)) * 1_000));
  expect(confirmed).toBeGreaterThan(990_000n);
});
