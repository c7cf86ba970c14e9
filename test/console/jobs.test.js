// The jobs of support and on-call, from start to end. With SCREENSHOTS, each is also shown on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, cluster, open, rowsOf, search, sees, shoot, taskHash } from "./harness.js";

const api = new Caller();
const phone = { viewport: { width: 375, height: 700 }, isMobile: true, hasTouch: true };

/** @param {import("./harness.js").Page} page */
async function assertFitsAPhone(page) {
  const outside = await page.locator(":is(header, main, dialog) :is(button, td, select, .event)").evaluateAll(
    (all, width) => all.filter((e) => e.getBoundingClientRect().right > width).map((e) => e.textContent), phone.viewport.width);
  assert.deepEqual(outside, []);
}

/** @param {number} claims @param {string} provider */
async function parkMany(claims, provider) {
  const tokens = [];
  for (let from = 0; from < claims; from += 25) {
    const tasks = Array.from({ length: Math.min(25, claims - from) }, (_, i) => `${provider}-${from + i}`);
    tokens.push(...(await Promise.all(tasks.map(async (task) => (await api.park(task, provider, { amount: 100 })).token))));
  }
  return tokens;
}

test("a trip is found from a token and from part of its name, and its totals are the providers'", async (t) => {
  const task = "trip-2030-Okafor-lisbon";
  await api.call("Ledger/SetTask", { task, budgets: { euro: 200000, yen: 90000 }, currencies: { euro: "eur", yen: "jpy" } });
  const attempt = await api.begin(task, "all");
  /** What each provider has charged and not given back. @type {Record<string, number>} */
  const books = {};
  /** @param {string} provider @param {object} claim @param {number} charged @param {boolean} [pending] */
  async function buy(provider, claim, charged, pending) {
    await api.call("Ledger/SetProvider", { name: provider });
    const token = await api.claim(attempt, provider, { budget: "euro", amount: 1000, ...claim });
    await api.call("Ledger/Commit", { attempt, token, receipt: bytes(`${provider}-77`), amount: charged, pending });
    books[provider] = pending ? 0 : charged;
    return token;
  }
  const stay = { intent: { kind: "lodging", span: { from: 22037, to: 22040 } } };
  const ritz = await buy("ritz", stay, 45000);
  await buy("cards", { intent: { kind: "payment" }, terms: { purpose: "PURPOSE_CHARGE" }, needs: [{ token: ritz }] }, 45000);
  await assert.rejects(api.call("Ledger/Resolve", { attempt, token: ritz, resolution: "RESOLUTION_CANCEL" }), /UNRESOLVED/);
  await api.work("ritz", "OUTCOME_CANCELLED", { amount: (books.ritz = 2500) });
  const avenida = await buy("avenida", stay, 33900);
  await buy("ryokan", { budget: "yen", intent: { kind: "lodging", span: { from: 22050, to: 22052 } } }, 60000);
  await buy("bank", { intent: { kind: "insurance" }, needs: [] }, 1200, true);
  await api.park("trip-2030-Okoro-paris", "inns");

  const page = await open(t, "");
  await search(page, ` ${avenida.toLowerCase()} `);
  await page.getByRole("heading", { name: `Task ${task}` }).waitFor();
  await search(page, "2030-ok");
  await sees(page, "2 tasks with 2030-ok in the name");
  await shoot(page, "search");
  await page.getByRole("link", { name: task }).click();
  await sees(page, "What stands: 4 effects");
  /** @param {string[]} providers */
  const charged = (...providers) => providers.reduce((sum, provider) => sum + (books[provider] ?? NaN), 0).toLocaleString("en");
  assert.deepEqual(await rowsOf(page, "sums"), [
    "insurance eur euro 1,200 0 0 0 1,200 0",
    `lodging eur euro ${charged("ritz", "avenida")} 0 0 2,500 0 0`,
    `payment eur euro ${charged("cards")} 0 0 0 0 0`,
    `lodging jpy yen ${charged("ryokan")} 0 0 0 0 0`,
  ]);
  await sees(page, `${charged("ritz", "avenida", "cards", "bank")} of 200,000 eur spent, 1,200 pending`);
  await sees(page, "Has lost lodging from 2030-05-03 to 2030-05-06 at ritz");
  await sees(page.locator(".standing"), "avenida-77");
  assert.match((await rowsOf(page, "cancelled")).join(), new RegExp(`^lodging from 2030-05-03 to 2030-05-06 ${ritz} COMPENSATED ritz 45,000 eur 2,500 ritz-77 [-\\d :]+UTC$`));
  await shoot(page, "trip");

  const small = await open(t, taskHash(task), phone);
  await assertFitsAPhone(small);
  await shoot(small, "trip-phone");
  await small.getByRole("button", { name: "Close the task…" }).click();
  await small.getByLabel("Keep its effects").check();
  await small.getByLabel("Note").fill("the trip is over");
  await small.getByRole("button", { name: "Close for good" }).click();
  await sees(small, "by keyless, keeping its effects (the trip is over)");
});

