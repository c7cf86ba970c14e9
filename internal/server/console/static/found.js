// The claims that a search finds by their subjects, keys and receipts.

import { ApiError } from "./api.js";
import { keyOf } from "./claims.js";
import { h, line, link, muted, name, nodes, notice, table } from "./dom.js";
import { downloadButton } from "./download.js";
import { surveyPages } from "./pages.js";
import { counted, effect, intent, moment, partWords, stateBadge, stateWords, timelineOf, token } from "./words.js";

const shownClaims = 100;
const mostClaims = 10_000;
const hintAfterMs = 1000;

/** The section fills for as long as it stays in the window. `found` comes at the end, and is nothing if the search has failed.
 * @param {Context} context @param {string} text */
export function foundClaims({ call, who }, text) {
  const status = line();
  const list = line();
  const scope = who.choosesNamespace && notice("info", `Only the namespace ${who.namespace} was searched for subjects, keys and receipts. Choose another at the top to search that.`);
  const section = h("section", { className: "found" }, scope, status, list);
  /** @type {Map<string, Claim>} */
  const claims = new Map();
  const summary = (/** @type {Child} */ end) => h("p", {}, `${counted(claims.size, "claim")} with `, name(text), " in the subject, key or receipt. ", end);

  async function fill() {
    const [typedAt, began] = [location.hash, performance.now()];
    let wasShown = false;
    for await (const page of surveyPages(call, "Review/SearchClaims", { text })) {
      if (location.hash !== typedAt || (wasShown && !section.isConnected)) break;
      wasShown = section.isConnected;
      const before = claims.size;
      for (const claim of page.claims ?? []) claims.set(keyOf(claim), claim);
      if (claims.size > before && before < shownClaims) list.replaceChildren(table(["UTC", "Task", "Claim", "State"], [...claims.values()].slice(0, shownClaims).map(row)));
      if (claims.size >= mostClaims) return status.replaceChildren(summary("The search has stopped there. intentledger find lists them all."));
      if (performance.now() - began > hintAfterMs) status.replaceChildren(summary(muted("Searching… This is quick only after intentledger index on.")));
    }
    const rest = claims.size > shownClaims && `The first ${shownClaims} are shown. `;
    return status.replaceChildren(...nodes(claims.size > 0 && summary([rest, downloadButton("Download as CSV", "claims.csv", claimColumns, () => [...claims.values()].map(claimCells))])));
  }
  const found = fill().then(() => [...claims.values()], (error) => {
    const cannotSearch = error instanceof ApiError && ["invalid_argument", "unimplemented"].includes(error.code);
    if (!cannotSearch) status.replaceChildren(notice("bad", "The search of subjects and receipts has stopped. ", error.message));
    return cannotSearch ? [] : undefined;
  });
  return { section, found };
}

/** @param {Claim} claim */
const row = (claim) => [moment(claim.claimedAtMs).full.replace(" UTC", ""), link(timelineOf(claim), name(claim.task)), [line(callWords(claim)), token(claim)], stateBadge(claim)];

/** A refund is shown with its own amount, and not with what it left of its sale. @param {Claim} claim */
function callWords(claim) {
  if (claim.part?.stated && !claim.amountUnknown) return [intent(claim), " at ", name(claim.provider), ", ", partWords(claim.part)];
  return [effect(claim), givesTotal(claim) && " as the new total"];
}

/** @param {Claim} claim */
const givesTotal = (claim) => !claim.part?.stated && claim.follows?.how === "SUCCESSION_AMEND";

/** @param {Claim} claim */
const purposeCell = (claim) => (givesTotal(claim) ? "new total" : (claim.part?.purpose ?? "").replace("PURPOSE_", "").toLowerCase());

export const claimColumns = ["claimed", "task", "token", "provider", "kind", "subject", "state", "purpose", "amount", "currency", "key"];

/** @param {Claim} c */
export const claimCells = (c) => [
  new Date(Number(c.claimedAtMs ?? 0)).toISOString(), c.task, c.token, c.provider, c.intent.kind, c.intent.subject ?? "",
  stateWords(c), purposeCell(c), c.amountUnknown ? "unknown" : BigInt((c.part ?? c).amount ?? 0), c.part?.currency ?? "", c.part?.key ?? "",
];
