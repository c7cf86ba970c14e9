// The review queue, settling and timelines, on a keyless cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, open, sees, shoot, taskHash } from "./harness.js";

const api = new Caller();

test("an empty cluster says so", async (t) => {
  const page = await open(t, "");
  await sees(page, "Nothing waits");
  await shoot(page, "empty");
  await page.getByRole("link", { name: "Providers" }).click();
  await sees(page, "No provider is set");
  await page.keyboard.press("/");
  await page.keyboard.type("no-such-trip\n");
  await sees(page, "Nothing was found");
  await sees(await open(t, taskHash("no-such-trip")), "Nothing is recorded under this name");
  await sees(await open(t, "#/constructor"), "There is no such page");
  await sees(await open(t, "#/queue?cursor=nonsense"), "cursor is not the next_cursor");
});

test("a parked claim is found, understood and settled with the keyboard alone", async (t) => {
  const { token } = await api.park("trip-1", "hotels", { request: bytes('{"room":12}') });
  const page = await open(t, "");
  await sees(page, /Nobody knows whether hotels acted|no worker polls/);
  await sees(page, /look the token up at hotels/);
  const settle = page.getByRole("button", { name: "Settle…" });
  for (let tabs = 0; !(await settle.evaluate((e) => e === document.activeElement)); tabs++) {
    assert.ok(tabs < 10);
    await page.keyboard.press("Tab");
  }
  await page.keyboard.press("Enter");
  await sees(page, '{"room":12}');
  await sees(page, "the effect is made twice");
  assert.equal(await page.locator("input:checked").count(), 0, "no outcome is chosen for the user");
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("Tab");
  await page.keyboard.type("  ");
  await page.getByRole("button", { name: "Settle as BARRED" }).press("Enter");
  assert.equal(await page.locator("textarea:invalid:focus").count(), 1, "a blank note is no note");
  await page.keyboard.type("agent stopped; the front desk has no such booking");
  await shoot(page, "settle");
  for (const key of ["Tab", "Tab", "Enter"]) await page.keyboard.press(key);
  await sees(page, `${token} became VOID`);
  await sees(page, "Nothing waits");
  await page.getByRole("link", { name: "See its timeline" }).click();
  await sees(page, "keyless stated BARRED by hand (agent stopped; the front desk has no such booking)");
});

test("a duplicate is settled with its fee and receipt", async (t) => {
  const { attempt, token } = await api.park("trip-2", "ferries");
  await api.settle("trip-2", token, "OUTCOME_BARRED", "a mistake");
  await assert.rejects(api.call("Ledger/Commit", { attempt, token }), /FENCED/);
  await api.settle("trip-2", token, "OUTCOME_KEPT", "no refunds");
  const page = await open(t, taskHash("trip-2"));
  await page.getByRole("button", { name: "Settle…" }).click();
  assert.equal(await page.getByRole("radio").count(), 2);
  await page.getByLabel("It has been undone").check();
  await page.getByLabel("Fee").fill("9007199254740993");
  await page.getByLabel("Receipt").fill("R-ü");
  await page.getByLabel("Note").fill("refunded by phone");
  await page.getByRole("button", { name: "Settle as CANCELLED" }).click();
  await sees(page, "became COMPENSATED");
  const { fee, payload, note } = await api.lastEvent("trip-2");
  assert.deepEqual([fee, payload, note], ["9007199254740993", bytes("R-ü"), "refunded by phone"]);
});

test("a settling that fails keeps its note, and one that comes too late says so", async (t) => {
  const { token } = await api.park("trip-3", "trains");
  const page = await open(t, "#/queue?provider=trains");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It did not happen").check();
  await page.getByLabel("Note").fill("not in their system");
  await page.route("**/*Ledger/Settle", (route) => route.abort(), { times: 1 });
  await page.getByRole("button", { name: "Settle as BARRED" }).click();
  await sees(page, "The ledger did not confirm this");
  await api.settle("trip-3", token, "OUTCOME_EXISTS", "a colleague was quicker");
  await page.getByRole("button", { name: "Settle as BARRED" }).click();
  await sees(page, "Not settled as BARRED");
  await sees(page, "no attempt has adopted or cancelled it");
  await page.getByRole("button", { name: "Settle…" }).click();
  assert.deepEqual(await page.locator(".choice strong").allTextContents(), ["Keep it", "It has been undone"], "only these move a FOUND claim");
});

