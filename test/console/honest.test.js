// What the console records is what its user meant, and what it shows is still so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, cluster, open, sees, shoot, taskHash } from "./harness.js";

const api = new Caller();

/** Parks a claim, and opens the dialog that says that it happened. @param {import("node:test").TestContext} t @param {string} task */
async function settling(t, task) {
  await api.park(task, "hotels");
  const page = await open(t, taskHash(task));
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It happened").check();
  await page.getByLabel("Note").fill("by phone");
  const receipt = page.getByLabel("Receipt", { exact: true });
  return { page, receipt, confirm: () => page.getByRole("button", { name: "Settle as EXISTS" }).click() };
}

for (const [reading, stored] of /** @type {const} */ ([["text", '"482913"'], ["typed", "482913"]])) {
  test(`a receipt of digits is stored as ${stored} only once its type is chosen`, async (t) => {
    const { page, receipt, confirm } = await settling(t, `digits-${reading}`);
    await receipt.fill("482913");
    await confirm();
    assert.equal(await page.locator("select:invalid:focus").count(), 1);
    await page.getByLabel("What does the tool return?").selectOption(reading);
    await shoot(page, "receipt");
    await confirm();
    await sees(page, "became FOUND");
    assert.equal((await api.lastEvent(`digits-${reading}`)).payload, bytes(stored));
  });
}

test("a receipt that is missing, or is broken JSON, is not sent", async (t) => {
  const { page, receipt, confirm } = await settling(t, "no-receipt");
  for (const typed of ["", "  ", "{id: 7}"]) {
    await receipt.fill(typed);
    await confirm();
    assert.equal(await page.locator("input:invalid:focus").count(), 1, typed);
  }
  await receipt.fill('{"id": 7}');
  await confirm();
  await sees(page, "became FOUND");
  assert.equal((await api.lastEvent("no-receipt")).payload, bytes('{"id": 7}'));
});

test("a settling whose answer was lost is not put down to someone else", async (t) => {
  const { page, receipt, confirm } = await settling(t, "resent");
  await receipt.fill("HB-1");
  await page.route("**/*Ledger/Settle", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await confirm();
  await sees(page, "The ledger did not confirm this");
  await page.getByLabel("Note").fill("by phone, second try");
  await confirm();
  await sees(page, /Your earlier send was recorded, as EXISTS.*“by phone”.*receipt HB-1/);
  await shoot(page, "resent");
});

for (const [finish, says] of /** @type {const} */ ([[true, "Nothing was fenced"], [false, "The call had already ended"]])) {
  test(`a fence that comes after the commit says: ${says}`, async (t) => {
    const attempt = await api.begin(`fence-${finish}`, "hotel");
    const token = await api.claim(attempt, "hotels");
    const page = await open(t, taskHash(attempt.task));
    await page.getByRole("button", { name: "Fence…" }).click();
    await page.getByLabel("Note").fill("stuck since noon");
    await api.call("Ledger/Commit", { attempt, token, finish });
    await page.getByRole("button", { name: "Fence", exact: true }).click();
    await sees(page, new RegExp(`${says}.*${token} is COMMITTED`));
    assert.equal(await page.locator(".notice.good").count(), 0);
    await shoot(page, "late-fence");
  });
}

test("a loose end is accepted", async (t) => {
  await api.call("Ledger/SetProvider", { name: "inns" });
  const attempt = await api.begin("lapsed", "hotel");
  const token = await api.claim(attempt, "inns");
  await api.call("Ledger/Commit", { attempt, token, finish: true });
  await api.call("Ledger/Report", { token, outcome: "REPORT_ENDED" });
  const page = await open(t, "#/queue?provider=inns");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It is gone").check();
  await page.getByLabel("Note").fill("the traveller stays with friends");
  await shoot(page, "loose-end");
  await page.getByRole("button", { name: "Settle as CANCELLED" }).click();
  await page.locator(".notice.good").waitFor();
  await sees(page, "No claim matches");
});

test("a queue with claims in it stays current, but keeps still under a moving pointer", async (t) => {
  await api.park("first", "barges");
  const page = await open(t, "#/queue?provider=barges");
  await sees(page, "1 claim waiting");
  await page.mouse.move(0, 0);
  await Promise.all(Array.from({ length: 20 }, (_, i) => api.park(`later-${i}`, "barges")));
  for (let x = 1; x <= 12; x++) {
    await page.mouse.move(x, 300);
    await page.waitForTimeout(500);
  }
  assert.equal(await page.getByRole("button", { name: "Settle…" }).count(), 1);
  await sees(page, "21 claims waiting");
});

test("a task that is left open says when its nodes have died", async (t) => {
  await api.park("left-open", "hotels");
  const page = await open(t, taskHash("left-open"));
  await sees(page, "Open claims");
  const others = cluster.pids.slice(1);
  t.after(() => others.forEach((pid) => process.kill(pid, "SIGCONT")));
  others.forEach((pid) => process.kill(pid, "SIGSTOP"));
  await sees(page, "no majority of partition");
  others.forEach((pid) => process.kill(pid, "SIGCONT"));
  await sees(page, "Open claims");
});
