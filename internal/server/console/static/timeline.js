// A page of history, with time running down and the attempts of a step side by side. The last
// lane is for what no attempt did: providers' findings, people's, the settings and the close.

import { claimsAfter } from "./books.js";
import { badge, h, href, line, link, muted, name, visible } from "./dom.js";
import { correctButton } from "./settle.js";
import { duration, effect, moment, payload, saleWords, stateBadge, stateOf, stateWords, token } from "./words.js";

// Beyond this, attempts share lanes, and each event says whose it is.
const maxLanes = 4;

/** Rows are indexes of events. @typedef {{first: number, last: number, lane: number, shared: boolean}} Span */

/** @param {TaskEvent} e */
const attemptOf = (e) => `${e.step}/${e.epoch}`;

/**
 * A step holds a lane for each of its attempts, from its first event to its last. So a retry stands
 * beside the attempt that it follows, while steps that follow each other need no more width.
 * @param {TaskEvent[]} events
 */
function layOut(events) {
  /** @type {Map<string, Span>} */
  const attempts = new Map();
  /** @type {Map<string, Span[]>} */
  const steps = new Map();
  events.forEach((e, row) => {
    if (!e.step) return;
    const span = attempts.get(attemptOf(e));
    if (span) return void (span.last = row);
    const fresh = { first: row, last: row, lane: 0, shared: false };
    attempts.set(attemptOf(e), fresh);
    steps.set(e.step, [...(steps.get(e.step) ?? []), fresh]);
  });
  /** @type {number[]} */
  const heldUntil = [];
  for (const spans of steps.values()) {
    const first = Math.min(...spans.map((s) => s.first));
    const last = Math.max(...spans.map((s) => s.last));
    let lane = 0;
    for (const span of spans) {
      while ((heldUntil[lane] ?? -1) >= first) lane++;
      heldUntil[lane] = last;
      span.lane = lane % maxLanes;
    }
  }
  const all = [...attempts.values()];
  for (const span of all) span.shared = all.some((o) => o !== span && o.lane === span.lane && o.first < span.last && span.first < o.last);
  return { attempts, lanes: Math.max(1, Math.min(heldUntil.length, maxLanes)) };
}

/** @param {HTMLElement} element @param {number} lane @param {number} first @param {number} [last] */
function place(element, lane, first, last = first) {
  element.style.gridArea = `${first + 2} / ${lane + 2} / ${last + 3} / span 1`;
  return element;
}

/**
 * @param {string} task @param {TaskEvent[]} history @param {string} focus The token of a claim to mark.
 * @param {boolean} latest No later page follows, so each claim is still as its last event here left it.
 * @param {Map<string, Claim>} onRecord By token, the claims that the page has read with their receipts and versions.
 * @param {Context} context
 */
export function timeline(task, history, focus, latest, onRecord, context) {
  const events = withOwnersOfRelations(history);
  const present = claimsAfter(latest ? events : []);
  const correctable = correctableEvents(events, onRecord);
  const { attempts, lanes } = layOut(events);
  const attemptsHeading = h("div", { className: "heading" }, "Attempts");
  attemptsHeading.style.gridArea = `1 / 2 / 2 / span ${lanes}`;
  const grid = h("div", { className: "timeline" },
    place(h("div", { className: "heading" }, "UTC"), -1, -1),
    attemptsHeading,
    place(h("div", { className: "heading" }, "Providers and people"), lanes, -1),
    [...attempts.values()].map((s) => !s.shared && place(h("div", { className: "attempt" }), s.lane, s.first, s.last)),
    events.map((e, row) => {
      const span = e.step ? attempts.get(attemptOf(e)) : undefined;
      const { day, time } = moment(e.atMs);
      const newDay = row === 0 || moment(events[row - 1]?.atMs).day !== day;
      const owner = span && (span.first === row || span.shared) &&
        Object.assign(link(href("task", { name: task, step: e.step }), name(e.step ?? ""), `/${e.epoch}`), { className: "owner", title: "Show only this step" });
      const className = ["event", tone(e), (!span || span.shared) && "alone", focus && e.claim?.token === focus && "focus"].filter(Boolean).join(" ");
      const box = h("div", { className }, owner, words(e, present), e.claim && correctable.has(e) && correctButton(e.claim, onRecord.get(e.claim.token), context));
      if (span && !owner) box.dataset.attempt = visible(`${e.step}/${e.epoch}`); // A phone has no columns to tell it.
      return [
        place(h("time", {}, newDay && line(day), time), -1, row),
        place(box, span?.lane ?? lanes, row),
      ];
    }));
  grid.style.setProperty("--lanes", String(lanes + 1));
  return h("div", { className: "sheet" }, grid);
}

/** A relation names no attempt. It belongs to the one whose grant or rebase it follows. @param {TaskEvent[]} events */
function withOwnersOfRelations(events) {
  /** @type {TaskEvent | undefined} */
  let owner;
  return events.map((e) => {
    if (e.kind !== "EVENT_KIND_RELATED") owner = e;
    return { ...e, step: e.step ?? owner?.step, epoch: e.epoch ?? owner?.epoch };
  });
}

