// The guards of an attempt's calls, and the questions that it asks a person.
//
// A guard that looked at its step's approval could not be told from one that only checks a limit, so a room's yes could pay for a
// flight. A guard therefore calls `ask` in every run. A question's memo names its call, and those that were approved on the way to it.
// The ledger holds a run to the calls that its question lists, so that also lists the approved ones which have yet to be made.
import { AsyncLocalStorage } from "node:async_hooks";
import { createHash, randomUUID } from "node:crypto";
import { create, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { toolCallOf } from "./agent/call.js";
import type { Attempt } from "./attempt.js";
import { notPerformed } from "./caller.js";
import type { Claimer } from "./claimer.js";
import { json } from "./codec.js";
import type { Effect } from "./effect.js";
import { Declined, invalid, isCode, LedgerError, must } from "./errors.js";
import { type BeginResponse, ClaimRequestSchema, Guard } from "./gen/intentledger/v1/ledger_pb.js";
import type { Journal } from "./journal.js";
import type { Flight, Life } from "./life.js";
import type { Line } from "./line.js";
import { digestOf, type Plan, type Slot } from "./plan.js";
import { pausedCalls } from "./question.js";
import { abortable, ignore } from "./signals.js";

interface Running {
  readonly life: Life;
  readonly flight: Flight;
  /** Those of a batch, or one. */
  readonly plans: readonly Plan[];
  /** Each settles once its question has a yes. */
  readonly asks: Promise<void>[];
}

/** An approved call, or an item of one. `ask` is from `askOf`. */
interface Unmade {
  readonly name: string;
  readonly ask: string;
  readonly terms: string;
}

/** The ledger's limit on the calls of a question. */
const MAX_CALLS = 256;

/** The words of a question may be longer than the ledger lets a name be. */
const MAX_KEY = 200;

const running = new AsyncLocalStorage<Running>();

export class Guards {
  /** Names the calls that the step's approval covers. */
  readonly #approved: string[];
  /** Those of them that have no effect yet. */
  #unmade: readonly Unmade[];
  /** Those of them whose guards have found their yes in this attempt. */
  readonly #passed = new Set<string>();
  /** An attempt asks only one question, so that no approval can be taken for the answer to another. */
  #asking: Promise<never> | undefined;

  constructor(
    private readonly attempt: Attempt,
    private readonly life: Life,
    begun: BeginResponse,
    private readonly journal: Journal,
    private readonly claimer: Claimer,
    private readonly line: Line,
  ) {
    const memo = begun.paused.find(({ id }) => id === life.step.approval)?.memo;
    const { approved, unmade } = ((memo && json.decode(memo)) ?? {}) as { approved?: unknown; unmade?: unknown };
    this.#unmade = Array.isArray(unmade) ? (unmade as Unmade[]) : [];
    this.#approved = Array.isArray(approved) ? approved.map(String) : [];
  }

  /** Returns if the guard lets its call go. */
  async run(flight: Flight, work: Pick<Effect<unknown>, "before">, plans: readonly Plan[]): Promise<void> {
    const guard: Running = { life: this.life, flight, plans, asks: [] };
    const answer = await abortable(running.run(guard, async () => await work.before?.(this.attempt)), flight).catch((cause: unknown) => {
      // Bare, it could pass through an enclosing call and void that one's claim.
      throw cause instanceof Declined ? notPerformed(cause) : cause;
    });
    await Promise.all(guard.asks); // The guard may not have awaited one.
    // A guard that passes a person's answer on must not let a no through, however that is spelt.
    if (answer === false) throw notPerformed(new Declined("it was not approved"));
    if (answer !== true && answer !== undefined) throw invalid(`before must return true, false or nothing, not ${answer === null ? "null" : `this ${typeof answer}`}`);
    if (!toolCallOf(this.life)) flight.guard = this.#approved.length > 0 && guard.asks.length === 0 ? Guard.ASKED_NOBODY : Guard.PASSED;
  }

  /** Notes that a call has got its effect. */
  made(slot: Slot): void {
    if (this.#unmade.length === 0) return;
    const made = askOf(slot);
    this.#unmade = this.#unmade.filter(({ ask }) => ask !== made);
  }

  async pause(key: string): Promise<never> {
    if (running.getStore()?.life === this.life) throw invalid("a guard cannot pause: have it call attempt.ask(key) in every run, which returns once its own call has a yes");
    return this.#pause(key, [], [], this.#approved);
  }

  async ask(key: string): Promise<void> {
    const guard = running.getStore();
    if (guard?.life !== this.life) throw invalid("ask is for the `before` of a call. To ask about a whole step, use pause");
    const answered = this.#ask(guard, key);
    guard.asks.push(answered);
    return answered;
  }

  async #ask(guard: Running, key: string): Promise<void> {
    const slots = await Promise.all(guard.plans.map((plan) => this.#priced(guard.flight, plan)));
    const name = sha256(JSON.stringify([key, ...slots.map((slot) => digestOf(slot, slot.intent, slot.terms))]));
    if (!this.#approved.includes(name)) {
      await this.#refuseIfOutdated(guard);
      const unmade = slots.slice(0, MAX_CALLS).map((slot) => ({ name, ask: askOf(slot), terms: termsOf(slot) }));
      await (this.#asking ??= this.#pause(key, guard.plans, unmade, [...this.#approved, name]));
    }
    this.#passed.add(name);
    guard.flight.approved = slots[0];
  }

  /** A payee may be in a request that is worked out from the needs, so a question is about the whole priced call. */
  async #priced(flight: Flight, { slot, price }: Plan): Promise<Slot> {
    return price ? price(await this.claimer.needsOf(flight, slot)) : slot;
  }

  /** A new question would keep the view of the last, so no yes could carry out a call whose needs have changed since then. */
  async #refuseIfOutdated({ flight, plans }: Running): Promise<void> {
    for (const { slot } of plans.filter((plan) => this.life.step.approval !== undefined && !plan.price && plan.slot.needs?.length)) {
      const answer = await this.life.send("claim", { ...slot, claimId: randomUUID(), seen: flight.seen, dry: {} }, flight);
      if (isCode(answer, "stale")) throw answer;
    }
  }

  async #pause(key: string, asked: readonly Plan[], added: readonly Unmade[], approved: readonly string[]): Promise<never> {
    const { life } = this;
    // A new price takes the old one's place. A second choice leaves the first listed, since a retry makes that again.
    const kept = this.#unmade.filter(({ name, ask }) => this.#passed.has(name) || !added.some((call) => call.ask === ask));
    const others = kept.map(({ terms }) => ({ claim: fromJsonString(ClaimRequestSchema, terms) }));
    const memo = approved.length > 0 ? json.encode({ approved, unmade: [...kept, ...added] }) : undefined;
    const { turn } = await life.fly(undefined, async (flight) => {
      await this.journal.flush(flight);
      // The calls beside it are named too, or the ledger would take one that overtakes it for a change of mind.
      const plans = [...new Set([...asked, ...this.line.guarded])].slice(0, MAX_CALLS);
      const calls = [...(await pausedCalls(life, flight, plans.map((plan) => ({ ask: { plans: [plan] } })))), ...others].slice(0, MAX_CALLS);
      return must(await life.send("pauseTurn", { key: `pause ${Buffer.byteLength(key) > MAX_KEY ? sha256(key) : key}`, calls, memo, seen: flight.seen }, flight));
    });
    const paused = new LedgerError("paused", `${life.ref.task}/${life.ref.step} waits for an approval`, { approval: turn, key });
    // In a guard, this reaches the caller as the error of the guard's call.
    const released = life.release(paused).catch(ignore);
    if (!this.line.isInCall) await released;
    throw paused;
  }
}

/** Is the same for the claims of one slot that have one purpose and key. */
function askOf({ intent, terms }: Slot): string {
  return digestOf({}, intent, terms);
}

/** Without the request, which may be large. The name of the call covers that. */
function termsOf({ intent, provider, budget, amount, amountIsZero, terms, needs }: Slot): string {
  return toJsonString(ClaimRequestSchema, create(ClaimRequestSchema, { intent, provider, budget, amount, amountIsZero, terms, needs, strict: true }));
}

function sha256(text: string): string {
  return createHash("sha256").update(text).digest("hex").slice(0, 32);
}
