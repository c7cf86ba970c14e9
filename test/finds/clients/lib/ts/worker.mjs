// As ../worker.py.
import { createInterface } from "node:readline";
import { connect, outcome, say, send } from "./kit.mjs";

const ledger = await connect(process.argv.includes("observe"));
const intentOf = ({ kind, subject, span }) => ({ kind, subject, span: span && { from: span[0], to: span[1] } });

async function perform(attempt, trip, { intent, provider, purpose, key, of, budget, amount, what = "", needs, ...call }) {
  const request = { trip, what };
  const effect = { intent: intentOf(intent), provider, purpose, key, of, budget, request, currency: "usd", needs: needs?.map(intentOf) };
  Object.assign(effect, { ifDiffers: call.if_differs, releasesRest: call.releases_rest, call: (grant) => send(request, grant) });
  return (await attempt.perform({ ...effect, amount: amount === "total" ? ({ total }) => total : (amount ?? undefined) })).receipt;
}

function run({ task, step, calls, lease, patience, takeover, approval }) {
  return ledger.run({ task, step, takeover, approval, leaseMs: lease && lease * 1000, patienceMs: patience && patience * 1000 }, async (attempt) => {
    const receipts = [];
    for (const call of calls) {
      const made = call.pause ? attempt.pause(call.pause) : perform(attempt, task, call);
      receipts.push(await (call.caught ? made.catch(() => null) : made));
    }
    return receipts;
  });
}

for await (const line of createInterface({ input: process.stdin })) {
  const job = JSON.parse(line);
  void outcome(run(job)).then((answer) => say(job.id, answer));
}
await ledger.close();
