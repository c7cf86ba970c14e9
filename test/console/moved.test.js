// The console acts on the claims that its user sees, as they are shown, while the ledger moves on.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, open, sees, taskHash } from "./harness.js";

const api = new Caller();

/** @typedef {import("./harness.js").Page} Page */

/** @param {string} task @returns {Promise<any[]>} */
const openClaims = async (task) => (await api.call("Ledger/GetTask", { task })).open ?? [];

/** @param {string} task @returns {Promise<any>} */
const firstEffect = async (task) => (await api.call("Ledger/GetStanding", { task })).effects[0].claim;

test("the ticked claims are those of the latest refresh", async (t) => {
  const { token } = await api.park("tick-1", "ferries");
  await api.park("tick-2", "ferries");
  const page = await open(t, "#/queue?provider=ferries");
  await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED" });
  await api.park("tick-3", "ferries");
  await sees(page, "3 claims waiting");
  for (const box of await page.locator(".tick").all()) await box.check();
  await page.getByRole("button", { name: "Settle the ticked…" }).click();
  assert.equal(await page.locator("dialog h2").innerText(), "Settle 3 claims by hand");
  await page.getByLabel(/Keep it.*fits 1/).waitFor();
});

/** Lists two tasks' claims under one token. @param {string} provider */
async function shareToken(provider) {
  const [first, second] = [`${provider}-a`, `${provider}-b`];
  const { token } = await api.park(first, provider);
  await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED", receipt: bytes("H-1") });
  await api.call("Review/Import", { task: second, token, provider, intent: { kind: "lodging" }, receipt: bytes("H-2"), note: "from the statement" });
  return { first, second, token };
}

test("of two claims that share a token, only the ticked one is settled", async (t) => {
  const { first, second } = await shareToken("ticks");
  const page = await open(t, "#/queue?provider=ticks");
  await page.getByRole("row", { name: second }).locator(".tick").check();
  await page.getByRole("button", { name: "Settle the ticked…" }).click();
  await page.getByLabel("It has been undone").check();
  await page.getByLabel("Note").fill("cancelled H-2 by phone");
  await page.locator("dialog .primary").click();
  await sees(page, "Now COMPENSATED");
  assert.deepEqual([(await openClaims(first))[0]?.state, await openClaims(second)], ["CLAIM_STATE_FOUND", []]);
});

test("claims that share a token both match a filter, and a list's row settles neither", async (t) => {
  const { first, second, token } = await shareToken("lists");
  const page = await open(t, "#/queue?provider=lists");
  await page.getByRole("button", { name: "Settle all that match…" }).click();
  assert.equal(await page.locator("dialog h2").innerText(), "Settle 2 claims by hand");
  await page.getByRole("button", { name: "Cancel" }).click();
  await checkList(page, `token,outcome\n${token},cancelled`);
  await sees(page, `The tasks ${first} and ${second} each have a claim with this token`);
  assert.ok(await page.getByRole("button", { name: "Settle", exact: true }).isDisabled());
});

/** @param {Page} page @param {string} list */
async function checkList(page, list) {
  await page.getByRole("button", { name: "Settle from a list…" }).click();
  await page.getByLabel("Paste the list").fill(list);
  await page.getByRole("button", { name: "Check the list" }).click();
  await page.getByRole("heading", { name: "by hand" }).waitFor();
}

test("a list that is sent again does not stop a cancellation that has begun since", async (t) => {
  await Promise.all(["beside-1", "beside-2"].map((task) => api.park(task, "again")));
  const { token } = await api.park("again", "again");
  await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED" });
  const page = await open(t, "#/queue?provider=again");
  await checkList(page, `token,outcome\n${token},kept`);
  await page.getByLabel("Note").fill("their list");
  await page.getByRole("button", { name: "Settle 1 claim" }).click();
  await sees(page, "Now COMMITTED: 1");
  await api.call("Review/CloseTask", { task: "again", cancel: true, note: "the traveller is ill" });
  await checkList(page, `token,outcome\n${token},kept`);
  assert.equal(await page.getByRole("button", { name: "Settle 1 claim" }).count(), 0);
  await sees(page, /keyless has already recorded this \(their list\)\. It is CANCELLING/);
});

/** @param {Page} page @param {string} amount @returns {Promise<string>} What the dialog said to be on record. */
async function beginCorrection(page, amount) {
  await page.getByRole("button", { name: "Correct…" }).click();
  await page.getByLabel("Actual amount").fill(amount);
  await page.getByLabel("Note").fill("see the invoice");
  return page.locator("dialog h2 + div").innerText();
}

