/** No amount that the web wallet reads or shows has two meanings. */

import { readFile } from "node:fs/promises";
import { expect, test } from "./support/fixtures.js";
import { PASSWORD } from "./support/phone.js";

const AMBIGUOUS_INPUTS = ["1,500", "1.500", "2.000", "2,000", "25,125", "100.000", "1000.500"];
/** Each input, and the digits of the amount that the request then shows. */
const CLEAR_INPUTS = {
  "1500": /^\D*1[,.\s]?500[,.]00\D*$/,
  "1,5": /^\D*1[,.]50\D*$/,
  "1.50": /^\D*1[,.]50\D*$/,
  "0,125": /^\D*0[,.]1250\D*$/,
  "1.5050": /^\D*1[,.]5050\D*$/,
};

for (const locale of ["en-US", "en-ZA", "es-ES", "es-MX", "es-419", "es-AR"]) {
  test(`three digits after a separator are neither read nor shown: ${locale}`, async ({
    devnet,
    openPhone,
  }) => {
    const [{ mnemonic }, phone] = [await devnet.createUser(0n), await openPhone({ locale })];
    const { page } = phone;
    const submitForm = async (fields: Record<string, string>) => {
      for (const [name, value] of Object.entries(fields))
        await page.locator(`[name=${name}]`).fill(value);
      await page.locator("[type=submit]").click();
    };
    await phone.openRoute("/restore");
    await submitForm({ words: mnemonic, password: PASSWORD, repeated: PASSWORD });
    await page.getByRole("region").waitFor();
    await phone.openRoute("/request");
    for (const amount of AMBIGUOUS_INPUTS) {
      await submitForm({ amount: "1.50501" });
      await expect(page.getByRole("alert")).toHaveText(/too many|demasiados/);
      await submitForm({ amount });
      await expect(page.getByRole("alert"), amount).toHaveText(/add a zero|agrega un cero/);
    }
    for (const [amount, shown] of Object.entries(CLEAR_INPUTS)) {
      await submitForm({ amount });
      await expect(page.locator(".figure")).toHaveText(shown);
      await page.locator("header button").click();
    }
  });
}

test("the spreadsheet has the currency's amounts, and keeps each note", async ({
  devnet,
  openPhone,
}) => {
  const [{ wallet, mnemonic }, phone] = [await devnet.createUser(), await openPhone()];
  const reference = "a\n2027,b,transfer,1,2,3,4";
  await wallet.sendPayment((await devnet.getBank()).address, 1_505n, {
    idempotencyKey: "rent",
    reference,
  });
  await phone.restoreWallet(mnemonic);
  await phone.openRoute("/history");
  await expect(phone.page.getByRole("listitem")).toHaveCount(2);
  const download = phone.page.waitForEvent("download");
  await phone.tap("Save as a spreadsheet");
  const csv = await readFile(await (await download).path(), "utf8");
  expect(csv).toMatch(
    /^\ufefftime,account,kind,credit \(USD\),debit \(USD\),fee \(USD\),balance \(USD\),/,
  );
  expect(csv).toContain(`,transfer,"1000.00","0.00","0.00","1000.00",`);
  expect(csv).toContain(`,transfer,"0.00","1.5050","0.11","998.3850",`);
  expect(csv).toContain("'2027,b,transfer,1,2,3,4");
});
