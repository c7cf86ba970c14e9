// Money as its callers state it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, open, rowsOf, sees, shoot, taskHash } from "./harness.js";

const api = new Caller();
const payment = { kind: "payment" };
for (const name of ["bank", "inns"]) await api.call("Ledger/SetProvider", { name });

/** @param {import("./harness.js").Attempt} attempt @param {string} purpose @param {number} amount @param {object} [terms] @param {object} [more] */
const claim = (attempt, purpose, amount, terms, more) => api.claim(attempt, "bank", { intent: payment, amount, terms: { purpose: `PURPOSE_${purpose}`, ...terms }, ...more });

/** @param {Parameters<typeof claim>} call */
async function make(...call) {
  const token = await claim(...call);
  await api.call("Ledger/Commit", { attempt: call[0], token, receipt: bytes(`r-${call[1].toLowerCase()}`) });
  return token;
}

test("a task shows its parts, its entries, and what is paid, held and refunded in each currency", async (t) => {
  const task = "trip-1";
  await api.call("Ledger/SetTask", { task, budgets: { card: 1000 }, currencies: { card: "usd" }, deadline: { requires: [{ kind: "insurance" }], withinMs: 3_600_000 } });
  const attempt = await api.begin(task, "all");
  await make(attempt, "BOOK", 30000, { currency: "jpy" }, { intent: { kind: "lodging", subject: "tokyo" }, provider: "inns" });
  await make(attempt, "BOOK", 200, { currency: "eur" }, { intent: { kind: "lodging", subject: "paris" }, provider: "inns" });
  await make(attempt, "HOLD", 500, {}, { budget: "card" });
  await make(attempt, "CAPTURE", 300);
  const failed = await make(attempt, "REFUND", 100, { key: "return-1" });
  await make(attempt, "REFUND", 20, { key: "return-2" });
  await api.call("Ledger/Finish", { attempt });
  await api.call("Ledger/Report", { token: failed, outcome: "REPORT_ENDED" });

  const page = await open(t, taskHash(task));
  await shoot(page, "money");
  assert.deepEqual(await rowsOf(page, "sums"), ["lodging eur none 200 0 0 0 0 0", "lodging jpy none 30,000 0 0 0 0 0", "payment usd card 280 200 20 0 0 0"]);
  assert.deepEqual((await rowsOf(page, "entries")).slice(2).map((row) => row.slice(20)), [
    "hold payment bank +500 usd the call's answer",
    "capture payment bank +300 usd -300 usd the call's answer",
    "refund (return-1) payment bank -100 usd the call's answer",
    "refund (return-2) payment bank -20 usd the call's answer",
    "refund (return-1) payment bank +100 usd a report",
  ]);
  assert.match((await rowsOf(page, "standing")).at(-1) ?? "", /280 paid, 200 held usd hold of 500 usd r-hold capture of 300 usd r-capture refund of 100 usd \(return-1\) failed r-refund refund of 20/);
  await sees(page, "280 of 1,000 usd spent, 200 held");
  await sees(page, "It must have insurance by");
  await sees(page.getByRole("row", { name: "Settle…" }), "payment at bank, 280 paid, 200 held usd"); // It is not its last call that has failed.

  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("Do without the call that failed").check();
  await page.getByLabel("Note").fill("paid out in cash");
  await page.getByRole("button", { name: "Settle as KEPT" }).click();
  await sees(page, "became COMMITTED");
  assert.equal((await api.call("Ledger/GetTask", { task })).open, undefined);
  await shoot(await open(t, taskHash(task), { viewport: { width: 375, height: 700 }, isMobile: true }), "money-phone");
});

test("in the middle of an upgrade a task shows no totals, and the rest", async (t) => {
  await make(await api.begin("trip-4", "all"), "CHARGE", 300, { currency: "usd" });
  const page = await open(t, "#/providers");
  await page.route("**/ListEntries", (route) => route.fulfill({ status: 501, json: { code: "unimplemented", message: "this operation needs cluster level 5" } }));
  await page.goto(page.url().replace("#/providers", taskHash("trip-4")));
  await sees(page, "Totals and entries come once every node is upgraded.");
  await sees(page, "What stands: 1 effect");
  assert.deepEqual(await rowsOf(page, "sums"), []);
});

test("a refund in doubt is shown and settled by its own amount, and not by its sale's total", async (t) => {
  const attempt = await api.begin("trip-2", "all");
  await make(attempt, "CHARGE", 300, { currency: "usd" });
  await claim(attempt, "REFUND", 80, { key: "return-1" });
  await api.call("Ledger/Release", { attempt });
  const page = await open(t, "#/queue?state=IN_DOUBT");
  await sees(page, "payment at bank, refund of 80 usd (return-1)");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It happened").check();
  await page.getByLabel("Receipt").fill("re_1");
  await page.getByLabel("Actual amount of this call alone").fill("75");
  await page.getByLabel("Note").fill("the statement has it");
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await sees(page, "became FOUND");
  await sees(await open(t, "#/queue?state=FOUND"), "refund of 75 usd");
});

test("a task that has missed its deadline says so, and its room can be kept", async (t) => {
  const task = "trip-3";
  const attempt = await api.begin(task, "room");
  await make(attempt, "BOOK", 300, { currency: "usd" }, { intent: { kind: "lodging" }, provider: "inns" });
  await api.call("Ledger/Finish", { attempt });
  await api.call("Ledger/SetTask", { task, deadline: { requires: [payment], withinMs: 1 } });
  const page = await open(t, taskHash(task));
  await sees(page, "and it lacks payment.");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It is right as it is").check();
  await page.getByLabel("Note").fill("pays at the desk");
  await page.getByRole("button", { name: "Settle as KEPT" }).click();
  await sees(page, "became COMMITTED");
});
