// The frame: addresses, signing in, refreshing and keys. An address is #/PAGE?PARAMS, so a task's
// name never reaches a server's or a proxy's log of URLs.

import { accountsPage } from "./accounts.js";
import { ApiError, callEverywhere, callsIn, hasKey, keepKey, refusalOfKey, signOut, whoami } from "./api.js";
import { auditPage } from "./audit.js";
import { clusterPage } from "./cluster.js";
import { chosenNamespace, empty, field, form, h, href, link, muted, name, nodes, notice, visible, visit } from "./dom.js";
import { markDrawn, watchHealth } from "./health.js";
import { providersPage } from "./providers.js";
import { queuePage } from "./queue.js";
import { redraw } from "./redraw.js";
import { searchPage } from "./search.js";
import { spendingPage } from "./spending.js";
import { taskPage } from "./task.js";

/** @type {Map<string, {title: string, draw: (context: Context) => Promise<Child>}>} */
const pages = new Map([
  ["queue", { title: "Review queue", draw: queuePage }],
  ["task", { title: "Task", draw: taskPage }],
  ["search", { title: "Search", draw: searchPage }],
  ["providers", { title: "Providers", draw: providersPage }],
  ["accounts", { title: "Accounts", draw: accountsPage }],
  ["spending", { title: "Spending", draw: spendingPage }],
  ["cluster", { title: "Cluster", draw: clusterPage }],
  ["audit", { title: "Audit log", draw: auditPage }],
]);
const liveEveryMs = 5000;

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const main = part("page");
const search = /** @type {HTMLInputElement} */ (part("query"));

/** @type {Identity | undefined} */
let who;
let whoIn = ""; // The chosen namespace for which `who` was asked.
/** @type {string[]} Those that an operator of * may choose. */
let namespaces = [];
let latest = 0; // A slow answer for an earlier address must not replace a later page.

function address() {
  const [, id, query] = /^#\/?([^?]*)\??(.*)$/s.exec(location.hash) ?? [];
  return { id: id || "queue", page: pages.get(id || "queue"), params: new URLSearchParams(query) };
}

/** @param {Node} message */
function settled(message) {
  part("notices").replaceChildren(message);
  window.scrollTo(0, 0);
  void draw();
}

/** @param {string} namespace */
async function identify(namespace) {
  const answer = await whoami(namespace);
  if (namespace === whoIn) who = answer;
  if (answer.choosesNamespace) {
    const { keys = [] } = await callEverywhere("Admin/ListKeys").catch(() => ({ keys: [] })); // Pages must open while the directory is down.
    namespaces = [...new Set(["default", answer.namespace, ...keys.map((key) => key.namespace)])].filter((other) => other !== "*").sort();
  }
  return answer;
}

function title() {
  const { page, params } = address();
  const subject = params.get("name");
  return h("h1", {}, page?.title, subject && [" ", name(subject)]);
}

async function content() {
  const { page, params } = address();
  if (!page) return empty("There is no such page", link(href("queue"), "Go to the review queue."));
  const namespace = chosenNamespace();
  if (namespace !== whoIn) who = undefined;
  whoIn = namespace;
  const self = who ?? (await identify(namespace));
  const refreshButton = h("button", { onclick: () => void draw(), title: "Shortcut: r" }, "Refresh");
  const heading = title(); // A search may go on to another address.
  const body = await page.draw({ params, who: self, namespace, call: callsIn(namespace), settled });
  return [h("div", { className: "title" }, heading, muted(`as of ${new Date().toISOString().slice(11, 19)} UTC, with amounts in minor units`), refreshButton), body];
}

