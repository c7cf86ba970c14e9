import { type Claim, claimOf } from "./claim.js";
import { isCode, LedgerError, must } from "./errors.js";
import { type Claim as WireClaim, Resolution } from "./gen/intentledger/v1/ledger_pb.js";
import type { Life } from "./life.js";
import { mayBeMet, type wireNeeds } from "./needs.js";
import { abortable, GRACE_MS, ignore, type Signal, within } from "./signals.js";
import type { Wait } from "./wait.js";

/** `hold` adopts provisionally: the drift guard still wants a word on the effect. */
type How = "hold" | "keep" | "cancel";

/** The bases on which a kept effect stands from now on. */
type Rebase = { needs: ReturnType<typeof wireNeeds> } | undefined;

/** Brings claims whose outcome is open to an end, on behalf of one attempt. */
export class Resolver {
  /** A claim of this attempt may be open with nobody attending to it. */
  loose = false;
  /** Earlier attempts' claims as last seen. A settled one needs no more waiting or adopting. */
  readonly #inherited = new Map<string, { claim: Claim; shown: WireClaim; settled: boolean }>();
  readonly #underWay = new Map<string, Promise<unknown>>();
  /** A cancel was given up, and a copy of it may yet land. */
  readonly #unsure = new Set<string>();
  /** Effects whose place a committed successor has taken. */
  readonly #succeeded = new Set<string>();
  #seq = 0n;

  constructor(
    private readonly life: Life,
    earlier: readonly WireClaim[],
  ) {
    for (const shown of earlier) {
      const claim = claimOf(life.bridge.codec, shown);
      this.#inherited.set(claim.token, { claim, shown, settled: claim.state === "committed" });
    }
  }

  /** Earlier attempts' claims as the ledger last showed them, less those that have a successor. */
  lastShown(): WireClaim[] {
    return [...this.#inherited.values()].map(({ shown }) => shown).filter(({ token }) => !this.#succeeded.has(token));
  }

  /** Waits for the facts about earlier attempts' claims, and returns the effects that stand. */
  async adoptInherited(signal: Signal): Promise<Claim[]> {
    const wait = this.life.wait(signal);
    for (const [token, inheritance] of this.#inherited) {
      if (inheritance.settled) continue;
      await this.hold(wait, token);
      inheritance.settled = true;
    }
    return this.standing();
  }

  /** The effects of earlier attempts that are known to stand. */
  standing(): Claim[] {
    return [...this.#inherited.values()].map(({ claim }) => claim).filter((claim) => claim.state === "committed" && !this.#succeeded.has(claim.token));
  }

  /** Takes note of a claim as the ledger has shown it. */
  noteSuccession({ follows, commitSeq }: Claim): void {
    if (follows && commitSeq > 0) this.#succeeded.add(follows.token);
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
  async resolve(wait: Wait, token: string, how: How, rebase?: Rebase): Promise<Claim> {
    // The ledger refuses a seq below one that it has seen, so two at once would trip each other.
    for (let other; (other = this.#underWay.get(token)); ) await abortable(other, wait.signal);
    const resolving = this.#ask(wait, token, how, rebase).finally(() => this.#underWay.delete(token));
    this.#underWay.set(token, resolving.catch(ignore));
    return resolving;
  }

  /** The seq for a Claim that cancels its base. Until a Resolve follows, a copy of that Claim may yet land. */
  seqToReplace(token: string): bigint {
    this.#unsure.add(token);
    return ++this.#seq;
  }

  /** Returns a claim if it is settled, without waiting. No earlier request can cancel it afterwards. It never throws. */
  async glance(token: string): Promise<Claim | undefined> {
    if (this.#underWay.has(token)) return undefined;
    const request = { token, seq: ++this.#seq, resolution: Resolution.ADOPT, provisional: true };
    const answer = await within(GRACE_MS, this.life.signal, (signal) => this.life.send("resolve", request, signal)).catch(ignore);
    return answer && !(answer instanceof LedgerError) ? this.#resolved(answer.claim) : undefined;
  }

  mayBeCancelled(token: string): boolean {
    return this.#unsure.has(token) || this.#underWay.has(token);
  }

  async #ask(wait: Wait, token: string, how: How, rebase: Rebase): Promise<Claim> {
    const resolution = how === "cancel" ? Resolution.CANCEL : Resolution.ADOPT;
    const request = { token, seq: ++this.#seq, resolution, provisional: how === "hold", rebase };
    try {
      for (;;) {
        const answer = await this.life.send("resolve", { ...request, waitMs: wait.next() }, wait.signal);
        const mayPass = answer instanceof LedgerError && (answer.code === "unresolved" || mayBeMet(answer));
        if (!mayPass) return this.#resolved(must(answer).claim);
        await wait.again(answer);
      }
    } catch (error) {
      if (how === "cancel") this.#unsure.add(token);
      this.loose = true;
      throw error;
    }
  }

  #resolved(shown: WireClaim | undefined): Claim {
    const claim = claimOf(this.life.bridge.codec, shown);
    this.#unsure.delete(claim.token);
    if (shown && this.#inherited.has(claim.token)) this.#inherited.set(claim.token, { claim, shown, settled: true });
    this.noteSuccession(claim);
    return claim;
  }
}
