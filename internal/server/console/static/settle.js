// Settling a claim by hand. docs/protocol.md has the table of what each outcome moves.

import { call } from "./api.js";
import { field, form, h, line, link, muted, name, nodes, notice } from "./dom.js";
import { count, effect, payload, stateBadge, stateMeaning, stateOf, timelineOf, token } from "./words.js";

/**
 * `from` has the states that an outcome moves, and the marks of a COMMITTED claim that it settles.
 * @typedef {{outcome: string, from: string[], title: string, means: string, risk: string, amount?: string}} Choice
 * @type {Choice[]}
 */
const choices = [
  {
    outcome: "EXISTS", from: ["IN_DOUBT"],
    title: "It happened",
    means: "The provider has this effect. The slot stays taken, and a retry of the step, or closing the task, keeps or cancels it.",
    risk: "If you are wrong, a retry counts on an effect that does not exist.",
    amount: "Actual amount",
  },
  {
    outcome: "BARRED", from: ["IN_DOUBT"],
    title: "It did not happen, and never will",
    means: "The slot is freed, and a retry may make the effect afresh. First make sure that the process which claimed can no longer make its call.",
    risk: "If you are wrong, or its call still lands, the effect is made twice.",
  },
  {
    outcome: "CANCELLED", from: ["CANCELLING", "STRAY", "DUPLICATE", "unfounded", "disputed"],
    title: "It has been undone",
    means: "The effect is gone at the provider, for good. The ledger stops trying to cancel it, and it holds no slot.",
    risk: "If you are wrong, the effect stays at the provider, and nobody looks for it again.",
    amount: "Fee that the provider kept",
  },
  {
    outcome: "KEPT", from: ["CANCELLING", "STRAY"],
    title: "It cannot be undone",
    means: "The effect exists, and the provider will never undo it. The ledger stops trying to cancel it. A STRAY becomes a DUPLICATE.",
    risk: "If you are wrong, an effect stays that could have been cancelled.",
  },
  {
    outcome: "KEPT", from: ["unfounded", "disputed"],
    title: "It is right as it is",
    means: "The effect stays and counts, and nobody has to deal with it any more.",
    risk: "If you are wrong, something stays paid for that no longer exists.",
  },
  {
    outcome: "EXISTS", from: ["pending"],
    title: "It has gone through",
    means: "The effect is final, and calls that need it may go ahead.",
    risk: "If you are wrong, those calls count on an effect that may still fail.",
    amount: "Actual amount",
  },
  {
    outcome: "ENDED", from: ["pending"],
    title: "It has failed",
    means: "The slot is freed, and a retry may make the effect afresh.",
    risk: "If you are wrong, the effect is made twice.",
  },
];

/** @type {Choice} */
const correction = {
  outcome: "EXISTS", from: ["FOUND", "COMMITTED"],
  title: "Its receipt or amount is wrong",
  means: "What you fill in replaces what is on record, for retries, cancellations and the budget. Results that steps have already stored do not change.",
  risk: "If you are wrong, a cancellation may undo another effect, or none.",
  amount: "Actual amount",
};

/** @param {Claim} claim */
function choicesFor(claim) {
  const state = stateOf(claim);
  const committed = state === "COMMITTED";
  const waitsForWord = claim.pending && (committed || state === "IN_DOUBT");
  const situations = [waitsForWord ? "pending" : state, committed && claim.unfounded && "unfounded", committed && claim.disputed && "disputed"];
  return choices.filter((choice) => choice.from.some((from) => situations.includes(from)));
}

/** Nothing, unless the key may settle and some outcome would move the claim. @param {Claim} claim @param {Context} context */
export function settleButton(claim, context) {
  return context.who.role === "operator" && choicesFor(claim).length > 0 && h("button", { onclick: () => openDialog(claim, context) }, "Settle…");
}

/** @param {TaskEvent} event The one that brought the claim's receipt. @param {Context} context */
export function correctButton({ claim, payload: receipt = "" }, context) {
  const onclick = () => claim && openDialog(claim, context, receipt);
  return context.who.role === "operator" && line(h("button", { className: "quiet", onclick }, "Correct…"));
}

