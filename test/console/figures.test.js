// Totals, badges and searches are true, or say what they leave out.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, download, money, open, rowsOf, search, sees, shoot, taskHash } from "./harness.js";

const api = new Caller();

/** A task whose calls all go to a provider of the same name. @param {string} task */
async function trip(task) {
  await api.call("Ledger/SetProvider", { name: task });
  let steps = 0;
  /** @param {string} purpose @param {number} amount @param {string} kind */
  async function claim(purpose, amount, kind) {
    const attempt = await api.begin(task, `step-${++steps}`);
    const terms = { purpose: `PURPOSE_${purpose}`, currency: "usd", key: ["REFUND", "ADD"].includes(purpose) ? `key-${steps}` : "" };
    return { attempt, token: await api.claim(attempt, task, { intent: { kind }, amount, terms }) };
  }
  return {
    /** @param {string} purpose @param {number} amount */
    async make(purpose, amount, kind = "payment", receipt = "made") {
      const call = await claim(purpose, amount, kind);
      await api.call("Ledger/Commit", { ...call, receipt: bytes(receipt), finish: true });
      return call.token;
    },
    /** Leaves a call in doubt. @param {string} purpose @param {number} amount */
    async park(purpose, amount) {
      const { attempt, token } = await claim(purpose, amount, "payment");
      await api.call("Ledger/Release", { attempt });
      return token;
    },
  };
}

test("adding up again shows what has come since, and both files end where the page does", async (t) => {
  const { make } = await trip("again");
  await make("BOOK", 30000, "lodging");
  const page = await open(t, "#/spending?provider=again&from=2020-01-01T00%3A00");
  await sees(page, "30,000");
  await make("ADD", 5000, "lodging");
  await page.getByRole("button", { name: "Add up" }).click();
  await sees(page, "35,000");
  await make("ADD", 700, "lodging");
  assert.match(await download(page, "Download the totals"), /\nagain,usd,35000,/);
  assert.deepEqual((await download(page, "Download the entries")).match(/usd,\d+/g), ["usd,30000", "usd,5000"]);
});

test("a room and its payment are not added up, and the file says what it covers", async (t) => {
  const { make } = await trip("kinds");
  await make("BOOK", 300, "lodging");
  await make("CHARGE", 300);
  await make("REFUND", 80);
  await (await trip("erased")).make("CHARGE", 50);
  await api.call("Review/CloseTask", { task: "erased", retentionMs: 1 });
  await api.until("Review/DescribeTask", { task: "erased" }, ({ closure }) => closure.shrunkAtMs);
  const page = await open(t, "#/spending?provider=kinds&from=2020-01-01T00%3A00");
  await sees(page, "No total is shown. Tasks of this period have been erased");
  await shoot(page, "partial");
  await page.getByRole("link", { name: "Add up the tasks that are left." }).click();
  await sees(page, "lacks the entries of erased tasks");
  assert.deepEqual(await rowsOf(page, "spending"), ["kinds lodging usd 300 0 0 0 1 0", "kinds payment usd 220 0 0 80 2 0"]);
  assert.match(await download(page, "Download the totals"), /\nkinds,usd,220,0,80,2,0,payment,2020-01-01T00:00:00.000Z,[^,]+Z,[^,]+Z,1,0,0,default\n/);
});

test("the totals name a refund that has happened and is not counted yet", async (t) => {
  const { make, park } = await trip("found");
  await make("CHARGE", 30000);
  const refund = await park("REFUND", 8000);
  await api.settle("found", refund, "OUTCOME_EXISTS", "on the statement");
  const page = await open(t, taskHash("found"));
  await sees(page.locator(".notice", { hasText: "leave out" }), "refund of 8,000 usd");
  await shoot(page, "uncounted");
  await sees(await open(t, "#/spending?provider=found&partial=1"), "may lack the money of 1 call");
  await api.settle("found", refund, "OUTCOME_KEPT", "wanted");
  const later = await open(t, taskHash("found"));
  assert.deepEqual(await rowsOf(later, "sums"), ["payment usd none 22,000 0 8,000 0 0 0"]);
  assert.equal(await later.getByText("leave out").count(), 0);
});

test("a refund that has failed or been undone does not end its payment", async (t) => {
  const { make, park } = await trip("parts");
  await make("CHARGE", 30000);
  const undone = await park("REFUND", 7000);
  await api.settle("parts", undone, "OUTCOME_EXISTS", "on the statement");
  await api.settle("parts", undone, "OUTCOME_CANCELLED", "taken back");
  await api.call("Ledger/Report", { token: await make("REFUND", 8000), outcome: "REPORT_ENDED" });
  const page = await open(t, taskHash("parts"));
  assert.deepEqual(await page.locator(".standing .badge").allInnerTexts(), ["COMMITTED", "refund failed", "failed"]);
  assert.deepEqual(await rowsOf(page, "cancelled"), []);
  assert.match((await rowsOf(page, "undone")).join(), /COMPENSATED parts refund of 7,000 usd/);
});

test("a charge that was undone keeps its own receipt beside that of its cancellation", async (t) => {
  const token = await (await trip("receipts")).park("CHARGE", 300);
  for (const [outcome, receipt] of [["OUTCOME_EXISTS", "ch_1"], ["OUTCOME_CANCELLED", "re_1"]]) {
    await api.call("Ledger/Settle", { findings: [{ task: "receipts", token, outcome, receipt: bytes(receipt), note: "seen", manual: true }] });
  }
  assert.match((await rowsOf(await open(t, taskHash("receipts")), "cancelled")).join(), /ch_1 cancellation re_1/);
});

