import { type Claim, claimOf } from "./claim.js";
import { isCode, must } from "./errors.js";
import { Resolution } from "./gen/intentledger/v1/ledger_pb.js";
import type { Life } from "./life.js";
import { abortable, ignore, type Signal } from "./signals.js";
import type { Wait } from "./wait.js";

/** `hold` adopts provisionally: the drift guard still wants a word on the effect. */
type How = "hold" | "keep" | "cancel";

/** Brings claims whose outcome is open to an end, on behalf of one attempt. */
export class Resolver {
  /** A claim of this attempt may be open with nobody attending to it. */
  loose = false;
  /** Earlier attempts' claims as last seen. A settled one needs no more waiting or adopting. */
  readonly #inherited = new Map<string, { claim: Claim; settled: boolean }>();
  readonly #underWay = new Map<string, Promise<unknown>>();
  /** A cancel was given up, and a copy of it may yet land. */
  readonly #unsure = new Set<string>();
  #seq = 0n;

  constructor(
    private readonly life: Life,
    earlier: readonly Claim[],
  ) {
    for (const claim of earlier) this.#inherited.set(claim.token, { claim, settled: claim.state === "committed" });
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
    return [...this.#inherited.values()].map(({ claim }) => claim).filter((claim) => claim.state === "committed");
  }

  async hold(wait: Wait, token: string): Promise<void> {
    try {
      await this.resolve(wait, token, "hold");
    } catch (error) {
      // A duplicate holds its slot, but is nobody's to adopt.
      if (!isCode(error, "kept")) throw error;
    }
  }

  /** Returns the claim once it is committed, compensated or void. */
  async resolve(wait: Wait, token: string, how: How): Promise<Claim> {
    // The ledger refuses a seq below one that it has seen, so two at once would trip each other.
    for (let other; (other = this.#underWay.get(token)); ) await abortable(other, wait.signal);
    const resolving = this.#ask(wait, token, how).finally(() => this.#underWay.delete(token));
    this.#underWay.set(token, resolving.catch(ignore));
    return resolving;
  }

  mayBeCancelled(token: string): boolean {
    return this.#unsure.has(token) || this.#underWay.has(token);
  }

  async #ask(wait: Wait, token: string, how: How): Promise<Claim> {
    const resolution = how === "cancel" ? Resolution.CANCEL : Resolution.ADOPT;
    const request = { token, seq: ++this.#seq, resolution, provisional: how === "hold" };
    try {
      for (;;) {
        const answer = await this.life.send("resolve", { ...request, waitMs: wait.next() }, wait.signal);
        if (isCode(answer, "unresolved")) {
          await wait.again(answer);
          continue;
        }
        const claim = claimOf(this.life.bridge.codec, must(answer).claim);
        this.#unsure.delete(token);
        if (this.#inherited.has(token)) this.#inherited.set(token, { claim, settled: true });
        return claim;
      }
    } catch (error) {
      if (how === "cancel") this.#unsure.add(token);
      this.loose = true;
      throw error;
    }
  }
}
