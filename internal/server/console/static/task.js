// One task: its books, its open claims, and a page of its history.

import { readBooks } from "./books.js";
import { keyOf } from "./claims.js";
import { closeButton } from "./close.js";
import { commas, empty, h, href, line, link, muted, name, notice, pager, table } from "./dom.js";
import { fenceButton } from "./fence.js";
import { settleButton } from "./settle.js";
import { statement } from "./standing.js";
import { timeline } from "./timeline.js";
import { count, counted, effect, intent, moment, outages, stateBadge, stateMeaning, timelineOf, token } from "./words.js";

const pageSize = 100;
// Looking for one step's events reads this many of the API's largest pages before it shows what it has.
const searchPages = 10;
const largestPage = 1000;
const shownClaims = 10;
// A node that hangs holds the status up, and the task matters more.
const statusWithinMs = 1000;

/** @param {Context} context */
export async function taskPage(context) {
  const { params, who, call } = context;
  const task = params.get("name") ?? "";
  const summary = await call("Review/DescribeTask", { task });
  const similar = link(href("search", { q: task, list: 1 }), "Find similar names.");
  if (!summary.known) return empty("Nothing is recorded under this name", `The namespace ${who.namespace} has no such task. `, similar);
  if (summary.closure?.shrunkAtMs) {
    return [overview(summary, similar), closure(summary.closure), empty("Only a tombstone is left", `Its history was dropped on ${moment(summary.closure.shrunkAtMs).full}, after its retention period.`)];
  }
  const step = params.get("step") ?? "";
  const focus = params.get("claim") ?? "";
  const [{ open = [], budgets = [], deadline, overdue = [] }, books, page, status] = await Promise.all([
    call("Ledger/GetTask", { task }),
    readBooks(call, task, summary),
    history(call, task, step, params),
    call("Admin/Status", {}, statusWithinMs).catch(() => undefined),
  ]);
  await explainWaits(call, task, open);
  // An amount that a call has marked is no event.
  for (const claim of open) if (books.claims.get(claim.token)?.state === claim.state) books.claims.set(claim.token, claim);
  const withReceipts = [...books.standing.map(({ claim }) => claim), ...open].filter((claim) => !claim.payloadsLeftOut);
  const onRecord = new Map(withReceipts.map((claim) => [claim.token, claim]));
  const here = { name: task, step, claim: focus };
  const elsewhere = !step && !page.events.some((e) => e.claim?.token === focus) && open.find((claim) => claim.token === focus);
  const paging = () => pager(
    page.earlier && [link(href("task", { ...here, after: 0 }), "⇤ First"), link(href("task", { ...here, before: page.earlier }), "← Earlier")],
    page.later && [link(href("task", { ...here, after: page.later }), "Later →"), link(href("task", here), "Latest ⇥")],
  );
  return [
    h("div", { className: "filters" }, overview(summary, similar), !summary.closure && closeButton(task, context)),
    !summary.closure && outages(status, who),
    summary.closure && closure(summary.closure, books.whole ? books.standing.length : undefined),
    deadline && !summary.closure && due(deadline, overdue),
    statement(books, budgets, task),
    open.length > 0 && openClaims(open, focus, summary.closure !== undefined, context),
    h("h2", {}, "Timeline", step && [" of the step ", name(step), " ", link(href("task", { ...here, step: "" }), "Show all steps")]),
    elsewhere && notice("info", token(elsewhere), " is not on this page. ", link(href("task", { ...here, step: elsewhere.step }), "Show the events of its step.")),
    paging(),
    page.events.length > 0 ? timeline(task, page.events, focus, !page.later, onRecord, context) : empty("No events on this page", (page.earlier || page.later) && "There is more history beyond it."),
    paging(),
  ];
}

/** Gives each claim that the review queue has its reason and remedy from there. @param {Call} call @param {string} task @param {Claim[]} open */
async function explainWaits(call, task, open) {
  if (open.every((claim) => claim.why)) return;
  const { claims = [] } = await call("Review/ListWaiting", { ofTask: task, limit: largestPage });
  const waits = new Map(claims.map((waiting) => [keyOf(waiting.claim), waiting]));
  for (const claim of open) {
    const waiting = waits.get(keyOf(claim));
    if (waiting?.claim.state === claim.state) Object.assign(claim, { why: waiting.why, remedy: waiting.remedy });
  }
}

