// How the ledger's values are shown.

import { badge, chosenNamespace, commas, h, href, link, name, notice } from "./dom.js";

const numbers = new Intl.NumberFormat("en");

/** @param {string | number | bigint | undefined} n */
export const count = (n) => numbers.format(BigInt(n ?? 0));

/** @param {string | number | undefined} n @param {string} noun */
export const counted = (n, noun) => `${count(n)} ${noun}${Number(n) === 1 ? "" : "s"}`;

/** @param {string | number | undefined} ms */
export function duration(ms) {
  const s = Math.floor(Number(ms ?? 0) / 1000);
  if (s < 1) return `${ms ?? 0} ms`;
  if (s < 60) return `${s < 10 ? Math.floor(Number(ms) / 100) / 10 : s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min${s % 60 ? ` ${s % 60} s` : ""}`;
  if (s < 86400) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
  return `${Math.floor(s / 86400)} d ${Math.floor(s / 3600) % 24} h`;
}

/** In UTC, like the command line. @param {string | undefined} ms */
export function moment(ms) {
  const iso = new Date(Number(ms ?? 0)).toISOString();
  return { day: iso.slice(0, 10), time: iso.slice(11, 23), full: `${iso.slice(0, 10)} ${iso.slice(11, 19)} UTC` };
}

/** @type {Record<string, [Parameters<typeof badge>[0], string]>} */
const states = {
  CLAIMED: ["info", "A live attempt holds it, and its call may be under way."],
  IN_DOUBT: ["warn", "Nobody knows whether the provider acted."],
  FOUND: ["warn", "The provider acted. A retry of its step, or closing its task, keeps or cancels the effect. So can you."],
  COMMITTED: ["good", "The effect stands."],
  CANCELLING: ["warn", "The effect is being cancelled."],
  COMPENSATED: ["plain", "The effect was undone, released or has ended, and the slot is free."],
  AMENDED: ["plain", "A later call has changed the effect in place, and holds its slot."],
  VOID: ["plain", "The effect never happened, and the slot is free."],
  STRAY: ["bad", "The effect turned up after its claim was voided, and is being cancelled."],
  DUPLICATE: ["bad", "The effect should not stand, and the provider will not undo it."],
};

/** @param {{state: string}} claim */
export const stateOf = (claim) => claim.state.replace("CLAIM_STATE_", "");

/** What a claim may be beside its state. @type {["pending" | "assumed" | "unfounded" | "disputed" | "ended", Parameters<typeof badge>[0], string][]} */
const marks = [
  ["pending", "warn", "The provider's last word is still to come."],
  ["assumed", "warn", "Nobody knows whether the call was made. It counts as made, by the order of"],
  ["unfounded", "bad", "The effects that it needs have changed."],
  ["disputed", "bad", "It was amended, and the provider says that a part of it has ended."],
  ["ended", "plain", "The provider says that it has failed, lapsed or been cancelled."],
];

/** A sale's last call stands for the sale, but only that call has failed or is pending.
 * @param {Claim} claim @returns {[string, Parameters<typeof badge>[0], string][]} */
function marksOf(claim) {
  const call = claim.part?.stated && claim.follows?.how === "SUCCESSION_AMEND" && purposeWord(claim.part.purpose);
  return marks.filter(([mark]) => claim[mark]).map(([mark, tone, meaning]) => {
    if (call && mark === "pending") return [`${call} pending`, tone, meaning];
    if (call && mark === "ended" && claim.part?.failed) return [`${call} failed`, "bad", `The provider says that this ${call} has failed.`];
    return [mark, tone, mark === "assumed" ? `${meaning} ${claim.assumedBy}.` : meaning];
  });
}

/** @param {Claim} claim */
export const stateWords = (claim) => [stateOf(claim), ...marksOf(claim).map(([mark]) => mark)].join(", ");

/** @param {Claim} claim */
export const stateMeaning = (claim) => [states[stateOf(claim)]?.[1], ...marksOf(claim).map(([, , meaning]) => meaning)].join(" ");

/** @param {Claim} claim */
export function stateBadge(claim) {
  const state = Object.assign(badge(states[stateOf(claim)]?.[0] ?? "plain", stateOf(claim)), { title: stateMeaning(claim) });
  return [state, marksOf(claim).map(([mark, tone, title]) => [" ", Object.assign(badge(tone, mark), { title })])];
}

/** @param {Claim} claim */
export const token = (claim) => h("code", { className: "token" }, claim.token);

/** The ledger does not know a span's unit. As on the server, it is taken for days since 1970 if both ends are in this century.
 * @param {{from?: string, to?: string}} span */
export function spanWords({ from = "0", to = "0" }) {
  const [year2000, year2100, dayMs] = [10_957, 47_482, 86_400_000];
  const areDays = Number(from) >= year2000 && Number(to) < year2100;
  /** @param {string} end */
  const shown = (end) => h("span", { className: "unbroken" }, areDays ? moment(String(Number(end) * dayMs)).day : end);
  return [" from ", shown(from), " to ", shown(to)];
}

