// The cluster's page, and every page while nodes fail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Caller, cluster, open, sees, shoot, taskHash } from "./harness.js";

/** A made-up Status of 300 nodes. n17 is down, n30 drains, and partition 7 cannot serve. */
function largeStatus() {
  const nodes = Array.from({ length: 300 }, (_, i) => ({
    member: { id: `${i + 1}`, name: `n${i + 1}`, rack: `rack-${i % 6}`, addr: `node${i + 1}:7400`, draining: i === 29 },
    up: i !== 16,
    version: i < 10 ? "1.1.0" : "1.0.0",
  }));
  const [directory, ...partitions] = Array.from({ length: 1201 }, (_, partition) => {
    const ids = [0, 1, 2].map((i) => `${((partition + i) % 300) + 1}`);
    const leader = partition === 7 ? undefined : ids.find((id) => id !== "17");
    const replicas = ids.map((node) => (leader ? { node, role: node === "17" ? "unreachable" : node === leader ? "leader" : "follower" }
      : { node, role: "waiting", waitsFor: "word from n17, in case its disk is old or empty" }));
    return { partition, leader, replicas, serving: partition !== 7, movingTo: ids.includes("30") ? ids.map((id) => (id === "30" ? "36" : id)) : undefined };
  });
  return { cluster: "c", nodes, directory, partitions };
}

test("racks, nodes and partitions are shown, with a link for each", async (t) => {
  const page = await open(t, "#/cluster");
  await sees(page, "12 of 12");
  await sees(page, /Version .+ on 3\. The cluster is at level \d/);
  assert.equal(await page.locator(".racks section").count(), 3);
  await page.getByRole("link", { name: "Partition 5:" }).click();
  await page.getByRole("cell", { name: "leader", exact: true }).waitFor();
  await shoot(page, "cluster");
  await page.locator(".nodes a").first().click();
  await page.getByRole("heading", { name: /^Node / }).waitFor();
  assert.equal(await page.locator("tbody").first().locator("tr").count(), 13);
  // A new cluster may still be evening out its leaders.
  await page.getByRole("heading", { name: "Needs attention" }).waitFor({ state: "detached" });
});

test("in a large cluster the worst comes first", async (t) => {
  const page = await open(t, "");
  await page.route("**/*Admin/Status", (route) => route.fulfill({ json: largeStatus() }));
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, "1,199 of 1,200");
  assert.match(await page.locator("tbody tr").first().innerText(), /^7\s+cannot serve.*n8 waits for word from n17/s);
  await sees(page, "different versions: 1.1.0 on 10, 1.0.0 on 289");
  await shoot(page, "large");
  await page.getByLabel("Partition", { exact: true }).fill("29");
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "Partition 29 moving Moving to n36, n31, n32" }).waitFor();
});

test("each site shows its racks and how much it leads", async (t) => {
  const page = await open(t, "");
  const status = { ...largeStatus(), leadingSites: ["paris", "oslo"] };
  status.nodes.forEach((n, i) => Object.assign(n.member, { site: i % 2 ? "paris" : "oslo" }));
  await page.route("**/*Admin/Status", (route) => route.fulfill({ json: status }));
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, "The sites that lead, in order: paris, oslo");
  await page.getByRole("heading", { name: /^Site paris leads \d+ of 1,200 partitions/ }).waitFor();
  assert.equal(await page.locator(".racks").count(), 2);
});

test("a page in use is refreshed all the same, and stays as its user left it", async (t) => {
  const page = await open(t, "");
  const status = largeStatus();
  await page.route("**/*Admin/Status", (route) => route.fulfill({ json: status }));
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.getByLabel("Partition", { exact: true }).fill("29");
  await page.locator("summary").click();
  Object.assign(status.partitions[99] ?? {}, { serving: false });
  Object.assign(status.partitions[100] ?? {}, { hold: "HOLD_STATE_HELD" });
  await sees(page, "1,197 of 1,200");
  await sees(page, "No claim is granted in 1 partition");
  assert.equal(await page.locator("details[open] > summary:focus").count(), 1);
  assert.equal(await page.getByLabel("Partition", { exact: true }).inputValue(), "29");
  await shoot(page, "in-use");
  await page.getByRole("link", { name: "Review queue" }).click();
  await page.getByRole("heading", { name: "Review queue" }).waitFor();
  await sees(page, "The ledger is held");
});

test("a provider that is down is named on the queue, among the providers and on a task's page", async (t) => {
  const api = new Caller();
  await api.call("Ledger/SetProvider", { name: "air" });
  const attempt = await api.begin("grounded", "fly");
  const tokens = [];
  for (let seat = 0; seat < 140; seat++) tokens.push(await api.claim(attempt, "air", { intent: { kind: "seat", subject: `${seat}` } }));
  const pages = await Promise.all(["#/queue", "#/providers", taskHash("grounded")].map((hash) => open(t, hash)));
  // An outage lasts for as long as callers come.
  let seat = 0;
  const late = await api.begin("grounded", "late");
  const callers = setInterval(() => void api.claim(late, "air", { intent: { kind: "bag", subject: `${seat++}` } }).catch(() => undefined), 200);
  t.after(() => clearInterval(callers));
  await Promise.all(tokens.map((token) => api.call("Ledger/Fail", { attempt, token })));
  await Promise.all(pages.map((page) => sees(page, /Calls to air have been failing for/)));
});

test("partitions that cannot answer are named, and the queue is not called empty", async (t) => {
  await new Caller().park("trip-1", "hotels");
  const [own, ...others] = cluster.pids;
  const page = await open(t, "#/cluster");
  /** @param {number[]} pids @param {NodeJS.Signals} signal */
  const signalAll = (pids, signal) => pids.forEach((pid) => process.kill(pid, signal));
  t.after(() => signalAll(others, "SIGCONT"));
  signalAll(others, "SIGSTOP");
  await sees(page, "0 of 12"); // It refreshes by itself.
  await sees(page, "1 of 3");
  await shoot(page, "no-majority");
  await page.getByRole("link", { name: "Review queue" }).click();
  await sees(page, "12 partitions could not answer, and claims there are missing: 1, 2, 3,");
  await sees(page, "0 claims waiting in the partitions that answered");
  assert.equal(await page.getByText("Nothing waits").count(), 0);
  await shoot(page, "unreached");
  await page.getByRole("link", { name: "Providers" }).click();
  await sees(page, /^This page could not be read: no majority of .* can be reached from this node$/);
  await page.getByRole("heading", { name: "Providers" }).waitFor();
  await page.getByLabel("Find a task").fill("trip-1");
  await page.keyboard.press("Enter");
  await sees(page, /no majority of partition \d+ can be reached from this node$/); // A read has written nothing.
  await page.getByRole("button", { name: "Try again" }).click({ trial: true });

  signalAll(others, "SIGCONT");
  for (let tries = 0; !(await page.getByText("Open claims").count()); tries++) {
    assert.ok(tries < 100);
    await page.waitForTimeout(200);
    // The page also tries again by itself, and the button then goes.
    await page.getByRole("button", { name: "Try again" }).evaluateAll((buttons) => buttons.forEach((button) => button.dispatchEvent(new Event("click"))));
    await page.locator("main[aria-busy=false]").waitFor();
  }
  signalAll([own], "SIGKILL");
  await page.keyboard.press("r");
  await sees(page, "This node does not answer");
});
