// Keys and roles, on a cluster with TLS.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Caller, open, origin, sees, shoot, signIn, taskHash } from "./harness.js";

const root = new Caller();
/** @param {string} name @param {string} role @returns {Promise<string>} */
const newKey = async (name, role, namespace = "travel") => (await root.call("Admin/CreateKey", { name, role, namespace })).secret;
const operator = new Caller(await newKey("on-call", "ROLE_OPERATOR"));
await operator.park("trip-1", "hotels");

test("a key is asked for, and stays in its tab", async (t) => {
  const page = await open(t, taskHash("trip-1"));
  await signIn(page, "ilk_wrong");
  await sees(page, "the API key is unknown");
  await shoot(page, "sign-in");
  await signIn(page, operator.key);
  await sees(page, "Open claims");
  await page.reload();
  await sees(page, "on-call, operator in travel");
  assert.ok(!(JSON.stringify(await page.context().storageState()) + page.url() + (await page.content())).includes(operator.key));

  const other = await page.context().newPage();
  await other.goto(origin);
  await sees(other, "This cluster needs a key");
  await page.getByRole("button", { name: "Sign out" }).click();
  await sees(page, "This cluster needs a key");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("a reader and an agent see no way to settle, and nothing once revoked", async (t) => {
  for (const role of ["reader", "agent"]) {
    const page = await open(t, "");
    await signIn(page, await newKey(role, `ROLE_${role.toUpperCase()}`));
    await sees(page, `This key has the ${role} role`);
    assert.equal(await page.getByRole("button", { name: "Settle" }).count(), 0);
    await page.getByRole("link", { name: "trip-1" }).click();
    await sees(page, "Open claims");
    assert.equal(await page.getByRole("button", { name: "Settle" }).count(), 0);
    await root.call("Admin/RevokeKey", { name: role });
    await page.keyboard.press("r");
    await sees(page, "the API key has been revoked");
    assert.equal(await page.getByText("hotels").count(), 0);
  }
});

test("another namespace sees nothing", async (t) => {
  const page = await open(t, "");
  await signIn(page, await newKey("neighbour", "ROLE_OPERATOR", "billing"));
  await sees(page, "Nothing waits in billing");
  await page.getByRole("link", { name: "Providers" }).click();
  await sees(page, "No provider is set");
  assert.equal(await page.getByText("hotels").count(), 0);
});

test("an operator of * counts, searches and settles in every namespace", async (t) => {
  const { token } = await new Caller(await newKey("payer", "ROLE_OPERATOR", "billing")).park("invoice-1", "cards");
  const page = await open(t, "");
  await signIn(page, root.key);
  await sees(page, "1 IN_DOUBT at hotels");
  assert.equal(await page.getByText("Nothing waits").count(), 0);
  await shoot(page, "all-namespaces");
  await page.getByLabel("Find a task").fill(token);
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "Task invoice-1" }).waitFor();
  assert.equal(await page.getByLabel("Namespace").inputValue(), "billing");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It did not happen").check();
  await page.getByLabel("Note").fill("no such charge");
  await page.getByRole("button", { name: "Settle as BARRED" }).click();
  await sees(page, "became VOID");
  await page.getByRole("link", { name: "Review queue" }).click();
  await sees(page, "No claim of billing waits");
  await page.getByLabel("Find a task").fill("trip");
  await page.keyboard.press("Enter");
  await page.getByRole("row", { name: "trip-1 travel" }).waitFor();
  await page.getByLabel("Namespace").selectOption("travel");
  await sees(page, "Only the namespace travel was searched");
  await page.getByRole("link", { name: "Review queue" }).click();
  await sees(page, "1 claim waiting in travel");
  await page.getByRole("link", { name: "trip-1" }).waitFor();
});

test("an operator settles under the key's name", async (t) => {
  const page = await open(t, "", { colorScheme: "dark" });
  await signIn(page, operator.key);
  await page.getByRole("button", { name: "Settle…" }).waitFor();
  await shoot(page, "queue-dark");
  await page.getByRole("button", { name: "Settle…" }).click();
  await page.getByLabel("It happened").check();
  await page.getByLabel("The tool returns nothing").check();
  await page.getByLabel("Note").fill("the front desk confirms it");
  await shoot(page, "settle-dark");
  await page.getByRole("button", { name: "Settle as EXISTS" }).click();
  await sees(page, "became FOUND");
  assert.equal((await operator.lastEvent("trip-1")).actor, "on-call");
});

test("a page that stays while another namespace's loads acts in its own", async (t) => {
  const [shop, depot] = [new Caller(await newKey("shop", "ROLE_OPERATOR", "shop")), new Caller(await newKey("depot", "ROLE_OPERATOR", "depot"))];
  for (const caller of [shop, depot]) await caller.park("order-7", "vans");
  const page = await open(t, taskHash("order-7", { ns: "shop" }));
  await signIn(page, root.key);
  await sees(page, "Open claims");
  const held = page.waitForRequest("**/whoami");
  await page.route("**/whoami", () => undefined, { times: 1 });
  await page.getByLabel("Namespace").selectOption("depot");
  await held;
  await page.getByRole("button", { name: "Close the task…" }).click();
  await page.getByLabel("Cancel its effects").check();
  await page.getByLabel("Note").fill("the buyer has withdrawn");
  await page.getByRole("button", { name: "Close for good" }).click();
  await sees(page, "is closed");
  const closed = await Promise.all([shop, depot].map(async (caller) => "closure" in (await caller.call("Review/DescribeTask", { task: "order-7" }))));
  assert.deepEqual(closed, [true, false]);
  await sees(page, "order-7 in shop is closed");
});

test("an operator reads the audit log, and a timeline names its keys and withholds payloads", async (t) => {
  const scope = { rights: [{ action: "ACTION_READ", providers: ["<b>cars</b>"] }] };
  const { secret } = await root.call("Admin/CreateKey", { name: "car-desk", role: "ROLE_READER", namespace: "travel", scope });
  const { attempt } = await operator.call("Ledger/Begin", { task: "trip-2", step: "pay", attemptId: "a" });
  await operator.call("Ledger/Finish", { attempt, result: btoa("card 4242") });
  const page = await open(t, "");
  await signIn(page, operator.key);
  await page.getByRole("link", { name: "Audit log" }).click();
  await sees(page, "created with the reader role; it may read:<b>cars</b>");
  assert.equal(await page.getByText("neighbour").count(), 0);
  await shoot(page, "audit");

  const narrow = await open(t, taskHash("trip-2"));
  await signIn(narrow, secret);
  await sees(narrow, "by the key on-call");
  await sees(narrow, "your key may not see the result");
  assert.equal(await narrow.getByText("4242").count(), 0);
  await narrow.getByRole("link", { name: "Audit log" }).click();
  await sees(narrow, "needs the operator role");
});
