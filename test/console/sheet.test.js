// Lists of claims, as people paste them and as spreadsheets save them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open, sees, Caller } from "./harness.js";

const [a, b] = ["7KSH32G7V4TH57TC4R2R", "AAAA32G7V4TH57TC4R2B"];

/** @param {import("./harness.js").Page} page @param {string} text @returns {Promise<any>} */
const read = (page, text) => page.evaluate(async ([path = "", list]) => (await import(path)).readSheet(list).rows, ["/console/sheet.js", text]);

test("every way of saving a table gives the same rows", async (t) => {
  const page = await open(t, "");
  const want = [[a, "EXISTS", 'H,1;"x"', "300", undefined], [b, "CANCELLED", "", "", undefined]];
  const receipt = '"H,1;""x"""';
  for (const text of [
    `token,outcome,receipt,amount\n${a},exists,${receipt},300\n${b},cancelled,,\n`,
    `\ufeffsep=;\r\nMay, all hotels;;;\r\n;;;\r\n Token ;OUTCOME;Receipt;Amount;\r\n${a};Exists;${receipt};300;\r\n;;;;\r\n${b};Canceled;;;`,
    `amount\treceipt\toutcome\ttoken\r300\tH,1;"x"\texists\t${a.toLowerCase()}\u00a0\r\t\tcancelled\t${b}`,
    `"guest","token","outcome","receipt","amount"\n"Ann\nLee", "${a}","exists",${receipt},"300"\n"","${b}","cancelled"`,
  ]) {
    assert.deepEqual((await read(page, text)).map((/** @type {any} */ r) => [r.token, r.outcome, r.receipt, r.amount, r.problem]), want, text);
  }
  assert.deepEqual((await read(page, `${a}, ${b.toLowerCase()}\n\n"${a}"`)).map((/** @type {any} */ r) => r.token), [a, b]);
});

test("what could be misread is refused, with its line", async (t) => {
  const page = await open(t, "");
  for (const [cells, problem] of /** @type {[string, RegExp][]} */ ([
    ["exists,H-1,12.50", /whole number of minor units/],
    ["exists,H-1,1,250", /"250" is in no named column/],
    ["exists,4.82913E+11,1", /rounded/],
    ["exists,8.20982911946155E+017,1", /rounded/],
    ["exists,1.23e11,1", /rounded/],
    ["exists,482913.0,1", /rounded/],
    ["exists,820982911946155000,1", /rounded to 15 digits/],
    ["exists,#N/A,1", /a spreadsheet's error/],
    ["yes,,", /outcome "YES"/],
    [`exists,,\n${a},barred,,`, /Another row/],
  ])) {
    const [row] = await read(page, `token,outcome,receipt,amount\n\n${a},${cells}`);
    assert.match(`${row.line} ${row.problem}`, new RegExp(`^3 .*${problem.source}`));
  }
  await assert.rejects(read(page, `${a},exists`), /Line 1 has "exists", which is no token/);
  await assert.rejects(read(page, `token,note\n${a},"open\n${b},x`), /Line 2 has a cell that begins with a double quote/);
  const sorted = await read(page, `May\n${a},exists\ntoken,outcome\n${b},barred`);
  assert.deepEqual(sorted.map((/** @type {any} */ r) => [r.line, r.token, r.problem]), [[2, a, "It is above the header. Move the header to the top."], [4, b, undefined]]);
  await assert.rejects(read(page, `token,receipt,amount\n${a},1,2\ntoken,amount,receipt\n${b},2,1`), /Line 3 is a second header/);
  await assert.rejects(read(page, "token,amount,Amount\n"), /"amount" twice/);
  await assert.rejects(read(page, `token,note\n${a},caf\ufffd`), /not UTF-8/);
  await assert.rejects(read(page, `${a}\n`.repeat(5001)), /the limit is 5000/);
});

test("a file of Unicode text is read, and its cells stay text", async (t) => {
  const markup = "<img src=x onerror=alert(1)>é";
  const [{ token }] = await Promise.all([new Caller().park("trip-1", "hotels"), new Caller().park("trip-2", "hotels")]);
  const page = await open(t, "");
  await page.getByRole("button", { name: "Settle from a list…" }).click();
  const buffer = Buffer.from(`\ufefftoken\toutcome\treceipt\r\n${token}\texists\t${markup}\r\n${markup}\t\t\r\n`, "utf16le");
  await page.getByLabel("choose a CSV file").setInputFiles({ name: "list.txt", mimeType: "text/plain", buffer });
  await page.waitForFunction(() => document.querySelector("textarea")?.value !== "");
  await page.getByRole("button", { name: "Check the list" }).click();
  await page.getByText("Show each").click();
  await page.getByRole("cell", { name: markup, exact: true }).waitFor();
  await sees(page, "1 claim will be left alone");
  assert.equal(await page.locator("dialog img").count(), 0);
});
