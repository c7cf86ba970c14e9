// Closing a task.

import { choiceBox } from "./choices.js";
import { actions, field, form, h, line, name, notice, openDialog } from "./dom.js";
import { failedChange, noteBox } from "./note.js";
import { moment, taskName } from "./words.js";

const keeping = {
  outcome: "KEEP", title: "Keep its effects",
  means: "What stands stays, and so does whatever a check finds.",
  risk: "The ledger can then never cancel them.",
};
const cancelling = {
  outcome: "CANCEL", title: "Cancel its effects",
  means: "The providers' workers undo them, newest first. A charge is refunded once its bookings have gone.",
  risk: "Providers may keep fees, and nothing can be booked again in this task.",
};

/** Nothing, unless the key is an operator's. @param {string} task @param {Context} context */
export function closeButton(task, context) {
  return context.who.role === "operator" && h("button", { onclick: () => openCloseDialog(task, context) }, "Close the task…");
}

/** @param {string} task @param {Context} context */
function openCloseDialog(task, { who, call, settled }) {
  let cancel = false;
  const note = noteBox("Why?");
  const problem = line();

  async function submit() {
    try {
      const why = note.value.trim();
      const { closure } = await call("Review/CloseTask", { task, cancel, note: why });
      dialog.close();
      // A second close that asks for the same succeeds, and answers with the first.
      if (closure.note === why && (closure.actor ?? "") === who.name) settled(notice("good", taskName(task, who), " is closed."));
      else settled(notice("warn", h("strong", {}, "Someone else closed it first. "), "Your note was not recorded: “", name(why), "”. The close of ", moment(closure.closedAtMs).full, " stands."));
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      problem.replaceChildren(notice("bad", message.includes("CONFLICT") ? `Someone else closed it first. ${message}` : failedChange(error)));
    }
  }

  const dialog = openDialog("Close a task",
    h("p", {}, "The attempts of ", taskName(task, who), " are fenced, and later ones are refused."),
    form(() => void submit(),
      h("fieldset", {}, [keeping, cancelling].map((way) => choiceBox(way, () => (cancel = way === cancelling)))),
      field("Note (required; the history keeps it)", note),
      problem,
      actions("This cannot be taken back.", h("button", { className: "primary" }, "Close for good"))));
}
