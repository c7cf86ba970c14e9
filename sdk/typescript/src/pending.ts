import { sharedClass } from "./copies.js";

class Wrapped<Receipt> {
  /** Private, so that no other object with a `receipt` has this type. */
  readonly #receipt: Receipt;

  constructor(receipt: Receipt) {
    this.#receipt = receipt;
  }

  get receipt(): Receipt {
    return this.#receipt;
  }
}

/** What a call or a check gives in place of a receipt when the provider has only accepted the call, and its result is still to come. */
export class Pending<Receipt> extends Wrapped<Receipt> {}

/** What a check gives to say that a pending effect is now final. A bare receipt leaves it pending. */
export class Confirmed<Receipt> extends Wrapped<Receipt> {}

for (const [name, Class] of Object.entries({ Wrapped, Pending, Confirmed })) sharedClass(name, Class);

/** A provider's answer to a call that it took. */
export type Accepted<Receipt> = Receipt | Pending<Receipt> | Confirmed<Receipt>;

export function unwrap<Receipt>(answer: Accepted<Receipt>): { receipt: Receipt; pending?: boolean } {
  if (!(answer instanceof Wrapped)) return { receipt: answer };
  return { receipt: answer.receipt, pending: answer instanceof Pending };
}