test("the second of two operators who settle alike is told that the first one's word stands", async (t) => {
  const { token } = await api.park("trip-6", "boats", { amount: 30000 });
  const page = await open(t, "#/queue?provider=boats");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It happened").check();
  await page.getByLabel("Receipt", { exact: true }).fill("HB-2");
  await page.getByLabel("Actual amount").fill("33900");
  await page.getByLabel("Note").fill("by phone");
  await api.call("Ledger/Settle", { findings: [{ task: "trip-6", token, outcome: "OUTCOME_EXISTS", receipt: bytes("HB-1"), note: "by phone", manual: true }] });
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await sees(page, /Not settled as EXISTS.*were not recorded.*On record: amount 30,000, receipt HB-1/);
  assert.equal(await page.locator(".notice.good").count(), 0);
  await shoot(page, "second-operator");
});

test("a settling whose answer was lost is confirmed when it is sent again", async (t) => {
  await api.park("trip-7", "trams");
  const page = await open(t, taskHash("trip-7"));
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It happened").check();
  await page.getByLabel("The tool returns nothing").check();
  await page.getByLabel("Note").fill("by phone");
  await page.route("**/*Ledger/Settle", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await sees(page, "The ledger did not confirm this");
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await page.locator(".notice.good", { hasText: "became FOUND" }).waitFor();
});

test("a mistyped provider is not an empty queue", async (t) => {
  await api.park("trip-8", "gondolas");
  const page = await open(t, "#/queue?provider=gondola");
  await sees(page, "There is no such provider");
  assert.equal(await page.getByText(/Nothing waits|0 claims waiting/).count(), 0);
  await shoot(page, "mistyped");
});

test("a queue that was empty shows a new claim unasked", async (t) => {
  await api.call("Ledger/SetProvider", { name: "barges" });
  const page = await open(t, "#/queue?provider=barges");
  await sees(page, "No claim matches");
  await api.park("trip-9", "barges");
  await page.getByRole("link", { name: "trip-9" }).waitFor();
});

test("a task shows what was charged, and a cancelled booking is not green", async (t) => {
  const task = "trip-10";
  await api.call("Ledger/SetProvider", { name: "inns" });
  await api.call("Ledger/SetTask", { task, budgets: { travel: 32000 } });
  const attempt = await api.begin(task, "hotel");
  const token = await api.claim(attempt, "inns", { budget: "travel", amount: 30000 });
  await api.call("Ledger/Commit", { attempt, token, amount: 33900 });
  const page = await open(t, taskHash(task));
  await sees(page, "amount on record 33,900");
  assert.deepEqual([await page.locator(".timeline .badge.good").count(), await page.locator(".tiles .bad").count()], [1, 1]);

  await assert.rejects(api.call("Ledger/Resolve", { attempt, token, resolution: "RESOLUTION_CANCEL" }), /UNRESOLVED/);
  await api.work("inns", "OUTCOME_CANCELLED", { amount: 2500 });
  await page.keyboard.press("r");
  await sees(page, "with a fee of 2500");
  await sees(page, "was COMMITTED");
  assert.equal(await page.locator(".badge.good").count(), 0);
  await shoot(page, "cancelled");

  await Promise.all(Array.from({ length: 100 }, (_, i) => api.call("Ledger/Decide", { attempt, decision: { key: `k${i}` } })));
  const cancel = (await api.call("Review/GetHistory", { task })).events.find((/** @type {any} */ e) => e.cause === "CAUSE_CANCEL");
  const earlier = await open(t, taskHash(task, { before: cancel.id }));
  await sees(earlier, "was COMMITTED");
  assert.equal(await earlier.locator(".badge.good").count(), 0, "the cancellation is on a later page");
});

test("a trip's attempts stand side by side", async (t) => {
  const task = "trip-lisbon-4821";
  for (const name of ["staybook", "carhire"]) await api.call("Ledger/SetProvider", { name });
  const first = await api.begin(task, "hotel", { leaseMs: 1500 });
  await api.call("Ledger/Decide", { attempt: first, decision: { key: "hotel", value: bytes("Casa do Rio") } });
  const token = await api.claim(first, "staybook", { request: bytes('{"room":"double"}') });
  const second = await api.begin(task, "hotel", { leaseMs: 60_000, waitMs: 30_000 });
  await api.work("staybook", "OUTCOME_EXISTS", { receipt: bytes("SB-77120") });
  await api.call("Ledger/Resolve", { attempt: second, token, resolution: "RESOLUTION_ADOPT" });
  await assert.rejects(api.call("Ledger/Commit", { attempt: first, token }), /FENCED/);
  await api.call("Ledger/Finish", { attempt: second });
  const car = await api.park(task, "carhire", { intent: { kind: "car" } }, "car");
  await api.settle(task, car.token, "OUTCOME_BARRED", "the desk has no such booking");

  for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
    const page = await open(t, taskHash(task), { colorScheme, viewport: { width: 1200, height: 800 } });
    /** @param {string} text */
    const left = async (text) => (await page.locator(".event", { hasText: text }).first().boundingBox())?.x ?? NaN;
    assert.equal(await left("was refused a commit"), await left("Casa do Rio"));
    assert.ok((await left("Casa do Rio")) < (await left("adopted")));
    assert.ok((await left("adopted")) < (await left("staybook answered EXISTS")));
    assert.equal(await page.locator(".event").count(), (await api.call("Review/GetHistory", { task })).events.length);
    await shoot(page, `timeline-${colorScheme}`);
  }
});

