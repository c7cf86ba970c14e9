// Settling many claims at once. Each is sent and confirmed by itself, exactly as from its own dialog.

import { aFewAtOnce } from "./api.js";
import { choiceBox, choicesFor } from "./choices.js";
import { actions, field, form, h, line, link, name, nodes, notice, openDialog, table } from "./dom.js";
import { failedChange, noteBox } from "./note.js";
import { hasTwoReadings, isBrokenJson, readingChoice, storedAmount, storedReceipt } from "./receipt.js";
import { sendFinding } from "./record.js";
import { count, counted, effect, ownAmount, stateOf, stateWords } from "./words.js";

/** @typedef {import("./choices.js").Choice} Choice */
/**
 * A claim, with what a list says of it. It has no `claim` unless just one that waits has its token, though its `task` may be known.
 * `repeats` says who has recorded its outcome before, and `contradicts` what is on record in place of its outcome, receipt or amount.
 * @typedef {{claim?: Claim, task?: string, timeline?: string, token: string, outcome: string, receipt: string, amount: string, note: string,
 *   line?: number, problem?: string, repeats?: string, contradicts?: Child}} Entry
 */
/** @typedef {{entry: Entry, claim: Claim, choice: Choice}} Planned */
/** A row that is `settled` already, or that `waits` for want of an outcome, is no fault of the list.
 * @typedef {{entry: Entry, why: Child, settled?: boolean, waits?: boolean}} LeftAlone */

const leaveWaiting = { outcome: "", title: "Leave them waiting", means: "Nothing is recorded of them, and they stay in the queue.", risk: "" };

/** Says which outcome an entry gets, or why it gets none. @param {Entry} entry @param {Choice | undefined} chosen @returns {Planned | LeftAlone} */
function plan(entry, chosen) {
  const { claim, outcome, problem, repeats, contradicts } = entry;
  if (problem) return { entry, why: problem };
  const hasNewMeaning = claim && choicesFor(claim).some((c) => c.outcome === outcome); // Then the person must say which they mean.
  if (contradicts && !hasNewMeaning) return { entry, why: contradicts };
  if (repeats && !hasNewMeaning) return { entry, settled: true, why: repeats };
  if (!claim) return { entry, why: "No claim with this token waits in this namespace." };
  if (!outcome && !chosen) return { entry, waits: true, why: "No outcome is chosen." };
  const choice = choicesFor(claim).find((c) => (outcome ? c.outcome === outcome : c === chosen));
  if (!choice) return { entry, why: `It is ${stateWords(claim)}, which this outcome does not fit.` };
  const stopsCancellation = outcome === "KEPT" && stateOf(claim) === "CANCELLING"; // The row may have been written of a FOUND effect.
  if (outcome && (repeats || stopsCancellation || choice.accepts || choice.needsAmount && claim.pending)) {
    return { entry, why: `${repeats ? `${repeats} ` : ""}It is ${stateWords(claim)}. If you mean “${choice.title}”, leave its outcome empty and choose that.` };
  }
  if (choice.needsAmount && entry.amount === "") return { entry, why: "It needs its amount, from a list." };
  const statesAmount = ![0n, BigInt(ownAmount(claim) ?? 0)].includes(BigInt(entry.amount)); // A list may repeat what was claimed.
  if (!choice.amount && (statesAmount || entry.receipt !== "")) return { entry, why: `${choice.outcome} takes no receipt or amount.` };
  if (isBrokenJson(entry.receipt)) return { entry, why: "Its receipt is not valid JSON. If it is meant as text, put it in double quotes." };
  return { entry, claim, choice };
}

/** @param {Planned} planned */
const lacksReceipt = ({ entry, choice }) => choice.outcome === "EXISTS" && choice.from.includes("IN_DOUBT") && entry.receipt === "";

/** @param {Entry} entry */
const label = ({ line: at, token, claim, task = claim?.task, timeline }) => [
  line(at !== undefined && `Line ${at}: `, h("code", { className: "token" }, token.slice(0, 40))),
  task !== undefined && timeline && line(link(timeline, name(task))),
];

/** @param {LeftAlone[]} left */
const leftTable = (left) => h("div", { className: "scrolls" }, table(["Claim", "Why not"], left.map(({ entry, why }) => [label(entry), why])));

/** @param {LeftAlone[]} left */
function sortOut(left) {
  const [settled, waiting] = [left.filter((l) => l.settled), left.filter((l) => l.waits)];
  const harmless = [
    settled.length > 0 && h("details", {}, h("summary", {}, `Already settled: ${count(settled.length)}.`), leftTable(settled)),
    waiting.length > 0 && line(`Left waiting: ${count(waiting.length)}.`),
  ];
  return { harmless, refused: left.filter((l) => !l.settled && !l.waits) };
}

/** A list's amounts may be prices, which a cancellation would take for fees. @param {Choice} choice @param {Planned[]} planned */
const amountsMean = (choice, planned) => choice.amount && planned.some((p) => p.entry.amount !== "") && h("strong", {}, `Each amount is recorded as: ${choice.amount}. `);

/** @param {Planned[]} planned @param {LeftAlone[]} left */
function preview(planned, left) {
  const { harmless, refused } = sortOut(left);
  const groups = [...Map.groupBy(planned, (p) => p.choice)];
  const rows = planned.map(({ entry, claim, choice }) => [label(entry), effect(claim), choice.outcome, name(entry.receipt), entry.amount]);
  return [
    groups.map(([choice, same]) => line(h("strong", {}, `${count(same.length)} as ${choice.outcome}: `), `${choice.title}. `, amountsMean(choice, same), h("span", { className: "risk" }, choice.risk))),
    planned.length > 0 && h("details", {}, h("summary", {}, "Show each"), h("div", { className: "scrolls" }, table(["Claim", "Effect", "Outcome", "Receipt", "Amount"], rows))),
    harmless,
    refused.length > 0 && [notice("warn", `${counted(refused.length, "claim")} will be left alone:`), leftTable(refused)],
  ];
}

