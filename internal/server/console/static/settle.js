// Settling a claim by hand.

import { choiceBox, choicesFor, correction } from "./choices.js";
import { readClaim } from "./claims.js";
import { actions, field, form, h, line, link, muted, name, nodes, notice, openDialog } from "./dom.js";
import { failedChange, noteBox } from "./note.js";
import { receiptFields, storedAmount } from "./receipt.js";
import { sendFinding } from "./record.js";
import { count, effect, moment, ownAmount, partWords, payload, stateBadge, stateMeaning, taskName, timelineOf, token } from "./words.js";

/** @typedef {import("./choices.js").Choice} Choice */

const notCorrected = "Not corrected: the record has changed since this page showed it. ";

/** Nothing, unless the key may settle and some outcome would move the claim. @param {Claim} claim @param {Context} context */
export function settleButton(claim, context) {
  return context.who.role === "operator" && choicesFor(claim).length > 0 && h("button", { value: `settle ${claim.token}`, onclick: () => openSettleDialog(claim, context) }, "Settle…");
}

/**
 * An event has neither its claim's version nor, for certain, its receipt and amount.
 * @param {Claim} claim As an event shows it. @param {Claim | undefined} onRecord As the page has read it, if it has. @param {Context} context
 */
export function correctButton(claim, onRecord, context) {
  async function open() {
    const now = onRecord ?? (await readClaim(context, claim));
    if (!now) throw new Error(`${claim.token} no longer stands, so it has nothing to correct.`);
    openSettleDialog(now, context, now.receipt ?? "");
  }
  const onclick = () => open().catch((error) => context.settled(notice("bad", error.message)));
  return context.who.role === "operator" && line(h("button", { className: "quiet", value: `correct ${claim.token}`, onclick }, "Correct…"));
}

/** @param {Claim} claim @param {Context} context @param {string} [corrects] The receipt on record, if it is to be corrected. */
function openSettleDialog(claim, context, corrects) {
  const { who, namespace, settled } = context;
  const correcting = corrects !== undefined;
  const title = correcting ? "Correct a receipt or amount" : "Settle a claim by hand";
  /** @type {Choice | undefined} */
  let chosen;
  const note = noteBox("How do you know?");
  let receipt = receiptFields(false);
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
      amount.required = choice.needsAmount ?? false;
      receipt = receiptFields(choice.from.includes("IN_DOUBT") && !claim.receipt);
      const amountLabel = `${choice.amount}${claim.part?.stated && choice.outcome === "EXISTS" ? " of this call alone" : ""}, in minor units${amount.required ? "" : " (optional)"}`;
      extras.replaceChildren(...nodes(choice.amount && [receipt.fields, field(amountLabel, amount)]));
    };
    return choiceBox(choice, onchange);
  }

  async function submit() {
    if (!chosen) return;
    const choice = chosen;
    const extra = choice.amount && { receipt: receipt.value(), amount: storedAmount(amount.value) };
    /** @type {Finding} */
    const finding = { task: claim.task, token: claim.token, outcome: `OUTCOME_${choice.outcome}`, manual: true, version: claim.version, note: note.value.trim(), corrects, ...extra };
    if (correcting && !finding.receipt && !finding.amount) return problem.replaceChildren(notice("bad", "Give the right receipt, or the right amount."));
    confirm.disabled = true;
    try {
      const { now, recorded } = await sendFinding(finding, context);
      dialog.close();
      if (recorded && recorded !== finding) settled(reportEarlierSend(now, recorded));
      else settled(correcting ? reportCorrection(now, finding, recorded !== undefined) : report(now, choice, recorded !== undefined, namespace));
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      const refused = correcting && message.includes("CONFLICT");
      const failed = notice("bad", refused ? notCorrected + message : failedChange(error));
      if (dialog.open) problem.replaceChildren(failed);
      else settled(failed);
      confirm.disabled = false;
    }
  }

  const dialog = openDialog(title,
    correcting ? line(token(claim), " ", effect(claim), claim.part?.stated && [". This call: ", partWords(claim.part)], ". Receipt on record: ", corrects ? payload(corrects) : muted("none")) : facts(claim, context),
    form(() => void submit(),
      h("fieldset", {}, h("legend", {}, "What became of it at ", name(claim.provider), "?"), (correcting ? [correction] : choicesFor(claim)).map(option)),
      extras,
      field(`Note (required; the history keeps it, under the name ${who.name})`, note),
      problem,
      actions(correcting ? "The history keeps the old one." : "This cannot be taken back.", confirm)));
  if (correcting) /** @type {HTMLElement | null} */ (dialog.querySelector("input[type=radio]"))?.click();
}

/** What a person needs in order to look the call up. The queue has no requests, so that is fetched. @param {Claim} claim @param {Context} context */
function facts(claim, context) {
  const request = line(muted("loading…"));
  readClaim(context, claim).then(
    (sent) => request.replaceChildren(sent?.request ? payload(sent.request) : muted(sent ? "none" : "unknown: it could not be read. The timeline has it.")),
    (error) => request.replaceChildren(muted(error.message)),
  );
  /** @type {[string, Child][]} */
  const rows = [
    ["Task", [taskName(claim.task, context.who), ", attempt ", name(claim.step), `/${claim.epoch}`]],
    ["Effect", [effect(claim), ownAmount(claim) > 0n && ", in minor units such as cents"]],
    ["Token", token(claim)],
    ["Request", request],
    ["State", [stateBadge(claim), " ", stateMeaning(claim)]],
  ];
  return h("dl", { className: "facts" }, rows.map(([label, value]) => [h("dt", {}, label), h("dd", {}, value)]));
}

/** A notice stays while its claim moves on. @param {Claim} claim */
const datedState = (claim) => [stateBadge(claim), ` on ${moment(String(Date.now())).full}.`];

/** @param {Claim} claim @param {Finding} earlier */
function reportEarlierSend(claim, earlier) {
  return notice("warn", h("strong", {}, `Your earlier send was recorded, as ${earlier.outcome.replace("OUTCOME_", "")}. `),
    "Its note is “", name(earlier.note), "”. What you changed since was not recorded. ", token(claim), " was ", datedState(claim), onRecord(claim));
}

/** @param {Claim} claim @param {Choice} choice @param {boolean} recorded @param {string} namespace */
function report(claim, choice, recorded, namespace) {
  const state = [datedState(claim), " ", link(timelineOf(claim, namespace), "See its timeline.")];
  if (recorded) return notice("good", token(claim), " became ", state);
  const stands = (claim.receipt || ownAmount(claim) > 0n) && onRecord(claim);
  return notice("bad", h("strong", {}, `Not settled as ${choice.outcome}. `),
    "Someone else settled or moved the claim first, so your note, receipt and amount were not recorded. ", token(claim), " was ", state, stands);
}

/** @param {Claim} claim @param {Finding} finding @param {boolean} recorded */
function reportCorrection(claim, { receipt, amount }, recorded) {
  const otherAmount = amount !== undefined && (claim.amountUnknown === true || BigInt(amount) !== ownAmount(claim));
  if (!recorded && (otherAmount || receipt && receipt !== claim.receipt)) return notice("bad", notCorrected, token(claim), " was ", datedState(claim), onRecord(claim));
  return notice(recorded ? "good" : "info", token(claim), recorded ? " is corrected." : " had that receipt and amount already, so your note was not recorded.", onRecord(claim));
}

/** @param {Claim} claim */
const onRecord = (claim) => [" On record: amount ", count(ownAmount(claim)), claim.receipt && [", receipt ", payload(claim.receipt)], "."];
