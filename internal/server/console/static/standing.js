// The effects of a task that are in force, and what they add up to.

import { commas, h, href, line, link, muted, name, table } from "./dom.js";
import { count, counted, effect, stateBadge, timelineOf, token } from "./words.js";

const shownEffects = 10;

/** @param {string} task @param {Standing} standing Its first page. */
export function whatStands(task, { effects = [], totals = {}, nextSeq, uncommitted }) {
  if (effects.length === 0) return null;
  /** @param {string} base */
  const baseLink = (base) => line(link(href("task", { name: task, claim: base }), h("code", { className: "token" }, base)));
  const rows = effects.slice(0, shownEffects).map(({ claim, needs = [] }) => [
    stateBadge(claim),
    [line(effect(claim)), link(timelineOf(claim), token(claim))],
    needs.map(baseLink),
  ]);
  const sums = Object.keys(totals).sort().map((kind) => [name(kind), ` ${count(totals[kind])}`]);
  return h("details", { className: "standing" },
    h("summary", {}, `What stands: ${nextSeq ? "at least " : ""}${counted(effects.length, "effect")}. `, !nextSeq && muted("Totals: ", commas(sums), ".")),
    table(["State", "Effect", "Needs"], rows),
    (nextSeq || effects.length > rows.length) && h("p", {}, muted(`Only the first ${rows.length} are shown. The command intentledger task standing lists all.`)),
    uncommitted && h("p", {}, muted(`Not counted: ${counted(uncommitted, "open claim")}, whose effects may exist too.`)));
}
