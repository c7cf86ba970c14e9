// Times search and spending in the console. The step "search" of bench/old-store/run.sh runs it.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Caller, open, search, sees } from "./harness.js";

const tasks = Number(process.env.TASKS);
// These follow the driver's -findable.
const reference = (/** @type {number} */ n) => `HX-${10_000_000 + n}`;
const traveller = (/** @type {number} */ n) => `First${n % 997} Family${n % 200_003}`;
const amount = (/** @type {number} */ n) => 100 + (n % 907);
const anyTask = () => Math.floor(Math.random() * tasks);

/** @param {() => Promise<unknown>} work */
async function msOf(work) {
  const began = performance.now();
  await work();
  return Math.round(performance.now() - began);
}

/** It looks in each frame, since a locator's wait backs off to 500 ms. @param {import("playwright-core").Page} page @param {string} text */
async function findOne(page, text) {
  await search(page, text);
  await page.waitForFunction((shown) => document.body.innerText.includes(shown), `1 claim with ${text}`);
}

for (const textOf of [reference, traveller]) {
  test(`by ${textOf.name}`, async (t) => {
    const page = await open(t, "");
    const ms = [];
    for (const text of Array.from({ length: 11 }, () => textOf(anyTask()))) {
      ms.push(await msOf(() => findOne(page, text)));
    }
    ms.sort((a, b) => a - b);
    t.diagnostic(`median ${ms[5]} ms, worst ${ms[10]} ms`);
  });
}

test("the spending at the provider of every hundredth task", async (t) => {
  const page = await open(t, `#/spending?provider=q&from=${new Date(Number(process.env.FROM_MS)).toISOString().slice(0, -1)}`);
  page.setDefaultTimeout(600_000);
  const books = Array.from({ length: Math.ceil(tasks / 100) }, (_, i) => amount(100 * i));
  for (const [name, rows] of Object.entries({ "Download the totals": 1, "Download the entries": books.length })) {
    const download = page.waitForEvent("download");
    t.diagnostic(`${name}: ${await msOf(() => page.getByRole("button", { name }).click().then(() => download))} ms`);
    const [header, ...lines] = (await readFile(await (await download).path(), "utf8")).trimEnd().split("\n").map((line) => line.split(","));
    assert.equal(lines.length, rows);
    assert.equal(lines.reduce((sum, line) => sum + Number(line[header.indexOf("paid")]), 0), books.reduce((a, b) => a + b));
  }
});

test("an erased task is not found", async (t) => {
  const [page, api, n] = [await open(t, ""), new Caller(), anyTask()];
  await findOne(page, reference(n));
  const task = await page.getByRole("link", { name: /^trip-/ }).innerText();
  await api.call("Review/CloseTask", { task, retentionMs: 1 });
  while (!(await api.call("Review/DescribeTask", { task })).closure.shrunkAtMs) await page.waitForTimeout(200);
  for (const text of [reference(n), traveller(n)]) {
    const fresh = await open(t, "");
    await search(fresh, text);
    await sees(fresh, "Nothing was found");
  }
});
