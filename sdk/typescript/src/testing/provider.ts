import { fencingCheck } from "../checks.js";
import type { Claim } from "../claim.js";
import type { Grant, Order } from "../effect.js";
import { Declined } from "../errors.js";
import type { Provider } from "../provider.js";

type Move = Pick<Order, "sale" | "currency" | "paid" | "held">;

/** A fencing provider in memory. */
export class FakeProvider implements Provider {
  /** Receipts by token, oldest first. */
  readonly #effects = new Map<string, unknown>();
  readonly #moves = new Map<string, Move>();
  /** Checked in vain, or cancelled. */
  readonly #barred = new Set<string>();

  constructor(readonly name: string) {}

  /** Makes an effect under the token, once, and returns its receipt. It throws Declined if the token is barred. */
  act<Receipt>(token: string, receipt: Receipt): Receipt {
    if (typeof token !== "string") throw new TypeError("act takes the token itself: await grant.readToken()");
    if (receipt === undefined || receipt === null) throw new TypeError("act needs a receipt, by which a check tells that the effect exists");
    if (this.#barred.has(token)) throw new Declined("the token is barred");
    if (!this.#effects.has(token)) this.#effects.set(token, receipt);
    return this.#effects.get(token) as Receipt;
  }

  /** Does what the grant says with its amount, once, as a card processor would. A capture gives up none of the rest. */
  readonly move = async (grant: Order & Pick<Grant, "readToken">): Promise<{ id: string }> => {
    const token = await grant.readToken();
    const { purpose = "charge", amount, currency, sale } = grant;
    const { paid, held } = this.#sum((move) => move.sale === sale);
    const changes = { book: [amount, 0], charge: [amount, 0], add: [amount, 0], refund: [-amount, 0], hold: [0, amount], capture: [amount, -amount], release: [0, -held] } as const;
    const change = { paid: changes[purpose][0], held: changes[purpose][1] };
    if (!this.#moves.has(token) && (paid + change.paid < 0 || held + change.held < 0)) throw new Declined(`${paid} is paid and ${held} held`);
    const receipt = this.act(token, { id: token });
    if (!this.#moves.has(token)) this.#moves.set(token, { ...change, currency, sale });
    return receipt;
  };

  /** What `move` has left paid and held in a currency. */
  balance(currency = ""): { paid: number; held: number } {
    return this.#sum((move) => move.currency === currency.toLowerCase());
  }

  #sum(counts: (move: Move) => boolean): { paid: number; held: number } {
    return [...this.#moves.values()].filter(counts).reduce((sum, { paid, held }) => ({ paid: sum.paid + paid, held: sum.held + held }), { paid: 0, held: 0 });
  }

  /** The receipts of the effects that have not been cancelled, oldest first. */
  standing(): unknown[] {
    return [...this.#effects.values()];
  }

  readonly check = fencingCheck(({ token }) => {
    if (!this.#effects.has(token)) this.#barred.add(token);
    return this.#effects.get(token) ?? null;
  });

  readonly cancel = ({ token, amended }: Claim) => {
    for (const undone of [...amended.map((earlier) => earlier.token), token]) {
      this.#effects.delete(undone);
      this.#moves.delete(undone);
      this.#barred.add(undone);
    }
    return { outcome: "cancelled" } as const;
  };
}
