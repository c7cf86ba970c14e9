// Calls to the node that served the page. The key lives in sessionStorage, so it ends with the
// tab, and is never in a URL or a cookie.

const keyItem = "intentledger-key";
const refusalItem = "intentledger-refusal";
const patienceMs = 15_000;
/** The ledger has taken the key since the page was loaded. */
let keyHasWorked = false;

export class ApiError extends Error {
  /** @param {string} code A Connect code. @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export const hasKey = () => sessionStorage.getItem(keyItem) !== null;
/** @param {string} key */
export const keepKey = (key) => sessionStorage.setItem(keyItem, key);

/**
 * Loads the page anew, so that nothing which the key has read is left for the next one: no notice, dialog, tick or address.
 * @param {string} [refusal] Why the ledger no longer takes the key.
 */
export function signOut(refusal) {
  sessionStorage.removeItem(keyItem);
  if (refusal) sessionStorage.setItem(refusalItem, refusal);
  if (keyHasWorked || !refusal) history.replaceState(null, "", location.pathname);
  document.body.hidden = true;
  location.reload();
}

/** Why the last key was refused, if that led to this load of the page. */
export const refusalOfKey = sessionStorage.getItem(refusalItem);
sessionStorage.removeItem(refusalItem);

/** @param {string} path */
const isRead = (path) => /\/(List|Get|Count|Find|Search|Describe|Status|whoami)/.test(path);

/** @param {string} path @param {string} inNamespace @param {object} [body] */
async function request(path, inNamespace, body, answerWithinMs = patienceMs) {
  const headers = new Headers({ "Content-Type": "application/json" });
  if (hasKey()) headers.set("Authorization", `Bearer ${sessionStorage.getItem(keyItem)}${inNamespace && `@${encodeURI(inNamespace)}`}`);
  let response, answer;
  try {
    response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal: AbortSignal.timeout(answerWithinMs) });
    answer = await response.json();
  } catch {
    throw new ApiError("unavailable", "This node does not answer. Every node serves the console, so you can try another.");
  }
  if (answer.code === "unauthenticated" && headers.has("Authorization") && hasKey()) signOut(answer.message);
  if (!response.ok) throw new ApiError(answer.code, isRead(path) ? answer.message?.replace("; a write may or may not have landed", "") : answer.message);
  keyHasWorked = true;
  return answer;
}

/** @param {string} namespace @returns {Promise<Identity>} */
export const whoami = (namespace) => request("console/whoami", namespace);

/**
 * A page's buttons and dialogs may outlast its address, so each page has calls of its own.
 * @param {string} namespace The one that an operator of * has chosen, or empty. @returns {Call}
 */
export const callsIn = (namespace) => (method, body = {}, answerWithinMs = patienceMs) => request(`intentledger.v1.${method}`, namespace, body, answerWithinMs);

/** With the key of an operator of *, a search then covers every namespace. */
export const callEverywhere = callsIn("");

const callsAtOnce = 4;

/** @template Item @param {Item[]} items @param {(item: Item) => Promise<void>} work */
export async function aFewAtOnce(items, work) {
  const queue = items.values();
  await Promise.all(Array.from({ length: callsAtOnce }, async () => {
    for (const item of queue) await work(item);
  }));
}
