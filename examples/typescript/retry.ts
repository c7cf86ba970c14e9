// An agent's process is killed just after it books a hotel, and its retry chooses another.
// This happens once without the ledger and once with it.
//
//   intentledger dev --dir /tmp/ledger &
//   (cd ../../sdk/typescript && npm ci) && npm install && npm start
//
// Prints: without the ledger: harbour, station
// Prints: with the ledger: harbour
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Declined, fencingCheck, Ledger, nights } from "intentledger";

const HOTELS = ["harbour", "station"];

interface Stay {
  hotel: string;
  checkIn: string;
  checkOut: string;
}

interface Job {
  hotelsURL: string;
  trip: string;
  /** What the model would choose this time. */
  choice: string;
  protect: boolean;
  crash: boolean;
}

async function agent({ hotelsURL, trip, choice, protect, crash }: Job): Promise<void> {
  const post = async (hotel: string, action: string, token: string, signal?: AbortSignal) => {
    const response = await fetch(`${hotelsURL}/${hotel}/${action}/${token}`, { method: "POST", signal });
    if (!response.ok) throw new Error(`${hotel} answered ${response.status}`);
    return (await response.json()) as string | null;
  };
  const book = async (stay: Stay, { readToken, signal }: { readToken: () => PromiseLike<string>; signal?: AbortSignal }) => {
    const receipt = await post(stay.hotel, "book", await readToken(), signal);
    if (receipt === null) throw new Declined("the token is barred");
    if (crash) process.kill(process.pid, "SIGKILL");
    return receipt;
  };
  const stay = { hotel: choice, checkIn: "2030-05-03", checkOut: "2030-05-06" };
  if (!protect) {
    // An idempotency key made from the request matches nothing once the request has changed.
    await book(stay, { readToken: () => Promise.resolve(`${trip}-${stay.hotel}-${stay.checkIn}`) });
    return;
  }

  const ledger = new Ledger();
  for (const name of HOTELS) {
    const provider = { name, check: fencingCheck(({ token }, signal) => post(name, "find-or-bar", token, signal)) };
    await ledger.setProvider(provider);
    ledger.serve(provider);
  }
  const bookHotel = ledger.protect({
    name: "bookHotel",
    intent: ({ checkIn, checkOut }: Stay) => ({ kind: "lodging", span: nights(checkIn, checkOut) }),
    provider: ({ hotel }) => hotel,
    ifDiffers: "keep_or_swap",
    call: book,
  });
  await ledger.run({ task: trip, step: "hotel", leaseMs: 2_000 }, () => bookHotel(stay));
}

/** Plays both hotels, and an orchestrator that retries the agent. It returns where rooms were booked. */
async function orchestrate(protect: boolean): Promise<string[]> {
  const tokens = new Map<string, string | null>(); // A token's hotel, or null once it is barred.
  const server = createServer((request, response) => {
    const [, hotel = "", action, token = ""] = request.url?.split("/") ?? [];
    if (!tokens.has(token)) tokens.set(token, action === "book" ? hotel : null);
    response.end(JSON.stringify(tokens.get(token)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const hotelsURL = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const trip = `trip-${randomUUID()}`; // Normally the business's own name for it.
  for (const [attempt, choice] of HOTELS.entries()) {
    const job: Job = { hotelsURL, trip, choice, protect, crash: attempt === 0 };
    const worker = spawn(process.execPath, [import.meta.filename, JSON.stringify(job)], { stdio: "inherit" });
    await once(worker, "exit");
    if (worker.exitCode) throw new Error("the agent failed");
  }
  server.close();
  return [...tokens.values()].filter((hotel) => hotel !== null);
}

if (process.argv[2]) {
  await agent(JSON.parse(process.argv[2]) as Job);
} else {
  console.log(`without the ledger: ${(await orchestrate(false)).join(", ")}`);
  console.log(`with the ledger: ${(await orchestrate(true)).join(", ")}`);
}
