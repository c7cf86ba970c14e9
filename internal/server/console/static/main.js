// The frame: addresses, signing in, refreshing and keys. An address is #/PAGE?PARAMS, so a task's
// name never reaches a server's or a proxy's log of URLs.

import { ApiError, forgetKey, hasKey, keepKey, whoami } from "./api.js";
import { clusterPage } from "./cluster.js";
import { empty, field, form, h, href, link, muted, name, nodes, notice, visible } from "./dom.js";
import { providersPage } from "./providers.js";
import { queuePage } from "./queue.js";
import { redraw } from "./redraw.js";
import { taskPage } from "./task.js";

/** @type {Map<string, {title: string, draw: (context: Context) => Promise<Child>}>} */
const pages = new Map([
  ["queue", { title: "Review queue", draw: queuePage }],
  ["task", { title: "Task", draw: taskPage }],
  ["providers", { title: "Providers", draw: providersPage }],
  ["cluster", { title: "Cluster", draw: clusterPage }],
]);
const liveEveryMs = 5000;

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const main = part("page");
const search = /** @type {HTMLInputElement} */ (part("task-name"));

/** @type {Identity | undefined} */
let who;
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

async function content() {
  const { page, params } = address();
  if (!page) return empty("There is no such page", link(href("queue"), "Go to the review queue."));
  who ??= await whoami();
  const refresh = h("button", { onclick: () => void draw(), title: "Shortcut: r" }, "Refresh");
  const subject = params.get("name");
  const title = h("h1", {}, page.title, subject && [" ", name(subject)]);
  const body = await page.draw({ params, who, settled });
  return [h("div", { className: "title" }, title, muted(`as of ${new Date().toISOString().slice(11, 19)} UTC`), refresh), body];
}

/** @param {boolean} [unasked] The user's focus then stays where it is. */
async function draw(unasked) {
  const turn = ++latest;
  main.ariaBusy = "true";
  main.classList.toggle("asked", !unasked);
  const result = await content().catch((error) => (turn === latest ? failure(error) : null));
  if (turn !== latest) return;
  const { id, page, params } = address();
  document.title = `${visible(params.get("name") ?? page?.title ?? "Not found")} · intentledger`;
  for (const a of document.querySelectorAll("header nav a")) a.ariaCurrent = a.getAttribute("href") === href(id) ? "page" : null;
  redraw(part("who"), nodes(identity()));
  if (unasked) redraw(main, nodes(result));
  else main.replaceChildren(...nodes(result));
  main.ariaBusy = "false";
  if (!unasked && document.activeElement !== search) (document.getElementById("key") ?? main).focus({ preventScroll: true });
}

/** @param {unknown} error */
function failure(error) {
  if (!(error instanceof ApiError)) reportError(error);
  else if (error.code === "unauthenticated") return signIn(hasKey() && error.message);
  return [notice("bad", error instanceof Error ? error.message : String(error)), h("button", { onclick: () => void draw() }, "Try again")];
}

/** @param {string | false} refusal */
function signIn(refusal) {
  forgetKey();
  who = undefined;
  const key = h("input", { id: "key", type: "password", required: true, autocomplete: "off", pattern: "\\s*[!-~]+\\s*", title: "A key begins with ilk_" });
  const submit = () => {
    keepKey(key.value.trim());
    void draw();
  };
  return h("div", { className: "sign-in" }, h("h1", {}, "This cluster needs a key"), refusal && notice("bad", refusal),
    form(submit, field("API key", key), h("button", { className: "primary" }, "Sign in")),
    h("p", {}, muted("The key is kept in this tab only. Any key can look, and an operator's can settle.")));
}

function identity() {
  if (who?.keyless) return muted("keyless: everyone is an operator");
  if (!hasKey()) return null;
  const onclick = () => {
    forgetKey();
    location.reload();
  };
  return [who && muted(`${who.name}, ${who.role} in ${who.namespace} `), h("button", { onclick }, "Sign out")];
}

addEventListener("hashchange", () => {
  part("notices").replaceChildren();
  document.querySelector("dialog")?.close();
  window.scrollTo(0, 0);
  void draw();
});

part("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const to = href("task", { name: search.value });
  search.value = "";
  search.blur();
  if (to === location.hash) void draw();
  else location.hash = to;
});

addEventListener("keydown", (event) => {
  if (event.ctrlKey || event.metaKey || event.altKey || document.querySelector("dialog, :is(input, textarea, select):focus")) return;
  if (event.key === "r") void draw();
  if (event.key === "/") {
    event.preventDefault();
    search.focus();
  }
});

/** The queue with claims in it, and a task, stay as they are: no Settle button may move under the pointer. */
function isLive() {
  const { id } = address();
  return id === "cluster" || id === "providers" || (id === "queue" && !main.querySelector(".queue"));
}

function refreshIfLive() {
  if (who && isLive() && main.ariaBusy === "false" && !document.hidden) void draw(true);
}

setInterval(refreshIfLive, liveEveryMs);
document.addEventListener("visibilitychange", refreshIfLive);

void draw();