/** @param {Page} page */
async function confirmCorrection(page) {
  await page.getByRole("button", { name: "Correct", exact: true }).click();
  return page.locator("#notices .notice, dialog .notice").innerText();
}

test("a correction does not undo one of the amount that its page has not shown", async (t) => {
  await api.call("Ledger/SetProvider", { name: "cards" });
  const attempt = await api.begin("amounts", "pay");
  const token = await api.claim(attempt, "cards", { amount: 300 });
  await api.call("Ledger/Commit", { attempt, token, receipt: bytes("C-1"), finish: true });
  const [ann, bob] = [await open(t, taskHash("amounts")), await open(t, taskHash("amounts"))];
  await beginCorrection(ann, "250");
  await beginCorrection(bob, "310");
  assert.match(await confirmCorrection(ann), /is corrected/);
  assert.match(await confirmCorrection(bob), /Not corrected.*On record: amount 250/);
  assert.equal((await firstEffect("amounts")).amount, "250");

  const fresh = await open(t, taskHash("amounts"));
  assert.match(await beginCorrection(fresh, "310"), /amount 250/);
  assert.match(await confirmCorrection(fresh), /is corrected/);
});

test("a correction names the receipt that stands, and not a later one that it outweighs", async (t) => {
  await api.call("Ledger/SetProvider", { name: "checked" });
  const attempt = await api.begin("outweighed", "hotel");
  const token = await api.claim(attempt, "checked", { amount: 300 });
  await api.call("Ledger/Fail", { attempt, token });
  const [{ id }] = (await api.call("Ledger/PollChores", { provider: "checked", waitMs: 30_000 })).chores;
  await api.call("Ledger/Commit", { attempt, token, receipt: bytes("H-1"), finish: true });
  await api.call("Ledger/Settle", { findings: [{ task: "outweighed", token, choreId: id, outcome: "OUTCOME_EXISTS", receipt: bytes("room 12"), amount: 310 }] });
  const page = await open(t, taskHash("outweighed"));
  assert.match(await beginCorrection(page, "290"), /amount 310\. Receipt on record: H-1/);
  assert.match(await confirmCorrection(page), /is corrected/);
});

test("a claim's request is shown, however many others its task has open", async (t) => {
  await api.call("Ledger/SetTask", { task: "crowd", gate: "GATE_STEP" });
  let token = "";
  for (let i = 0; i < 20; i++) {
    const request = bytes(`room for traveller ${i}`.padEnd(900_000, "."));
    ({ token } = await api.park("crowd", "crowded", { intent: { kind: `lodging-${i}` }, request }, `agent-${i}`));
  }
  assert.ok((await openClaims("crowd")).at(-1).payloadsLeftOut);
  const page = await open(t, taskHash("crowd", { claim: token }));
  await page.locator(`button[value='settle ${token}']`).click();
  await page.getByText("loading…").waitFor({ state: "detached" });
  assert.match(await page.locator("dialog .facts").innerText(), /room for traveller 19/);
});

test("a list's kept stops no cancellation, even if no row has been recorded", async (t) => {
  await Promise.all(["beside-3", "beside-4"].map((task) => api.park(task, "overtaken")));
  const { token } = await api.park("overtaken", "overtaken");
  await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED" });
  await api.call("Review/CloseTask", { task: "overtaken", cancel: true, note: "the traveller is ill" });
  const page = await open(t, "#/queue?provider=overtaken");
  await checkList(page, `token,outcome\n${token},kept`);
  assert.match(await page.locator("dialog").last().innerText(), /It is CANCELLING\. If you mean “It cannot be undone”/);
});

test("a call under way counts with the amount that it has marked", async (t) => {
  await api.call("Ledger/SetProvider", { name: "taxis" });
  const attempt = await api.begin("marked", "ride");
  await api.call("Ledger/Mark", { attempt, token: await api.claim(attempt, "taxis", { amount: 300 }), amount: 420, seq: 1 });
  const page = await open(t, taskHash("marked"));
  assert.equal(await page.locator(".sums tbody td").last().innerText(), "420");
});

test("an amount may begin with zeros", async (t) => {
  await api.call("Review/Import", { task: "zeros", provider: "taxis", intent: { kind: "ride" }, receipt: bytes("T-1"), amount: 300, note: "from the statement" });
  const page = await open(t, taskHash("zeros"));
  await beginCorrection(page, "0012");
  assert.match(await confirmCorrection(page), /is corrected\. On record: amount 12,/);
});
