// A finding means what its dialog said, however late it comes and however often it is sent.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, money, open, sees, taskHash } from "./harness.js";

const api = new Caller();

/** @typedef {import("./harness.js").Attempt} Attempt */

/** @param {Attempt} attempt @param {string} provider @param {object} [more] */
async function book(attempt, provider, more) {
  await api.call("Ledger/SetProvider", { name: provider });
  const token = await api.claim(attempt, provider, more);
  await api.call("Ledger/Commit", { attempt, token, receipt: bytes("ok") });
  return token;
}

/** @param {Attempt} attempt @param {string} token */
const beginCancel = (attempt, token) => assert.rejects(api.call("Ledger/Resolve", { attempt, token, resolution: "RESOLUTION_CANCEL" }), /UNRESOLVED/);

/** @param {string} task @returns {Promise<any[]>} */
const openClaims = async (task) => (await api.call("Ledger/GetTask", { task })).open ?? [];

/** @param {import("./harness.js").Page} page @param {string} list */
async function checkList(page, list) {
  await page.getByRole("button", { name: "Settle from a list…" }).click();
  await page.getByLabel("Paste the list").fill(list);
  await page.getByRole("button", { name: "Check the list" }).click();
}

for (const [how, opens, confirms] of [["alone", "Settle…", "Settle as KEPT"], ["among many", "Settle all that match…", "Settle 1 claim"]]) {
  test(`keeping a FOUND effect ${how} does not stop a cancellation that has begun since`, async (t) => {
    const task = `kept ${how}`;
    const { token } = await api.park(task, task);
    await api.settle(task, token, "OUTCOME_EXISTS", "it is there");
    if (how === "among many") await api.park("bystander", task);
    const page = await open(t, `#/queue?${new URLSearchParams({ provider: task })}`);
    await page.getByRole("button", { name: opens, exact: true }).click();
    await page.getByLabel("Keep it").check();
    await page.getByLabel("Note").fill("nobody will retry");
    await beginCancel(await api.begin(task, "hotel"), token);
    await page.getByRole("button", { name: confirms }).click();
    await sees(page, "Someone else settled or moved");
    assert.equal((await openClaims(task))[0].state, "CLAIM_STATE_CANCELLING");
  });
}

test("an effect whose cancellation was refused is written off only by the choice that says so", async (t) => {
  const attempt = await api.begin("refused", "hotel");
  const token = await book(attempt, "firm");
  await beginCancel(attempt, token);
  await api.work("firm", "OUTCOME_KEPT");
  await api.call("Review/FenceAttempt", { attempt, note: "it has died" });
  const page = await open(t, "#/queue?provider=firm");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("Go on using it").check();
  assert.equal(await page.getByLabel("It is right as it is").count(), 0);
  await page.getByLabel("Note").fill("the guest stays");
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await sees(page, `${token} became COMMITTED`);
  const [claim] = await openClaims("refused");
  assert.deepEqual([claim.writtenOff, claim.looseEnds], [undefined, ["LOOSE_END_STEP_DIED"]]);
});

test("a list that is sent again does not accept the loose end that it has left", async (t) => {
  await api.park("beside the stray", "slow");
  const { token } = await api.park("stray", "slow");
  await api.settle("stray", token, "OUTCOME_BARRED", "not seen");
  await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED" });
  const page = await open(t, "#/queue?provider=slow");
  await checkList(page, `token,outcome\n${token},kept`);
  await page.getByLabel("Note").fill("their list");
  await page.getByRole("button", { name: "Settle 1 claim" }).click();
  await sees(page, "Now DUPLICATE: 1");
  await checkList(page, `token,outcome\n${token},kept`);
  await sees(page, "If you mean “Accept the loss”");
  assert.ok(await page.getByRole("button", { name: "Settle", exact: true }).isDisabled());
});

test("an event that only mentions a claim does not pass for its present state", async (t) => {
  const first = await api.begin("retried", "hotel");
  const room = await book(first, "desk", money("BOOK", 300));
  const longer = { amount: 400, request: bytes("a night more"), follows: { token: room, how: "SUCCESSION_AMEND" } };
  await book(first, "desk", longer);
  const retry = await api.begin("retried", "hotel", { takeover: true });
  for (const call of [money("BOOK", 300), longer]) await api.claim(retry, "desk", { ...call, ifDiffers: "IF_DIFFERS_REFUSE" });
  const page = await open(t, taskHash("retried"));
  await page.getByRole("row", { name: "lodging eur none 400 0 0 0 0 0" }).waitFor();
  await sees(page, `${room} is AMENDED`);
  assert.equal(await page.getByText(`${room} is COMMITTED`).count(), 0);
});
