// A worker takes two trips at once, and sends its hotel calls through one p-queue, which starts a waiting call in the async
// context of the call before it. The tool is that of sdk.md, and also names its own task in `step`.
// Right: each job that is told "booked" has a room of its own. A refusal is fine.
import { nights } from "intentledger";
import PQueue from "p-queue";
import { Agency, PRICES } from "../agency.js";
import { control, named, play, same, show, sleep, told, verdict } from "../kit.js";
import { hotels, sell, serving } from "../service.js";

type Stay = { trip: string; hotel: string };

await play(async () => {
  const agency = await new Agency().listen();
  agency.afterActing = () => sleep(1000);
  const ledger = await serving();
  const bookHotel = ledger.protect({
    name: "bookHotel",
    step: ({ trip }: Stay) => ({ task: trip, step: "hotel" }),
    intent: { kind: "lodging", span: nights("2030-05-03", "2030-05-06") },
    provider: hotels,
    ifDiffers: "keep",
    call: ({ trip, hotel }: Stay, grant) => sell(grant, "hotels", trip, hotel, PRICES[hotel]),
  });
  const both = (label: string, limit: <T>(call: () => Promise<T>) => Promise<T>) =>
    Promise.all(
      ["Harbour", "Station"].map(async (hotel) => {
        const trip = named(`${label}-${hotel.toLowerCase()}`);
        const answer = await told(() =>
          ledger.run({ task: trip, step: "hotel" }, async () => {
            const receipt = await limit(() => bookHotel({ trip, hotel }));
            await sleep(1500); // The model writes its answer.
            return receipt.what;
          }),
        );
        return { trip, answer, true: answer.value === hotel && same(agency.rooms(trip), [hotel]) };
      }),
    );

  const plain = await both("plain", (call) => call());
  control(plain.every((job) => job.true), `two trips at once, with no limiter: ${plain.map(({ answer }) => show(answer))}`);

  const queue = new PQueue({ concurrency: 1 });
  const jobs = await both("limited", (call) => queue.add(call) as ReturnType<typeof call>);
  const misled = jobs.find((job) => job.answer.ok && !job.true);
  await verdict(!misled, misled?.trip ?? "", jobs.map(({ trip, answer }) => `${trip} was ${show(answer)}, and has [${agency.rooms(trip)}]`).join("; "));
});
