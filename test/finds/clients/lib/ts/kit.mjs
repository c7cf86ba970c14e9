// The shop as a provider of each kind, and lines for the script.
import { Declined, fencingCheck, idempotentCheck, Ledger, lookupCheck, Pending } from "intentledger";

export const say = (id, fields = {}) => console.log(JSON.stringify({ id, ...fields }));
export const outcome = (promise) =>
  promise.then(
    (result) => ({ ok: true, result }),
    (error) => ({ ok: false, error: `${error?.code}: ${error?.message}`.slice(0, 300), approval: error?.approval }),
  );

export async function post(verb, body) {
  const answer = await (await fetch(`${process.env.SHOP}/${verb}`, { method: "POST", body: JSON.stringify(body) })).json();
  return !answer.id ? null : answer.status === "pending" ? new Pending(answer) : answer;
}

export async function send(request, grant) {
  const { purpose, amount, key, saleReceipt } = grant;
  const receipt = await post("act", { ...request, purpose, amount, key, sale: saleReceipt?.id, token: await grant.readToken() });
  if (!receipt) throw new Declined("the provider said no");
  return receipt;
}

async function cancel(claim) {
  await post("cancel", { token: (claim.amended[0] ?? claim).token });
  return { outcome: "cancelled" };
}

const search = async ({ token }) => [(await post("find", { token })) ?? []].flat();

export async function connect(observeOnly = false) {
  const ledger = new Ledger({ observeOnly });
  for (const provider of [
    { name: "hotel", cancel, check: fencingCheck(({ token }) => post("bar", { token })) },
    { name: "bank", cancel, check: idempotentCheck({ keyLifetimeMs: 86_400_000, repeat: send, search, isStoredDecline: (error) => error instanceof Declined }) },
    { name: "air", cancel, check: lookupCheck(search), lateCallBoundMs: 8_000, needsToken: true },
  ]) {
    await ledger.setProvider(provider);
    ledger.serve(provider);
  }
  return ledger;
}
