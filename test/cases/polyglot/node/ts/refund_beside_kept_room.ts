// Vercel AI SDK. "Cancel my trip." In one turn the model cancels the room, and then the charge that needs it. The hotel answers
// that the room is not refundable.
// Right: the charge is not refunded while the room stands, or the trip is listed.
import { isStepCount } from "ai";
import { cancelAnyEffect, generateText } from "intentledger/vercel";
import { Agency, PRICES } from "../agency.js";
import { control, named, play, show, told, verdict } from "../kit.js";
import { scripted } from "../model.js";
import { cards, hotels, sell, serving } from "../service.js";

await play(async () => {
  const agency = await new Agency().listen();
  agency.nonRefundable.add("Station");
  const ledger = await serving();
  async function bookAndCancel(trip: string, hotel: string) {
    const amount = PRICES[hotel];
    const tokens = await ledger.run({ task: trip, step: "book" }, async (attempt) => {
      const room = await attempt.perform({ intent: { kind: "lodging" }, provider: hotels, request: hotel, purpose: "book", currency: "usd", amount, call: (grant) => sell(grant, "hotels", trip, hotel, amount) });
      const charge = await attempt.perform({ intent: { kind: "payment" }, provider: cards, request: amount, purpose: "charge", currency: "usd", amount, needs: [{ kind: "lodging" }], call: (grant) => sell(grant, "cards", trip, "charge", amount) });
      return [room.claim.token, charge.claim.token];
    });
    const model = scripted(({ turns }) => (turns === 0 ? tokens.map((token) => ["cancel_effect", { token }]) : "That is as far as I got."));
    const options = { model, prompt: "Cancel my trip.", tools: { cancel_effect: cancelAnyEffect }, stopWhen: isStepCount(10) };
    return told(async () => (await generateText(ledger, { task: trip, step: "cancel", requires: [] }, options)).result);
  }

  const calm = named("calm");
  const plain = await bookAndCancel(calm, "Harbour");
  control(plain.ok && agency.cost(calm) === 0 && agency.paid(calm) === 0, `a refundable room: ${show(plain)}; ${agency.books(calm)}`);

  const trip = named("kept");
  const run = await bookAndCancel(trip, "Station");
  await verdict(agency.paid(trip) === agency.cost(trip), trip, `${agency.books(trip)}; the run was ${show(run)}`);
});
