// A queue worker has booked the Harbour, and is stopped by SIGSTOP before it pays, for less than its lease. Meanwhile another
// request moves the traveller to the dearer Station, and pays. The first worker then goes on.
// Right: the card has paid for what stands, or the trip is listed.
import { existsSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { Ledger } from "intentledger";
import { Agency, PRICES } from "../agency.js";
import { control, deliver, DIR, named, play, same, show, sleep, startWorker, told, verdict } from "../kit.js";
import { air, cards, hotels, sell, serving } from "../service.js";

type Job = { trip: string; step: string; hotel: string; pause?: boolean };
const stopped = join(DIR, "stopped");

const arrange = (ledger: Ledger, { trip, step, hotel, pause }: Job) =>
  ledger.run({ task: trip, step }, async (attempt) => {
    const flight = await attempt.perform({ intent: { kind: "flight" }, provider: air, request: "TP101", purpose: "book", currency: "usd", amount: 200, call: (grant) => sell(grant, "air", trip, "TP101", 200) });
    const room = await attempt.perform({ intent: { kind: "lodging" }, provider: hotels, request: hotel, purpose: "book", currency: "usd", amount: PRICES[hotel], ifDiffers: "swap", call: (grant) => sell(grant, "hotels", trip, hotel, PRICES[hotel]) });
    if (pause) {
      writeFileSync(stopped, "");
      process.kill(process.pid, "SIGSTOP");
    }
    const amount = flight.claim.amount + room.claim.amount;
    const needs = [{ kind: "flight" }, { kind: "lodging" }];
    await attempt.perform({ intent: { kind: "payment" }, provider: cards, request: amount, purpose: "charge", currency: "usd", amount, needs, ifDiffers: "replace", call: (grant) => sell(grant, "cards", trip, "charge", amount) });
    return `${hotel}, paid ${amount}`;
  });

await play(
  async () => {
    const agency = await new Agency().listen();
    const ledger = await serving();
    const calm = named("calm");
    const plain = [await deliver({ trip: calm, step: "book", hotel: "Harbour" }), await deliver({ trip: calm, step: "change-1", hotel: "Station" })];
    control(plain.every(({ ok }) => ok) && same(agency.rooms(calm), ["Station"]) && agency.paid(calm) === 650, `one after the other: ${plain.map(show)}; ${agency.books(calm)}`);

    const trip = named("paused");
    const booking = startWorker({ trip, step: "book", hotel: "Harbour", pause: true });
    for (let i = 0; i < 600 && !existsSync(stopped); i++) await sleep(50);
    control(existsSync(stopped), "the first worker books its room");
    const changing = told(() => arrange(ledger, { trip, step: "change-1", hotel: "Station" }));
    await Promise.race([changing, sleep(2500)]);
    setInterval(() => booking.process.kill("SIGCONT"), 100);
    const [first, second] = await Promise.all([booking.told, changing]);
    const right = agency.rooms(trip).length === 1 && agency.paid(trip) === agency.cost(trip);
    await verdict(right, trip, `${agency.books(trip)}; the booking was ${show(first)}, and the change ${show(second)}`);
  },
  (job) => arrange(new Ledger(), job),
);
