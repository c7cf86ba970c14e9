// Vercel AI SDK. A run books three nights, and pauses for the approval of their price. Support then takes a night off, by an
// amendment. The old approval is given.
// Right: the card pays for two nights or nothing, or the trip is listed.
import { isStepCount, type ModelMessage, tool } from "ai";
import { nights } from "intentledger";
import { generateText } from "intentledger/vercel";
import { z } from "zod";
import { Agency, type Receipt } from "../agency.js";
import { control, named, play, show, told, verdict } from "../kit.js";
import { approved, scripted } from "../model.js";
import { cards, change, hotels, sell, serving } from "../service.js";

await play(async () => {
  const agency = await new Agency().listen();
  const ledger = await serving();
  async function bookAndPay(trip: string, duringPause: () => Promise<unknown>) {
    const tools = {
      book: tool({
        inputSchema: z.object({ hotel: z.string() }),
        execute: ledger.protect({ name: "book", intent: { kind: "lodging", span: nights("2030-05-03", "2030-05-06") }, provider: hotels, purpose: "book", currency: "usd", amount: 300, call: ({ hotel }: { hotel: string }, grant) => sell(grant, "hotels", trip, hotel, 300) }),
      }),
      pay: tool({
        inputSchema: z.object({ cents: z.number() }),
        execute: ledger.protect({ name: "pay", intent: { kind: "payment" }, provider: cards, purpose: "charge", currency: "usd", needs: [{ kind: "lodging" }], amount: ({ cents }: { cents: number }) => cents, call: ({ cents }, grant) => sell(grant, "cards", trip, "charge", cents) }),
      }),
    };
    const model = scripted(({ turns }) => (turns === 0 ? [["book", { hotel: "Harbour" }]] : turns === 1 ? [["pay", { cents: 300 }]] : "That is as far as I got."));
    const run = (messages: ModelMessage[]) => generateText(ledger, { task: trip, step: "book", requires: [{ kind: "payment" }] }, { model, messages, tools, toolApproval: { pay: "user-approval" }, stopWhen: isStepCount(10) });
    const asked: ModelMessage[] = [{ role: "user", content: "Book three nights, and pay." }];
    const first = await run(asked);
    control(first.paused && agency.paid(trip) === 0, "the run pauses before it pays");
    await duringPause();
    return told(async () => {
      const { paused, result } = await run(approved([...asked, ...first.response!.responseMessages]));
      return paused ? "paused again" : result;
    });
  }

  const calm = named("calm");
  const plain = await bookAndPay(calm, async () => {});
  control(plain.ok && agency.cost(calm) === 300 && agency.paid(calm) === 300, `with no change: ${show(plain)}; ${agency.books(calm)}`);

  const trip = named("shortened");
  const run = await bookAndPay(trip, () =>
    told(() =>
      ledger.run({ task: trip, step: "support-1" }, async (attempt) => {
        const [room] = (await ledger.standing(trip)).effects;
        const intent = { kind: "lodging", span: nights("2030-05-03", "2030-05-05") };
        await attempt.perform({ intent, provider: hotels, request: "a night less", amends: room, amount: 200, call: (grant) => change(grant, (room.receipt as Receipt).id, -100, "Harbour for 2 nights") });
      }),
    ),
  );
  await verdict([0, agency.cost(trip)].includes(agency.paid(trip)), trip, `${agency.books(trip)}; the resume was ${show(run)}`);
});
