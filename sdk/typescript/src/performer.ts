import { type Claim, claimOf, wireIntent } from "./claim.js";
import type { Claimer, Slot } from "./claimer.js";
import { encode } from "./codec.js";
import { type Effect, type Grant, type Performed, POLICIES, type Policy } from "./effect.js";
import { Declined, invalid, isCode, LedgerError, messageOf, must } from "./errors.js";
import { integer, oneOf, text } from "./inputs.js";
import type { Journal } from "./journal.js";
import type { Flight, Life } from "./life.js";
import type { Resolver } from "./resolver.js";
import { ignore, type Signal } from "./signals.js";

/** Takes effects from claim, through one call, to their end. */
export class Performer {
  constructor(
    private readonly life: Life,
    private readonly journal: Journal,
    private readonly resolver: Resolver,
    private readonly claimer: Claimer,
  ) {}

  async perform<R>(flight: Flight, effect: Effect<R>): Promise<Performed<R>> {
    const slot = this.#slotOf(effect);
    const policy = oneOf("ifDiffers", effect.ifDiffers ?? "refuse", POLICIES);
    await this.resolver.adoptInherited(flight);
    for (;;) {
      const { granted, differs, claim } = await this.claimer.claim(flight, slot);
      const held = await (granted ? this.#call(flight, effect, slot, claim) : this.#existing(flight, claim, differs ? policy : "keep"));
      if (held.state === "committed") return { receipt: held.receipt as R, claim: held as Claim<unknown, R>, existed: !granted, differs };
    }
  }

  #slotOf<R>({ intent, provider, request, budget, amount, call }: Effect<R>): Slot {
    if (typeof call !== "function") throw invalid("the effect has no call");
    return {
      intent: wireIntent(intent),
      provider: text("provider", typeof provider === "object" ? provider.name : provider),
      request: encode(this.life.bridge.codec, "request", request),
      budget: text("budget", budget ?? ""),
      amount: integer("amount", amount ?? 0),
    };
  }

  /** Applies the caller's policy to the effect in the slot, and returns its claim as it then is. */
  async #existing(flight: Flight, held: Claim, policy: Policy): Promise<Claim> {
    const { intent, provider, token } = held;
    if (policy === "refuse") {
      const what = `${JSON.stringify(intent.kind)} is already committed at ${JSON.stringify(provider)} under token ${token}`;
      throw new LedgerError("differs", `DIFFERS: ${what}, with another provider, request or amount; keep or replace it`, { claims: [held] });
    }
    // Only a Resolve with a higher seq disarms a late copy of a cancel.
    if (policy === "keep" && !this.resolver.mayBeCancelled(token)) return held;
    return this.resolver.resolve(this.life.wait(flight), token, policy === "keep" ? "keep" : "cancel");
  }

  /** Makes the one send that a grant allows, and returns the committed claim. */
  async #call<R>(flight: Flight, effect: Effect<R>, slot: Slot, { token, fence }: Claim): Promise<Claim> {
    const progress: { sent?: true; charged?: number } = {};
    const grant: Grant = {
      token,
      fence,
      get signal() {
        return flight.native;
      },
      charged: (amount) => void (progress.charged = amount),
    };
    let receipt: R;
    try {
      receipt = await this.life.whenFresh(flight, () => {
        progress.sent = true;
        return effect.call(grant);
      });
    } catch (error) {
      if (progress.sent) return this.#recover(flight, token, error);
      if (!this.life.signal.aborted) await this.life.report("fail", { token, declined: true }, flight).catch(ignore);
      throw error;
    }
    try {
      const claim = await this.#commit(flight, effect, token, receipt, progress.charged);
      return claimOf(this.life.bridge.codec, claim && { ...claim, request: slot.request });
    } catch (error) {
      if (isCode(error, "invalid")) {
        // The provider has acted, but this receipt cannot be stored. Its check will bring one.
        this.resolver.loose = true;
        await this.life.report("fail", { token, declined: false }, flight).catch(ignore);
      }
      throw error;
    }
  }

  /** Sent even by an attempt that knows it is fenced: the receipt saves a check. */
  async #commit<R>(signal: Signal, effect: Effect<R>, token: string, value: R, charged: number | undefined) {
    const { codec } = this.life.bridge;
    const receipt = encode(codec, "receipt", value);
    const amount = charged === undefined ? undefined : integer("the amount charged", charged);
    const result = this.#lastWord(effect, receipt);
    const answer = this.life.report("commit", { token, receipt, amount, finish: result !== undefined, result }, signal).then(must);
    if (result) await this.life.finishing(result, async () => (await answer).finished);
    const { claim } = await answer; // It comes without its payloads.
    return claim && { ...claim, receipt };
  }

  /** The step's result, if the commit may also finish the step. */
  #lastWord<R>({ finish }: Effect<R>, receipt: Uint8Array): Uint8Array | undefined {
    if (!finish || !this.life.alone || this.journal.unsent.length > 0) return undefined;
    const { codec } = this.life.bridge;
    try {
      return encode(codec, "result", finish(codec.decode(receipt) as R));
    } catch {
      return undefined; // A bad result must not cost the commit. The step finishes in the usual way.
    }
  }

  /** Reports a failed call, and unless it was declined, waits for its check. */
  async #recover(flight: Flight, token: string, cause: unknown): Promise<Claim> {
    // Only the call's own Declined counts: one from a nested effect arrives wrapped.
    const declined = cause instanceof Declined;
    try {
      must(await this.life.report("fail", { token, declined }, flight));
      this.life.called(flight);
      const claim = declined ? undefined : await this.resolver.resolve(this.life.wait(flight), token, "keep");
      if (claim?.state === "committed") return claim;
    } catch (error) {
      if (!(error instanceof LedgerError)) throw error;
      const { code, message, claims, parked } = error;
      throw new LedgerError(code, `${message} (the call failed: ${messageOf(cause)})`, { claims, parked, cause });
    }
    throw new LedgerError("not_performed", `the effect did not happen: ${messageOf(cause)}`, { cause });
  }
}
