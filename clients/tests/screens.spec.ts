/** The web wallet's screens show what has happened. */

import { formatLinkUrl } from "tovana";
import { BALANCE } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";
import { SUBMISSION_URL } from "./support/phone.js";

test("only a link's funding looks like a link, and it has the review's fee", async ({
  devnet,
  openPhone,
}) => {
  const [{ mnemonic }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  const phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  await phone.submitAmount("/new-link", "25");
  await phone.expectText("Fee$0.32");
  await phone.tap("Create the link");
  await phone.tap("Done");
  // It has the amount and the reference of a link's funding.
  const { uri } = payee.wallet.createPaymentRequest({
    amount: 160n,
    reference: "payment link of 50",
  });
  await phone.openRoute(uri);
  await phone.tap("Pay now");
  await phone.expectTitle("Sent");
  await phone.expectText("$0.16To tov1");

  const restored = await openPhone();
  await restored.restoreWallet(mnemonic);
  await expect(restored.page.getByRole("listitem")).toHaveText([
    /^tov1.*payment link of 50-\$0\.37$/,
    /^Payment link.*-\$25\.32$/,
    /\+\$1,000\.00$/,
  ]);
  await restored.tapItem("-$25.32");
  await restored.expectText("Fee included$0.32");
});

test("a cancellation that comes too late is no success", async ({ devnet, openPhone }) => {
  const [sender, relative] = [await devnet.createUser(), await devnet.createUser(0n)];
  const link = await sender.wallet.createLink(5_000n, { idempotencyKey: "link" });
  const phone = await openPhone();
  await phone.restoreWallet(sender.mnemonic);
  await phone.page.route(SUBMISSION_URL, async (route) => {
    await relative.wallet.collectLink(link);
    await route.continue();
  });
  await phone.page.goto(formatLinkUrl(link, devnet.walletUrl));
  await phone.tap("Cancel the link");
  await phone.expectText("It was collected before you could cancel it");
  await expect(phone.page.locator(".badge.failed")).toBeVisible();
});

test("the wallet pays after the browser has closed its databases", async ({
  devnet,
  openPhone,
}) => {
  const [{ wallet, mnemonic }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  const phone = await openPhone();
  await phone.page.addInitScript(() => {
    const openDatabase = indexedDB.open.bind(indexedDB);
    indexedDB.open = (...parameters) => {
      const opening = openDatabase(...parameters);
      addEventListener("close-databases", () => opening.result.close());
      return opening;
    };
  });
  await phone.restoreWallet(mnemonic);
  const closeDatabases = () =>
    phone.page.evaluate(() => dispatchEvent(new Event("close-databases")));
  await closeDatabases();
  await phone.openRoute(`/contacts/${payee.wallet.address}`);
  await phone.fill("Name", "Ana");
  await phone.tap("Save");
  await expect(phone.page.getByRole("listitem")).toContainText("Ana");
  await phone.submitAmount(`/send/${payee.wallet.address}`, "25");
  await phone.expectTitle("Review");
  await closeDatabases();
  await phone.tap("Send now");
  await phone.expectTitle("Sent");
  expect(await devnet.listDebits(wallet.address)).toEqual([25_000n]);
});

test("a payment that a full disk refuses is made once there is space", async ({
  devnet,
  openPhone,
}) => {
  const [{ wallet, mnemonic }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  const phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  await phone.submitAmount(`/send/${payee.wallet.address}`, "25");
  await phone.expectTitle("Review");
  await phone.page.evaluate(`
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (...parameters) {
      const request = put.apply(this, parameters);
      if (!window.hasSpace) this.transaction.abort();
      return request;
    }; undefined`);
  await phone.tap("Send now");
  await phone.expectText("Free some space. Nothing was sent.");
  await phone.page.evaluate("window.hasSpace = true");
  await phone.tap("Try again");
  await phone.tap("Send now");
  await phone.expectTitle("Sent");
  expect(await devnet.listDebits(wallet.address)).toEqual([25_000n]);
});

test("a deposit that is too small names the next valid amount", async ({ devnet, openPhone }) => {
  const [{ wallet, mnemonic }, phone] = [await devnet.createUser(0n), await openPhone()];
  await devnet.requestCoins(wallet.baseAddress, BALANCE);
  await phone.restoreWallet(mnemonic);
  await phone.submitAmount("/deposit", "0.01");
  await phone.expectText("The next one that can is $");
  const [, amount = ""] =
    /\$([\d.]+)\./.exec(await phone.page.getByRole("alert").innerText()) ?? [];
  await phone.submitAmount("/deposit", amount);
  await phone.expectTitle("Review");
});

test("the history lists a base payment and an exit, each once", async ({ devnet, openPhone }) => {
  const [{ wallet, mnemonic }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  await devnet.requestCoins(wallet.baseAddress, BALANCE);
  const phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  const fields = { "Main network address": payee.wallet.baseAddress };
  await phone.submitAmount("/base-payment", "70", fields);
  await phone.tap("Send now");
  await devnet.mineUntil(phone.expectTitle("Sent"));
  await phone.submitAmount("/exit", "200", fields);
  await phone.tap("Exit now");
  await devnet.mineUntil(phone.expectTitle("Withdrawn"));
  await phone.openRoute("/history");
  await expect(phone.page.getByRole("listitem")).toHaveText([
    /^Fee/,
    /^Emergency exit.*-\$20\d\./,
    /^Main network payment.*-\$70\.00$/,
    /\+\$1,000\.00$/,
  ]);
  await phone.tapItem("Main network payment");
  await phone.expectText("Transaction");
});

test("a reopened withdrawal shows its step, and Home still shows the base coins", async ({
  devnet,
  openPhone,
}) => {
  const { wallet, mnemonic } = await devnet.createUser();
  await devnet.requestCoins(wallet.baseAddress, 70_000n);
  let phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  await phone.submitAmount("/withdraw", "200");
  await phone.tap("Withdraw now");
  const findStep = () => phone.page.locator("[aria-current=step]");
  await devnet.mineUntil(expect(findStep()).toHaveText(/^(Waiting for the payout|Confirming)/));
  phone = await phone.restartWallet();
  await phone.expectText("You also have $");
  await phone.page.context().setOffline(true);
  await phone.tapItem("Withdrawal");
  await expect(findStep()).toHaveText(/^(Waiting for the payout|Confirming)/);
});

test("a transfer can be cancelled at a zero balance", async ({ devnet, openPhone }) => {
  const [{ wallet, mnemonic }, payee] = [await devnet.createUser(), await devnet.createUser(0n)];
  let phone = await openPhone();
  await phone.restoreWallet(mnemonic);
  // A request that a route holds may be sent when the page closes, so the page starts none.
  await phone.page.evaluate(() => {
    const sendRequest = fetch.bind(window);
    window.fetch = (request, options) =>
      request instanceof Request && request.url.includes("/v1/operations")
        ? Promise.reject(new TypeError("Failed to fetch"))
        : sendRequest(request, options);
  });
  await phone.submitAmount(`/send/${payee.wallet.address}`, "25");
  await phone.tap("Send now");
  await phone.expectTitle("In progress");
  const route = new URL(phone.page.url()).hash.slice(1);
  await phone.page.close();
  await wallet.sendPayment(payee.wallet.address, "all", { idempotencyKey: "all" });
  await devnet.expectBalance(wallet.address, 0n);

  phone = await phone.openTab(route);
  await phone.tap("Cancel this payment");
  await phone.tap("Yes, cancel it");
  const outcome = /Not paid|This phone will not send the payment again/;
  await expect(phone.page.getByRole("main")).toContainText(outcome);
  test.fail(true, "Only a transfer makes a cancellation final, and that has a fee.");
  expect(await phone.page.getByRole("heading").innerText()).toBe("Not paid");
});