/** @param {boolean} [unasked] The user's focus then stays where it is. */
async function draw(unasked) {
  const turn = ++latest;
  main.ariaBusy = "true";
  main.classList.toggle("asked", !unasked);
  const result = await content().catch((error) => (turn === latest ? failure(error) : null));
  if (turn !== latest) return;
  if (unasked && mustKeepStill()) return void (main.ariaBusy = "false");
  const { id, page, params } = address();
  document.title = `${visible(params.get("name") ?? page?.title ?? "Not found")} · intentledger`;
  for (const a of part("pages").querySelectorAll("a")) {
    a.href = href(a.dataset.page ?? "");
    a.ariaCurrent = a.dataset.page === id ? "page" : null;
  }
  if (!unasked) part("who").replaceChildren(...nodes(identity()));
  markDrawn(isLive());
  if (unasked) redraw(main, nodes(result));
  else main.replaceChildren(...nodes(result));
  main.ariaBusy = "false";
  if (!unasked && document.activeElement !== search) (document.getElementById("key") ?? main).focus({ preventScroll: true });
}

/** @param {unknown} error */
function failure(error) {
  if (!(error instanceof ApiError)) reportError(error);
  else if (error.code === "unauthenticated") return signIn();
  else if (error.code === "permission_denied" && !who && chosenNamespace()) {
    return [notice("bad", error.message), link(href("queue", { ns: "" }), "Go to this key's own namespace.")];
  }
  return [h("div", { className: "title" }, title()), notice("bad", "This page could not be read: ", error instanceof Error ? error.message : String(error)), h("button", { onclick: () => void draw() }, "Try again")];
}

function signIn() {
  const key = h("input", { id: "key", type: "password", required: true, autocomplete: "off", pattern: "\\s*[!-~]+\\s*", title: "A key begins with ilk_" });
  const submit = () => {
    keepKey(key.value.trim());
    void draw();
  };
  return h("div", { className: "sign-in" }, h("h1", {}, "This cluster needs a key"), refusalOfKey && notice("bad", refusalOfKey),
    form(submit, field("API key", key), h("button", { className: "primary" }, "Sign in")),
    h("p", {}, muted("The key is kept in this tab only. Any key can look, and an operator's can settle.")));
}

function identity() {
  if (who?.keyless) return muted("keyless: everyone is an operator");
  if (!hasKey()) return null;
  return [who && muted(`${who.name}, ${who.role} in `, who.choosesNamespace ? namespaceChoice(who.namespace) : who.namespace, " "), h("button", { onclick: () => signOut() }, "Sign out")];
}

/** @param {string} current */
function namespaceChoice(current) {
  const onchange = () => {
    const { id, params } = address();
    location.hash = href(["providers", "accounts", "spending", "search"].includes(id) ? id : "queue", { ns: choice.value, q: params.get("q") ?? "" });
  };
  const choice = h("select", { ariaLabel: "Namespace", onchange }, namespaces.map((value) => h("option", { value, selected: value === current }, value)));
  return choice;
}

addEventListener("hashchange", () => {
  part("notices").replaceChildren();
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  window.scrollTo(0, 0);
  void draw();
});

part("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const to = href("search", { q: search.value });
  search.value = "";
  search.blur();
  visit(to);
});

addEventListener("keydown", (event) => {
  if (event.ctrlKey || event.metaKey || event.altKey || document.querySelector("dialog, :is(input, textarea, select):focus")) return;
  if (event.key === "r") void draw();
  if (event.key === "/") {
    event.preventDefault();
    search.focus();
  }
});

let lastUsedAt = -Infinity;
for (const use of ["pointermove", "pointerdown", "keydown", "wheel"]) addEventListener(use, () => (lastUsedAt = performance.now()), { passive: true });

/** No button that acts on a claim may move while someone could be reaching for it. */
function mustKeepStill() {
  const inUse = performance.now() - lastUsedAt < liveEveryMs || document.querySelector("dialog, .tick:checked") !== null;
  return inUse && main.querySelector("button[value]") !== null;
}

/** A search or a sum may go through all tasks, and the audit log comes whole, so none is repeated unasked. */
const isLive = () => who !== undefined && !["search", "spending", "audit"].includes(address().id);

function refresh() {
  if (isLive() && !mustKeepStill() && main.ariaBusy === "false" && !document.hidden) void draw(true);
}

setInterval(refresh, liveEveryMs);
document.addEventListener("visibilitychange", refresh);

void draw();
void watchHealth(() => who !== undefined);