/** @param {Claim} claim @param {Context} context @param {string} [corrects] The receipt on record, if it is to be corrected. */
function openDialog(claim, { who, settled }, corrects) {
  const correcting = corrects !== undefined;
  const title = correcting ? "Correct a receipt or amount" : "Settle a claim by hand";
  /** @type {Choice | undefined} */
  let chosen;
  /** The id of the task's last event before the first send. A send whose answer was lost may have landed after it. @type {string | undefined} */
  let before;
  const note = h("textarea", { required: true, rows: 2, placeholder: "How do you know?", oninput: () => note.setCustomValidity(note.value.trim() ? "" : "Say how you know.") });
  const receipt = h("input", { spellcheck: false, title: "Plain text, or JSON if the tool returns an object" });
  const amount = h("input", { inputMode: "numeric", pattern: "[0-9]{1,18}", title: "A whole number of minor units, such as cents" });
  const extras = h("div", { className: "pair" });
  const problem = line();
  const confirm = h("button", { className: "primary" }, "Settle");

  /** @param {Choice} choice */
  function option(choice) {
    const onchange = () => {
      chosen = choice;
      confirm.textContent = correcting ? "Correct" : `Settle as ${choice.outcome}`;
      amount.value = "";
      extras.replaceChildren(...nodes(choice.amount && [field("Receipt (optional)", receipt), field(`${choice.amount}, in minor units (optional)`, amount)]));
    };
    return h("label", { className: "choice" }, h("input", { type: "radio", name: "outcome", required: true, onchange }),
      line(h("strong", {}, choice.title), " ", muted(choice.outcome), line(choice.means), h("div", { className: "risk" }, choice.risk)));
  }

  async function submit() {
    if (!chosen) return;
    const choice = chosen;
    const extra = choice.amount && { receipt: base64(receipt.value.trim()), amount: amount.value || undefined };
    /** @type {Finding} */
    const finding = { task: claim.task, token: claim.token, outcome: `OUTCOME_${choice.outcome}`, manual: true, note: note.value.trim(), corrects, ...extra };
    if (correcting && !finding.receipt && !finding.amount) return problem.replaceChildren(notice("bad", "Give the right receipt, or the right amount."));
    confirm.disabled = true;
    try {
      before ??= await lastEventId(claim.task);
      const [now] = (await call("Ledger/Settle", { findings: [finding] })).claims;
      const recorded = await isRecorded(finding, who.name, before);
      dialog.close();
      settled(correcting ? reportCorrection(now, recorded) : report(now, choice, recorded));
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      const refused = correcting && message.includes("CONFLICT");
      const failed = notice("bad", refused ? "Not corrected: the record has changed since this page showed it. " : "The ledger did not confirm this, and it is safe to send it again. ", message);
      if (dialog.open) problem.replaceChildren(failed);
      else settled(failed);
      confirm.disabled = false;
    }
  }

  const dialog = h("dialog", { ariaLabel: title, onclose: () => dialog.remove() },
    h("h2", {}, title),
    correcting ? line(token(claim), " ", effect(claim), ". Receipt on record: ", corrects ? payload(corrects) : muted("none")) : facts(claim),
    form(() => void submit(),
      h("fieldset", {}, h("legend", {}, "What became of it at ", name(claim.provider), "?"), (correcting ? [correction] : choicesFor(claim)).map(option)),
      extras,
      field(`Note (required; the history keeps it, under the name ${who.name})`, note),
      problem,
      h("div", { className: "actions" }, muted(correcting ? "The history keeps the old one." : "This cannot be taken back."), h("button", { type: "button", onclick: () => dialog.close() }, "Cancel"), confirm)));
  document.body.append(dialog);
  if (correcting) /** @type {HTMLElement | null} */ (dialog.querySelector("input[type=radio]"))?.click();
  dialog.showModal();
}

/** What a person needs in order to look the call up. The queue has no requests, so that is fetched. @param {Claim} claim */
function facts(claim) {
  const request = line(muted("loading…"));
  call("Ledger/GetTask", { task: claim.task }).then(
    ({ open = [] }) => {
      const sent = open.find((other) => other.token === claim.token);
      request.replaceChildren(sent?.request ? payload(sent.request) : muted(sent ? "none" : "unknown: the claim may have been settled meanwhile"));
    },
    (error) => request.replaceChildren(muted(error.message)),
  );
  /** @type {[string, Child][]} */
  const rows = [
    ["Task", [name(claim.task), ", attempt ", name(claim.step), `/${claim.epoch}`]],
    ["Effect", effect(claim)],
    ["Token", token(claim)],
    ["Request", request],
    ["State", [stateBadge(claim), " ", stateMeaning(claim)]],
  ];
  return h("dl", { className: "facts" }, rows.map(([label, value]) => [h("dt", {}, label), h("dd", {}, value)]));
}

/** @param {string} task */
async function lastEventId(task) {
  const { events } = await call("Review/GetHistory", { task, newestFirst: true, limit: 1 });
  return events?.[0]?.id ?? "0";
}

/**
 * The ledger ignores a finding that comes too late, and answers with the claim as it is. That may be
 * the very state which the finding asked for, so only the history tells whose word stands.
 * @param {Finding} finding @param {string} actor @param {string} after
 */
async function isRecorded(finding, actor, after) {
  /** @param {TaskEvent} e */
  function isOurs(e) {
    const amount = finding.outcome === "OUTCOME_EXISTS" ? e.claim?.amount : e.fee;
    const sameAmount = finding.amount === undefined || BigInt(finding.amount) === BigInt(amount ?? 0);
    const sameWords = e.actor === actor && e.note === finding.note && (e.payload ?? "") === (finding.receipt ?? "");
    return e.claim?.token === finding.token && e.outcome === finding.outcome && sameWords && sameAmount;
  }
  /** @type {string | undefined} */
  let cursor = after;
  while (cursor) {
    /** @type {Responses["Review/GetHistory"]} */
    const page = await call("Review/GetHistory", { task: finding.task, cursor, limit: 1000 });
    if (page.events?.some(isOurs)) return true;
    cursor = page.nextCursor;
  }
  return false;
}

/** @param {Claim} claim @param {Choice} choice @param {boolean} recorded */
function report(claim, choice, recorded) {
  const state = [stateBadge(claim), " ", stateMeaning(claim), " ", link(timelineOf(claim), "See its timeline.")];
  if (recorded) return notice("good", token(claim), " is now ", state);
  const stands = (claim.receipt || claim.amount) && onRecord(claim);
  return notice("bad", h("strong", {}, `Not settled as ${choice.outcome}. `),
    "Someone else settled or moved the claim first, so your note, receipt and amount were not recorded. ", token(claim), " is ", state, stands);
}

/** @param {Claim} claim @param {boolean} recorded */
function reportCorrection(claim, recorded) {
  return notice(recorded ? "good" : "info", token(claim), recorded ? " is corrected." : " had that receipt and amount already, so your note was not recorded.", onRecord(claim));
}

/** @param {Claim} claim */
const onRecord = (claim) => [" On record: amount ", count(claim.amount), claim.receipt && [", receipt ", payload(claim.receipt)], "."];

/** @param {string} text */
const base64 = (text) => btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(""));
