// The duplicates that were prevented in a period, each with its task.

import { h, line, link, muted, name, nodes, notice, table, whileBusy } from "./dom.js";
import { downloadButton } from "./download.js";
import { count, moment, timelineOf } from "./words.js";

const shownRows = 200;

export const preventionRule = "A duplicate is prevented when a call is not sent, since another attempt's effect stands in its place, or when a finished step comes again. " +
  "A step that resumes after an approval does not count.";

/** @type {Record<string, string>} */
const hows = {
  retry_handed: "A retry asked for it again, and was handed it.",
  retry_refused: "A retry asked for something else in its place, and did not get it.",
  other_step_handed: "Another step asked for it, and was handed it.",
  other_step_refused: "Another step asked for something else in its place, and did not get it.",
  finished_step: "Its step had finished, and came again.",
};

/** @param {SpentEntry} e */
const howOf = (e) => (e.prevention ?? "").replace("PREVENTION_", "").toLowerCase();

/** @param {() => Promise<SpentEntry[]>} read @param {string} file @param {string} namespace */
export function preventedSection(read, file, namespace) {
  const list = line();
  /** @param {SpentEntry} e */
  const row = (e) => [moment(e.atMs).full, link(timelineOf(e, namespace), name(e.task)), [name(e.intentKind), " at ", name(e.provider)], hows[howOf(e)]];
  /** @param {SpentEntry[]} all */
  const listOf = (all) => [
    table(["When", "Task", "The effect that stood", "What happened"], all.slice(-shownRows).reverse().map(row)),
    all.length > shownRows && muted(`These are the latest ${shownRows} of ${count(all.length)}. The download has them all.`),
  ];
  const show = () => read().then(listOf, (error) => notice("bad", "No list is shown: ", error.message)).then((shown) => list.replaceChildren(...nodes(shown)));
  const showButton = h("button", { type: "button" }, "Show each with its task");
  showButton.onclick = () => whileBusy(showButton, "Reading them…", show);
  const cells = async () => (await read()).map((e) => [new Date(Number(e.atMs)).toISOString(), e.task, e.token, e.provider, e.intentKind, howOf(e)]);
  return h("section", { className: "prevented" },
    h("h2", {}, "Duplicates prevented"),
    h("p", {}, showButton, " ",
      downloadButton("Download them", file, ["time", "task", "token", "provider", "kind", "how"], cells)),
    list);
}
