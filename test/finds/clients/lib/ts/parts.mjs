// Pays, adds and cancels, with a cancel that sends the sale's parts on as JSON.
import { fencingCheck, Ledger } from "intentledger";
import { outcome, post, say, send } from "./kit.mjs";

async function cancel(claim) {
  const parts = process.argv.includes("control") ? [...claim.amended] : claim.amended;
  const body = JSON.stringify({ token: claim.token, parts }, (_, value) => (typeof value === "bigint" ? String(value) : value));
  await (await fetch(`${process.env.SHOP}/cancel`, { method: "POST", body })).json();
  return { outcome: "cancelled" };
}

const ledger = new Ledger();
const provider = { name: "bank", cancel, check: fencingCheck(({ token }) => post("bar", { token })) };
await ledger.setProvider(provider);
ledger.serve(provider);

const request = { trip: "trip" };
const effect = { intent: { kind: "payment" }, provider: "bank", request, currency: "usd", call: (grant) => send(request, grant) };
const token = await ledger.run({ task: "trip", step: "pay" }, async (attempt) => {
  await attempt.perform({ ...effect, purpose: "charge", amount: 300 });
  return (await attempt.perform({ ...effect, purpose: "add", key: "bag", amount: 50 })).claim.token;
});
say("cancel", await outcome(ledger.run({ task: "trip", step: "undo", patienceMs: 10_000 }, async (attempt) => void (await attempt.cancel(token)))));
await ledger.close();