/** @param {Entry[]} entries @param {string[]} remarks @param {Context} context @param {() => void} [onSent] */
export function openBulkDialog(entries, remarks, context, onSent) {
  const { who, settled } = context;
  if (entries.length === 0) return settled(notice("info", "No claim is ticked, or matches. ", remarks.join(" ")));
  const undecided = entries.flatMap(({ claim, outcome, problem }) => (claim && !outcome && !problem ? choicesFor(claim) : []));
  const someAreDecided = entries.some((e) => e.outcome);
  const note = noteBox("How do you know?");
  const reading = readingChoice();
  const noReceipts = h("input", { type: "checkbox", required: true });
  const summary = line();
  const questions = line();
  const progress = h("div", { role: "status" });
  const confirm = h("button", { className: "primary" });
  /** @type {Planned[]} */
  let planned = [];
  /** @type {LeftAlone[]} */
  let left = [];

  /** @param {Choice} [chosen] For the entries that have no outcome of their own. */
  function choose(chosen) {
    const plans = entries.map((entry) => plan(entry, chosen));
    planned = plans.filter((p) => "choice" in p);
    left = plans.filter((p) => "why" in p);
    const bare = planned.filter(lacksReceipt).length;
    summary.replaceChildren(...nodes((chosen !== undefined || someAreDecided || undecided.length === 0) && preview(planned, left)));
    questions.replaceChildren(...nodes([
      planned.some((p) => hasTwoReadings(p.entry.receipt)) && field("Some receipts may be text or numbers. What do the tools return?", reading),
      bare > 0 && h("label", {}, noReceipts, ` The tools of the ${count(bare)} with no receipt return nothing. Otherwise give their receipts in a list.`),
    ]));
    confirm.textContent = planned.length > 0 ? `Settle ${counted(planned.length, "claim")}` : "Settle";
    confirm.disabled = planned.length === 0;
  }

  /** @param {Planned} p @returns {Finding} */
  function findingOf({ entry, claim, choice }) {
    const extra = choice.amount && { receipt: storedReceipt(entry.receipt, reading.value), amount: storedAmount(entry.amount) };
    const words = [note.value.trim(), entry.note].filter(Boolean).join("; ");
    return { task: claim.task, token: claim.token, outcome: `OUTCOME_${choice.outcome}`, manual: true, version: claim.version, note: words, ...extra };
  }

  async function submit() {
    for (const control of dialog.querySelectorAll("input, select, textarea, .primary")) control.toggleAttribute("disabled", true);
    /** @type {Claim[]} */
    const done = [];
    await aFewAtOnce(planned, async (next) => {
      const result = dialog.open ? await send(findingOf(next), context) : "You stopped before it was sent.";
      if (typeof result === "string") left.push({ entry: next.entry, why: result });
      else done.push(result);
      progress.textContent = `Settled ${count(done.length)} of ${count(planned.length)}. Cancel stops the rest.`;
    });
    dialog.close();
    if (done.length > 0) onSent?.();
    settled(report(done, left));
  }

  const options = [...Map.groupBy(undecided, (choice) => choice)].map(([choice, same]) => choiceBox(choice, () => choose(choice), `fits ${count(same.length)}`));
  if (someAreDecided && options.length > 0) options.unshift(choiceBox(leaveWaiting, () => choose(), undefined, true));
  choose();
  const dialog = openDialog(`Settle ${counted(entries.length, "claim")}${who.choosesNamespace ? ` in ${who.namespace}` : ""} by hand`,
    remarks.map((remark) => notice("warn", remark)),
    form(() => void submit(),
      options.length > 0 && h("fieldset", {}, h("legend", {}, someAreDecided ? "What became of those with no outcome?" : "What became of them?"), options),
      summary,
      questions,
      field(`Note (required; each history keeps it, under the name ${who.name})`, note),
      progress,
      actions("This cannot be taken back.", confirm)));
}

/** @param {Finding} finding @param {Context} context @returns {Promise<Claim | string>} The claim as settled, or why it was not. */
async function send(finding, context) {
  try {
    const { now, recorded } = await sendFinding(finding, context);
    if (recorded === finding) return now;
    return `${recorded ? "An earlier send of yours was recorded instead" : "Someone else settled or moved it first"}. It is ${stateWords(now)}.`;
  } catch (error) {
    return failedChange(error);
  }
}

/** @param {Claim[]} done @param {LeftAlone[]} left */
function report(done, left) {
  const states = [...Map.groupBy(done, stateOf)].map(([state, same]) => ` Now ${state}: ${count(same.length)}.`);
  const { harmless, refused } = sortOut(left);
  const anyFound = done.some((claim) => stateOf(claim) === "FOUND");
  return line(
    notice(refused.length > 0 ? "warn" : "good", h("strong", {}, `Settled ${counted(done.length, "claim")}.`), states,
      anyFound && " A FOUND claim waits until its step is retried, or you settle it as KEPT or CANCELLED.",
      refused.length > 0 && h("strong", {}, ` Not settled: ${count(refused.length)}.`)),
    harmless,
    refused.length > 0 && leftTable(refused));
}
