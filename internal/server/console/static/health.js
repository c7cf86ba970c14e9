// The line at the foot of the window that says what is wrong with the cluster, or with the page's data.
// It has a timer of its own and covers no button's place, so it is current even while a page keeps still.

import { ApiError, callEverywhere } from "./api.js";
import { commas, h, href, link, name, nodes } from "./dom.js";
import { redraw } from "./redraw.js";
import { count, duration } from "./words.js";

const askEveryMs = 1500;
const answerWithinMs = 3000;
const staleAfterMs = 10_000;
const namedNodes = 5;

/** @type {Child} */
let trouble = null;
let drawnAt = Infinity;

/** Says that the page has just been drawn. @param {boolean} live Whether it is meant to stay current. */
export function markDrawn(live) {
  drawnAt = live ? Date.now() : Infinity;
  show();
}

function show() {
  const age = Date.now() - drawnAt;
  const stale = age >= staleAfterMs && h("p", { className: "warn" }, `This page is stale: it was read ${duration(age)} ago. Refresh it.`);
  redraw(/** @type {HTMLElement} */ (document.getElementById("health")), nodes([trouble && h("p", { className: "bad" }, trouble), stale]));
}

/** @param {ClusterStatus} status @returns {Child} */
function troubleOf({ nodes: members = [], partitions = [] }) {
  const down = members.filter((n) => !n.up).map((n) => name(n.member.name));
  const stopped = partitions.filter((p) => !p.serving).length;
  if (down.length === 0 && stopped === 0) return null;
  const unnamed = down.splice(namedNodes).length;
  return [
    down.length > 0 && ["Nodes down: ", commas(down), unnamed > 0 && ` and ${count(unnamed)} more`, ". "],
    stopped > 0 && `Partitions that cannot serve: ${count(stopped)}. `,
    link(href("cluster"), "See why."),
  ];
}

/** @param {unknown} error @returns {Child} */
function troubleOfFailure(error) {
  const signedOut = error instanceof ApiError && error.code === "unauthenticated";
  return !signedOut && "The cluster's health is unknown: this node has not given it.";
}

/** @param {() => boolean} signedIn */
export async function watchHealth(signedIn) {
  setInterval(show, 1000);
  for (;;) {
    const wanted = signedIn() && !document.hidden;
    trouble = wanted && (await callEverywhere("Admin/Status", {}, answerWithinMs).then(troubleOf, troubleOfFailure));
    show();
    await new Promise((resolve) => setTimeout(resolve, askEveryMs));
  }
}
