// Calls to the node that served the page. The key lives in sessionStorage, so it ends with the
// tab, and is never in a URL or a cookie.

const keyItem = "intentledger-key";
const answerWithinMs = 15_000;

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

/** @param {string} path @param {object} [body] */
async function request(path, body) {
  const headers = new Headers({ "Content-Type": "application/json" });
  if (hasKey()) headers.set("Authorization", `Bearer ${sessionStorage.getItem(keyItem)}`);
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
export const whoami = () => request("console/whoami");

/**
 * @template {keyof Responses} Method
 * @param {Method} method @param {object} [body] @returns {Promise<Responses[Method]>}
 */
export const call = (method, body = {}) => request(`intentledger.v1.${method}`, body);
