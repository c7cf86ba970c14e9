// What a person can say of a claim. docs/protocol.md has the table of what each outcome moves.

import { h, line, muted } from "./dom.js";
import { stateOf } from "./words.js";

/**
 * `from` has the states that an outcome moves, and the situations of `choicesFor` that it settles.
 * One that `accepts` a loose end shares its outcome with one that may have left that end, so a list's word never chooses it.
 * @typedef {{outcome: string, from: string[], title: string, means: string, risk: string, amount?: string, needsAmount?: boolean, accepts?: boolean}} Choice
 * @type {Choice[]}
 */
const choices = [
  {
    outcome: "EXISTS", from: ["IN_DOUBT"],
    title: "It happened",
    means: "The provider has this effect. The slot stays taken, until a retry of the step, closing the task, or you keep or cancel it.",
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
    outcome: "KEPT", from: ["FOUND"],
    title: "Keep it",
    means: "The effect stands and counts, as if its step had been retried. A retry is still handed it.",
    risk: "If you are wrong, an effect stays that nobody was told of.",
  },
  {
    outcome: "CANCELLED", from: ["FOUND", "CANCELLING", "STRAY", "DUPLICATE", "in question", "unwanted"],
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
    outcome: "KEPT", from: ["in question", "step died", "overdue"], accepts: true,
    title: "It is right as it is",
    means: "The effect stays and counts, and nobody has to deal with it any more.",
    risk: "If you are wrong, something stays paid for that no longer exists.",
  },
  {
    outcome: "KEPT", from: ["part failed"], accepts: true,
    title: "Do without the call that failed",
    means: "The sale stays as it is, and nobody is asked to make that capture, addition or refund again.",
    risk: "If you are wrong, a customer is never refunded, or never charged.",
  },
  {
    outcome: "KEPT", from: ["DUPLICATE", "unwanted"], accepts: true,
    title: "Accept the loss",
    means: "The effect stays at the provider and is written off. It leaves the queue, and no claim can need it.",
    risk: "If you are wrong, an effect stays that could have been cancelled.",
  },
  {
    outcome: "EXISTS", from: ["unwanted"], accepts: true,
    title: "Go on using it",
    means: "The effect stays and counts, although its cancellation was refused. Claims can need it.",
    risk: "If you are wrong, something is paid for that nobody wants.",
  },
  {
    outcome: "CANCELLED", from: ["gone"], accepts: true,
    title: "It is gone, and nothing more is to be done",
    means: "Nothing of it is left at the provider, and nothing has to take its place. It leaves the queue.",
    risk: "If you are wrong, a part of it still stands, or something stays unbooked or unpaid.",
  },
  {
    outcome: "KEPT", from: ["canceller died"], accepts: true,
    title: "Nothing more is to be done",
    means: "The step that cancelled it need not be retried. It leaves the queue.",
    risk: "If you are wrong, what that step was to do next is never done.",
  },
  {
    outcome: "EXISTS", from: ["may stand"], accepts: true,
    title: "It stands after all",
    means: "Its slot may have been booked again, so the ledger has it cancelled.",
    risk: "If you are wrong, a cancellation goes out for an effect that does not exist.",
  },
  {
    outcome: "EXISTS", from: ["amount unknown"],
    title: "Its amount is known now",
    means: "The amount goes on record, for the budget and for the claims that need it.",
    risk: "If you are wrong, those claims charge or refund a wrong amount.",
    amount: "Actual amount", needsAmount: true,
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
export const correction = {
  outcome: "EXISTS", from: ["FOUND", "COMMITTED"],
  title: "Its receipt or amount is wrong",
  means: "What you fill in replaces what is on record, for retries, cancellations and the budget. Results that steps have already stored do not change.",
  risk: "If you are wrong, a cancellation may undo another effect, or none.",
  amount: "Actual amount",
};

/** The situation that each loose end is, while its effect stands and once that has gone. @type {Record<string, [string[], string[]]>} */
const looseEndSituations = {
  LOOSE_END_STEP_DIED: [["step died"], ["canceller died"]],
  LOOSE_END_LOST: [[], ["gone"]],
  LOOSE_END_UNPAID: [[], ["gone"]],
  LOOSE_END_UNFOUNDED: [["in question"], []],
  LOOSE_END_OVERDUE: [["overdue"], []],
  LOOSE_END_PART_FAILED: [["part failed"], []],
  LOOSE_END_REFUND_UNCLEAR: [["in question"], []],
  LOOSE_END_UNCOMPARED: [["in question"], ["gone"]],
  LOOSE_END_TWIN: [["in question"], ["gone"]],
  LOOSE_END_LEFT_OUT: [["in question"], ["gone"]],
  LOOSE_END_DISPUTED: [["in question"], []],
  LOOSE_END_CANCEL_REFUSED: [["unwanted"], []],
  LOOSE_END_AMOUNT_UNKNOWN: [["amount unknown"], []],
  LOOSE_END_CANCEL_UNPROVEN: [["in question"], ["gone"]],
  LOOSE_END_CONTRADICTED: [["in question"], ["gone", "may stand"]],
};

/** @param {Claim} claim */
export function choicesFor(claim) {
  const state = stateOf(claim);
  const committed = state === "COMMITTED";
  const waitsForWord = claim.pending && (committed || state === "IN_DOUBT");
  const situations = [waitsForWord ? "pending" : state];
  if (committed && (claim.unfounded || claim.disputed)) situations.push("in question");
  for (const end of claim.looseEnds ?? []) {
    const [standing = [], gone = []] = looseEndSituations[end] ?? [];
    if (committed) situations.push(...standing);
    if (state === "COMPENSATED" || state === "VOID") situations.push(...gone);
  }
  const fitting = choices.filter((choice) => choice.from.some((from) => situations.includes(from)));
  return fitting.filter((choice) => !fitting.some((other) => other.outcome === choice.outcome && rank(other) < rank(choice)));
}

/** Of two choices with one outcome, the ledger takes the finding for the one whose situation comes first here. */
const precedence = ["amount unknown", "pending", "unwanted", "part failed"];

/** @param {Choice} choice */
function rank(choice) {
  const place = precedence.findIndex((situation) => choice.from.includes(situation));
  return place < 0 ? precedence.length : place;
}

/** A radio button that says what a choice does, and what it does if it is wrong.
 * @param {Pick<Choice, "outcome" | "title" | "means" | "risk">} choice @param {() => void} onchange @param {string} [remark] @param {boolean} [checked] */
export function choiceBox({ outcome, title, means, risk }, onchange, remark, checked = false) {
  return h("label", { className: "choice" }, h("input", { type: "radio", name: "outcome", required: true, checked, onchange }),
    line(h("strong", {}, title), " ", muted(outcome, remark && `, ${remark}`), line(means), h("div", { className: "risk" }, risk)));
}
