// The receipt that a person types. A retry is handed it as its call's result, so it must have the
// type that the tool returns.

import { field, h, line } from "./dom.js";

/** @param {string} text */
function isJson(text) {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

/** Python and TypeScript read a receipt as JSON if they can, so 482913 or true could be text or not. @param {string} text */
export const hasTwoReadings = (text) => isJson(text) && !/^["[{]/.test(text);

/** @param {string} text */
const base64 = (text) => btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(""));

/** @param {string} text */
export const isBrokenJson = (text) => /^[[{]/.test(text) && !isJson(text);

/** Asks how a receipt with two readings is meant. */
export const readingChoice = () => h("select", { required: true },
  h("option", { value: "" }, "Choose…"),
  h("option", { value: "text" }, "Text, in Python or TypeScript"),
  h("option", { value: "typed" }, "JSON as typed, or bytes in Go"));

/** A receipt as it is to be stored, in base64. @param {string} text @param {string} reading The value of a `readingChoice`. */
export const storedReceipt = (text, reading) => base64(hasTwoReadings(text) && reading === "text" ? JSON.stringify(text) : text);

/** JSON has no number that begins with a zero. @param {string} digits */
export const storedAmount = (digits) => (digits === "" ? undefined : String(BigInt(digits)));

/** @param {boolean} needed Whether a retry would otherwise get no result. */
export function receiptFields(needed) {
  const input = h("input", { spellcheck: false, required: needed, title: "Plain text, or JSON if the tool returns an object", oninput: update });
  const none = h("input", { type: "checkbox", onchange: update });
  const reading = readingChoice();
  const question = line();
  const typed = () => (none.checked ? "" : input.value.trim());

  function update() {
    const text = typed();
    input.disabled = none.checked;
    if (needed && text === "") input.setCustomValidity("A retry gets this as its call's result. Give it, or say that the tool returns nothing.");
    else if (isBrokenJson(text)) input.setCustomValidity("This is not valid JSON. If it is meant as text, put it in double quotes.");
    else input.setCustomValidity("");
    question.replaceChildren(hasTwoReadings(text) ? field("What does the tool return?", reading) : "");
  }

  update();
  return {
    fields: line(field(needed ? "Receipt" : "Receipt (optional)", input), question, needed && h("label", {}, none, " The tool returns nothing")),
    value: () => storedReceipt(typed(), reading.value),
  };
}
