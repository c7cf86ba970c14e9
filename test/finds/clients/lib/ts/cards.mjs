// The Stripe provider. It takes ../worker.py's jobs, where a cancel names a token, and webhooks as a body and a signature.
import { createInterface } from "node:readline";
import { StripeProvider } from "intentledger/stripe";
import Stripe from "stripe";
import { connect, outcome, say, send } from "./kit.mjs";

const ledger = await connect();
const cards = new StripeProvider(new Stripe("sk_test_local", { host: "127.0.0.1", port: process.argv[2], protocol: "http", telemetry: false }));
await ledger.setProvider(cards);
ledger.serve(cards);

async function make(attempt, trip, { cancel, if_differs: ifDiffers, releases_rest: releasesRest, amount, what, ...call }) {
  if (cancel) return (await attempt.cancel(cancel)).token;
  const request = { customer: trip, payment_method: what ?? "pm_1", metadata: { trip } };
  const how = call.provider === "bank" ? { provider: cards, call: cards.send, request } : { call: (grant) => send({ trip, what }, grant), request: { trip, what } };
  return (await attempt.perform({ currency: "usd", ...call, ...how, ifDiffers, releasesRest, amount: amount === "total" ? ({ total }) => total : (amount ?? undefined) })).claim.token;
}

function obey({ task, step, calls, patience = 10, body, signature }) {
  if (body) return cards.webhook(ledger, body, signature, "whsec_local");
  return ledger.run({ task, step, leaseMs: 2_000, patienceMs: patience * 1000 }, async (attempt) => {
    const tokens = [];
    for (const call of calls) tokens.push(await make(attempt, task, call));
    return tokens;
  });
}

for await (const line of createInterface({ input: process.stdin })) {
  const job = JSON.parse(line);
  void outcome(obey(job)).then((answer) => say(job.id, answer));
}
await ledger.close();
