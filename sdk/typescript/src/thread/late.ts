import { create } from "@bufbuild/protobuf";
import type { LedgerError } from "../errors.js";
import type { Attempt } from "../gen/intentledger/v1/ledger_pb.js";
import { type Op, OpSchema, type Result } from "../gen/intentledger/v1/stream_pb.js";
import { onAbort, type Signal, sleep } from "../signals.js";
import { TICK_MS } from "./link.js";
import { BATCH } from "./renewer.js";

type Answer = Result | LedgerError | undefined;

/**
 * Batches the renewals of attempts whose grant came late. Grants are late in thousands, and
 * just when a node can least afford an operation for each.
 */
export class LateRenewals {
  readonly #gathering = new Map<boolean, { attempts: Attempt[]; answer: Promise<Answer> }>();

  constructor(private readonly send: (op: Op, elsewhere: boolean) => Promise<Answer>) {}

  /** Returns the answer for the whole batch, or nothing if the signal aborts first. */
  renew(attempts: Attempt[], elsewhere: boolean, signal: Signal): Promise<Answer> {
    const batch = this.#gathering.get(elsewhere) ?? this.#gather(elsewhere);
    batch.attempts.push(...attempts);
    if (batch.attempts.length >= BATCH) this.#gathering.delete(elsewhere);
    return new Promise((resolve) => {
      const unwatch = onAbort(signal, () => resolve(undefined));
      void batch.answer.then(resolve).finally(unwatch);
    });
  }

  #gather(elsewhere: boolean) {
    const attempts: Attempt[] = [];
    const answer = sleep(TICK_MS).then(() => {
      if (attempts.length < BATCH) this.#gathering.delete(elsewhere);
      return this.send(create(OpSchema, { request: { case: "renew", value: { attempts } } }), elsewhere);
    });
    const batch = { attempts, answer };
    this.#gathering.set(elsewhere, batch);
    return batch;
  }
}
