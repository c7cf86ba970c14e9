// Several people and several keys at one console, and what each is told.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, money, open, search, sees, shoot, signIn, taskHash } from "./harness.js";

/** @typedef {import("./harness.js").Page} Page */

const root = new Caller();
/** @param {string} name @param {string} namespace */
const operator = async (name, namespace) => new Caller((await root.call("Admin/CreateKey", { name, namespace, role: "ROLE_OPERATOR" })).secret);

/** @param {import("node:test").TestContext} t @param {Caller} caller */
async function openAs(t, caller, hash = "") {
  const page = await open(t, hash);
  await signIn(page, caller.key);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  return page;
}

/** @param {Page} page @param {string} name */
const press = (page, name) => page.getByRole("button", { name }).first().click();

test("a revoked key leaves nothing on the screen for the next", async (t) => {
  const [travel, retail] = [await operator("travel", "travel"), await operator("retail", "retail")];
  const [{ token }] = [await travel.park("trip-okafor", "hotels"), await travel.park("trip-2", "hotels")];
  const page = await openAs(t, travel);
  await press(page, "Settle from a list…");
  await page.getByLabel("Paste the list").fill(`token,outcome\n${token},kept\n${(await travel.park("trip-3", "hotels")).token},barred`);
  await press(page, "Check the list");
  await page.getByLabel("Note").fill("the hotel's report");
  await press(page, "Settle 1 claim");
  await sees(page.locator("#notices"), "trip-okafor");
  await page.getByLabel(`Select ${token}`).check(); // The page then keeps still.
  await root.call("Admin/RevokeKey", { name: "travel" });
  await sees(page, "the API key has been revoked");
  await sees(page, "This cluster needs a key");
  await signIn(page, retail.key);
  await sees(page, "Nothing waits in retail");
  assert.doesNotMatch(await page.content(), new RegExp(`okafor|${token}`));
});

test("an address that one key has led to does not hold up the next", async (t) => {
  const [cars, boats] = [await operator("cars", "cars"), await operator("boats", "boats")];
  const { token } = await cars.park("hire-1", "garage");
  const page = await openAs(t, cars);
  await search(page, token);
  await sees(page, "Open claims");
  await press(page, "Sign out");
  await signIn(page, boats.key);
  await sees(page, "Nothing waits in boats");

  await page.goto(page.url() + taskHash("hire-1", { ns: "cars" }));
  await page.getByRole("link", { name: "Go to this key's own namespace" }).click();
  await sees(page, "Nothing waits in boats");
});

test("the second person to close a task is told so", async (t) => {
  const [ann, bob] = [await operator("ann", "closing"), await operator("bob", "closing")];
  await ann.park("trip-1", "hotels");
  const pages = [await openAs(t, ann, taskHash("trip-1")), await openAs(t, bob, taskHash("trip-1"))];
  for (const [i, page] of pages.entries()) {
    await press(page, "Close the task…");
    await page.getByLabel("Keep its effects").check();
    await page.getByLabel("Note").fill(`ticket ${i}`);
  }
  for (const [i, page] of pages.entries()) {
    await press(page, "Close for good");
    await sees(page.locator("#notices"), i === 0 ? "trip-1 is closed" : "Someone else closed it first. Your note was not recorded: “ticket 1”");
    await sees(page.locator("main"), "by ann, keeping its effects (ticket 0)");
    await shoot(page, `closer-${i}`);
  }
});

test("many claims: the filter as it is typed, ticks on two pages, and a count by age", async (t) => {
  const api = await operator("many", "many");
  for (const i of [1, 2, 3]) await api.park(`ferry-${i}`, "ferry");
  await Promise.all(Array.from({ length: 52 }, (_, i) => api.park(`stay-${i}`, "inns")));
  const page = await openAs(t, api);
  await page.getByLabel("Provider").fill("ferry");
  await press(page, "Settle all that match…");
  await sees(page, "Settle 3 claims by hand");
  await sees(page, "The filter: the provider “ferry”, any state.");
  await press(page, "Cancel");

  for (const row of [0, 1]) await page.locator(".tick").nth(row).check();
  await page.getByRole("link", { name: "Next page" }).click();
  await sees(page, "2 ticked, 2 of them not on this page");
  await page.locator(".tick").first().check();
  await sees(page, "3 ticked, 2 of them not on this page");
  await shoot(page, "ticks");
  await press(page, "Settle the ticked…");
  await page.getByLabel("It did not happen").check();
  await page.getByLabel("Note").fill("none is in the books");
  await press(page, "Settle 3 claims");
  await sees(page, "52 claims waiting in many");
  assert.equal(await page.locator(".ticks").innerText(), "");

  await page.getByLabel("Waiting for at least").selectOption("a day");
  await press(page, "Filter");
  await sees(page, "0 claims waiting for at least 1 d");
});

