// Effects that depend, change and wait, and calls that hang.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, money, open, sees, shoot, taskHash } from "./harness.js";

const api = new Caller();

/** @typedef {import("./harness.js").Page} Page */

/** @param {import("./harness.js").Attempt} attempt @param {object} claim @param {object} [commit] */
async function make(attempt, claim, commit) {
  await api.call("Ledger/SetProvider", { name: "desk" });
  const token = await api.claim(attempt, "desk", claim);
  await api.call("Ledger/Commit", { attempt, token, receipt: bytes("ok"), ...commit });
  return token;
}

/** @param {Page} page @param {string} choice @param {string} outcome */
async function settle(page, choice, outcome) {
  await page.getByRole("button", { name: "Settle…" }).click();
  assert.equal(await page.getByRole("radio").count(), 2);
  await page.getByLabel(choice).check();
  await page.getByLabel("Note").fill("rang the desk");
  await page.getByRole("button", { name: `Settle as ${outcome}` }).click();
}

test("what stands counts an amended effect once, and an unfounded charge is settled", async (t) => {
  const attempt = await api.begin("trip-1", "all");
  const room = await make(attempt, money("BOOK", 300));
  const charge = await make(attempt, { intent: { kind: "payment" }, ...money("CHARGE", 300), needs: [{ token: room }] });
  await make(attempt, { amount: 450, follows: { token: room, how: "SUCCESSION_AMEND" } });
  const task = await open(t, taskHash("trip-1"));
  await sees(task, "What stands: 2 effects");
  for (const name of ["lodging eur none 450 0 0 0 0 0", "payment eur none 300 0 0 0 0 0"]) await task.getByRole("row", { name }).waitFor();
  await sees(task, "Amends lodging from 3 to 6 at desk");
  await sees(task, `needs ${room}`);
  await sees(task, `amends ${room}`);
  await shoot(task, "standing");

  const queue = await open(t, "");
  await sees(queue, "The effects that it needs are no longer those that it was made for");
  await settle(queue, "It is right as it is", "KEPT");
  await sees(queue, `${charge} became COMMITTED`);
  await sees(queue, "Nothing waits");
});

for (const [choice, outcome, state] of [["It has gone through", "EXISTS", "COMMITTED"], ["It has failed", "ENDED", "COMPENSATED"]]) {
  test(`a pending effect has a list of its own, and is settled as ${outcome}`, async (t) => {
    const debit = await make(await api.begin(`trip-${outcome}`, "pay"), { intent: { kind: "payment" }, ...money("CHARGE", 300) }, { pending: true });
    const page = await open(t, "");
    await sees(page, "Nothing waits");
    await page.getByRole("link", { name: "Show pending effects" }).click();
    await sees(page, "whose result is still to come");
    await settle(page, choice ?? "", outcome ?? "");
    await sees(page, `${debit} became ${state}`);
    await sees(page, "No effect is pending");
  });
}

test("an attempt is fenced in the middle of its call", async (t) => {
  const attempt = await api.begin("trip-2", "hotel");
  const token = await api.claim(attempt, "desk");
  const page = await open(t, taskHash("trip-2"));
  await page.getByRole("button", { name: "Fence…" }).click();
  await page.getByLabel("Note").fill("stuck since noon");
  await page.getByRole("button", { name: "Fence", exact: true }).click();
  await sees(page, "hotel/1 has ended");
  await sees(page, "was fenced by keyless (stuck since noon)");
  await assert.rejects(api.call("Ledger/Commit", { attempt, token }), /FENCED/);
});

for (const [total, inDoubt, spent] of /** @type {const} */ ([[400, 100, 400], [250, 0, 250]])) {
  test(`a late amendment of 300 to ${total} counts only for what it changes`, async (t) => {
    const task = `late-${total}`;
    const attempt = await api.begin(task, "all");
    const room = await make(attempt, money("BOOK", 300));
    const token = await api.claim(attempt, "desk", { amount: total, request: bytes("other nights"), follows: { token: room, how: "SUCCESSION_AMEND" } });
    await api.call("Ledger/Release", { attempt });
    /** @param {Page} page */
    const sums = async (page) => (await page.locator(".sums tbody td").allInnerTexts()).join(" ");
    assert.equal(await sums(await open(t, taskHash(task))), `lodging eur none 300 0 0 0 0 ${inDoubt}`);
    await api.settle(task, token, "OUTCOME_BARRED", "not at the hotel");
    await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED" });
    await api.settle(task, token, "OUTCOME_KEPT", "we accept it");
    const page = await open(t, taskHash(task));
    assert.equal(await sums(page), `lodging eur none ${spent} 0 0 0 0 0`);
    await sees(page, "What stands: 1 effect");
  });
}
