// As ../worker.py.
import { createInterface } from "node:readline";
import { connect, outcome, say, send } from "./kit.mjs";

const ledger = await connect(process.argv.includes("observe"));
const intentOf = ({ kind, subject, span }) => ({ kind, subject, span: span && { from: span[0], to: span[1] } });

async function perform(attempt, trip, { intent, provider, purpose, key, of, budget, amount, what = "", needs, ...call }) {
  const request = { trip, what };
  const effect = { intent: intentOf(intent), provider, purpose, key, of, budget, request, currency: "usd", needs: needs?.map(intentOf) };
  Object.assign(effect, { ifDiffers: call.if_differs, releasesRest: call.releases_rest, call: (grant) => send(request, grant) });
  if (call.guard) effect.before = () => attempt.ask(call.guard);
  return attempt.perform({ ...effect, amount: amount === "total" ? ({ total }) => total : (amount ?? undefined) });
}

function run({ task, step, calls, lease, patience, takeover, approval }) {
  return ledger.run({ task, step, takeover, approval, leaseMs: lease && lease * 1000, patienceMs: patience && patience * 1000 }, async (attempt) => {
    const made = [];
    async function make(call) {
      if (call.dies) process.kill(process.pid, "SIGKILL");
      if (call.pause) return attempt.pause(call.pause);
      if (call.cancel === undefined) return perform(attempt, task, call);
      if (made[call.cancel]) await attempt.cancel(made[call.cancel].claim.token);
    }
    for (const call of calls) made.push(await (call.caught ? make(call).catch(() => null) : make(call)));
    return made.map((effect) => effect?.receipt ?? null);
  });
}

for await (const line of createInterface({ input: process.stdin })) {
  const job = JSON.parse(line);
  void outcome(run(job)).then((answer) => say(job.id, answer));
}
await ledger.close();
