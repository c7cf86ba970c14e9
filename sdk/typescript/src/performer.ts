import { type Claim, claimOf, wireIntent } from "./claim.js";
import type { Answer, Claimer, Slot } from "./claimer.js";
import { decodeReceipt, encode } from "./codec.js";
import { type Effect, type Performed, POLICIES, type Policy } from "./effect.js";
import { Declined, invalid, isCode, isControlFlow, LedgerError, messageOf, must } from "./errors.js";
import { GrantState } from "./grant.js";
import { integer, oneOf, text } from "./inputs.js";
import type { Journal } from "./journal.js";
import type { Flight, Life } from "./life.js";
import type { Needs } from "./needs.js";
import type { ProviderKind } from "./provider.js";
import { afterCancelling } from "./replace.js";
import type { Resolver } from "./resolver.js";
import { abortable, ignore, onAbort, type Signal, Stop } from "./signals.js";
import type { Turns } from "./turns.js";

/** Takes effects from claim, through one call, to their end. */
export class Performer {
  constructor(
    private readonly life: Life,
    private readonly journal: Journal,
    private readonly resolver: Resolver,
    private readonly claimer: Claimer,
    private readonly turns: Turns,
    private readonly needs: Needs,
  ) {}

  async perform<R>(flight: Flight, effect: Effect<R>, kind: ProviderKind | undefined): Promise<Performed<R>> {
    const slot = this.#slotOf(effect);
    const policy = oneOf("ifDiffers", effect.ifDiffers ?? "refuse", POLICIES);
    const cancelled: Claim[] = [];
    try {
      await this.resolver.adoptInherited(flight);
      if (effect.before) await abortable(runGuard(effect), flight);
      const { granted, differs, needsToken, claim } = await this.turns.claiming(effect.intent, flight, () => this.#claim(flight, slot, policy, cancelled));
      // The ledger does not say which kind the provider is, so the stricter one is assumed.
      const safeKind = kind ?? (needsToken ? "idempotent" : undefined);
      const held = granted ? await this.#call(flight, effect, slot, new GrantState(claim.token, claim.fence, safeKind, this.life, flight)) : claim;
      return { receipt: held.receipt as R, claim: held as Claim<unknown, R>, existed: !granted, differs };
    } catch (cause) {
      const error = cancelled[0] ? afterCancelling(cancelled[0], cause) : cause;
      this.needs.failed(effect.intent, error);
      throw error;
    }
  }

  /** Returns a grant, or the effect in the slot if the policy takes it. What it cancels on the way is added to `cancelled`. */
  async #claim(flight: Flight, slot: Slot, policy: Policy, cancelled: Claim[]): Promise<Answer> {
    for (;;) {
      const answer = await this.claimer.claim(flight, slot);
      if (answer.granted) return answer;
      const held = answer.differs ? await this.#differing(flight, slot, answer.claim, policy) : await this.#keep(flight, answer.claim, false);
      if (held.state === "committed") return { ...answer, claim: held };
      if (answer.differs && policy === "replace") cancelled.push(held);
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

  /** Applies the caller's policy to an effect that differs, and returns its claim as it then is. */
  async #differing(flight: Flight, slot: Slot, held: Claim, policy: Policy): Promise<Claim> {
    const { intent, provider, token } = held;
    if (policy === "refuse") {
      const what = `${JSON.stringify(intent.kind)} is already committed at ${JSON.stringify(provider)} under token ${token}`;
      throw new LedgerError("differs", `DIFFERS: ${what}, with another provider, request or amount; keep or replace it`, { claims: [held] });
    }
    if (policy === "keep") {
      // A claim that differs does not account for an inherited effect.
      const owed = this.turns.owed().some((claim) => claim.token === token);
      return this.#keep(flight, held, owed);
    }
    const wait = this.life.wait(flight);
    await this.claimer.judgeReplacement(wait, slot, token);
    return this.resolver.resolve(wait, token, "cancel");
  }

  async #keep(flight: Flight, held: Claim, mustAdopt: boolean): Promise<Claim> {
    // Only a Resolve with a higher seq disarms a late copy of a cancel.
    const resolves = mustAdopt || this.resolver.mayBeCancelled(held.token);
    const claim = resolves ? await this.resolver.resolve(this.life.wait(flight), held.token, "keep") : held;
    this.turns.accountFor(held.token);
    return claim;
  }

  /** Makes the one send that a grant allows, and returns the committed claim. */
  async #call<R>(flight: Flight, effect: Effect<R>, slot: Slot, state: GrantState): Promise<Claim> {
    const { token } = state;
    const progress: { started?: true } = {};
    let receipt: R;
    try {
      receipt = await this.life.whenFresh(flight, () => {
        progress.started = true;
        return runCall(flight, effect, state);
      });
    } catch (error) {
      if (progress.started) return this.#recover(flight, state, error);
      if (!this.life.signal.aborted) await this.life.report("fail", { token, declined: true }, flight).catch(ignore);
      throw error;
    }
    try {
      const claim = await this.#commit(flight, effect, token, receipt, state.charged);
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
    if (!finish || this.needs.any || !this.life.alone || this.journal.unsent.length > 0) return undefined;
    const { codec } = this.life.bridge;
    try {
      return encode(codec, "result", finish(decodeReceipt(codec, receipt) as R));
    } catch {
      return undefined; // A bad result must not cost the commit. The step finishes in the usual way.
    }
  }

  /** Reports a failed call, and waits for its check unless it is known that nothing happened. */
  async #recover(flight: Flight, state: GrantState, cause: unknown): Promise<Claim> {
    const { token } = state;
    // Only the call's own Declined counts: one from a nested effect arrives wrapped.
    const refused = cause instanceof Declined;
    if (refused) state.seal();
    const declined = state.sealIfUnused();
    const unsent = declined && !refused;
    const pauses = isControlFlow(cause);
    try {
      must(await this.life.report("fail", { token, declined }, flight));
      this.life.called(flight);
      const claim = declined || pauses ? undefined : await this.resolver.resolve(this.life.wait(flight), token, "keep");
      if (claim?.state === "committed") return claim;
    } catch (error) {
      if (pauses) throw cause;
      if (!(error instanceof LedgerError)) throw error;
      const { code, message, claims, parked } = error;
      throw new LedgerError(code, `${message} (the call failed: ${messageOf(cause)})`, { claims, parked, cause });
    }
    if (pauses) this.resolver.loose = true; // Nobody waits for its check.
    if (unsent || pauses) throw cause;
    throw new LedgerError("not_performed", `the effect did not happen: ${messageOf(cause)}`, { cause });
  }
}

async function runGuard<R>(effect: Effect<R>): Promise<void> {
  try {
    await effect.before?.();
  } catch (cause) {
    // Bare, it could pass through an enclosing call and void that one's claim.
    throw cause instanceof Declined ? new LedgerError("not_performed", `the effect did not happen: ${cause.message}`, { cause }) : cause;
  }
}

/**
 * Leaves a call behind if the flight is aborted while its grant is unused. One that ignores its signal
 * would otherwise outlast the lease, and a check would make the call that it never made.
 */
async function runCall<R>(flight: Flight, effect: Effect<R>, state: GrantState): Promise<R> {
  const leftBehind = new Stop();
  const unwatch = onAbort(flight, () => {
    if (state.sealIfUnused()) leftBehind.abort(flight.reason);
  });
  const unwatchToken = state.watch();
  try {
    return await abortable(Promise.resolve(effect.call(state.grant)), leftBehind);
  } finally {
    unwatchToken();
    unwatch();
  }
}
