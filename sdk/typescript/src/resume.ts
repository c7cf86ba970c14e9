// An earlier attempt may have died in the middle of a change. This lets its retry run the same code from the top,
// and keeps the retry from finishing with the change half done.
import { create, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { type Claim, type Intent, intentOf, wireOf } from "./claim.js";
import type { Slot } from "./claimer.js";
import { LedgerError } from "./errors.js";
import { IntentSchema, Succession } from "./gen/intentledger/v1/ledger_pb.js";
import { describeIntent, overlap, sameKind, sameSlot } from "./intents.js";
import { type Journal, type Note, OWN_KEYS } from "./journal.js";
import type { Life } from "./life.js";
import type { Plan } from "./performer.js";
import { readEffects } from "./reads.js";
import type { Resolver } from "./resolver.js";
import type { Signal } from "./signals.js";

/** With an effect's token, the key of a decision that every SDK journals before it has that cancelled to make room. */
const REPLACING = `${OWN_KEYS}replacing/`;

export class Resumption {
  /** By the old effect's token, the replacements that earlier attempts began, and that this one has yet to ask for or give up. */
  readonly #replacements = new Map<string, Intent>();
  #commits: Map<string, Claim> | undefined;

  constructor(
    private readonly life: Life,
    private readonly journal: Journal,
    private readonly resolver: Resolver,
    earlier: readonly Note[],
  ) {
    for (const { key, value } of earlier) {
      if (key.startsWith(REPLACING)) this.#replacements.set(key.slice(REPLACING.length), intentOf(fromJsonString(IntentSchema, Buffer.from(value).toString())));
    }
  }

  get anyForgotten(): boolean {
    return this.#replacements.size > 0;
  }

  /** Comes before the base is cancelled to make room. */
  async journalReplacement(base: string, { intent }: Slot, signal: Signal): Promise<void> {
    const value = Buffer.from(toJsonString(IntentSchema, create(IntentSchema, intent)));
    await this.journal.decide({ key: REPLACING + base, value }, true, signal);
  }

  /** Leaves to the caller the replacements that it asks for again, since it will hear how they end. */
  takeUp(asked: Intent): void {
    for (const [base, intent] of this.#replacements) if (overlap(intent, asked)) this.#replacements.delete(base);
  }

  giveUp(base: string): void {
    this.#replacements.delete(base);
  }

  /** Throws `unmet` if an old effect has gone, the new one was never made, and nothing else fills its slot. */
  async check(standing: readonly Claim[], signal: Signal): Promise<void> {
    for (const [base, missing] of this.#replacements) {
      if (standing.some(({ token, intent }) => token === base || overlap(intent, missing))) continue;
      const commits = await this.#readCommits(signal);
      if ([...commits.values()].some(({ follows }) => follows?.token === base)) continue;
      const why = `an earlier attempt cancelled ${base} to make room for ${describeIntent(missing)}, which was never made`;
      throw new LedgerError("unmet", `the step's need is unmet: ${why}; perform that, or cancel the old token to do without`, { missing });
    }
  }

  /**
   * The effect that an earlier attempt made by this very call, and then amended. The ledger would compare the call
   * with the amendment that holds the slot now, and find that it differs.
   */
  async sinceAmended(plan: Plan, signal: Signal): Promise<Claim | undefined> {
    for (const latest of this.resolver.standing()) {
      if (!amendedToken(latest) || !sameKind(latest.intent, plan.intent)) continue;
      const commits = await this.#readCommits(signal);
      for (let earlier = commits.get(amendedToken(latest)); earlier?.step === this.life.ref.step; earlier = commits.get(amendedToken(earlier))) {
        if (madeBy(earlier, plan)) return earlier;
      }
    }
    return undefined;
  }

  /**
   * Whether the effect that a call follows is this very change, as an earlier attempt made it. A retry that looks up
   * what stands finds that change. To follow it would refund twice, or cancel a room and book it again.
   */
  repeatsItsBase(plan: Plan): boolean {
    const base = plan.follows && this.resolver.standing().find(({ token }) => token === plan.follows?.token);
    return base?.follows !== undefined && !base.unfounded && base.amount === Number(plan.slot.amount) && sameCall(base, plan);
  }

  /** Reads the task's log once. What earlier attempts did is all in it by then. */
  async #readCommits(signal: Signal): Promise<Map<string, Claim>> {
    if (this.#commits) return this.#commits;
    const log = await readEffects(this.life.bridge, this.life.ref.task, 0, signal);
    this.#commits = new Map(log.filter(({ claim }) => claim.state === "committed").map(({ claim }) => [claim.token, claim]));
    return this.#commits;
  }
}

/** Empty unless the claim is an amendment. */
function amendedToken({ follows }: Claim): string {
  return follows?.how === "amend" ? follows.token : "";
}

function madeBy(claim: Claim, plan: Plan): boolean {
  const { slot, follows } = plan;
  const sameAmount = (claim.claimedAmount ?? claim.amount) === Number(slot.amount);
  const sameBase = amendedToken(claim) === (follows?.how === Succession.AMEND ? follows.token : "");
  return sameAmount && sameBase && sameCall(claim, plan);
}

function sameCall(claim: Claim, { slot, intent }: Plan): boolean {
  return claim.provider === slot.provider && Buffer.from(wireOf(claim)?.request ?? []).equals(slot.request) && sameSlot(claim.intent, intent);
}
