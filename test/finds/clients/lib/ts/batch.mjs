// A batch prices its two seats, and only then reads its tokens. With "control" the dear one is the last.
import { connect, outcome, post, say } from "./kit.mjs";

const ledger = await connect();
const prices = process.argv.includes("control") ? [200, 900] : [900, 200];
const terms = { purpose: "book", amount: 200, currency: "usd", budget: "travel" };
const effects = ["ann", "bob"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, ...terms }));
const ends = [];

for (const provider of ["hotel", "bank", "air"]) {
  async function call(items) {
    items.forEach((grant, i) => grant.charged(prices[i]));
    const tokens = await Promise.all(items.map((grant) => grant.readToken()));
    return Promise.all(tokens.map((token, i) => post("act", { trip: provider, purpose: "book", amount: prices[i], token })));
  }
  await ledger.setTask(provider, { budgets: { travel: 500 } });
  const run = ledger.run({ task: provider, step: "seats", patienceMs: 1000 }, async (attempt) => (await attempt.performAll({ provider, effects, call })).map((end) => end.reason?.code ?? "made"));
  ends.push(await outcome(run));
}
say("ended", { ends });
