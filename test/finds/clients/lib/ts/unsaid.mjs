// A retry chooses another hotel, of which only a closure knows. With "control" it is in the request.
import { connect, outcome, say } from "./kit.mjs";

const ledger = await connect();
const step = { task: "trip", step: "book" };

async function book(attempt, hotel) {
  const call = async (grant) => (await grant.readToken()) && hotel;
  const request = process.argv.includes("control") ? hotel : undefined;
  return (await attempt.perform({ provider: "hotel", intent: { kind: "lodging" }, request, call })).receipt;
}

await outcome(ledger.run(step, async (attempt) => Promise.reject(new Error(`booked ${await book(attempt, "Harbour")}, and failed`))));
say("ended", await outcome(ledger.run(step, (attempt) => book(attempt, "Station"))));
