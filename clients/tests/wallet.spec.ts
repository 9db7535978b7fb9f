/** What a family does with the web wallet. */

import { readFile } from "node:fs/promises";
import { deriveAddress, renderQrSvg } from "tovana";
import { BALANCE } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";
import { PASSWORD } from "./support/phone.js";

test("a wallet is created, backed up, stored encrypted and restored", async ({
  devnet,
  openPhone,
}) => {
  const phone = await openPhone();
  await phone.openRoute("/");
  await phone.tap("Create a wallet");
  await phone.choosePassword("Create a wallet");
  await phone.expectBalance("$0.00");
  await phone.tapItem("Back up your wallet");
  const mnemonic = await phone.writeDownWords();
  const address = deriveAddress(mnemonic);
  await (await devnet.getBank()).sendPayment(address, 12_345n, { idempotencyKey: address });
  await phone.expectBalance("$12.3450");
  await expect(phone.page.getByText("Back up your wallet")).toBeHidden();

  const storage = JSON.stringify(await phone.page.context().storageState({ indexedDB: true }));
  expect(storage).toContain("ciphertext");
  expect(storage).not.toContain(mnemonic.split(" ", 2).join(" "));
  expect(storage).not.toContain(PASSWORD);
  await phone.tap("Settings");
  await phone.tap("Lock the wallet");
  await phone.fill("Password", "another password");
  await phone.tap("Unlock");
  await phone.expectText("Wrong password.");

  const { mnemonic: otherMnemonic } = await devnet.createUser(0n);
  await phone.tap("I forgot my password");
  await phone.fill("Recovery words", otherMnemonic);
  await phone.choosePassword("Restore");
  await phone.expectText("This phone has another wallet.");

  const newPhone = await openPhone();
  await newPhone.restoreWallet(
    mnemonic
      .toUpperCase()
      .split(" ")
      .map((word, index) => `${index + 1}. ${word}`)
      .join("\n"),
  );
  await newPhone.expectBalance("$12.3450");
  await expect(newPhone.page.getByRole("listitem")).toContainText("+$12.3450");
});

test("a payment shows its fee first, and names and references stay text", async ({
  devnet,
  openPhone,
}) => {
  const [sender, recipient, phone] = [
    await devnet.createUser(),
    await devnet.createUser(),
    await openPhone(),
  ];
  const markup = `<img src=x onerror="throw 1"><b>Mamá</b>`;
  await recipient.wallet.sendPayment(sender.wallet.address, 1_000n, {
    idempotencyKey: "gift",
    reference: markup,
  });
  await phone.restoreWallet(sender.mnemonic);
  await phone.tapItem(markup);
  await phone.tap("Add a contact");
  await phone.fill("Name", markup);
  await phone.tap("Save");
  await expect(phone.page.getByRole("listitem")).toContainText(markup);
  await phone.tap("Back");
  await phone.tap("Send");
  await phone.tapItem(markup);
  for (const [amount, message] of Object.entries({
    "1,500": "without a thousands separator",
    "0.0001": "too many decimals",
    "-3": "above zero",
    "1001": "You do not have enough",
  })) {
    await phone.fill("Amount (USD)", amount);
    await phone.tap("Continue");
    await phone.expectText(message);
  }
  await phone.fill("Amount (USD)", "25,5");
  await phone.fill("Note (optional)", markup);
  await phone.tap("Continue");
  await phone.expectText(
    `To${markup}Address${recipient.wallet.address}Note${markup}Fee$0.01You pay$25.51`,
  );
  await expect(phone.page.locator("img")).toHaveCount(0);
  expect(await devnet.listDebits(sender.wallet.address)).toEqual([]);

  await phone.tap("Send now");
  await phone.expectTitle("Sent");
  const download = phone.page.waitForEvent("download");
  await phone.tap("Save the receipt");
  await devnet.client.verifyReceipt(await readFile(await (await download).path(), "utf8"));
  await phone.tap("Done");
  await phone.expectBalance("$975.49");
  await expect(phone.page.getByRole("listitem").first()).toHaveText(`${markup}${markup}-$25.51`);
  await expect(phone.page.locator("img")).toHaveCount(0);
});

test("a request is scanned by the camera or from a picture, and is paid once", async ({
  devnet,
  openPhone,
}) => {
  const [payer, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  const [payerPhone, payeePhone] = [await openPhone(), await openPhone()];
  await payeePhone.restoreWallet(payee.mnemonic);
  await payeePhone.tap("Request");
  await payeePhone.fill("Amount (USD)", "40");
  await payeePhone.fill("Note (optional)", "libros & útiles #2");
  await payeePhone.tap("Create a request");
  await payeePhone.expectTitle("Your request");
  const picture = await payeePhone.page.getByAltText("QR code").screenshot();
  const svg = renderQrSvg(await payeePhone.readCode());

  await payerPhone.restoreWallet(payer.mnemonic);
  await payerPhone.tap("Scan");
  await payerPhone.page
    .getByLabel("Choose a picture")
    .setInputFiles({ name: "code.png", mimeType: "image/png", buffer: picture });
  await payerPhone.expectText("libros & útiles #2");
  await payerPhone.tap("Pay now");
  await payerPhone.expectTitle("Sent");
  await payeePhone.expectTitle("Received");
  await payeePhone.expectText("$40.00");

  const otherPhone = await openPhone();
  await otherPhone.restoreWallet(payer.mnemonic);
  await otherPhone.page.evaluate(async (svg) => {
    const image = Object.assign(new Image(), {
      src: `data:image/svg+xml,${encodeURIComponent(svg)}`,
    });
    await image.decode();
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 480 });
    setInterval(() => canvas.getContext("2d")?.drawImage(image, 120, 40, 400, 400), 100);
    navigator.mediaDevices.getUserMedia = () => Promise.resolve(canvas.captureStream());
  }, svg);
  await otherPhone.tap("Scan");
  await otherPhone.expectText("It was not made twice.");
  expect(await devnet.listDebits(payer.wallet.address)).toEqual([40_000n]);
});

