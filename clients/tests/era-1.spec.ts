/** The package `tovana` on a ledger that records no idempotency keys. */

import { Wallet } from "tovana";
import { expect, test } from "./support/fixtures.js";

test.use({ devnetOptions: "--operators=1 --era-1" });

test("era 1 pays once with local keys, and refuses a key otherwise", async ({ devnet }) => {
  const [{ wallet, mnemonic }, bank] = [await devnet.createUser(), await devnet.getBank()];
  const options = { idempotencyKey: "rent" };
  const strict = await Wallet.open(devnet.client, mnemonic, { stateDirectory: devnet.directory });
  await expect(strict.sendPayment(bank.address, 9n, options)).rejects.toMatchObject({
    code: "requires_era_2",
  });
  await wallet.sendPayment(bank.address, 9n, options);
  await wallet.sendPayment(bank.address, 9n, options);
  expect(await devnet.listDebits(wallet.address)).toEqual([9n]);
});
