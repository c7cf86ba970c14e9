// A batch prices its two seats, which together fit the budget. With "control" the cheap one is the first.
import { connect, outcome, post, say } from "./kit.mjs";

const ledger = await connect();
const prices = process.argv.includes("control") ? [50, 400] : [400, 50];
const terms = { purpose: "book", amount: 200, currency: "usd", budget: "travel" };
const effects = ["ann", "bob"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, ...terms }));

async function call(items) {
  items.forEach((grant, i) => grant.charged(prices[i]));
  const tokens = await Promise.all(items.map((grant) => grant.readToken()));
  return Promise.all(tokens.map((token, i) => post("act", { trip: "trip", purpose: "book", amount: prices[i], token })));
}

await ledger.setTask("trip", { budgets: { travel: 500 } });
say("ended", await outcome(ledger.run({ task: "trip", step: "seats" }, async (attempt) => (await attempt.performAll({ provider: "hotel", effects, call })).length)));
