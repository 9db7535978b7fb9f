/** The steps of a user of the web wallet, in English. Each finds its control as a screen reader does. */

import { expect, type Locator, type Page } from "@playwright/test";

export const PASSWORD = "correct horse battery";
export const SUBMISSION_URL = "**/v1/operations/batch";

export class Phone {
  constructor(
    readonly page: Page,
    private readonly walletUrl: string,
  ) {}

  get balance(): Locator {
    return this.page.getByRole("region", { name: "Balance" });
  }

  findControl(name: string): Locator {
    const options = { name, exact: true };
    return this.page.getByRole("button", options).or(this.page.getByRole("link", options));
  }

  async tap(name: string): Promise<void> {
    await this.findControl(name).click();
  }

  /** Taps the first row of a list that has `text`. */
  async tapItem(text: string): Promise<void> {
    await this.page.getByRole("listitem").filter({ hasText: text }).first().click();
  }

  async fill(label: string, value: string): Promise<void> {
    await this.page.getByRole("main").getByLabel(label, { exact: true }).fill(value);
  }

  async expectTitle(title: string | RegExp): Promise<void> {
    await expect(this.page.getByRole("heading", { level: 1 })).toHaveText(title);
  }

  async expectText(text: string): Promise<void> {
    await expect(this.page.getByRole("main")).toContainText(text);
  }

  async expectBalance(amount: string): Promise<void> {
    await expect(this.balance).toHaveText(`Balance${amount} Verified`);
  }

  /** Changes only the fragment, so an unlocked wallet stays unlocked. */
  async openRoute(route: string): Promise<void> {
    await this.page.goto(`${this.walletUrl}#${route}`);
  }

  async choosePassword(submitLabel: string): Promise<void> {
    await this.fill("New password", PASSWORD);
    await this.fill("Repeat the password", PASSWORD);
    await this.page.getByRole("button", { name: submitLabel, exact: true }).click();
  }

  async restoreWallet(mnemonic: string): Promise<void> {
    await this.openRoute("/restore");
    await this.fill("Recovery words", mnemonic);
    await this.choosePassword("Restore");
    await expect(this.balance).toBeVisible();
  }

  async unlockWallet(): Promise<void> {
    await this.fill("Password", PASSWORD);
    await this.tap("Unlock");
    await expect(this.findControl("Unlock")).toBeHidden();
  }

  /** Opens and unlocks another tab of the same browser profile. */
  async openTab(route = "/"): Promise<Phone> {
    const tab = new Phone(await this.page.context().newPage(), this.walletUrl);
    await tab.openRoute(route);
    await tab.unlockWallet();
    return tab;
  }

  /** Closes the tab with no warning, and opens the wallet again. */
  async restartWallet(route = "/"): Promise<Phone> {
    await this.page.close();
    return this.openTab(route);
  }

  /** Fills the form at `route`, and continues to the review. */
  async submitAmount(
    route: string,
    amount: string,
    fields: Record<string, string> = {},
  ): Promise<void> {
    await this.openRoute(route);
    for (const [label, value] of Object.entries({ "Amount (USD)": amount, ...fields }))
      await this.fill(label, value);
    await this.tap("Continue");
  }

  /** Passes the password and the check of the words, and returns the mnemonic. */
  async writeDownWords(): Promise<string> {
    await this.fill("Password", PASSWORD);
    await this.tap("Continue");
    await this.expectTitle("Recovery words");
    const words = await this.page.getByRole("listitem").allTextContents();
    await this.tap("I wrote them down");
    await this.expectTitle("Check your words");
    for (const label of await this.page.getByText(/^Word \d+$/).allTextContents()) {
      await this.fill(label, words[Number(label.slice("Word ".length)) - 1] ?? "");
    }
    await this.tap("Continue");
    return words.join(" ");
  }

  /** Returns the text below the QR code. */
  readCode(): Promise<string> {
    return this.page.getByRole("code").innerText();
  }
}
