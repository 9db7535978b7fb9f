/** Checks each screen with axe, and for text that leaves the screen. It saves a picture of each. */

import { join } from "node:path";
import type { Page } from "@playwright/test";
import axe from "axe-core";
import { formatLinkUrl } from "tovana";
import { REPOSITORY } from "./support/devnet.js";
import { expect, test } from "./support/fixtures.js";
import { PASSWORD } from "./support/phone.js";

const VARIANTS = [
  {
    name: "english",
    locale: "en-US",
    colorScheme: "light",
    width: 375,
    fontSize: 16,
    balance: "$949.68",
  },
  {
    name: "spanish-large",
    locale: "es-ES",
    colorScheme: "dark",
    width: 320,
    fontSize: 32,
    balance: "949,68 US$",
  },
] as const;
const FORM_ROUTES = [
  "send",
  "request",
  "scan",
  "links",
  "new-link",
  "deposit",
  "withdraw",
  "exit",
  "history",
  "contacts",
  "settings",
  "new-key",
];

async function checkScreen(page: Page, fileName: string): Promise<void> {
  await expect(page.getByRole("heading", { level: 1 })).toBeVisible();
  await expect(page.getByText(/^(Loading|Cargando)…$/)).toHaveCount(0);
  await page.screenshot({
    path: join(REPOSITORY, `target/screenshots/wallet/${fileName}.png`),
    fullPage: true,
  });
  const { violations } = await page.evaluate<axe.AxeResults>("axe.run()");
  expect
    .soft(
      violations.map(({ id, nodes }) => [id, nodes[0]?.html]),
      fileName,
    )
    .toEqual([]);
  const overflow = await page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
  expect.soft(overflow, fileName).toBeLessThanOrEqual(0);
}

for (const { name, locale, colorScheme, width, fontSize, balance } of VARIANTS) {
  test(`every screen is accessible: ${name}`, async ({ devnet, openPhone }) => {
    const [user, relative] = [await devnet.createUser(), await devnet.createUser()];
    const ownLink = await user.wallet.createLink(50_000n, { idempotencyKey: "link" });
    const otherLink = await relative.wallet.createLink(120_000n, { idempotencyKey: "link" });
    const phone = await openPhone({
      locale,
      colorScheme,
      viewport: { width, height: 667 },
      reducedMotion: "reduce",
    });
    const { page } = phone;
    await page.addInitScript(axe.source);
    // A phone's setting for large text changes the root's font size.
    await page.addInitScript((size) => {
      addEventListener("DOMContentLoaded", () => (document.documentElement.style.fontSize = size));
    }, `${fontSize}px`);
    const visit = async (route: string, fileName = route) => {
      await page.goto(route.startsWith("http") ? route : `${devnet.walletUrl}#/${route}`);
      await checkScreen(page, `${name}-${fileName}`);
    };
    const submit = async (
      fields: Record<string, string>,
      nextSelector: string,
      fileName: string,
    ) => {
      for (const [field, value] of Object.entries(fields))
        await page.locator(`[name=${field}]`).fill(value);
      await page.getByRole("main").getByRole("button").last().click();
      await page.locator(nextSelector).waitFor();
      await checkScreen(page, `${name}-${fileName}`);
    };

    await visit("", "welcome");
    await expect(page.locator("html")).toHaveAttribute("lang", locale.slice(0, 2));
    await expect(page.locator("body")).toHaveCSS("font-size", `${fontSize}px`);
    await visit(formatLinkUrl(otherLink, devnet.walletUrl), "collect");
    await visit("restore");
    await submit(
      { words: user.mnemonic, password: PASSWORD, repeated: PASSWORD },
      "ul >> li >> nth=1",
      "home",
    );
    await expect(page.getByRole("region")).toContainText(balance);
    await page.getByRole("listitem").last().click();
    await checkScreen(page, `${name}-entry`);
    await visit(`contacts/${relative.wallet.address}`, "contact");
    await submit({ name: "Mamá Guadalupe" }, "li", "contacts");
    for (const route of FORM_ROUTES) await visit(route);
    await submit({ password: PASSWORD }, "ol", "words");
    await visit(formatLinkUrl(ownLink, devnet.walletUrl), "own-link");
    await visit(`send/${relative.wallet.address}`, "amount");
    await submit({ amount: "5000" }, "[role=alert]", "error");
    await submit({ amount: "150", reference: "Renta de mayo" }, ".figure", "review");
    await submit({}, ".badge.paid", "sent");
    await visit("withdraw");
    await submit({ amount: "300" }, ".figure", "withdrawal-review");
    await submit({}, ".steps", "progress");
    await page.reload();
    await checkScreen(page, `${name}-unlock`);
  });
}
