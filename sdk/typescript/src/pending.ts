/** What a call or a check gives in place of a receipt when the provider has only accepted the call, and its result is still to come. */
export class Pending<Receipt> {
  /** Private, so that no other object with a `receipt` has this type. */
  readonly #receipt: Receipt;

  constructor(receipt: Receipt) {
    this.#receipt = receipt;
  }

  get receipt(): Receipt {
    return this.#receipt;
  }
}

/** A provider's answer to a call that it took. */
export type Accepted<Receipt> = Receipt | Pending<Receipt>;

export function unwrap<Receipt>(answer: Accepted<Receipt>): { receipt: Receipt; pending?: true } {
  return answer instanceof Pending ? { receipt: answer.receipt, pending: true } : { receipt: answer };
}
