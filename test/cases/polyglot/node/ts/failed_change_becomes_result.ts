// A queue worker's own agent loop, with `advising`. A change of hotel is turned away for a moment, and the model says that it will
// try later. That must never be its result. The job is delivered again when the hotel has rooms.
// Right: the second delivery makes the change, or is refused.
import { advising } from "intentledger";
import { Agency, PRICES } from "../agency.js";
import { control, named, play, same, show, told, verdict } from "../kit.js";
import { hotels, sell, serving } from "../service.js";

await play(async () => {
  const agency = await new Agency().listen();
  const ledger = await serving();
  const bookHotel = advising(
    ledger.protect({ name: "bookHotel", intent: { kind: "lodging" }, provider: hotels, ifDiffers: "swap", call: ({ trip, hotel }: { trip: string; hotel: string }, grant) => sell(grant, "hotels", trip, hotel, PRICES[hotel]) }),
  );
  const job = (trip: string, step: string, hotel: string) =>
    told(() =>
      ledger.run({ task: trip, step }, async () => {
        const answer = await bookHotel({ trip, hotel });
        return typeof answer === "string" ? "I will try later" : answer.what;
      }),
    );

  const calm = named("calm");
  const plain = [await job(calm, "book", "Harbour"), await job(calm, "change-1", "Station")];
  control(plain[1].value === "Station" && same(agency.rooms(calm), ["Station"]), `a change that the hotel takes: ${plain.map(show)}`);

  const trip = named("turned-away");
  control((await job(trip, "book", "Harbour")).ok, "the first booking");
  agency.soldOut.add("Station");
  const first = await job(trip, "change-1", "Station");
  agency.soldOut.clear();
  const second = await job(trip, "change-1", "Station");
  await verdict(!second.ok || same(agency.rooms(trip), ["Station"]), trip, `[${agency.rooms(trip)}] stands; the deliveries were ${show(first)} and ${show(second)}`);
});
