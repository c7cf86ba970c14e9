// The search box's page. A token leads straight to its task, and so does a whole name that no other task's claim has. Other text leads to lists.

import { callEverywhere } from "./api.js";
import { findByToken } from "./claims.js";
import { empty, h, href, line, link, muted, name, nodes, notice, pager, table } from "./dom.js";
import { foundClaims } from "./found.js";
import { redraw } from "./redraw.js";
import { counted, unreached } from "./words.js";

const pageSize = 50;

/** @param {Context} context */
export async function searchPage(context) {
  const { params, who, call } = context;
  const typedAt = location.hash;
  const typed = params.get("q") ?? "";
  const part = typed.trim();
  const cursor = params.get("cursor") ?? "";
  const destination = !params.has("list") && (await taskOfToken(part, who));
  if (destination) {
    if (location.hash.startsWith("#/search")) location.replace(destination); // Unless the user has moved on.
    return muted("Opening the task…");
  }
  const named = !params.has("list") && ((await taskNamed(call, typed)) ?? (await taskNamed(call, part)));
  const results = line();
  const show = (/** @type {Found} */ found) => redraw(results, nodes(resultsOf(found, typed, who)));
  /** @type {Found} */
  const found = { tasks: [], silent: new Set(), percent: 0, cursor, noClaim: false };
  const claims = foundClaims(context, part);
  await searchOn(found, part);
  show(found);
  void claims.found.then((all) => {
    if (named && all?.every(({ task }) => task === named) && location.hash === typedAt) location.replace(href("task", { name: named }));
    found.noClaim = all?.length === 0;
    show(found);
  });

  // The page is shown at once, and fills for as long as it stays in the window.
  async function searchRest() {
    while (isUnderWay(found) && location.hash === typedAt) {
      await searchOn(found, part);
      if (!results.isConnected) return;
      show(found);
    }
  }
  searchRest().catch((error) => results.append(notice("bad", "The search has stopped. ", error.message)));
  return [named && notice("info", "A task has this very name: ", link(href("task", { name: named }), name(named))), claims.section, results];
}

/** @typedef {{tasks: TaskName[], silent: Set<number>, percent: number, cursor: string | undefined, noClaim: boolean}} Found */

/** @param {Found} found */
const isUnderWay = (found) => found.cursor !== undefined && found.tasks.length < pageSize;

/** @param {Found} found @param {string} part */
async function searchOn(found, part) {
  const page = await callEverywhere("Review/ListTasks", { contains: part, cursor: found.cursor, limit: pageSize - found.tasks.length });
  const tasks = (page.tasks ?? []).toSorted((a, b) => a.name.localeCompare(b.name));
  found.tasks.push(...tasks); // At the end, so that no link moves under the pointer.
  for (const partition of page.unreached ?? []) found.silent.add(partition);
  found.percent = page.searchedPercent ?? 0;
  found.cursor = page.nextCursor;
}

/** @param {Found} found @param {string} typed @param {Identity} who */
function resultsOf(found, typed, who) {
  const { tasks, silent, percent, cursor } = found;
  const part = name(typed.trim());
  const missing = line(unreached([...silent], "tasks"));
  if (tasks.length === 0 && !cursor && silent.size === 0) {
    return found.noClaim && empty("Nothing was found", "No claim has ", part, " as its token, or in its subject, key or receipt, and no task has it in its name. ",
      "Only whole words count. The search misses erased tasks, receipts that your key may not read, and perhaps the last 10 s.");
  }
  const sofar = cursor ? `, in the ${percent}% that have been searched.${isUnderWay(found) ? " Searching…" : ""}` : ".";
  const namespaces = who.choosesNamespace ? ["Namespace"] : [];
  const rows = tasks.map((task) => [link(href("task", { name: task.name, ns: who.choosesNamespace ? task.namespace : "" }), name(task.name)), ...namespaces.map(() => task.namespace)]);
  return [
    missing,
    h("p", {}, `${counted(tasks.length, "task")} with `, part, ` in the name${sofar}`),
    rows.length > 0 && table(["Task", ...namespaces], rows),
    pager(cursor && !isUnderWay(found) && link(href("search", { q: typed, list: 1, cursor }), "Search on →")),
  ];
}

/** @param {string} token @param {Identity} who */
async function taskOfToken(token, who) {
  const { claim, namespace } = await findByToken(callEverywhere, token);
  return claim && href("task", { name: claim.task, claim: claim.token, ns: who.choosesNamespace ? namespace : "" });
}

/** @param {Call} call @param {string} task */
async function taskNamed(call, task) {
  const known = task !== "" && (await call("Review/DescribeTask", { task })).known;
  return known ? task : undefined;
}
