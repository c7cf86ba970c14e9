// Calls to the node that served the page. The key lives in sessionStorage, so it ends with the
// tab, and is never in a URL or a cookie.

const keyItem = "intentledger-key";
const patienceMs = 15_000;

/** The namespace that an operator of * has chosen, or empty. */
let namespace = "";
export const chosenNamespace = () => namespace;
/** @param {string} chosen */
export const chooseNamespace = (chosen) => void (namespace = chosen);

export class ApiError extends Error {
  /** @param {string} code A Connect code. @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export const hasKey = () => sessionStorage.getItem(keyItem) !== null;
export const forgetKey = () => sessionStorage.removeItem(keyItem);
/** @param {string} key */
export const keepKey = (key) => sessionStorage.setItem(keyItem, key);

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
  if (!response.ok) throw new ApiError(answer.code, answer.message);
  return answer;
}

/** @returns {Promise<Identity>} */
export const whoami = () => request("console/whoami", namespace);

/**
 * @template {keyof Responses} Method
 * @param {Method} method @param {object} [body] @param {number} [answerWithinMs] @returns {Promise<Responses[Method]>}
 */
export const call = (method, body = {}, answerWithinMs = patienceMs) => request(`intentledger.v1.${method}`, namespace, body, answerWithinMs);

/** For a search, which with the key of an operator of * then covers every namespace. @type {typeof call} */
export const callEverywhere = (method, body) => request(`intentledger.v1.${method}`, "", body);