/** @param {{intent: Intent}} claim */
export const intent = ({ intent: { kind, subject, span } }) => [name(kind), subject && [" for ", name(subject)], span && spanWords(span)];

/** @param {Claim} claim */
export function effect(claim) {
  const cost = claim.amountUnknown ? ", amount unknown" : claim.amount && [`, amount ${count(claim.amount)}`, currency(claim.part)];
  // Once a call is final, its claim stands for the whole sale, and what is wrong with that may be an earlier call.
  const stated = claim.part?.stated && !claim.amountUnknown && [", ", claim.commitSeq && !claim.pending ? saleWords(claim) : partWords(claim.part)];
  return [intent(claim), " at ", name(claim.provider), stated || cost];
}

/** @param {{currency?: string} | undefined} money */
export const currency = (money) => money?.currency && [" ", name(money.currency)];

/** @type {Record<string, string>} */
const purposeNouns = { PURPOSE_BOOK: "booking", PURPOSE_ADD: "change", PURPOSE_CANCEL: "cancellation" };

/** An entry from before cluster level 5 has no purpose. */
export const purposeWord = (purpose = "PURPOSE_OPENING") => purposeNouns[purpose] ?? purpose.replace("PURPOSE_", "").toLowerCase();

/** One call of a sale, such as "refund of 80 usd (return-1)". @param {Part} part */
export const partWords = (part) => [`${purposeWord(part.purpose)} of ${count(part.amount)}`, currency(part), part.key && [" (", name(part.key), ")"]];

/** What a claim's sale has paid and holds. @param {Claim} claim @returns {Child} */
export function saleWords({ amount, amountUnknown, part }) {
  if (amountUnknown) return "unknown";
  return [part?.held ? `${count(part.paid)} paid, ${count(part.held)} held` : count(amount), currency(part)];
}

/** The amount that a finding about the claim states: with a purpose the call's own, without its sign. @param {Claim | undefined} claim */
export const ownAmount = (claim) => BigInt((claim?.part?.stated ? claim.part.amount?.replace("-", "") : claim?.amount) ?? 0);

/** @param {{task: string, token: string}} claim @param {string} [ns] The claim's namespace, if the address may have changed since it was read. */
export const timelineOf = (claim, ns = chosenNamespace()) => href("task", { ns, name: claim.task, claim: claim.token });

/** A task's name, and for a key that has several namespaces its own. @param {string} task @param {Identity} who */
export const taskName = (task, who) => [name(task), who.choosesNamespace && ` in ${who.namespace}`];

/** A refusal as PROVIDER_DOWN is in no task's history, so each page that its caller may look at has this.
 * @param {ClusterStatus | undefined} status @param {Identity} who */
export function outages(status, who) {
  const down = status?.providers?.filter((p) => p.outageMs && p.namespace === who.namespace) ?? [];
  return down.map((p) => notice("bad", h("strong", {}, "Calls to ", name(p.name), ` have been failing for ${duration(p.outageMs)}. `),
    "Its new claims wait, or are refused as PROVIDER_DOWN with nothing sent. Restore it, and keep its workers running."));
}

/** @param {number} partition */
export const partitionLink = (partition) => link(href("cluster", { partition }), partition || "directory");

const namedPartitions = 40;

/** @param {number[]} partitions @param {string} things What the list is of. */
export function unreached(partitions, things) {
  if (partitions.length === 0) return null;
  const links = partitions.toSorted((a, b) => a - b).map(partitionLink);
  const rest = links.splice(namedPartitions);
  return notice("bad", h("strong", {}, "This list is incomplete. "), `${counted(partitions.length, "partition")} could not answer, and ${things} there are missing: `,
    commas(links), rest.length > 0 && h("details", {}, h("summary", {}, `and ${count(rest.length)} more`), commas(rest)));
}

/** @param {ClusterStatus | undefined} status */
export function hold(status) {
  const held = status?.partitions?.filter((p) => p.hold).length ?? 0;
  return held > 0 && notice("bad", h("strong", {}, "The ledger is held. "),
    `No claim is granted in ${counted(held, "partition")}, which may have forgotten effects that exist. `,
    "Import those, then run ", h("code", {}, "intentledger release-hold"), ".");
}

const shortPayload = 160;
/** The long ones that have been asked for, which stay whole when the page refreshes. @type {Set<string>} */
const unfolded = new Set();
addEventListener("hashchange", () => unfolded.clear());

/** Text if it is UTF-8, and otherwise base64. A long one is drawn in full only when asked for. @param {string} base64 */
export function payload(base64) {
  const bytes = Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));
  let text = `base64 ${base64}`;
  try {
    text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    // It stays as base64.
  }
  const whole = () => h("code", { className: "payload", tabIndex: 0 }, text);
  if (unfolded.has(base64)) return whole();
  const shown = h("code", { className: "payload" }, text.slice(0, shortPayload));
  if (text.length > shortPayload) {
    const onclick = () => {
      unfolded.add(base64);
      shown.replaceWith(whole());
    };
    shown.append("… ", h("button", { type: "button", className: "quiet", onclick }, `all ${count(bytes.length)} bytes`));
  }
  return shown;
}
