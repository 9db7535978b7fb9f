/** With all operators gone, the web wallet gets all of its money out, and shows it once. */

import { expect, test } from "./support/fixtures.js";
import type { Phone } from "./support/phone.js";

// The seed gives this file a devnet of its own.
test.use({ devnetOptions: "--operators=4 --short-windows --seed=2" });

const BLOCKS_PER_STEP = 5;

async function startWholeExit(phone: Phone, notice?: string): Promise<void> {
  await phone.openRoute("/exit");
  await phone.page.getByLabel("Everything").check();
  if (notice !== undefined) await phone.expectText(notice);
  await phone.tap("Continue");
  await phone.tap("Exit now");
  await phone.expectTitle("In progress");
}

test("the balance and an open link leave, and Home shows them once", async ({
  devnet,
  openPhone,
}) => {
  const { wallet, mnemonic } = await devnet.createUser();
  await wallet.createLink(60_000n, { idempotencyKey: "link" });
  const [oldPhone, phone] = [await openPhone(), await openPhone()];
  await oldPhone.restoreWallet(mnemonic);
  await oldPhone.expectBalance("$939.68");
  await oldPhone.page.close();
  await devnet.killOperators();

  await phone.restoreWallet(mnemonic);
  await startWholeExit(phone, "Your uncollected links hold $60.00, which is not included.");
  await devnet.mineUntil(phone.expectTitle("Withdrawn"), BLOCKS_PER_STEP);
  await phone.expectText("Your uncollected links hold $60.00");
  await phone.tap("Your links");
  await phone.tapItem("Not collected yet");
  await phone.tap("Emergency exit");
  await phone.tap("Exit now");
  await devnet.mineUntil(phone.expectTitle("Withdrawn"), BLOCKS_PER_STEP);
  await phone.tap("Done");
  await phone.expectText("You also have $997.");
  expect(await phone.balance.innerText()).not.toContain("939");
  await expect(phone.page.getByRole("listitem").first()).toHaveText(/^Emergency exit.*-\$938\./);
  await phone.tap("Links");
  await expect(phone.page.getByRole("listitem")).toHaveText(["$60.00Collected"]);

  // This phone has verified the balance that the other has taken out.
  const tab = await oldPhone.openTab();
  await tab.expectText("You also have $997.");
  expect(await tab.balance.innerText()).not.toContain("939");
  const payee = await devnet.createUser(0n);
  await tab.openRoute("/base-payment");
  await tab.page.getByLabel("Everything").check();
  await tab.fill("Main network address", payee.wallet.baseAddress);
  await tab.tap("Continue");
  await tab.tap("Send now");
  await devnet.mineUntil(tab.expectTitle("Sent"));
  await tab.tap("Done");
  await tab.expectText("Your balance cannot be verified now.");
  await expect(tab.balance).toHaveText("Balance—Not verified yet");
});