/** Reads a page, oldest first, and the cursors of its neighbours. With no cursor it is the latest.
 * @param {Call} call @param {string} task @param {string} step @param {URLSearchParams} params */
async function history(call, task, step, params) {
  const newestFirst = !params.has("after");
  const start = params.get("after") ?? params.get("before") ?? "0";
  /** @type {TaskEvent[]} */
  const events = [];
  /** @type {string | undefined} */
  let cursor = start;
  /** @type {string | undefined} */
  let back;
  for (let reads = 0; cursor && events.length < pageSize && reads < (step ? searchPages : 1); reads++) {
    /** @type {Responses["Review/GetHistory"]} */
    const read = await call("Review/GetHistory", { task, cursor, newestFirst, withPrevented: true, limit: step ? largestPage : pageSize });
    back ??= read.events?.[0]?.id;
    events.push(...(read.events ?? []).filter((e) => !step || e.step === step || e.claim?.step === step));
    cursor = read.nextCursor;
  }
  if (events.splice(pageSize).length > 0) cursor = events.at(-1)?.id;
  back = start === "0" ? undefined : (back ?? start);
  return newestFirst ? { events: events.reverse(), earlier: cursor, later: back } : { events, earlier: back, later: cursor };
}

/** @param {TaskSummary} summary @param {Child} similar */
function overview(summary, similar) {
  return h("p", { className: "totals muted" }, `Created ${moment(summary.createdAtMs).full} · ${counted(summary.liveAttempts, "live attempt")} · ${counted(summary.claims, "claim")} · `, similar);
}

/** @param {Deadline} deadline @param {Intent[]} overdue */
function due({ requires, atMs, otherwise }, overdue) {
  /** @param {Intent[]} intents */
  const list = (intents) => commas(intents.map((required) => intent({ intent: required })));
  if (overdue.length > 0) return notice("bad", h("strong", {}, "Overdue. "), `Its deadline was ${moment(atMs).full}, and it lacks `, list(overdue), ".");
  return notice("info", "It must have ", list(requires), ` by ${moment(atMs).full}, or its effects are ${otherwise === "OVERDUE_CANCEL" ? "cancelled" : "listed"}.`);
}

/** @param {Closure} c @param {number} [standing] The effects that stand now, if all were read. */
function closure(c, standing) {
  const left = standing ? `: ${count(standing)} still ${standing === 1 ? "stands" : "stand"}` : "";
  return notice(c.settled && !c.kept ? "info" : "warn", `Closed on ${moment(c.closedAtMs).full}`, c.actor && ` by ${c.actor}`,
    c.cancel ? ", cancelling its effects" : ", keeping its effects", c.note && [" (", name(c.note), ")"], ". ",
    c.cancelling && `Its effects are being cancelled, one after another${left}. A charge waits until its bookings have gone. `,
    !c.cancelling && c.kept && `${counted(c.kept, "effect")} could not be cancelled, and ${c.kept === "1" ? "stands" : "stand"}. `,
    c.waiting && `Still to settle: ${counted(c.waiting, "waiting claim")}.`);
}

/** @param {Claim[]} open @param {string} focus @param {boolean} closed The close then decides on a FOUND claim. @param {Context} context */
function openClaims(open, focus, closed, context) {
  /** @param {Claim} c */
  const rank = (c) => (c.token === focus ? 0 : c.state === "CLAIM_STATE_CLAIMED" ? 2 : 1);
  const rows = open.toSorted((a, b) => rank(a) - rank(b)).slice(0, shownClaims).map((claim) => [
    stateBadge(claim),
    [line(effect(claim)), link(timelineOf(claim), token(claim))],
    link(href("task", { name: claim.task, step: claim.step, claim: claim.token }), name(claim.step), `/${claim.epoch}`),
    [stateMeaning(claim), claim.searchOnly && " Its age cannot be told, so no check repeats its call.", claim.why && line(claim.why, " ", muted(claim.remedy))],
    [!(closed && claim.state === "CLAIM_STATE_FOUND") && settleButton(claim, context), fenceButton(claim, context)],
  ]);
  return [
    h("h2", {}, "Open claims"),
    table(["State", "Claim", "Attempt", "Meaning", ""], rows),
    open.length > rows.length && h("p", {}, muted(`${count(open.length - rows.length)} more are open. Those that wait are in the `, link(href("queue"), "review queue"), ".")),
  ];
}
