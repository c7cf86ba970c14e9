// What the browser tests share: the cluster that browser_test.go started, ways to fill it, and pages.
// CHROMIUM names the browser if it is not on PATH. With SCREENSHOTS, pictures go to that folder.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { after } from "node:test";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

/** @type {{addrs: string[], pids: number[], key: string}} */
export const cluster = JSON.parse(process.env.CLUSTER ?? "");
export const origin = `${cluster.key ? "https" : "http"}://${cluster.addrs[0]}`;

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
after(() => browser.close());

/**
 * Opens an address in a fresh profile. The test fails if the page throws, breaks its
 * Content-Security-Policy, opens an alert or asks another origin for anything.
 * @param {import("node:test").TestContext} t @param {string} hash
 * @param {import("playwright-core").BrowserContextOptions} [options]
 */
export async function open(t, hash, options) {
  const context = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width: 1280, height: 800 }, ...options });
  const page = await context.newPage();
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(dialog.message()));
  page.on("console", (m) => m.type() === "error" && !m.text().startsWith("Failed to load resource") && faults.push(m.text()));
  page.on("request", (request) => request.url().startsWith(origin) || faults.push(request.url()));
  t.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(`${origin}/${hash}`);
  await page.locator("main[aria-busy=false]").waitFor();
  return page;
}

/** Waits until the page shows a text. @param {Page | import("playwright-core").Locator} page @param {string | RegExp} text */
export const sees = (page, text) => page.getByText(text).first().waitFor();

/** @param {Page} page @param {string} key */
export async function signIn(page, key) {
  await page.getByLabel("API key").fill(key);
  await page.keyboard.press("Enter");
}

/** @param {Page} page @param {string} text */
export async function search(page, text) {
  await page.getByLabel("Find a task").fill(text);
  await page.keyboard.press("Enter");
}

/** @param {Page} page @param {string} section */
export const rowsOf = async (page, section) => (await page.locator(`.${section} tbody tr`).allInnerTexts()).map((row) => row.replace(/\s+/g, " ").trim());

/** @param {Page} page @param {string} name */
export async function download(page, name) {
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name }).click()]);
  return readFile(await file.path(), "utf8");
}

/** @param {Page} page @param {string} title */
export async function shoot(page, title) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${title}.png`, fullPage: true });
}

/** @param {string} task @param {Record<string, string>} [more] */
export const taskHash = (task, more) => `#/task?${new URLSearchParams({ name: task, ...more })}`;

/** @param {string} text */
export const bytes = (text) => Buffer.from(text).toString("base64");

/** A claim's stated money. @param {string} purpose @param {number} amount @param {object} [terms] */
export const money = (purpose, amount, terms) => ({ amount, terms: { purpose: `PURPOSE_${purpose}`, currency: "eur", ...terms } });

/** @typedef {{task: string, step: string, epoch: string}} Attempt */

/** Calls the API as an agent or a worker would. */
export class Caller {
  constructor(key = cluster.key) {
    this.key = key;
  }

  /**
   * As an SDK does, it sends a request again after a change of leader. A Release that had landed is then FENCED.
   * @param {string} method @param {object} body @returns {Promise<any>}
   */
  async call(method, body) {
    const headers = { "Content-Type": "application/json", Authorization: `Bearer ${this.key}` };
    for (let tries = 1; ; tries++) {
      const response = await fetch(`${origin}/intentledger.v1.${method}`, { method: "POST", headers, body: JSON.stringify(body) });
      if (response.ok) return response.json();
      const refusal = await response.text();
      if (tries > 1 && method === "Ledger/Release" && refusal.includes("FENCED")) return {};
      if (response.status !== 503 || tries === 10) throw new Error(`${method}: ${refusal}`);
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  }

  /** @param {string} method @param {object} body @param {(answer: any) => unknown} isDone */
  async until(method, body, isDone) {
    while (!isDone(await this.call(method, body))) await new Promise((resolve) => setTimeout(resolve, 200));
  }

  /** The stores are about 10 s behind. @param {string} text */
  untilFound(text) {
    return this.until("Review/SearchClaims", { text }, ({ claims }) => claims);
  }

  /** @param {string} task @param {string} step @param {object} [more] @returns {Promise<Attempt>} */
  async begin(task, step, more) {
    return (await this.call("Ledger/Begin", { task, step, attemptId: randomUUID(), leaseMs: 600_000, ...more })).attempt;
  }

  /** @param {Attempt} attempt @param {string} provider @param {object} [more] @returns {Promise<string>} */
  async claim(attempt, provider, more) {
    const intent = { kind: "lodging", span: { from: 3, to: 6 } };
    return (await this.call("Ledger/Claim", { attempt, provider, claimId: randomUUID(), intent, ...more })).claim.token;
  }

  /** Leaves a claim in doubt, at a provider that has no worker. @param {string} task @param {string} provider @param {object} [more] */
  async park(task, provider, more, step = "hotel") {
    await this.call("Ledger/SetProvider", { name: provider });
    const attempt = await this.begin(task, step);
    const token = await this.claim(attempt, provider, more);
    await this.call("Ledger/Release", { attempt });
    return { attempt, token };
  }

  /** Answers a provider's next chore. @param {string} provider @param {string} outcome @param {object} [more] */
  async work(provider, outcome, more) {
    const [{ id, claim }] = (await this.call("Ledger/PollChores", { provider, waitMs: 30_000 })).chores;
    await this.call("Ledger/Settle", { findings: [{ task: claim.task, token: claim.token, choreId: id, outcome, ...more }] });
  }

  /** @param {string} task @param {string} token @param {string} outcome @param {string} note */
  settle(task, token, outcome, note) {
    return this.call("Ledger/Settle", { findings: [{ task, token, outcome, note, manual: true }] });
  }

  /** @param {string} task */
  async lastEvent(task) {
    return (await this.call("Review/GetHistory", { task, newestFirst: true })).events[0];
  }
}
