// The claims that are ticked in the queue. They stay so on other pages, until they are settled or the namespace changes.

import { keyOf } from "./claims.js";
import { h, muted } from "./dom.js";
import { count } from "./words.js";

/** Each as the queue last showed it. @type {Map<string, Claim>} */
const ticked = new Map();
let tickedIn = "";

export const tickedClaims = () => [...ticked.values()];

/** @param {Claim} claim */
export function tickBox(claim) {
  /** @param {Event} event */
  function onchange({ target }) {
    if (target instanceof HTMLInputElement && target.checked) ticked.set(keyOf(claim), claim);
    else ticked.delete(keyOf(claim));
    showCount();
  }
  return h("input", { type: "checkbox", className: "tick", value: keyOf(claim), checked: ticked.has(keyOf(claim)), ariaLabel: `Select ${claim.token}`, onchange });
}

/** Says how many claims are ticked. Call it before the page's `tickBox`. @param {Claim[]} shown @param {string} namespace */
export function tickCount(shown, namespace) {
  if (namespace !== tickedIn) ticked.clear();
  tickedIn = namespace;
  const here = shown.filter((claim) => ticked.has(keyOf(claim)));
  for (const claim of here) ticked.set(keyOf(claim), claim);
  return h("span", { className: "ticks" }, countWords(here.length));
}

/** @param {number} here */
function countWords(here) {
  if (ticked.size === 0) return "";
  const elsewhere = ticked.size > here && `, ${count(ticked.size - here)} of them not on this page`;
  return muted(`${count(ticked.size)} ticked`, elsewhere, ". ", h("button", { className: "quiet", onclick: untickAll }, "Untick all"));
}

const showCount = () => document.querySelector(".ticks")?.replaceChildren(countWords(document.querySelectorAll(".tick:checked").length));

export function untickAll() {
  ticked.clear();
  for (const box of document.querySelectorAll("input")) if (box.className === "tick") box.checked = false;
  showCount();
}
