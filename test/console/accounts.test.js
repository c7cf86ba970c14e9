// The limits and slots that many tasks share.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Caller, open, rowsOf, sees, shoot } from "./harness.js";

const api = new Caller();

test("the page shows what is over a limit or overlaps, and an operator raises the limit", async (t) => {
  const card = "<b>card</b>";
  await api.call("Ledger/SetProvider", { name: "inns" });
  await api.call("Review/SetAccount", { name: card, limit: 1000, currency: "usd", period: "PERIOD_MONTH", timeZone: "Europe/Lisbon" });
  await api.call("Ledger/SetProvider", { name: "(account rules)", accountRules: [{ provider: "inns", account: card, exclusive: true }] });
  for (const task of ["porto", "paris"]) {
    await api.call("Review/Import", { task, provider: "inns", amount: 600, intent: { kind: "lodging", subject: "ann", span: { from: 22_037, to: 22_040 } } });
  }
  const page = await open(t, "#/accounts");
  await sees(page, "200 over");
  await sees(page, "Two tasks hold one exclusive slot");
  await sees(page, "paris from 2030-05-03 to 2030-05-06");
  await shoot(page, "accounts");
  assert.deepEqual(await rowsOf(page, "rules"), [`inns any ${card} yes`]);

  await page.getByRole("button", { name: "Change…" }).click();
  await page.getByRole("textbox", { name: "Limit" }).fill(" 01500");
  await page.getByRole("button", { name: "Set the limit" }).click();
  await sees(page.locator(".accounts"), "1,500");
  assert.deepEqual(await rowsOf(page, "accounts"), [`${card} 1,500 usd 1,200 300 each month Europe/Lisbon Change…`]);
});
