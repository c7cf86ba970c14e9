// Ending an attempt whose call hangs.

import { call } from "./api.js";
import { field, form, h, line, link, name, notice } from "./dom.js";
import { effect, stateOf, timelineOf } from "./words.js";

/** Nothing, unless the key may fence and the claim's call is under way. @param {Claim} claim @param {Context} context */
export function fenceButton(claim, context) {
  return context.who.role === "operator" && stateOf(claim) === "CLAIMED" && h("button", { onclick: () => openDialog(claim, context) }, "Fence…");
}

/** @param {Claim} claim @param {Context} context */
function openDialog(claim, { settled }) {
  const { task, step, epoch } = claim;
  const note = h("textarea", { required: true, rows: 2, placeholder: "Why?" });
  const problem = line();

  async function submit() {
    try {
      await call("Review/FenceAttempt", { attempt: { task, step, epoch }, note: note.value.trim() });
      dialog.close();
      settled(notice("good", "The attempt ", name(step), `/${epoch} has ended. `, link(timelineOf(claim), "See its timeline.")));
    } catch (error) {
      problem.replaceChildren(notice("bad", "The ledger did not confirm this, and it is safe to send it again. ", /** @type {Error} */ (error).message));
    }
  }

  const title = "Fence an attempt";
  const dialog = h("dialog", { ariaLabel: title, onclose: () => dialog.remove() },
    h("h2", {}, title),
    h("p", {}, "The attempt ", name(step), `/${epoch} of `, name(task), " is calling for ", effect(claim), "."),
    h("p", {}, "It can then commit nothing more, and a retry may begin. Its calls are not stopped: each is checked, like any other in doubt."),
    form(() => void submit(),
      field("Note (required; the history keeps it)", note),
      problem,
      h("div", { className: "actions" }, h("button", { type: "button", onclick: () => dialog.close() }, "Cancel"), h("button", { className: "primary" }, "Fence"))));
  document.body.append(dialog);
  dialog.showModal();
}
