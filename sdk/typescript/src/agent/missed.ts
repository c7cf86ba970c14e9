import type { Claim, Intent } from "../claim.js";
import type { Performed } from "../effect.js";
import { covered, overlap, sameKind, sameSubject } from "../intents.js";

/** A protected call that ended without its effect. */
export interface MissedCall {
  tool?: string;
  /** Undefined if its arguments made no intent. Only a later success of the same tool then makes up for it. */
  intent?: Intent;
  /** The tokens that its refusal named. */
  blockers?: string[];
  /** Those of the blockers that were an earlier attempt's choice, which the model was invited to keep. */
  rivals?: string[];
  /** The id of a call that awaits an approval, or the token of an effect that has gone since the model heard of it. */
  about?: string;
}

/** The calls that a model has left undone. While there is one, its last words must not become the step's result. */
export class MissedCalls {
  all: MissedCall[] = [];
  /** The effects that a call asked for and was handed. */
  readonly #askedFor = new Set<string>();

  add(missed: MissedCall): void {
    this.all.push(missed);
  }

  forget(about: string): void {
    this.all = this.all.filter((missed) => missed.about !== about);
  }

  performed(tool: string, { claim, existed }: Performed<unknown>): void {
    if (existed) this.#askedFor.add(claim.token);
    this.all = this.all.filter((missed) => (missed.intent ? !fills(claim, missed) : missed.tool !== tool));
  }

  /** One that nothing has made up for, given the task's committed effects. */
  firstUnmet(standing: readonly Claim[]): MissedCall | undefined {
    return this.all.find((missed) => {
      if (!missed.intent) return true;
      return !covered(missed.intent, standing) && !standing.some((claim) => fills(claim, missed) || this.#servesInstead(claim, missed));
    });
  }

  /** A retry chose other dates or another spelling, and then kept the first choice. */
  #servesInstead(claim: Claim, { intent, rivals }: MissedCall): boolean {
    if (!intent || !rivals?.includes(claim.token) || !sameKind(claim.intent, intent)) return false;
    // A model that asked for both subjects means two of them.
    return sameSubject(claim.intent, intent) || !this.#askedFor.has(claim.token);
  }
}

/** An effect that was in the way of the call leaves the rest of its slot open, so it does not count. */
function fills(claim: Claim, { intent, blockers }: MissedCall): boolean {
  return intent !== undefined && overlap(intent, claim.intent) && !blockers?.includes(claim.token);
}
