/** The SDK and the web wallet after so many operators have vanished that the others take over. */

import { readFile } from "node:fs/promises";
import { Client } from "tovana";
import { BALANCE, TIMEOUT_MS } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";

// The seed gives this file a devnet of its own.
test.use({ devnetOptions: "--operators=5 --short-windows --seed=1" });

const SURVIVOR_COUNT = 3;
const BLOCKS_PER_STEP = 10;
/** The test's own timeout limits these waits, whose length follows the machine's speed. */
const UNLIMITED = { timeout: 0 };

test("a payment that a lost quorum left open is paid once after the takeover", async ({
  devnet,
  openPhone,
}) => {
  test.slow();
  const [sender, recipient] = [await devnet.createUser(), await devnet.createUser(1n)];
  let phone = await openPhone();
  await phone.restoreWallet(sender.mnemonic);
  await phone.submitAmount(`/send/${recipient.wallet.address}`, "25");
  await phone.expectTitle("Review");
  const cache = devnet.client.exportCache();
  await devnet.pauseOperators(SURVIVOR_COUNT);
  await phone.tap("Send now");
  await phone.expectTitle("In progress");
  const route = new URL(phone.page.url()).hash.slice(1);
  await phone.page.close();

  // Receipts resume a few checkpoints after the takeover, and only then is a proof recent.
  const isProved = () =>
    devnet.client.getAccount(sender.wallet.address, { signal: AbortSignal.timeout(30_000) }).then(
      () => true,
      () => false,
    );
  const countChanges = async () => {
    const response = await fetch(`${devnet.nodeUrls[0] ?? ""}/v1/committees?from_height=0`);
    return response.ok ? ((await response.json()) as unknown[]).length : 0;
  };
  await devnet.mineUntil(expect.poll(countChanges, UNLIMITED).toBeGreaterThan(0), BLOCKS_PER_STEP);
  await devnet.mineUntil(expect.poll(isProved, UNLIMITED).toBe(true), BLOCKS_PER_STEP);

  phone = await phone.openTab(route);
  await phone.expectTitle("Sent");
  const download = phone.page.waitForEvent("download");
  await phone.tap("Save the receipt");
  const receipt = await readFile(await (await download).path(), "utf8");
  expect(JSON.parse(receipt)).toMatchObject({
    committee_changes: [{ certified_header: { certificate: { view: 0 } } }],
  });

  // A client whose cache precedes the takeover verifies it, and refuses the receipt without it.
  const client = await Client.connect(devnet.networkText, { cache, timeoutMs: TIMEOUT_MS });
  await client.verifyReceipt(receipt);
  const withoutTakeover = receipt.replace(
    /"committee_changes":\[.*?\]\}\]/,
    '"committee_changes":[]',
  );
  expect(JSON.parse(withoutTakeover)).toMatchObject({ committee_changes: [] });
  await expect(client.verifyReceipt(withoutTakeover)).rejects.toMatchObject({
    code: "invalid_receipt",
  });
  await sender.wallet.sendPayment(recipient.wallet.address, 7n, { idempotencyKey: "later" });
  await devnet.expectBalance(recipient.wallet.address, 25_008n);
  await devnet.expectBalance(sender.wallet.address, BALANCE - 25_127n);
});
