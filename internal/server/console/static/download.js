// Saving a list as CSV, as the command line prints it.

import { h } from "./dom.js";

/** @typedef {(string | bigint)[]} Cells Only a bigint is a number. */

/** A spreadsheet must not run users' text as a formula. @param {string | bigint} value */
function cell(value) {
  if (typeof value === "bigint") return String(value);
  const text = /^\s*[=+\-@]/.test(value) ? `'${value}` : value;
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

/** @param {string} label @param {string} file @param {string[]} columns @param {() => Cells[] | Promise<Cells[]>} read */
export function downloadButton(label, file, columns, read) {
  const problem = h("span", { role: "status" });
  async function save() {
    const lines = [columns, ...(await read())].map((cells) => `${cells.map(cell).join(",")}\n`);
    const address = URL.createObjectURL(new Blob(["\ufeff", lines.join("")], { type: "text/csv" })); // Excel needs the mark to read UTF-8.
    h("a", { href: address, download: file }).click();
    setTimeout(() => URL.revokeObjectURL(address), 60_000);
  }
  const button = h("button", { type: "button" }, label);
  button.addEventListener("click", () => {
    button.disabled = true;
    problem.textContent = "";
    void save().catch((error) => (problem.textContent = ` Nothing was saved: ${error.message}`)).finally(() => (button.disabled = false));
  });
  return h("span", {}, button, problem, " ");
}
