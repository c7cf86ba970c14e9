// What a pause tells the ledger of the calls that wait for a person. docs/turns.md has what they are then held to.
import { createHash, randomUUID } from "node:crypto";
import { create } from "@bufbuild/protobuf";
import { type Ask, wireAsk, wireId } from "./agent/call.js";
import { type Claim, claimOf, type Intent, overlap } from "./claim.js";
import { LedgerError, must } from "./errors.js";
import { ClaimSchema, ClaimState } from "./gen/intentledger/v1/ledger_pb.js";
import type { Flight, Life } from "./life.js";
import { wireNeeds } from "./needs.js";
import type { Plan } from "./plan.js";

const WHOLE_NUMBERS = /(?<![\w.-])-?\d{1,12}(?![\w.-])/g;
const MAX_SHOWN = 64;

/** A call that waits. Only a model's has an id, a tool and an input. */
interface Waiting {
  id?: string;
  tool?: string;
  input?: unknown;
  ask?: Ask;
}

export async function pausedCalls(life: Life, flight: Flight, waiting: readonly Waiting[]) {
  if (life.observed) return [];
  const all = waiting.flatMap(({ ask }) => ask?.plans ?? []);
  const calls = waiting.map(async ({ id, tool, input, ask }) => {
    // An amount that cannot be foreseen stays unknown, which the ledger does not take for any amount.
    const plans = ask?.plans && (await Promise.all(ask.plans.map((plan) => withPrice(life, flight, plan, all).catch(() => plan))));
    const entries = wireAsk({ ...ask, plans });
    if (id === undefined) return entries;
    const written = JSON.stringify([input], (_, value: unknown) => (typeof value === "bigint" ? String(value) : value));
    const wording = createHash("sha256").update(JSON.stringify([tool, written])).digest("hex");
    const shown = (written.match(WHOLE_NUMBERS) ?? []).slice(0, MAX_SHOWN).map(BigInt);
    return entries.map((entry) => ({ ...entry, id: wireId(id), wording, shown: entry.claim && !entry.unpriced ? [] : shown }));
  });
  return (await Promise.all(calls)).flat();
}

/** Prices a call on the effects that it will need, once the others that wait with it have been made. */
async function withPrice(life: Life, flight: Flight, plan: Plan, waiting: readonly Plan[]): Promise<Plan> {
  const { slot, price, neededIntents } = plan;
  const booked = waiting.filter((other) => other !== plan && neededIntents.some((need) => overlap(need, other.intent)));
  if (!price || booked.some((other) => other.isFollowUp || !other.slot.amount)) return plan;
  const stays = (intent: Intent) => !booked.some((other) => overlap(intent, other.intent));
  const look = (needs: typeof slot.needs) => life.send("claim", { ...slot, needs, claimId: randomUUID(), seen: flight.seen, dry: { needsOnly: true } }, flight);
  let answer = await look(slot.needs);
  if (answer instanceof LedgerError) answer = await look([...(slot.needs ?? []).filter(({ token }) => token), ...wireNeeds(neededIntents.filter(stays))]);
  const { needs, refunded } = must(answer);
  const standing = needs.map((need) => claimOf(life.bridge.codec, need)).filter(({ intent }) => stays(intent));
  return { ...plan, price: undefined, slot: price({ needs: [...standing, ...booked.map((other) => asMade(life, other))], refunded: Number(refunded) }) };
}

function asMade(life: Life, { slot: { intent, provider, request, budget, amount, terms } }: Plan): Claim {
  const part = terms && { purpose: terms.purpose, currency: terms.currency?.toLowerCase(), amount };
  return claimOf(life.bridge.codec, create(ClaimSchema, { token: "foreseen", state: ClaimState.COMMITTED, intent, provider, request, budget, amount, part }));
}