test("a long search shows what it has, and goes on", async (t) => {
  const page = await open(t, "");
  const name = (/** @type {string} */ task) => ({ namespace: "default", name: task });
  const firstIsShown = () => sees(page, "1 task with old in the name, in the 40% that have been searched. Searching…");
  await page.route("**/*Review/ListTasks", async (route) => {
    if (route.request().postDataJSON().cursor === "") return route.fulfill({ json: { tasks: [name("old-b")], nextCursor: "more", searchedPercent: 40 } });
    await firstIsShown();
    return route.fulfill({ json: { tasks: [name("old-a")], unreached: [7], searchedPercent: 100 } });
  });
  await search(page, "old");
  await sees(page, "2 tasks with old in the name.");
  await sees(page, "1 partition could not answer, and tasks there are missing");
});

test("500 waiting claims are cleared", async (t) => {
  const tokens = await parkMany(500, "hotels");
  const began = performance.now();
  const page = await open(t, "#/queue?provider=hotels");
  await sees(page, "500 IN_DOUBT at hotels");
  await shoot(page, "backlog");

  // The hotel's list of the 150 that it has, as a spreadsheet saves it in much of Europe.
  const rows = tokens.slice(0, 150).map((token, i) => `Guest ${i};${token};Exists;${482000 + i};${100 + i}`);
  const saved = `\ufeffBookings in May;;;;\r\n;;;;\r\nGuest;Token;Outcome;Receipt;Amount\r\n${rows.join("\r\n")}\r\n;Total;;;26175\r\n`;
  await page.getByRole("button", { name: "Settle from a list…" }).click();
  await page.getByLabel("choose a CSV file").setInputFiles({ name: "may.csv", mimeType: "text/csv", buffer: Buffer.from(saved) });
  await page.waitForFunction(() => document.querySelector("textarea")?.value !== "");
  await page.getByRole("button", { name: "Check the list" }).click();
  await sees(page, "These columns were not read: guest.");
  await sees(page, "Line 154: TOTAL");
  await page.getByLabel("What do the tools return?").selectOption("text");
  await page.getByLabel("Note").fill("the hotel's list");
  await shoot(page, "bulk-list");
  await page.getByRole("button", { name: "Settle 150 claims" }).click();
  await page.getByText("Settled 150 claims. Now FOUND: 150.").waitFor({ timeout: 120_000 });
  await shoot(page, "bulk-done");

  for (const [backlog, choice, claims] of [["350 IN_DOUBT", "It did not happen", 350], ["150 FOUND", "Keep it", 150]]) {
    await page.getByRole("link", { name: `${backlog} at hotels` }).click();
    await sees(page, `${claims} claims waiting`);
    await page.getByRole("button", { name: "Settle all that match…" }).click();
    await page.getByLabel(String(choice)).check();
    await page.getByLabel("Note").fill("by the hotel's list");
    await shoot(page, `bulk-${claims}`);
    await page.getByRole("button", { name: `Settle ${claims} claims` }).click();
    await page.locator(".notice.good", { hasText: `Settled ${claims} claims.` }).waitFor({ timeout: 120_000 });
  }
  t.diagnostic(`cleared in ${Math.round(performance.now() - began)} ms`);
  assert.deepEqual(await api.call("Review/ListWaiting", { provider: "hotels" }), {});
  const { claim } = await api.call("Review/FindClaim", { token: tokens[7] });
  assert.deepEqual([claim.state, claim.receipt, claim.amount], ["CLAIM_STATE_COMMITTED", bytes('"482007"'), "107"]);
});

test("ticked claims are settled on a phone, less the one that a colleague got to first", async (t) => {
  const [first = "", second = "", third = ""] = await parkMany(3, "ferries");
  const page = await open(t, "#/queue?provider=ferries", phone);
  for (const token of [first, second]) await page.getByLabel(`Select ${token}`).check();
  await assertFitsAPhone(page);
  await shoot(page, "queue-phone");
  await page.getByRole("button", { name: "Settle the ticked…" }).click();
  await page.getByLabel("It did not happen").check();
  await page.getByLabel("Note").fill("not in their system");
  await assertFitsAPhone(page);
  await shoot(page, "bulk-phone");
  await api.settle("ferries-1", second, "OUTCOME_EXISTS", "a colleague was quicker");
  await page.getByRole("button", { name: "Settle 2 claims" }).click();
  await sees(page, "Settled 1 claim. Now VOID: 1. Not settled: 1.");
  await sees(page, "Someone else settled or moved it first. It is FOUND.");
  assert.equal((await api.call("Review/FindClaim", { token: third })).claim.state, "CLAIM_STATE_IN_DOUBT");
});

test("dead nodes and stale data show while a page keeps still", async (t) => {
  await parkMany(2, "trams");
  const page = await open(t, "#/queue?provider=trams");
  await page.locator(".tick").first().check();
  await page.getByRole("button", { name: "Settle the ticked…" }).click();
  const began = performance.now();
  for (const pid of cluster.pids.slice(1)) process.kill(pid, "SIGKILL");
  await sees(page, /Nodes down: n1, n2\. Partitions that cannot serve: 12/);
  t.diagnostic(`shown after ${Math.round(performance.now() - began)} ms`);
  await sees(page, "This page is stale");
  await shoot(page, "dead-nodes");
  assert.equal(await page.locator("dialog[open], .tick:checked").count(), 2);
});
