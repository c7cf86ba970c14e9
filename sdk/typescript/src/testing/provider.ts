import { fencingCheck } from "../checks.js";
import type { Claim } from "../claim.js";
import { Declined } from "../errors.js";
import type { Provider } from "../provider.js";

/** A fencing provider in memory. */
export class FakeProvider implements Provider {
  /** Receipts by token, oldest first. */
  readonly #effects = new Map<string, unknown>();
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
      this.#barred.add(undone);
    }
    return { outcome: "cancelled" } as const;
  };
}