test("a long history is paged both ways, with no event lost or repeated", async (t) => {
  const attempts = await Promise.all(Array.from({ length: 30 }, (_, i) => api.begin("offsite", `traveller-${i}`)));
  for (let i = 0; i < 240; i++) await api.call("Ledger/Decide", { attempt: attempts[i % 30], decision: { key: `k${i}` } });
  const page = await open(t, taskHash("offsite"));
  await shoot(page, "wide");
  /** @param {string} name */
  async function walk(name) {
    const pages = [];
    for (;;) {
      pages.push((await page.locator(".event .text").allTextContents()).filter((text) => text.startsWith("decided")));
      const next = page.getByRole("link", { name }).first();
      if (!(await next.count())) return pages;
      const drawn = await page.locator(".timeline").elementHandle();
      await next.click();
      await drawn?.waitForElementState("hidden");
    }
  }
  const all = Array.from({ length: 240 }, (_, i) => `decided k${i}`);
  assert.deepEqual((await walk("Earlier")).reverse().flat(), all);
  assert.deepEqual((await walk("Later")).flat(), all);
  await page.getByRole("link", { name: "traveller-7/1" }).first().click();
  await sees(page, "Show all steps");
  assert.deepEqual((await walk("Earlier")).flat(), all.filter((_, i) => i % 30 === 7));
});

test("a claim far back in a long history is one click away", async (t) => {
  const busy = await api.begin("retreat", "planner");
  const { token } = await api.park("retreat", "hotels");
  await Promise.all(Array.from({ length: 150 }, (_, i) => api.call("Ledger/Decide", { attempt: busy, decision: { key: `k${i}` } })));
  const page = await open(t, taskHash("retreat", { claim: token }));
  await page.getByRole("link", { name: "Show the events of its step" }).click();
  await page.locator(".event.focus", { hasText: "claimed lodging" }).waitFor();
});

test("the queue is paged and filtered", async (t) => {
  await Promise.all(Array.from({ length: 60 }, (_, i) => api.park(`bulk-${i}`, "coaches")));
  const page = await open(t, "#/providers");
  await page.getByRole("row", { name: /^coaches 60 / }).waitFor();
  await shoot(page, "providers");
  await page.getByRole("link", { name: "coaches" }).click();
  await sees(page, "60 claims waiting");
  const tokens = await page.locator(".token").allTextContents();
  await page.getByRole("link", { name: "Next page" }).click();
  await sees(page, "Longest waiting");
  tokens.push(...(await page.locator(".token").allTextContents()));
  assert.deepEqual([tokens.length, new Set(tokens).size], [60, 60]);
  await page.getByLabel("Waiting for at least").selectOption("a day");
  await page.getByRole("button", { name: "Filter" }).click();
  await sees(page, "No claim matches");
});

