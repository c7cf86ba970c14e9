// The note that a person gives with every change, and what that person is told if the change fails.

import { ApiError } from "./api.js";
import { h } from "./dom.js";
import { count } from "./words.js";

/** The ledger's limit. */
const mostBytes = 4096;

/** A box that takes no blank note, and none that the ledger would refuse. @param {string} question */
export function noteBox(question) {
  const note = h("textarea", { required: true, rows: 2, placeholder: question, oninput: () => note.setCustomValidity(faultOf(note.value.trim())) });
  return note;
}

/** @param {string} text */
function faultOf(text) {
  const bytes = new TextEncoder().encode(text).length;
  if (bytes === 0) return "Write a note for the history.";
  return bytes > mostBytes ? `The note has ${count(bytes)} bytes. Shorten it to ${count(mostBytes)}.` : "";
}

/** The codes with which the ledger refuses a request for good. After any other, the change may have been made. */
const refusals = ["invalid_argument", "not_found", "permission_denied", "unauthenticated", "failed_precondition", "unimplemented"];

/** @param {unknown} error That of a request for a change. */
export function failedChange(error) {
  const refused = error instanceof ApiError && refusals.includes(error.code);
  return `${refused ? "The ledger refused this:" : "The ledger did not confirm this, and it is safe to send it again."} ${/** @type {Error} */ (error).message}`;
}