test("a note that the ledger would refuse is not sent, and a refusal is not called safe to repeat", async (t) => {
  const api = await operator("notes", "notes");
  await api.call("Ledger/SetProvider", { name: "hotels" });
  await api.claim(await api.begin("trip-1", "hotel"), "hotels");
  const page = await openAs(t, api, taskHash("trip-1"));
  await press(page, "Fence…");
  const note = page.getByLabel("Note");
  for (const [text, advice] of [["  ", "Write a note for the history."], ["é".repeat(2500), "The note has 5,000 bytes. Shorten it to 4,096."]]) {
    await note.fill(text ?? "");
    assert.equal(await note.evaluate((/** @type {any} */ box) => box.validationMessage), advice);
  }
  await note.fill("it hangs");
  await page.route("**/FenceAttempt", (route) => route.continue({ postData: { ...route.request().postDataJSON(), note: "" } }));
  await page.locator("dialog").getByRole("button", { name: "Fence" }).click();
  await sees(page, /The ledger refused this: .*note/);
});

test("a task's page says why its claim waits, which room went, and what each call of a charge was", async (t) => {
  const api = await operator("support", "support");
  const task = "Zürich-8841";
  await api.park("another", "ferry");
  for (const name of ["hotels", "cards"]) await api.call("Ledger/SetProvider", { name });
  const attempt = await api.begin(task, "all");
  /** @param {string} provider @param {string} receipt @param {object} claim */
  async function make(provider, receipt, claim) {
    const token = await api.claim(attempt, provider, { request: bytes(receipt), ...claim });
    await api.call("Ledger/Commit", { attempt, token, receipt: bytes(receipt) });
    return token;
  }
  const old = await make("hotels", "H-old", { amount: 300 });
  const swapped = await make("hotels", "H-new", { amount: 300, follows: { token: old, how: "SUCCESSION_SWAP" } });
  await api.work("hotels", "OUTCOME_CANCELLED");
  const of = await make("cards", "ch_1", { intent: { kind: "payment" }, ...money("CHARGE", 300) });
  await make("cards", "ch_2", { intent: { kind: "payment" }, ...money("ADD", 50, { of, key: "breakfast" }) });
  await api.call("Ledger/Finish", { attempt });
  await api.park(task, "ferry", { intent: { kind: "crossing" } }, "ferry");

  const page = await openAs(t, api);
  await search(page, "8841 zurich");
  await page.getByRole("link", { name: task }).click();
  await sees(page.locator(".cancelled"), "H-old");
  assert.match(await page.locator(".cancelled tbody").innerText(), new RegExp(`\\d\\d:\\d\\d UTC\\s+Replaced by ${swapped}`));
  assert.match(await page.locator(".standing").innerText(), /ch_1[^]*ch_2/);
  await sees(page.locator("tr", { hasText: "crossing" }), /no worker/i);
  await shoot(page, "swapped");
});

test("an operator of * is told which namespace was searched, and takes the search to another", async (t) => {
  const inns = await operator("inns", "inns");
  await inns.park("stay-1", "hotels", { intent: { kind: "lodging", subject: "Adeyemi" } });
  await inns.untilFound("adeyemi");
  const page = await openAs(t, root);
  await search(page, "adeyemi");
  await sees(page, "Only the namespace default was searched");
  await page.getByLabel("Namespace").selectOption("inns");
  await page.getByRole("link", { name: "stay-1" }).waitFor();
});

test("an operator of * is told which namespace was added up", async (t) => {
  const page = await openAs(t, root, "#/spending");
  await sees(page, "Only the namespace default is added up");
  await sees(page, "None is on record for the period in the namespace default");
  await shoot(page, "one-namespace");
});
