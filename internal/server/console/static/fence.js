// Ending an attempt whose call hangs.

import { actions, field, form, h, line, link, name, notice, openDialog } from "./dom.js";
import { failedChange, noteBox } from "./note.js";
import { historyPages } from "./pages.js";
import { effect, stateBadge, stateOf, taskName, timelineOf, token } from "./words.js";

/** Nothing, unless the key may fence and the claim's call is under way. @param {Claim} claim @param {Context} context */
export function fenceButton(claim, context) {
  return context.who.role === "operator" && stateOf(claim) === "CLAIMED" && h("button", { value: `fence ${claim.token}`, onclick: () => openFenceDialog(claim, context) }, "Fence…");
}

/** @param {Claim} claim @param {Context} context */
function openFenceDialog(claim, { who, namespace, call, settled }) {
  const { task, step, epoch } = claim;
  const note = noteBox("Why?");
  const problem = line();

  async function submit() {
    try {
      await call("Review/FenceAttempt", { attempt: { task, step, epoch }, note: note.value.trim() });
      const outcome = report(claim, await eventsSinceGrant(call, claim), namespace);
      dialog.close();
      settled(outcome);
    } catch (error) {
      problem.replaceChildren(notice("bad", failedChange(error)));
    }
  }

  const dialog = openDialog("Fence an attempt",
    h("p", {}, "The attempt ", name(step), `/${epoch} of `, taskName(task, who), " is calling for ", effect(claim), "."),
    h("p", {}, "It can then commit nothing more, and a retry may begin. Its calls are not stopped: each is checked, like any other in doubt."),
    form(() => void submit(),
      field("Note (required; the history keeps it)", note),
      problem,
      actions("", h("button", { className: "primary" }, "Fence"))));
}

/** The events of a claim and the end of its attempt, newest first. @param {Call} call @param {Claim} claim */
async function eventsSinceGrant(call, claim) {
  const { task, step, epoch } = claim;
  /** @param {TaskEvent} e */
  const endsAttempt = (e) => e.kind === "EVENT_KIND_ENDED" && e.step === step && e.epoch === epoch;
  /** @type {TaskEvent[]} */
  const events = [];
  for await (const page of historyPages(call, { task, newestFirst: true })) {
    events.push(...(page.events ?? []).filter((e) => e.claim?.token === claim.token || endsAttempt(e)));
    if (events.some((e) => e.kind === "EVENT_KIND_GRANTED")) break;
  }
  return events;
}

/**
 * The request also succeeds if the call or its attempt had ended, so only the history tells what it did.
 * @param {Claim} claim @param {TaskEvent[]} events @param {string} namespace
 */
function report(claim, events, namespace) {
  const attempt = ["The attempt ", name(claim.step), `/${claim.epoch}`];
  const now = events.find((e) => e.kind === "EVENT_KIND_MOVED")?.claim ?? claim;
  const state = [token(claim), " is ", stateBadge(now), ". ", link(timelineOf(claim, namespace), "See its timeline.")];
  const fenced = events.filter((e) => e.cause === "CAUSE_FENCED");
  if (fenced.some((e) => e.claim)) return notice("good", attempt, " has ended. ", state);
  if (fenced.length > 0) return notice("warn", h("strong", {}, "The call had already ended. "), attempt, " was fenced all the same, so its step needs a retry. ", state);
  return notice("bad", h("strong", {}, "Nothing was fenced. "), attempt, " had already ended, and your note was not recorded. ", state);
}
