// Times the console against a keyless cluster that you have filled. It changes nothing there.
//
//     CLUSTER='{"addrs":["127.0.0.1:7400"]}' node timing.js TASK...
//
// Each time ends with the frame that shows the page. A fresh tab's includes loading the console.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open, origin, taskHash } from "./harness.js";

/** Runs in the page: has `drawn` give the time of the next frame after the page is next complete. */
function watch() {
  const drawn = new Promise((resolve) => {
    new MutationObserver(() => {
      if (document.querySelector("main[aria-busy=false]")) requestAnimationFrame(() => setTimeout(() => resolve(performance.now())));
    }).observe(document, { subtree: true, attributeFilter: ["aria-busy"] });
  });
  Object.assign(window, { drawn });
}

const tasks = process.argv.slice(2);
const pages = { timeline: tasks.map((task) => taskHash(task)), queue: tasks.map(() => "#/queue") };

for (const [title, hashes] of Object.entries(pages)) {
  test(title, async (t) => {
    const first = await open(t, "#/none");
    await first.context().addInitScript(watch);
    /** @type {{"fresh tab": number[], "from a link": number[]}} */
    const times = { "fresh tab": [], "from a link": [] };
    for (const hash of hashes) {
      const page = await first.context().newPage();
      await page.goto(`${origin}/${hash}`);
      times["fresh tab"].push(await page.evaluate("drawn"));
      assert.ok(await page.locator(".timeline, .queue").count(), `${hash} shows nothing`);
      await page.goto(`${origin}/#/none`);
      await page.getByText("no such page").waitFor();
      await page.evaluate(watch);
      times["from a link"].push(await page.evaluate(`(async (began) => (location.hash = ${JSON.stringify(hash)}, await drawn - began))(performance.now())`));
      await page.close();
    }
    for (const [way, ms] of Object.entries(times)) {
      ms.sort((a, b) => a - b);
      t.diagnostic(`${way}: median ${ms[ms.length >> 1].toFixed(0)} ms, worst ${ms[ms.length - 1].toFixed(0)} ms of ${ms.length}`);
    }
  });
}
