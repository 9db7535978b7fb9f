/** What a restore keeps, and what it removes. */

import type { Devnet } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";
import type { Phone } from "./support/phone.js";

const OLD_KEY_REMINDER = "Money under your old key";

/** Leaves the funds under the old key, and returns the new mnemonic. */
async function replaceKey(devnet: Devnet, phone: Phone): Promise<string> {
  await phone.restoreWallet((await devnet.createUser()).mnemonic);
  await phone.openRoute("/new-key");
  const mnemonic = await phone.writeDownWords();
  await phone.expectTitle(OLD_KEY_REMINDER);
  await phone.openRoute("/");
  return mnemonic;
}

async function submitRestore(phone: Phone, mnemonic: string): Promise<void> {
  await phone.page.reload();
  await phone.tap("I forgot my password");
  await phone.fill("Recovery words", mnemonic);
  await phone.choosePassword("Restore");
}

/** Leaves the keystore as earlier releases wrote it. */
async function deleteSecondCopy(phone: Phone): Promise<void> {
  await phone.page.evaluate(
    () =>
      new Promise((resolve) => {
        const opening = indexedDB.open("tovana-wallet");
        opening.onsuccess = () => {
          const transaction = opening.result.transaction("values", "readwrite");
          const store = transaction.objectStore("values");
          const reading = store.get("keystore");
          reading.onsuccess = () =>
            store.put({ ...reading.result, recovery: undefined }, "keystore");
          transaction.oncomplete = resolve;
        };
      }),
  );
}

async function addContact(phone: Phone, name: string, address: string): Promise<void> {
  await phone.openRoute("/contacts");
  await phone.fill("Name", name);
  await phone.fill("Address", address);
  await phone.tap("Save");
}

test("a forgotten password keeps the old key and its money", async ({ devnet, openPhone }) => {
  const phone = await openPhone();
  const mnemonic = await replaceKey(devnet, phone);
  await submitRestore(phone, mnemonic);
  await phone.expectText(OLD_KEY_REMINDER);

  // An earlier release's keystore gets its second copy at the next unlock.
  await deleteSecondCopy(phone);
  await phone.page.reload();
  await phone.unlockWallet();
  await submitRestore(phone, mnemonic);
  await phone.tapItem(OLD_KEY_REMINDER);
  await phone.tap("Move everything");
  await phone.tap("Done");
  await phone.expectBalance("$999.89");
});

test("a restore asks before it removes an earlier release's old key", async ({
  devnet,
  openPhone,
}) => {
  const [phone, plainPhone] = [await openPhone(), await openPhone()];
  const mnemonic = await replaceKey(devnet, phone);
  await deleteSecondCopy(phone);
  await submitRestore(phone, mnemonic);
  await phone.expectText("This phone also holds an old key");
  await phone.page.getByRole("checkbox").check();
  await phone.tap("Restore");
  await phone.expectBalance("$0.00");

  await plainPhone.restoreWallet(mnemonic);
  await deleteSecondCopy(plainPhone);
  await submitRestore(plainPhone, mnemonic);
  await plainPhone.expectBalance("$0.00");
});

test("no contact replaces another, and contacts leave only with their wallet", async ({
  devnet,
  openPhone,
}) => {
  const [first, second] = [await devnet.createUser(0n), await devnet.createUser(0n)];
  const phone = await openPhone();
  await phone.restoreWallet(first.mnemonic);
  await addContact(phone, "Ana", second.wallet.address);
  await expect(phone.page.getByRole("listitem")).toHaveText([/^Ana/]);
  await addContact(phone, "Beto", second.wallet.address);
  await phone.expectText("One of your contacts already has this address.");
  await addContact(phone, "Beto", first.wallet.address);
  await expect(phone.page.getByRole("listitem")).toHaveText([/^Ana/, /^Beto/]);

  await submitRestore(phone, first.mnemonic);
  await phone.tap("Send");
  await phone.expectText("AnaBeto");

  await submitRestore(phone, second.mnemonic);
  await phone.page.getByRole("checkbox").check();
  await phone.tap("Restore");
  await phone.expectBalance("$0.00");
  await phone.openRoute("/contacts");
  await phone.expectTitle("Contacts");
  await expect(phone.page.getByRole("listitem")).toHaveCount(0);
  const storage = JSON.stringify(await phone.page.context().storageState({ indexedDB: true }));
  expect(storage).not.toContain("Beto");
});
