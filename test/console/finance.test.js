// The jobs of finance: counting the duplicates that were prevented, and working through the queue in a spreadsheet.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { bytes, Caller, download, open, rowsOf, sees, shoot, taskHash } from "./harness.js";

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
    "retried lodging at inns A retry asked for something else in its place, and did not get it.",
  ]);
  assert.match(await download(page, "Download them"), /Z,'=two-agents,\w+,inns,lodging,other_step_handed\n/);
  await page.getByRole("link", { name: "retried" }).click();
  await sees(page, "was refused as DIFFERS");
  for (const [task, words] of [["=two-agents", "asked for another step's effect, and was handed it"], ["redelivered", "a finished step came again"]]) {
    await sees((await open(t, taskHash(task ?? ""))).locator(".timeline"), new RegExp(`${words}.*prevented a duplicate of lodging`));
  }
});

test("a resume is no duplicate, and a retry that keeps another room asked for something else", async (t) => {
  await bookTheRitz("approved", "villas", true);
  const asking = await api.begin("approved", "pay");
  await api.claim(asking, "villas", room("ritz"));
  const { turn: approval } = await api.call("Ledger/PauseTurn", { attempt: asking, key: "pay?" });
  await api.call("Ledger/Release", { attempt: asking });
  await api.claim(await api.begin("approved", "pay", { approval }), "villas", room("ritz"));
  await bookTheRitz("kept", "villas");
  await api.claim(await api.begin("kept", "hotel"), "villas", { ...room("savoy"), ifDiffers: "IF_DIFFERS_KEEP" });

  const page = await open(t, "#/spending?provider=villas");
  await page.getByRole("button", { name: "Show each with its task" }).click();
  await sees(page, "A retry asked");
  assert.deepEqual((await rowsOf(page, "prevented")).map((row) => row.replace(/^.* UTC /, "")), [
    "kept lodging at villas A retry asked for something else in its place, and did not get it.",
    "approved lodging at villas Another step asked for it, and was handed it.",
  ]);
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

/** @param {import("./harness.js").Page} page @param {string[]} rows */
async function checkList(page, ...rows) {
  await page.getByRole("button", { name: "Settle from a list…" }).click();
  await page.getByLabel("Paste the list").fill(["token,outcome,receipt,amount", ...rows].join("\n"));
  await page.getByRole("button", { name: "Check the list" }).click();
}

test("a row that differs from the record is not called settled, and leads to its task", async (t) => {
  const tokens = [];
  for (const task of ["receipt", "amount", "outcome", "same"]) tokens.push((await api.park(`other-${task}`, "hostels")).token);
  const [receipt, amount, outcome, same] = tokens;
  const page = await open(t, "#/queue?provider=hostels");
  await checkList(page, `${receipt},exists,RL-1,`, `${amount},exists,RL-2,300`, `${outcome},barred,,`, `${same},exists,RL-4,300`);
  await page.getByLabel("Note").fill("first list");
  await page.getByRole("button", { name: "Settle 4 claims" }).click();
  await sees(page.locator(".notice.good"), "Settled 4 claims.");

  await checkList(page, `${receipt},exists,RL-9,`, `${amount},exists,RL-2,900`, `${outcome},exists,RL-3,`, `${same},exists,RL-4,300`);
  const dialog = page.locator("dialog").last();
  await sees(dialog, "3 claims will be left alone");
  await sees(dialog, "Already settled: 1.");
  await sees(dialog, /another receipt, RL-1. To change it, choose Correct/);
  await sees(dialog, /another amount, 300. To change it, choose Correct/);
  await sees(dialog, /settled as BARRED by .*first list.*a retry may have made a second one/);
  await dialog.getByRole("link", { name: "other-outcome" }).click();
  await page.getByRole("heading", { name: "Task other-outcome" }).waitFor();
});

test("the list of one claim can be sent back, and is checked once however often that is asked", async (t) => {
  const { token } = await api.park("lonely", "cabins");
  const page = await open(t, "#/queue?provider=cabins");
  let answer = () => {};
  const held = new Promise((resolve) => (answer = () => resolve(undefined)));
  await page.route("**/*Review/ListWaiting", (route) => held.then(() => route.continue()));
  await checkList(page, `${token},barred,,`);
  await page.getByRole("button", { name: "Checking…" }).click({ force: true });
  answer();
  await page.getByRole("button", { name: "Settle 1 claim" }).waitFor();
  await page.getByRole("button", { name: "Check the list", includeHidden: true }).waitFor({ state: "attached" });
  assert.equal(await page.locator("dialog").count(), 2);
});
