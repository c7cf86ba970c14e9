// The jobs of finance: counting the duplicates that were prevented, and working through the queue in a spreadsheet.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { bytes, Caller, download, open, rowsOf, sees, shoot } from "./harness.js";

const api = new Caller();

/** @param {string} hotel */
const room = (hotel) => ({ request: bytes(hotel), ifDiffers: "IF_DIFFERS_REFUSE" });

/** @param {string} task @param {string} provider @param {boolean} [finish] */
async function bookTheRitz(task, provider, finish) {
  await api.call("Ledger/SetProvider", { name: provider });
  const attempt = await api.begin(task, "hotel");
  await api.call("Ledger/Commit", { attempt, token: await api.claim(attempt, provider, room("ritz")), finish });
  if (!finish) await api.call("Ledger/Release", { attempt });
}

test("each prevented duplicate is counted, and leads to its task", async (t) => {
  await bookTheRitz("retried", "inns");
  await assert.rejects(api.claim(await api.begin("retried", "hotel"), "inns", room("savoy")), /DIFFERS/);
  await bookTheRitz("=two-agents", "inns", true);
  await api.claim(await api.begin("=two-agents", "other"), "inns", room("ritz"));
  await bookTheRitz("redelivered", "inns", true);
  await api.call("Ledger/Begin", { task: "redelivered", step: "hotel", attemptId: randomUUID() });
  await bookTheRitz("once", "inns", true);

  const page = await open(t, "#/spending?provider=inns");
  await page.getByRole("button", { name: "Show each with its task" }).click();
  await sees(page, "Its step had finished");
  await shoot(page, "prevented");
  assert.deepEqual((await rowsOf(page, "spending"))[0], "inns lodging 0 0 0 0 0 3");
  assert.deepEqual((await rowsOf(page, "prevented")).map((row) => row.replace(/^.* UTC /, "")), [
    "redelivered lodging at inns Its step had finished, and came again.",
    "=two-agents lodging at inns Another step asked for it, and was handed it.",
    "retried lodging at inns A retry asked for something else in its place, and was refused.",
  ]);
  assert.match(await download(page, "Download them"), /Z,'=two-agents,\w+,inns,lodging,other_step_handed\n/);
  await page.getByRole("link", { name: "retried" }).click();
  await sees(page, "was refused as DIFFERS");
});

test("a file of spending names its namespace, provider and period", async (t) => {
  await bookTheRitz("named", "lodges", true);
  await api.call("Ledger/Begin", { task: "named", step: "hotel", attemptId: randomUUID() });
  const page = await open(t, "#/spending?provider=lodges&from=2020-05-01T09:30");
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download the totals" }).click()]);
  assert.match(file.suggestedFilename(), /^spending_default_lodges_2020-05-01T0930_\d{4}-\d\d-\d\dT\d{4}\.csv$/);
});

test("the queue's file is filled in by parts, and sent twice", async (t) => {
  for (let i = 0; i < 6; i++) await api.park(`sheet-${i}`, "motels", { amount: 100 + i });
  const page = await open(t, "#/queue?provider=motels");
  const [header = "", ...rows] = (await download(page, "Download as CSV")).trimEnd().split("\n");
  assert.match(header, /,outcome,receipt,amount,note$/);
  /** @param {string[]} answers The last four cells of the first rows. */
  async function check(answers) {
    await page.getByRole("button", { name: "Settle from a list…" }).click();
    await page.getByLabel("Paste the list").fill([header, ...rows.map((row, i) => row.replace(/,,,$/, answers[i] ?? ",,,"))].join("\n"));
    await page.getByRole("button", { name: "Check the list" }).click();
    await page.getByLabel("Note").fill("by the motel's list");
  }
  const firstDay = ["barred,,,", "barred,,,", 'exists,"M-7",,'];
  await check(firstDay);
  await shoot(page, "undecided");
  await page.getByRole("button", { name: "Settle 3 claims" }).click();
  await sees(page.locator(".notice.good"), "Settled 3 claims.");
  await sees(page, "Left waiting: 3.");

  await check([...firstDay, "barred,,,"]);
  await sees(page.locator("dialog"), "Already settled: 3.");
  await page.getByRole("button", { name: "Settle 1 claim" }).click();
  await sees(page.locator(".notice.good"), "Settled 1 claim.");
  const { claims } = await api.call("Review/ListWaiting", { provider: "motels" });
  assert.deepEqual(claims.map((/** @type {any} */ w) => w.claim.state).sort(), ["CLAIM_STATE_FOUND", "CLAIM_STATE_IN_DOUBT", "CLAIM_STATE_IN_DOUBT"]);
});
