import type { MessageInitShape } from "@bufbuild/protobuf";
import { type Intent, wireIntent } from "./claim.js";
import { isControlFlow, LedgerError } from "./errors.js";
import { CallEnd, type IntentSchema } from "./gen/intentledger/v1/ledger_pb.js";

export interface CallOutcome {
  end: CallEnd;
  intent?: MessageInitShape<typeof IntentSchema>;
  token?: string;
  inTheWay?: string[];
}

/** For each failure, the ways to tell its attempts that it became advice. */
const onAdvice = new WeakMap<LedgerError, (() => void)[]>();

/** Notes that a failure was handed to a model as text, so that it will not release the step by itself. */
export function advised(error: LedgerError): void {
  for (const tell of onAdvice.get(error) ?? []) tell();
}

/**
 * How an attempt's calls ended, from the first failure that no code of the caller's has dealt with. The ledger refuses
 * the finish until each such failure is made good. Otherwise a model's apology would be the step's result for good.
 */
export class Outcomes {
  all: CallOutcome[] = [];

  succeeded(end: CallEnd.OBTAINED | CallEnd.KEPT, token: string): void {
    if (this.all.length > 0) this.all.push({ end, token });
  }

  /** `token` is the effect that the call tried to change. With no intent, the call was a cancel. */
  missed(intent: Intent | undefined, token?: string, error?: unknown): void {
    const inTheWay = error instanceof LedgerError ? error.claims.map((claim) => claim.token) : [];
    this.all.push(intent ? { end: CallEnd.FAILED, intent: wireIntent(intent), token, inTheWay } : { end: CallEnd.CANCEL_FAILED, token });
  }

  /** Is `missed`, for an error that goes to plain code. It counts only if that hides it. */
  threw(intent: Intent | undefined, token: string | undefined, error: unknown): void {
    const count = () => this.missed(intent, token, error);
    // A framework catches its own pause and returns, which would finish the step.
    if (isControlFlow(error)) count();
    if (error instanceof LedgerError) onAdvice.set(error, [...(onAdvice.get(error) ?? []), count]);
  }
}
