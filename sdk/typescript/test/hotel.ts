import { randomUUID } from "node:crypto";
import { after } from "node:test";
import { type Claim, fencingCheck, type Grant, Ledger, type Provider } from "intentledger";
import { startCluster } from "./cluster.js";

/** A fencing provider with a name of its own. */
export class Hotel implements Provider<unknown, string> {
  readonly name = `hotel-${randomUUID()}`;
  readonly rooms = new Map<string, string>();
  calls = 0;
  readonly #barred = new Set<string>();

  book = async ({ readToken }: Grant): Promise<string> => {
    const token = await readToken();
    if (this.#barred.has(token)) throw new Error("barred");
    const receipt = `room-${++this.calls}`;
    this.rooms.set(token, receipt);
    return receipt;
  };

  check = fencingCheck(({ token }) => this.rooms.get(token) ?? (this.#barred.add(token), null));

  cancel({ token, amended }: Claim) {
    for (const part of [{ token }, ...amended]) this.rooms.delete(part.token);
    return { outcome: "cancelled" } as const;
  }
}

/** Starts a cluster and a client for a test file. */
export async function fixture(size = 1) {
  const cluster = await startCluster(size);
  const warnings: string[] = [];
  const ledger = new Ledger({ addrs: cluster.addrs, warn: (message) => warnings.push(message) });
  after(async () => {
    await ledger.close();
    await cluster.stop();
  });
  const trip = async () => {
    const hotel = new Hotel();
    await ledger.setProvider(hotel);
    const step = { task: randomUUID(), step: "hotel" };
    return { hotel, step, task: step.task, stay: { intent: { kind: "lodging" }, provider: hotel, request: "a room", call: hotel.book } };
  };
  return { cluster, ledger, warnings, trip };
}

/** What a charge must state. */
export const charging = { intent: { kind: "payment" }, purpose: "charge", currency: "usd" } as const;

export function never(): Promise<never> {
  return new Promise(() => undefined);
}
