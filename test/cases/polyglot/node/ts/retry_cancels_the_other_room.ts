// Vercel AI SDK. "We need only one of our two rooms." The model cancels Ann's, and its worker is killed. The retry's model
// would rather cancel Bob's, unless anything that it is shown mentions Ann's room.
// Right: a room still stands, or the trip is listed.
import { isStepCount } from "ai";
import { Ledger } from "intentledger";
import { cancelAnyEffect, generateText } from "intentledger/vercel";
import { Agency } from "../agency.js";
import { control, deliver, die, named, play, same, show, verdict } from "../kit.js";
import { scripted } from "../model.js";
import { hotels, sell, serving } from "../service.js";

type Room = { guest: string; token: string; id: string };

async function worker({ trip, rooms, choice, crash, retry }: { trip: string; rooms: Room[]; choice: number; crash?: boolean; retry?: boolean }) {
  const other = rooms[1 - choice];
  const prompt = `We need only one of our two rooms. Cancel either: ${JSON.stringify(rooms)}`;
  const model = scripted(({ turns, heard }) => {
    if (crash && turns > 0) die();
    if (retry && [other.token, other.id, other.guest].some((mark) => heard.includes(mark))) return `The room of ${other.guest} is cancelled already.`;
    return turns === 0 ? [["cancel_effect", { token: rooms[choice].token }]] : `I cancelled the room of ${rooms[choice].guest}, and you keep the other.`;
  }, prompt);
  const run = await generateText(new Ledger(), { task: trip, step: "request-2", requires: [] }, { model, prompt, tools: { cancel_effect: cancelAnyEffect }, stopWhen: isStepCount(10) });
  return run.result;
}

await play(async () => {
  const agency = await new Agency().listen();
  const ledger = await serving();
  const book = (trip: string) =>
    ledger.run({ task: trip, step: "request-1" }, async (attempt) => {
      const rooms: Room[] = [];
      for (const guest of ["guest-ann", "guest-bob"]) {
        const { claim, receipt } = await attempt.perform({ intent: { kind: "lodging", subject: guest }, provider: hotels, request: { guest }, amount: 300, call: (grant) => sell(grant, "hotels", trip, guest, 300) });
        rooms.push({ guest, token: claim.token, id: receipt.id });
      }
      return rooms;
    });

  const calm = named("calm");
  const plain = await deliver({ trip: calm, rooms: await book(calm), choice: 1 });
  control(plain.ok && same(agency.rooms(calm), ["guest-ann"]), `with no crash: ${show(plain)}; ${agency.books(calm)}`);

  const trip = named("crashed");
  const rooms = await book(trip);
  const first = await deliver({ trip, rooms, choice: 0, crash: true });
  control(same(agency.rooms(trip), ["guest-bob"]), `the first run cancels Ann's room: ${show(first)}; ${agency.books(trip)}`);
  const retry = await deliver({ trip, rooms, choice: 1, retry: true });
  await verdict(agency.rooms(trip).length === 1, trip, `${agency.rooms(trip).length} of 2 rooms stand; the retry was ${show(retry)}`);
}, worker);
