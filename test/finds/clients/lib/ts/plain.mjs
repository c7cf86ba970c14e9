// Steps of plain code. The first argument names one, and "control" leaves its trigger out.
import { nights } from "intentledger";
import { connect, outcome, post, say, send } from "./kit.mjs";

const ledger = await connect();
const control = process.argv.includes("control");
const step = { task: "trip", step: "book" };
const room = { provider: "hotel", intent: { kind: "lodging" }, purpose: "book", amount: 300, currency: "usd", call: (_, grant) => send({ trip: "trip" }, grant) };

const scenes = {
  async bad_date() {
    const book = ledger.protect({ ...room, intent: ({ from, to }) => ({ kind: "lodging", span: nights(from, to) }) });
    const stay = { from: "2030-02-27", to: control ? "2030-02-27" : "2030-02-30" };
    return ledger.run(step, () => book(stay).catch(() => "Sorry, I could not book that."));
  },

  async sale_as_reference() {
    const call = async (what, grant) => post("act", { trip: "trip", purpose: "book", what, token: control ? await grant.readToken() : grant.sale });
    const book = ledger.protect({ ...room, ifDiffers: "keep", call });
    return ledger.run(step, () => book("Harbour")).catch(() => ledger.run(step, () => book("Station")));
  },

  async generator() {
    async function* streaming(_, grant) {
      yield await room.call(_, grant);
    }
    const book = ledger.protect({ ...room, ...(!control && { call: streaming }) });
    return ledger.run({ ...step, requires: [room.intent] }, () => book("Harbour").then(() => "booked"));
  },
};

say("ended", await outcome(scenes[process.argv[2]]()));