/** For each effect that stands as far as the page shows, the event that brought its receipt.
 * @param {TaskEvent[]} events @param {Map<string, Claim>} onRecord */
function correctableEvents(events, onRecord) {
  /** @type {Map<string, TaskEvent>} */
  const byToken = new Map();
  const present = claimsAfter(events);
  for (const e of events) {
    if (!e.claim) continue;
    const reportsEffect = e.outcome === "OUTCOME_EXISTS" || effectCauses.includes(e.cause ?? "");
    const bringsReceipt = e.payload !== undefined && e.payload === (onRecord.get(e.claim.token)?.receipt ?? e.payload);
    if (e.kind === "EVENT_KIND_MOVED" && reportsEffect && (bringsReceipt || !byToken.has(e.claim.token))) byToken.set(e.claim.token, e);
  }
  return new Set([...byToken].filter(([key]) => ["CLAIM_STATE_FOUND", "CLAIM_STATE_COMMITTED"].includes(present.get(key)?.state ?? "")).map(([, e]) => e));
}

const effectCauses = ["CAUSE_COMMIT", "CAUSE_REFUSED_COMMIT", "CAUSE_IMPORTED", "CAUSE_REPORT"];

/** @param {TaskEvent} e */
function tone(e) {
  if (e.cause === "CAUSE_REFUSED_COMMIT" || e.kind === "EVENT_KIND_REFUSED") return "bad";
  if (e.manual || e.kind === "EVENT_KIND_PREVENTED" || e.cause === "CAUSE_IMPORTED") return "info";
  return e.kind === "EVENT_KIND_ENDED" && e.cause !== "CAUSE_FINISHED" && "warn";
}

/** @type {Record<string, string>} */
const payloadNames = { EVENT_KIND_DECIDED: "value", EVENT_KIND_GRANTED: "request", EVENT_KIND_MOVED: "receipt", EVENT_KIND_ENDED: "result" };

// An attempt's end has an event of its own, just after those of its claims.
const endings = ["CAUSE_FINISHED", "CAUSE_RELEASED", "CAUSE_EXPIRED", "CAUSE_TAKEN_OVER", "CAUSE_CLOSED", "CAUSE_HELD", "CAUSE_FENCED"];

/** The server's sentence, less the token and the state, which get a line of their own. @param {TaskEvent} e @returns {Child} */
function sentence({ kind, cause = "", claim, text, leaseMs }) {
  if (kind === "EVENT_KIND_BEGAN") return `began, with a lease of ${duration(leaseMs)}`;
  if (!claim) return text;
  if (kind === "EVENT_KIND_GRANTED") return ["claimed ", effect(claim)];
  if (kind === "EVENT_KIND_RELATED") return text.slice(claim.token.length + 1);
  if (kind === "EVENT_KIND_ACCOUNTED") return `kept the effect that epoch ${claim.epoch} had claimed`;
  if (cause === "CAUSE_HELD" && stateOf(claim) === "IN_DOUBT") return "its call was unconfirmed when the ledger was held";
  if (endings.includes(cause) && stateOf(claim) === "VOID") return "ended with its token unread, so it made no call";
  if (endings.includes(cause) && stateOf(claim) === "IN_DOUBT") return "left its call unconfirmed";
  const ending = text.lastIndexOf(`: ${claim.token} is `);
  return ending > 0 ? text.slice(0, ending) : text;
}

/** Only a state that still holds gets its colour. @param {Claim} claim @param {Claim | undefined} now */
function stateThen(claim, now) {
  const holds = now !== undefined && stateWords(now) === stateWords(claim);
  return holds ? [muted(" is "), stateBadge(claim)] : [muted(" was "), badge("plain", stateWords(claim))];
}

/** The amount that a commit or a finding left on record, which need not be the one claimed. @param {TaskEvent} e */
function money({ kind, claim }) {
  if (kind !== "EVENT_KIND_MOVED" || !claim) return null;
  const exists = ["FOUND", "COMMITTED", "STRAY", "DUPLICATE"].includes(stateOf(claim));
  return exists && claim.amount && line(muted(claim.part?.stated ? "the sale has " : "amount on record "), saleWords(claim));
}

/** @param {TaskEvent} e @param {Map<string, Claim>} present The claims as they are now, by token, where that is known. */
function words(e, present) {
  return [
    h("span", { className: "text" }, sentence(e)),
    e.claim && line(token(e.claim), stateThen(e.claim, present.get(e.claim.token)), e.kind === "EVENT_KIND_MOVED" && e.text.includes(`${stateOf(e.claim)}, and watched`) && muted(" and watched")),
    money(e),
    e.kind === "EVENT_KIND_GRANTED" && e.claim?.traceId && line(muted("trace "), h("code", {}, e.claim.traceId)),
    e.payload && line(muted(payloadNames[e.kind], " "), payload(e.payload)),
    e.payloadWithheld && line(muted("your key may not see the ", payloadNames[e.kind])),
    e.keyId !== undefined && line(muted("by the key ", name(e.actor ?? ""))),
  ];
}
