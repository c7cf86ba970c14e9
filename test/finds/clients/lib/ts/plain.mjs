// Steps of plain code. The first argument names one, and "control" leaves its trigger out.
import { fencingCheck, lookupCheck, nights } from "intentledger";
import { connect, outcome, post, say, send } from "./kit.mjs";

const ledger = await connect();
const control = process.argv.includes("control");
const step = { task: "trip", step: "book" };
const room = { provider: "hotel", intent: { kind: "lodging" }, purpose: "book", amount: 300, currency: "usd", request: (args) => args, call: (_, grant) => send({ trip: "trip" }, grant) };
const card = { ...room, provider: "bank", intent: { kind: "payment" } };

function unlessDown(cents) {
  if (control) return cents;
  throw new Error("the price list is down");
}

const scenes = {
  async unquoted_refund() {
    const charge = ledger.protect({ ...card, purpose: "charge" });
    const refund = ledger.protect({ ...card, purpose: "refund", key: (id) => id, amount: (id) => (id === "return-1" ? unlessDown(80) : 20) });
    return ledger.run(step, async () => [await charge({}), await refund("return-1").catch(() => null), await refund("return-2")]);
  },

  async unquoted_charge() {
    const book = ledger.protect(room);
    const charge = ledger.protect({ ...card, purpose: "charge", amount: () => unlessDown(300) });
    const hold = ledger.protect({ ...card, purpose: "hold", amount: 1 });
    return ledger.run(step, async () => [await book({}), await charge({}).catch(() => hold({}))]);
  },

  async two_guards() {
    const quotes = { lodging: 200, flight: 200 };
    async function work(attempt) {
      const before = () => attempt.ask("trip");
      const ends = await Promise.allSettled(Object.entries(quotes).map(([kind, amount]) => ledger.protect({ ...room, name: kind, intent: { kind }, amount, before })({})));
      console.error(" ", ends.map(({ status, reason }) => reason?.approval ?? reason?.code ?? status));
      for (const { reason } of ends) if (reason) throw reason;
    }
    const { approval } = await outcome(ledger.run(step, work));
    quotes[control ? "lodging" : "flight"] = 900;
    return ledger.run({ ...step, approval }, work);
  },

  async miss_in_an_array() {
    const search = async ({ token }) => [await post("find", { token })].filter((hit) => hit || !control);
    const provider = { name: "inn", check: lookupCheck(search), lateCallBoundMs: 1_000 };
    await ledger.setProvider(provider);
    return ledger.run(step, () => ledger.protect({ ...room, provider })({}));
  },

  async logged_cancel() {
    async function cancel(claim) {
      if (!control) console.error("  cancelling", JSON.stringify(claim, (_, value) => (typeof value === "bigint" ? String(value) : value)).slice(0, 60));
      await post("act", { trip: "trip", purpose: "refund", sale: "S1", amount: claim.ownAmount, token: `undo-${claim.token}` });
      return { outcome: "cancelled" };
    }
    const provider = { name: "cards", check: fencingCheck(({ token }) => post("bar", { token })), cancel };
    await ledger.setProvider(provider);
    return ledger.run(step, async (attempt) => {
      const make = (terms) => attempt.perform({ ...card, provider, request: "card", ...terms, call: (grant) => card.call({}, grant) });
      await make({ purpose: "charge" });
      await attempt.cancel((await make({ purpose: "add", key: "night-4", amount: 100 })).claim.token);
    });
  },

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