test("a relative without a wallet collects a link, or shows it to an agent", async ({
  devnet,
  openPhone,
}) => {
  const [sender, agent] = [await devnet.createUser(), await devnet.createUser()];
  const [senderPhone, relativePhone, agentPhone] = [
    await openPhone(),
    await openPhone(),
    await openPhone(),
  ];
  await senderPhone.restoreWallet(sender.mnemonic);
  const urls = [];
  for (const amount of ["10", "20", "30"]) {
    await senderPhone.submitAmount("/new-link", amount);
    await senderPhone.expectText("Fee$0.32");
    await senderPhone.tap("Create the link");
    await senderPhone.expectTitle("Your link is ready");
    urls.push(await senderPhone.readCode());
  }
  const [cashUrl = "", collectedUrl = "", cancelledUrl = ""] = urls;

  await relativePhone.page.goto(cashUrl);
  await relativePhone.tap("Get cash from an agent");
  const buffer = await relativePhone.page.getByAltText("QR code").screenshot();
  await agentPhone.restoreWallet(agent.mnemonic);
  const scanLink = async () => {
    await agentPhone.openRoute("/scan");
    await agentPhone.page
      .getByLabel("Choose a picture")
      .setInputFiles({ name: "code.png", mimeType: "image/png", buffer });
  };
  await scanLink();
  await agentPhone.tap("Collect");
  await agentPhone.expectTitle("Collected");
  await relativePhone.expectTitle("Already collected");
  await scanLink();
  await agentPhone.expectTitle("Already collected");
  await devnet.expectBalance(agent.wallet.address, BALANCE + 10_000n);

  await relativePhone.page.goto(collectedUrl);
  await relativePhone.tap("Collect on this phone");
  await relativePhone.choosePassword("Create a wallet");
  await relativePhone.tap("Collect");
  await relativePhone.tap("Done");
  await relativePhone.expectBalance("$20.00");

  const restoredPhone = await openPhone();
  await restoredPhone.restoreWallet(sender.mnemonic);
  await restoredPhone.tap("Links");
  await expect(restoredPhone.page.getByRole("listitem")).toHaveText([
    "$30.00Not collected yet",
    "$20.00Collected",
    "$10.00Collected",
  ]);
  await restoredPhone.tapItem("$30.00");
  await restoredPhone.tap("Cancel the link");
  await restoredPhone.expectTitle("Cancelled");
  await relativePhone.page.goto(cancelledUrl);
  await relativePhone.expectText("The sender has cancelled this link.");
});

test("everything moves to a new key, and so does a later payment to the old one", async ({
  devnet,
  openPhone,
}) => {
  const [{ wallet: old, mnemonic }, bank] = [await devnet.createUser(), await devnet.getBank()];
  const link = await old.createLink(50_000n, { idempotencyKey: "link" });
  await devnet.requestCoins(old.baseAddress, 70_000n);
  let phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  await phone.tap("Settings");
  await phone.tapItem("Move to a new key");
  const current = await devnet.openWallet(await phone.writeDownWords());
  await phone.expectText("Links to cancel1");

  phone = await phone.restartWallet();
  await phone.tapItem("Money under your old key");
  await phone.tap("Move everything");
  await devnet.mineUntil(phone.expectTitle("Everything has moved"));
  expect((await devnet.client.readLink(link)).state).toBe("cancelled");
  await devnet.expectBalance(old.address, 0n);
  // The fees of the link's funding, of its cancellation, and of the move.
  await devnet.expectBalance(current.address, BALANCE - 210n - 10n - 110n);
  expect((await old.getBaseBalance()).confirmed).toBe(0n);
  expect((await current.getBaseBalance()).confirmed).toBeGreaterThan(60_000n);

  await bank.sendPayment(old.address, 5_010n, { idempotencyKey: `wage ${old.address}` });
  await devnet.expectBalance(old.address, 5_010n);
  await phone.tap("Done");
  await phone.tapItem("Money under your old key");
  await phone.tap("Move everything");
  await phone.tap("Done");
  await phone.expectBalance("$1,004.67");
});

test("the wallet is installable, and opens offline with its last verified balance", async ({
  devnet,
  openPhone,
}) => {
  const phone = await openPhone({ serviceWorkers: "allow" });
  await phone.restoreWallet((await devnet.createUser()).mnemonic);
  await expect(phone.page.getByRole("listitem")).toContainText("+$1,000.00");
  await expect
    .poll(() => phone.page.evaluate(() => navigator.serviceWorker.controller?.state))
    .toBe("activated");
  const browser = await phone.page.context().newCDPSession(phone.page);
  const { installabilityErrors } = await browser.send("Page.getInstallabilityErrors");
  expect(installabilityErrors.filter((error) => error.errorId !== "in-incognito")).toEqual([]);

  await phone.page.context().setOffline(true);
  await phone.page.reload();
  await phone.unlockWallet();
  await expect(phone.balance).toContainText("$1,000.00Last verified");
});