test("users' text stays text", async (t) => {
  const markup = `<img src=x onerror=alert(1)><script>alert(2)</script>"'&amp;`;
  const provider = `<b>${markup}`;
  const names = [markup, "../..#/cluster?x=1&name=y%2F+ z", "javascript:alert(3)", "__proto__", "w".repeat(256), "invoice\u202egpj.exe\n\u0007"];
  for (const task of names) await api.park(task, provider, { intent: { kind: markup, subject: markup }, request: bytes(markup.repeat(20)) }, markup);
  const page = await open(t, `#/queue?${new URLSearchParams({ provider })}`);
  await shoot(page, "hostile");
  for (const task of names) {
    const shown = task.replace("\u202e", "\\u{202e}").replace("\u0007", "\\u{7}");
    await page.getByRole("link", { name: shown, exact: true }).click();
    await sees(page, "Open claims");
    assert.equal(await page.locator("h1 bdi").textContent(), shown);
    await page.getByRole("button", { name: "Settle…" }).click();
    await page.locator("dialog").getByRole("button", { name: /^all .* bytes$/ }).click();
    assert.equal(await page.locator("dialog .payload").textContent(), markup.repeat(20));
    await page.getByLabel("It happened").check();
    await page.getByLabel("The tool returns nothing").check();
    await page.getByLabel("Note").fill(markup);
    await page.getByRole("button", { name: "Settle as EXISTS" }).click();
    await sees(page, `by hand (${markup})`);
    assert.equal(await page.locator("main :is(img, script, b)").count(), 0);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "nothing sticks out of the window");
    await page.goBack();
  }
});

test("a closed task says by whom and why", async (t) => {
  await api.park("trip-4", "hotels");
  await api.call("Review/CloseTask", { task: "trip-4", cancel: true, note: "the traveller is ill" });
  const page = await open(t, taskHash("trip-4"), { viewport: { width: 420, height: 800 } });
  await sees(page, "by keyless, cancelling its effects (the traveller is ill).");
  await sees(page, "Still to settle: 1 waiting claim");
  await shoot(page, "narrow");

  await api.call("Review/CloseTask", { task: "trip-5", retentionMs: 1 });
  while (!(await api.call("Review/DescribeTask", { task: "trip-5" })).closure.shrunkAtMs) await page.waitForTimeout(200);
  await sees(await open(t, taskHash("trip-5")), "Only a tombstone is left");
});

test("a mistyped receipt is corrected, unless someone else was first", async (t) => {
  const { token } = await api.park("trip-typo", "inns");
  const finding = { task: "trip-typo", token, outcome: "OUTCOME_EXISTS", manual: true, note: "rang the desk" };
  await api.call("Ledger/Settle", { findings: [{ ...finding, receipt: bytes("HB-9912") }] });
  const [first, second] = [await open(t, taskHash("trip-typo")), await open(t, taskHash("trip-typo"))];
  /** @param {import("./harness.js").Page} page @param {string} receipt */
  async function correct(page, receipt) {
    await page.getByRole("button", { name: "Correct…" }).click();
    await page.getByLabel("Receipt (optional)").fill(receipt);
    await page.getByLabel("Note").fill("a typo");
    await shoot(page, "correct");
    await page.getByRole("button", { name: "Correct", exact: true }).click();
  }
  await correct(first, "HB-9921");
  await sees(first, "is corrected");
  await correct(second, "HB-2199");
  await sees(second, "Not corrected");
  assert.equal((await api.call("Ledger/GetTask", { task: "trip-typo" })).open[0].receipt, bytes("HB-9921"));
});

test("an import, an unread token and a claim that is never repeated are told apart", async (t) => {
  await api.call("Ledger/SetProvider", { name: "bank", needsToken: true });
  await api.call("Review/Import", { task: "trip-new", intent: { kind: "flight" }, provider: "bank", receipt: bytes("F-1"), note: "from the statement" });
  const waited = await api.begin("trip-new", "approve");
  await api.call("Ledger/Mark", { attempt: waited, token: await api.claim(waited, "bank") });
  await api.call("Ledger/Release", { attempt: waited });
  const attempt = await api.begin("trip-new", "pay");
  await api.claim(attempt, "bank");
  await api.call("Ledger/Release", { attempt });
  await api.work("bank", "OUTCOME_UNKNOWN", { stampedInFuture: true });
  const page = await open(t, taskHash("trip-new"));
  await sees(page, "ended with its token unread");
  await sees(page, "no check repeats its call");
  assert.match(await page.locator(".event.info").first().innerText(), /from the statement/);
  await shoot(page, "new-causes");
  await sees(await open(t, "#/queue?provider=bank"), "never repeated");
  await page.getByRole("link", { name: "Providers" }).click();
  assert.match(await page.getByRole("row", { name: /^bank/ }).innerText(), /yes\s+1$/);
});
