// A hotel chain that fences and a bank with idempotency keys. They know nothing of the ledger, so
// their records are the truth by which a trip is judged.

export interface Answer {
  state: "standing" | "pending" | "failed" | "cancelled" | "refused";
  receipt: string;
}

interface Sale extends Answer {
  cents: number;
  /** What a pending room becomes when it is next looked up. */
  becomes?: Answer["state"];
}

export interface Stay {
  hotel: string;
  cents: number;
  /** The token of a booking to change in place. */
  change?: string;
}

export interface Charge {
  /** Negative for a partial refund. */
  cents: number;
  /** A debit is pending until the bank has decided. */
  debit: boolean;
}

const FIRST_ANSWERS: Partial<Record<string, Pick<Sale, "state" | "becomes">>> = {
  full: { state: "refused" },
  waitlist: { state: "pending", becomes: "failed" },
  station: { state: "pending", becomes: "standing" },
};

/** One traveller's records. */
export class Books {
  /** The number of confirmed rooms after each change. */
  readonly roomCounts: number[] = [];
  readonly #rooms = new Map<string, Sale>();
  readonly #charges = new Map<string, Sale>();

  book(token: string, { hotel, cents, change }: Stay): Answer {
    const known = this.#rooms.get(token);
    if (known) return known;
    const changed = change === undefined ? undefined : this.#rooms.get(change);
    const room = changed ? Object.assign(changed, { cents }) : { state: "standing" as const, ...FIRST_ANSWERS[hotel], cents, receipt: hotel };
    this.#rooms.set(token, room);
    this.#countRooms();
    return room;
  }

  findOrBar(token: string): Answer {
    const room = this.#rooms.get(token) ?? { state: "refused", cents: 0, receipt: "" };
    if (room.state === "pending") room.state = room.becomes ?? "pending";
    this.#rooms.set(token, room);
    this.#countRooms();
    return room;
  }

  cancelRoom(token: string): void {
    cancel(this.#rooms.get(token));
    this.#countRooms();
  }

  charge(token: string, { cents, debit }: Charge): Answer {
    const charge = this.#charges.get(token) ?? { state: debit ? "pending" : "standing", cents, receipt: `charge-${this.#charges.size + 1}` };
    this.#charges.set(token, charge);
    return charge;
  }

  refund(tokens: string[]): void {
    for (const token of tokens) cancel(this.#charges.get(token));
  }

  /** Decides the pending debit, and returns its token for the webhook. */
  decideDebit(state: "standing" | "failed"): string {
    const [token, debit] = [...this.#charges].find(([, charge]) => charge.state === "pending") ?? [];
    if (!token || !debit) throw new Error("no debit is pending");
    debit.state = state;
    return token;
  }

  totals(): { rooms: number; owed: number; charged: number } {
    const rooms = inForce(this.#rooms);
    return { rooms: rooms.length, owed: sum(rooms), charged: sum(inForce(this.#charges)) };
  }

  #countRooms(): void {
    this.roomCounts.push(inForce(this.#rooms).filter(({ state }) => state === "standing").length);
  }
}

function cancel(sale: Sale | undefined): void {
  if (sale) sale.state = "cancelled";
}

/** A room that was changed is under several tokens. */
function inForce(sales: Map<string, Sale>): Sale[] {
  return [...new Set(sales.values())].filter(({ state }) => state === "standing" || state === "pending");
}

function sum(sales: Sale[]): number {
  return sales.reduce((total, { cents }) => total + cents, 0);
}
