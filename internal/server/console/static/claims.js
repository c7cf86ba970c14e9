// Naming one claim, and reading it as it is now.

import { ApiError } from "./api.js";
import { standingPages } from "./pages.js";

/** An import can give two tasks' claims one token. @param {{task: string, token: string}} claim */
export const keyOf = ({ task, token }) => `${token} ${task}`;

/**
 * With its request, its receipt and its version. Nothing, if its token does not lead to it and it neither is listed nor stands.
 * @param {Context} context @param {{task: string, token: string}} wanted @returns {Promise<Claim | undefined>}
 */
export async function readClaim({ call, who }, wanted) {
  const { task, token } = wanted;
  /** @param {Claim | undefined} claim */
  const isWanted = (claim) => claim !== undefined && keyOf(claim) === keyOf(wanted) && !claim.payloadsLeftOut;
  const listed = (await call("Ledger/GetTask", { task })).open?.find(isWanted);
  if (listed) return listed;
  const found = await findByToken(call, token);
  if (found.namespace === who.namespace && isWanted(found.claim)) return found.claim;
  for await (const { effects = [] } of standingPages(call, task)) {
    const standing = effects.find(({ claim }) => isWanted(claim));
    if (standing) return standing.claim;
  }
  return undefined;
}

/** Finds nothing if the text is no token, or the cluster is being upgraded.
 * @param {Call} call @param {string} token @returns {Promise<Responses["Review/FindClaim"]>} */
export async function findByToken(call, token) {
  try {
    return await call("Review/FindClaim", { token });
  } catch (error) {
    if (error instanceof ApiError && ["invalid_argument", "unimplemented"].includes(error.code)) return {};
    throw error;
  }
}
