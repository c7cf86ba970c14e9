// Finding claims, and adding up what was spent.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, Caller, download, open, rowsOf, search, sees, shoot } from "./harness.js";

const api = new Caller();
await api.call("Review/SetIndex", { on: true });

/** @param {string} task @param {string} provider @param {string} subject @param {number} amount */
async function book(task, provider, subject, amount) {
  await api.call("Ledger/SetProvider", { name: provider });
  const attempt = await api.begin(task, "book");
  const token = await api.claim(attempt, provider, { intent: { kind: "lodging", subject }, amount, terms: { purpose: "PURPOSE_BOOK", currency: "eur" } });
  await api.call("Ledger/Commit", { attempt, token, receipt: bytes(`{"confirmation": "HX-${amount}"}`), finish: true });
  return token;
}
await book("trip-1", "hotels", "Zoë O'Neil", 44719);
await book('=cmd("a,b")', "hotels", "<b>Zoë</b> Park", 10000);
await book("trip-3", "flights", "Bo Park", 30000);
for (const text of ["44719", "10000", "30000"]) await api.untilFound(text);

test("a booking is found by its confirmation number and by a name", async (t) => {
  const page = await open(t, "");
  await search(page, "hx-44719");
  await sees(page, "1 claim with hx-44719 in the subject, key or receipt");
  assert.equal(await page.getByText("Nothing was found").count(), 0);
  await page.getByRole("link", { name: "trip-1" }).click();
  await page.getByRole("heading", { name: "Task trip-1" }).waitFor();
  await search(page, "zoe");
  await sees(page, "2 claims with zoe");
  await shoot(page, "found");
  assert.match(await download(page, "Download as CSV"), /,trip-1,\w+,hotels,lodging,zoë o'neil,COMMITTED,book,44719,eur,\n/i);
  await search(page, "PO-44719");
  await sees(page, "Nothing was found");
});

test("finance downloads the last hour's spending at one provider", async (t) => {
  const page = await open(t, "");
  await page.getByRole("link", { name: "Spending" }).click();
  await sees(page, "Amounts are in minor units");
  assert.deepEqual(await rowsOf(page, "spending"), ["flights lodging eur 30,000 0 0 0 1 0", "hotels lodging eur 54,719 0 0 0 2 0"]);
  await shoot(page, "spending");
  await page.getByLabel("Provider").fill("hotels");
  await page.keyboard.press("Enter");
  await page.getByText("flights").waitFor({ state: "detached" });
  assert.equal((await download(page, "Download the totals")).replaceAll(/[^,]+Z/g, "TIME"),
    "\ufeffprovider,currency,paid,held,refunded,entries,duplicates_prevented,kind,from,to,read_at,erased_tasks_left_out,unsettled_calls,pending,namespace\nhotels,eur,54719,0,0,2,0,lodging,TIME,TIME,TIME,0,0,0,default\n");
  const entries = (await download(page, "Download the entries")).trimEnd().split("\n");
  assert.equal(entries.length, 3);
  assert.match(entries[2], /Z,"'=cmd\(""a,b""\)",\w+,hotels,lodging,book,eur,10000,0,0,/);
});

test("no total is shown while a partition is silent", async (t) => {
  const page = await open(t, "");
  await page.route("**/*Review/ListSpending", (route) => route.fulfill({ json: { totals: [{ provider: "hotels", paid: "1" }], nextCursor: "more", unreached: [7] } }));
  await page.getByRole("link", { name: "Spending" }).click();
  await sees(page, "No total is shown. These partitions do not answer: 7.");
});

test("a webhook's refund is found by its id, and shown with its own amount", async (t) => {
  const token = await book("trip-4", "bank", "Cy Young", 300);
  await api.call("Ledger/Report", { token, outcome: "REPORT_CONFIRMED", amount: 80, terms: { purpose: "PURPOSE_REFUND", key: "re_17" } });
  await api.untilFound("re_17");
  const page = await open(t, "");
  await search(page, "re_17");
  await sees(page, "refund of 80 eur (re_17)");
  assert.match(await download(page, "Download as CSV"), /,COMMITTED,refund,80,eur,re_17\n/i);
});

test("a receipt is found however its reference is grouped", async (t) => {
  await api.call("Ledger/SetProvider", { name: "desk" });
  const typedFor = { "123-456-789": "123-456-789", "AB-12-CD": "ab12cd", "WXYZ": "WXYZ", "4821 7733 09": "4821773309" };
  for (const receipt of Object.keys(typedFor)) {
    const attempt = await api.begin(`desk-${receipt.length}`, receipt);
    await api.call("Ledger/Commit", { attempt, token: await api.claim(attempt, "desk", { intent: { kind: "ticket", subject: "walk-in" } }), receipt: bytes(receipt), finish: true });
  }
  const page = await open(t, "");
  for (const typed of Object.values(typedFor)) {
    await api.untilFound(typed);
    await search(page, typed);
    await sees(page, `1 claim with ${typed} in the subject, key or receipt`);
  }
});
