import { type Claim, claimOf } from "./claim.js";
import { isCode, LedgerError, must } from "./errors.js";
import { type Claim as WireClaim, Resolution } from "./gen/intentledger/v1/ledger_pb.js";
import type { Life, TurnRef } from "./life.js";
import type { wireNeeds } from "./needs.js";
import { abortable, ignore, type Signal } from "./signals.js";
import { waitingFor } from "./tracing.js";
import type { Wait } from "./wait.js";

/** `hold` adopts provisionally: the drift guard still wants a word on the effect. */
type How = "hold" | "keep" | "cancel";

/** What a keep or a cancel may state besides its token. */
export interface Stated {
  /** The bases on which a kept effect stands from now on. */
  rebase?: { needs: ReturnType<typeof wireNeeds> };
  rollback?: boolean;
  turn?: TurnRef;
}

/** Brings claims whose outcome is open to an end, on behalf of one attempt. */
export class Resolver {
  /** A claim of this attempt may be open with nobody attending to it. */
  loose = false;
  /** Earlier attempts' claims as last seen. A settled one needs no more waiting or adopting. An adoption also brings payloads that were left out. */
  readonly #inherited = new Map<string, { claim: Claim; settled: boolean }>();
  readonly #underWay = new Map<string, Promise<unknown>>();
  /** Kept, or handed to a call. */
  readonly #accounted = new Set<string>();
  /** Effects whose place a committed successor has taken. */
  readonly #succeeded = new Set<string>();
  #seq = 0n;

  constructor(
    private readonly life: Life,
    earlier: readonly WireClaim[],
  ) {
    for (const shown of earlier) {
      const claim = claimOf(life.bridge.codec, shown);
      this.#inherited.set(claim.token, { claim, settled: claim.state === "committed" && !claim.payloadsLeftOut });
    }
  }

  /** Waits for the facts about earlier attempts' claims, and returns the effects that stand. */
  async adoptInherited(signal: Signal): Promise<Claim[]> {
    const wait = this.life.wait(signal);
    for (const [token, inheritance] of this.#inherited) {
      if (inheritance.settled) continue;
      await waitingFor(this.life, [inheritance.claim], () => this.hold(wait, token));
      inheritance.settled = true;
    }
    return this.standing();
  }

  /** The effects of earlier attempts that are known to stand. */
  standing(): Claim[] {
    return [...this.#inherited.values()].map(({ claim }) => claim).filter((claim) => claim.state === "committed" && !this.#succeeded.has(claim.token));
  }

  /** Those of them that the attempt has yet to keep or cancel. */
  owed(): Claim[] {
    return this.standing().filter(({ token }) => !this.#accounted.has(token));
  }

  accountFor(token: string): void {
    this.#accounted.add(token);
  }

  /** Takes note of a claim as the ledger has shown it. */
  note(claim: Claim): void {
    if (this.#inherited.has(claim.token)) this.#inherited.set(claim.token, { claim, settled: true });
    if (!claim.follows || claim.commitSeq === 0) return;
    this.#succeeded.add(claim.follows.token);
    this.life.halfway.delete(claim.follows.token);
  }

  /** Each request that may keep or cancel an effect has a higher seq than the last, so that the ledger can refuse a late copy. */
  nextSeq(): bigint {
    return ++this.#seq;
  }

  async hold(wait: Wait, token: string): Promise<void> {
    try {
      await this.resolve(wait, token, "hold");
    } catch (error) {
      // A duplicate holds its slot, but is nobody's to adopt. Nor is an effect that has since been amended.
      const amended = isCode(error, "conflict") && error.claims.some((heir) => heir.token !== token);
      if (!isCode(error, "kept") && !amended) throw error;
    }
  }

  /** Returns the claim once it is committed, compensated or void. */
  async resolve(wait: Wait, token: string, how: How, stated: Stated = {}): Promise<Claim> {
    // The ledger refuses a seq below one that it has seen, so two at once would trip each other. It orders a turn's itself.
    if (stated.turn) return this.#ask(wait, token, how, stated);
    for (let other; (other = this.#underWay.get(token)); ) await abortable(other, wait.signal);
    const resolving = this.#ask(wait, token, how, stated).finally(() => this.#underWay.delete(token));
    this.#underWay.set(token, resolving.catch(ignore));
    return resolving;
  }

  async #ask(wait: Wait, token: string, how: How, stated: Stated): Promise<Claim> {
    const resolution = how === "cancel" ? Resolution.CANCEL : Resolution.ADOPT;
    const request = { token, resolution, provisional: how === "hold", ...stated, seen: this.life.seen };
    try {
      for (;;) {
        const answer = await this.life.send("resolve", { ...request, seq: this.nextSeq(), waitMs: wait.next() }, wait.signal);
        if (answer instanceof LedgerError && answer.mayPass) {
          await wait.again(answer);
          continue;
        }
        const claim = claimOf(this.life.bridge.codec, must(answer).claim);
        this.note(claim);
        if (how === "keep") this.accountFor(token);
        return claim;
      }
    } catch (error) {
      this.loose = true;
      throw error;
    }
  }
}
