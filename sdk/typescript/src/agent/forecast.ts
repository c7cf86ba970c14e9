// Dry claims, made before a turn of a model that a refusal would leave half done.
import type { Attempt } from "../attempt.js";
import { type Claim, claimOf } from "../claim.js";
import { isCode, LedgerError } from "../errors.js";
import { Succession } from "../gen/intentledger/v1/ledger_pb.js";
import { overlap } from "../intents.js";
import { wireNeeds } from "../needs.js";
import { differing, type Plan } from "../performer.js";
import type { Signal } from "../signals.js";
import { displaces, inPlaceOf } from "../succession.js";

/** `existing` is the effect in the slot, which the call would be handed. `displaced` is one that would make way. */
export type Verdict = LedgerError | { existing?: Claim; displaced?: Claim };

/** Whether a failure is about the call, so that a model may mend it. All others end the run. */
export function isForTheModel(error: unknown): error is LedgerError {
  return error instanceof LedgerError && (error.advice !== undefined || isCode(error, "invalid", "not_found"));
}

/** Whether one call would make something that another needs. */
export function isBaseOf(base: Plan, dependent: Plan): boolean {
  return base !== dependent && dependent.neededIntents.some((need) => overlap(base.intent, need));
}

/** The verdicts on claims that are all to be made. */
export async function judgeTogether(attempt: Attempt, asked: Plan[], signal: Signal): Promise<Verdict[]> {
  const quick = await judgeAtOnce(attempt, asked, signal);
  if (quick) return quick;
  const first = await judgeEach(attempt, asked, [], signal);
  const plans = asked.map((plan, i) => asItWillClaim(plan, first[i]));
  const replaced = plans.flatMap(({ follows }, i) => (follows?.how === Succession.REPLACE && !(first[i] instanceof LedgerError) ? [follows.token] : []));
  const changed = replaced.length > 0 || plans.some((plan, i) => plan !== asked[i]);
  const verdicts = changed ? await judgeEach(attempt, plans, replaced, signal) : first;
  if (attempt.parts.turns.owed().length === 0) return verdicts;
  // Only now is the attempt held to its refusals. Sooner, one call's would have changed the next one's verdict.
  for (const [i, plan] of plans.entries()) {
    const refused = verdicts[i] instanceof LedgerError && !isCode(verdicts[i], "unresolved");
    const slot = { ...plan.slot, needs: [], follows: plan.follows };
    if (refused) await attempt.parts.claimer.claimDry(signal, slot, { strict: true, dry: { beside: slotsOf(plans) } }).catch(asVerdict);
  }
  return verdicts;
}

/**
 * Settles the usual turn, in which every call is new and would be granted, in one round trip. Requests are left out,
 * since they matter only to a slot that is taken. It returns nothing if the calls must be judged one by one.
 */
async function judgeAtOnce(attempt: Attempt, plans: Plan[], signal: Signal): Promise<Verdict[] | undefined> {
  if (plans.some(({ follows }) => follows)) return undefined;
  const judge = (plan: Plan) => {
    const slot = { ...plan.slot, request: new Uint8Array(), needs: needsOutside(plans, plan) };
    const beside = plans.filter((other) => other !== plan).map(withAmount);
    return attempt.parts.claimer.claimDry(signal, slot, { strict: false, dry: { beside } }).catch(asVerdict);
  };
  const answers = await Promise.all(plans.map(judge));
  const unresolved = answers.find((answer) => isCode(answer, "unresolved"));
  if (unresolved) return plans.map(() => unresolved);
  return answers.every((answer) => !(answer instanceof LedgerError) && answer.granted) ? plans.map(() => ({})) : undefined;
}

async function judgeEach(attempt: Attempt, plans: Plan[], cancelled: string[], signal: Signal): Promise<Verdict[]> {
  const { claimer, life } = attempt.parts;
  const verdicts: Verdict[] = [];
  // Only these amounts count, so that a model is not told that a call is too dear because another is.
  const granted = [];
  for (const plan of plans) {
    const slot = { ...plan.slot, needs: needsOutside(plans, plan), follows: plan.follows };
    const answer = await claimer.claimDry(signal, slot, { strict: false, dry: { cancelled, beside: [...granted, ...slotsOf(plans)] } }).catch(asVerdict);
    if (isCode(answer, "unresolved")) return plans.map(() => answer); // Each of the others would spend the same patience on it.
    if (answer instanceof LedgerError) {
      verdicts.push(answer);
    } else if (answer.granted) {
      verdicts.push({});
      granted.push(withAmount(plan));
    } else {
      verdicts.push(verdictOnHeld(plan, claimOf(life.bridge.codec, answer.claim), answer.differs));
    }
  }
  return verdicts;
}

function verdictOnHeld({ policy }: Plan, held: Claim, differs: boolean): Verdict {
  if (!differs || policy === "keep") return { existing: held };
  return displaces(policy) ? { displaced: held } : differing(held);
}

function asItWillClaim(plan: Plan, verdict: Verdict | undefined): Plan {
  const displaced = verdict instanceof LedgerError ? undefined : verdict?.displaced;
  return displaced ? { ...plan, follows: inPlaceOf(displaced.token, plan.policy) } : plan;
}

/** What another of the calls is about to make cannot stand yet. */
function needsOutside(plans: Plan[], plan: Plan): Plan["slot"]["needs"] {
  const byToken = (plan.slot.needs ?? []).filter((need) => !need.intent);
  const byIntent = plan.neededIntents.filter((need) => !plans.some((other) => other !== plan && overlap(other.intent, need)));
  return [...byToken, ...wireNeeds(byIntent)];
}

function withAmount({ slot: { intent, budget, amount } }: Plan) {
  return { intent, budget, amount };
}

function slotsOf(plans: Plan[]) {
  return plans.map(({ slot }) => ({ intent: slot.intent }));
}

function asVerdict(error: unknown): LedgerError {
  if (isForTheModel(error)) return error;
  throw error;
}