test("a confirmation number that is also a task's name finds both", async (t) => {
  await (await trip("88412")).make("BOOK", 300, "lodging");
  await (await trip("okafor")).make("BOOK", 300, "lodging", "88412");
  await api.untilFound("88412");
  const page = await open(t, "");
  await search(page, "88412");
  await page.getByRole("link", { name: "okafor" }).waitFor();
  await page.getByRole("link", { name: "88412" }).first().click();
  await page.getByRole("heading", { name: "Task 88412" }).waitFor();
  await search(page, "okafor");
  await page.getByRole("heading", { name: "Task okafor" }).waitFor();
});

test("a booking that was extended and then cancelled is found as cancelled", async (t) => {
  const { make } = await trip("extended");
  await make("BOOK", 300, "lodging", "HX-44719");
  const night = await make("ADD", 100, "lodging");
  await api.call("Review/CloseTask", { task: "extended", cancel: true, note: "ill" });
  await api.call("Ledger/Settle", { findings: [{ task: "extended", token: night, outcome: "OUTCOME_CANCELLED", receipt: bytes("CX-90210"), note: "by phone", manual: true }] });
  await api.untilFound("CX-90210");
  const page = await open(t, "");
  await search(page, "HX-44719");
  await sees(page.locator(".found"), "COMPENSATED");
  await search(page, "HX-4471");
  await sees(page, "Only whole words count");
});

test("accounts that do not answer are not called unset", async (t) => {
  const page = await open(t, "");
  await page.route("**/*Review/ListAccounts", (route) => route.fulfill({ json: { unreached: [1] } }));
  await page.getByRole("link", { name: "Accounts" }).click();
  await sees(page, "This list is incomplete");
  assert.equal(await page.getByText("No such account").count(), 0);
});

test("a settle names its unit, and its notice stays true once the claim has moved on", async (t) => {
  const token = await (await trip("notice")).park("CHARGE", 20000);
  const page = await open(t, taskHash("notice"));
  await page.getByRole("button", { name: "Settle…" }).click();
  await sees(page.getByRole("dialog"), "20,000 usd, in minor units such as cents");
  await page.getByLabel("It happened").check();
  await page.getByLabel("Receipt").fill("ch_1");
  await page.getByLabel("Note").fill("on the statement");
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await sees(page, new RegExp(`${token} became FOUND on .* UTC`));
});

test("spending marks pending money, and does not doubt a found sale that it counts", async (t) => {
  await api.settle("marked", await (await trip("marked")).park("CHARGE", 300), "OUTCOME_EXISTS", "on the statement");
  const attempt = await api.begin("debit", "pay");
  const token = await api.claim(attempt, "marked", { intent: { kind: "payment" }, ...money("CHARGE", 450, { currency: "usd" }) });
  await api.call("Ledger/Commit", { attempt, token, pending: true });
  const page = await open(t, "#/spending?provider=marked&partial=1");
  await sees(page, "Of paid, pending");
  assert.deepEqual(await rowsOf(page, "spending"), ["marked payment usd 750 450 0 0 2 0"]);
  assert.equal(await page.getByText("may lack").count(), 0);
  await shoot(page, "pending");
});

test("a closed trip counts what stands, and calls nothing uncancelled while it waits", async (t) => {
  await api.call("Ledger/SetProvider", { name: "closing" });
  const attempt = await api.begin("closing", "all");
  /** @param {string} kind @param {object} claim */
  async function make(kind, claim) {
    const token = await api.claim(attempt, "closing", { intent: { kind }, ...claim });
    await api.call("Ledger/Commit", { attempt, token });
    return token;
  }
  const room = await make("lodging", money("BOOK", 300));
  await make("lodging", money("ADD", 50, { of: room, key: "breakfast" }));
  await make("flight", money("BOOK", 200));
  await make("payment", { ...money("CHARGE", 550), needs: [{ intent: { kind: "lodging" } }, { intent: { kind: "flight" } }] });
  await api.call("Review/CloseTask", { task: "closing", cancel: true, note: "ill" });
  const page = await open(t, taskHash("closing"));
  await sees(page, "Its effects are being cancelled, one after another: 3 still stand.");
  assert.equal(await page.getByText("could not be cancelled").count(), 0);
  await shoot(page, "closing");
  await api.work("closing", "OUTCOME_CANCELLED");
  await api.work("closing", "OUTCOME_KEPT");
  await sees(await open(t, taskHash("closing")), "2 effects could not be cancelled, and stand.");
});

test("a retry that was refused is in the timeline, and is not said to be missing", async (t) => {
  await api.call("Ledger/SetProvider", { name: "inns" });
  const first = await api.begin("refused", "hotel");
  await api.call("Ledger/Commit", { attempt: first, token: await api.claim(first, "inns", { request: bytes("Ritz") }) });
  const retry = await api.begin("refused", "hotel", { takeover: true });
  await assert.rejects(api.claim(retry, "inns", { request: bytes("Savoy"), ifDiffers: "IF_DIFFERS_REFUSE" }), /DIFFERS/);
  await api.call("Ledger/Release", { attempt: retry });
  const page = await open(t, taskHash("refused"));
  await sees(page, "no retry has finished it");
  await sees(page.locator(".timeline"), "was refused as DIFFERS, since it asked for something other than the lodging");
  await shoot(page, "refused");
});
