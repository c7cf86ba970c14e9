import { randomUUID } from "node:crypto";
import type { Channel, Method, RequestOf, ResponseOf } from "./bridge.js";
import type { Claim } from "./claim.js";
import { isCode, LedgerError, must } from "./errors.js";
import type { BeginResponse, Guard } from "./gen/intentledger/v1/ledger_pb.js";
import { type FirstCall, withdrawBegin } from "./onecall.js";
import type { Slot } from "./plan.js";
import { attend } from "./rest.js";
import { abortable, follow, followLate, GRACE_MS, ignore, lingering, Moment, now, onAbort, type Signal, Stop, within } from "./signals.js";
import type { StepSettings } from "./step.js";
import type { Halfway } from "./succession.js";
import { freshPartOf } from "./thread/messages.js";
import { turnstile } from "./turnstile.js";
import { Wait } from "./wait.js";

/** Names one call of a turn that the ledger has stored. */
export interface TurnRef {
  turn: string;
  call: string;
}

/** A call of one of the attempt's methods that has not returned yet. It is aborted when the attempt ends. */
export class Flight extends Stop {
  /** It holds a grant, so a release must wait for it. */
  calling = false;
  /** Set if the ledger is to hold its claim, keep or cancel to the order of a turn. */
  turn: TurnRef | undefined;
  /** Set once a guard has let its call go, unless that is a model's. */
  guard: Guard | undefined;
  /** The call as a person has approved it, with its price. */
  approved: Slot | undefined;
  /** For its claims. */
  traceId = "";
  /** The effect that the ledger has shown it to be cancelling, or to have cancelled, to make room for its claim. */
  cancelled: Claim | undefined;
  /** Takes a framework's timeout for a tool. Once something may have happened it no longer ends the flight, whose model must hear the outcome. */
  timeOut = (reason: unknown): void => this.abort(reason);

  /** `seen` is the view on which the caller made the call. A refusal of a parallel call does not bring it up to date. */
  constructor(readonly seen: string) {
    super();
  }
}

/** Bounds how often `begin` starts afresh, since a lease may be too short for any node. */
const MAX_LOST_BEGINS = 3;
const LATE_RENEWAL_MS = 5_000;

const LOST_EARLY = new LedgerError("fenced", "FENCED: the lease ran out before its grant had come");
const ENDED = new LedgerError("ended", "the attempt has finished or was released");

let lives = 0;

/** The course of one attempt: its lease, the calls in flight, and why it ended. */
export class Life {
  readonly ref: { task: string; step: string; epoch: bigint };
  /** Rises with each attempt that this process asks for. */
  readonly order = ++lives;
  /** Aborts when the caller has stopped waiting: by the step's signal, its deadline, or closing the client. */
  readonly givenUp = new Stop();
  /** The step's result, once this attempt has stored it. */
  result: Uint8Array | undefined;
  /** What the caller has seen of the task, in the ledger's terms. */
  seen = "";
  /** The cluster's, as of the Begin. */
  level = 0;
  /** The step is one tool call's, and is never finished. */
  standsAlone = false;
  /** Set before the Begin of a step of one call. */
  firstCall: FirstCall | undefined;
  /** By the old effect's token, the replacements and swaps that have not been seen through. */
  readonly halfway = new Map<string, Halfway>();

  readonly #ended = new Stop();
  readonly #deadline: number;
  readonly #flights = new Set<Flight>();
  readonly #cleanups: (() => void)[];
  /** The tokens of the claims in doubt on which a wait has spent the whole patience. */
  readonly #parked = new Set<string>();
  #attemptId = randomUUID();
  #lease: number;
  #onQuiet: (() => void)[] = [];
  /** The lease is known to hold for `ms` from `since`. */
  #fresh = { since: new Moment(), ms: 0 };
  /** Requests are out that would fence this epoch by succeeding. */
  #finishing = 0;
  #released: Promise<void> | undefined;
  #releasing = false;
  #disposed = false;
  #onFencedEarly: () => void = ignore;

  constructor(
    readonly bridge: Channel,
    readonly step: StepSettings,
    /** Set in observe-only mode, where `bridge` is a stand-in for the ledger. */
    readonly observed = false,
  ) {
    this.ref = { task: step.task, step: step.step, epoch: 0n };
    this.#deadline = now() + step.deadlineMs;
    this.#lease = bridge.newLease(() => this.#hearFenced());
    const timer = step.deadlineMs < Infinity ? setTimeout(() => this.#expire(), step.deadlineMs).unref() : undefined;
    this.#cleanups = [follow(this.givenUp, step.signal), follow(this.givenUp, bridge.closed), () => clearTimeout(timer)];
    onAbort(this.givenUp, () => this.end(this.givenUp.reason));
  }

  get signal(): Stop {
    return this.#ended;
  }

  /** Whether it has finished or was released. */
  get isOver(): boolean {
    return this.#releasing || this.signal.reason === ENDED;
  }

  /** Whether it has stored its step's result, and has nothing left to release. */
  get isFinished(): boolean {
    return this.result !== undefined && this.#disposed && this.#flights.size === 0 && this.isOver;
  }

  get isQuiet(): boolean {
    return this.#flights.size === 0;
  }

  /** Whether finishing now would cut off none of the attempt's other calls. */
  get alone(): boolean {
    return this.#flights.size === 1 && !this.#releasing;
  }

  wait(signal: Signal, patienceMs = this.step.patienceMs): Wait {
    return new Wait({ ...this.step, patienceMs }, this.#deadline, this.#parked, signal);
  }

  async begin(): Promise<BeginResponse> {
    const { task, step, leaseMs, takeover, rank, reopen, requires, approval, input } = this.step;
    const request = { attemptId: "", waitMs: 0, backlog: false, task, step, leaseMs, takeover, rank, reopen, requires, approval, input, claim: this.firstCall?.claim, compare: this.firstCall?.compare };
    let lost = 0;
    let uncompared: LedgerError | undefined;
    this.signal.throwIfAborted();
    if (this.bridge.unheard?.has(task)) await this.bridge.unheard.heard(task, this.signal);
    for (const wait = this.wait(this.signal); ; ) {
      const turn = turnstile();
      if (turn) request.backlog = await abortable(turn, this.signal);
      const sentAt = new Moment();
      this.#fresh = { since: sentAt, ms: freshPartOf(leaseMs) };
      const lease = { id: this.#lease, ms: leaseMs, until: this.#deadline };
      request.attemptId = this.#attemptId;
      request.waitMs = wait.next();
      let answer, late;
      try {
        answer = await this.bridge.send("begin", request, { signal: this.signal, lease, elsewhere: lost % 2 === 1 });
        // A lease cannot be renewed until the answer has come, so a slow node can use it up.
        late = sentAt.elapsedMs > leaseMs / 2;
        if (late && !(answer instanceof LedgerError)) answer = await this.#unlessFenced(answer);
      } catch (error) {
        if (request.claim && !isCode(error, "invalid", "denied")) await withdrawBegin(this.bridge, request);
        throw error;
      }
      if (!(answer instanceof LedgerError)) {
        if (answer.done && uncompared) throw uncompared;
        this.ref.epoch = answer.attempt?.epoch ?? 0n;
        this.seen = answer.view;
        this.level = answer.level;
        if (this.firstCall) this.firstCall.granted = answer.claim;
        if (this.ref.epoch > 0n) this.bridge.probe?.begun(this.ref);
        return answer;
      }
      const mayBeOfClaim = (request.claim ?? request.compare) && ["invalid", "not_found", "denied"].includes(answer.code);
      request.compare = mayBeOfClaim ? undefined : (request.claim ?? request.compare);
      request.claim = undefined; // Only a step's first attempt gets it.
      if (mayBeOfClaim && input === undefined) uncompared = answer; // Only an input could show that a finished step was this job.
      if (mayBeOfClaim) continue; // Its call is then told of that fault.
      if (late && answer.code === "fenced" && lost < MAX_LOST_BEGINS) {
        // That attempt has started no call. Another may have followed it, which this one must not fence.
        request.takeover = false;
        this.#attemptId = randomUUID();
        lost++;
        this.bridge.dropLease(this.#lease);
        this.#lease = this.bridge.newLease(() => this.#hearFenced());
        continue;
      }
      // With `unresolved`, the step has finished and an effect of it is being cancelled.
      if (answer.code !== "busy" && answer.code !== "unresolved") throw answer;
      await wait.again(answer);
    }
  }

  /** Repeats the Begin, for its briefing as of now. With a paused turn's id, the attempt carries that on, and hears what has changed since. */
  async beginAgain(signal: Signal, resumesTurn?: string): Promise<BeginResponse> {
    const { task, step, leaseMs, rank, approval } = this.step;
    const begun = must(await this.send("begin", { task, step, leaseMs, rank, approval, resumesTurn, attemptId: this.#attemptId }, signal));
    if (begun.attempt?.epoch !== this.ref.epoch) this.end(leaseLost(this.ref));
    this.signal.throwIfAborted();
    return begun;
  }

  /** An attempt that is lost already can still be begun again unseen. So this waits a while for its first renewal. */
  #unlessFenced(begun: BeginResponse): Promise<BeginResponse | LedgerError> {
    return within(LATE_RENEWAL_MS, this.signal, async (wait) => {
      this.#onFencedEarly = () => wait.abort(LOST_EARLY);
      if (begun.attempt) await this.bridge.confirmLease(this.#lease, wait, (this.step.leaseMs * 3) / 8).catch(ignore);
      this.signal.throwIfAborted();
      return wait.reason === LOST_EARLY ? LOST_EARLY : begun;
    });
  }

  /** Sends an operation of this attempt, as Bridge.send does. */
  async send<M extends Method>(method: M, request: RequestOf<M>, signal: Signal): Promise<ResponseOf<M> | LedgerError> {
    const answer = await this.bridge.send(method, { attempt: this.ref, ...request } as never, { signal });
    // A withdrawal in the background may be fenced by the attempt's own finish.
    const byOwnFinish = (this.#finishing > 0 || this.result !== undefined) && method !== "finish" && method !== "commit";
    if (isCode(answer, "fenced") && !byOwnFinish) this.end(answer);
    return answer;
  }

  /**
   * Sends a Commit or Fail. Only this process knows what they say, so they outlast the signal
   * a little. If one still has no answer the attempt ends, so that the lease runs out and the
   * claim is checked, rather than staying claimed. Word that a call was made, or was not, then goes on in the background.
   */
  async report<M extends "commit" | "fail">(method: M, request: RequestOf<M>, signal: Signal): Promise<ResponseOf<M> | LedgerError> {
    const late = new Stop();
    const unfollow = followLate(late, signal);
    try {
      return await this.send(method, request, late);
    } catch (error) {
      const { token, declined, tokenUnread, neverAssume, receipt, amount, pending } = request as RequestOf<"fail"> & RequestOf<"commit">;
      if (method === "commit") this.bridge.unheard?.add(this.ref.task, "commit", { attempt: this.ref, token, receipt, amount, pending });
      else if (declined || neverAssume) this.bridge.unheard?.add(this.ref.task, "fail", { attempt: this.ref, token, declined, tokenUnread, neverAssume });
      this.end(error);
      throw error;
    } finally {
      unfollow();
    }
  }

  /** Awaits a request that may finish the step. */
  async finishing<T>(result: Uint8Array, request: Promise<T>, hasFinished: (answer: T) => boolean): Promise<T> {
    this.#finishing++;
    try {
      const answer = await request;
      if (!hasFinished(answer)) return answer;
      // The signal stays alive: work that finished the step along with its last effect has yet to return.
      this.result = result;
      this.bridge.dropLease(this.#lease);
      return answer;
    } finally {
      this.#finishing--;
    }
  }

  /** Admits a call. Its flight is aborted by the signal too. */
  async fly<T>(signal: Signal | undefined, work: (flight: Flight) => Promise<T>): Promise<T> {
    this.#checkDeadline();
    this.signal.throwIfAborted();
    if (this.result ?? this.#releasing) throw ENDED;
    const flight = new Flight(this.seen);
    const unfollow = follow(flight, signal);
    this.#flights.add(flight);
    const leave = attend();
    try {
      return await work(flight);
    } catch (error) {
      // The caller is now told what has changed, so it may go on.
      if (isCode(error, "stale") && error.view) this.seen = error.view;
      throw error;
    } finally {
      leave();
      unfollow();
      this.#flights.delete(flight);
      if (this.#flights.size === 0) for (const wake of this.#onQuiet.splice(0)) wake();
    }
  }

  /** Notes that a flight's provider call has been reported, so that a release need no longer wait for it. */
  called(flight: Flight): void {
    flight.calling = false;
    if (this.#releasing) flight.abort(ENDED);
  }

  /** Waits until no call is in flight. */
  async quiet(signal: Signal): Promise<void> {
    if (this.#flights.size > 0) await abortable(new Promise<void>((resolve) => this.#onQuiet.push(resolve)), signal);
  }

  /**
   * Runs `send` once the lease is known to be fresh, with nothing in between. That is no
   * guarantee, since the process may pause right after, but it stops a zombie that paused before.
   */
  async whenFresh<T>(signal: Signal, send: () => T): Promise<Awaited<T>> {
    for (;;) {
      this.bridge.catchUp();
      this.#checkDeadline();
      signal.throwIfAborted();
      if (this.#fresh.since.elapsedMs < this.#fresh.ms) return await send();
      this.#fresh = { since: new Moment(), ms: await this.bridge.confirmLease(this.#lease, signal) };
    }
  }

  /** After a freeze, waits briefly to hear whether the attempt was fenced meanwhile. With a fresh lease it sends nothing. */
  async hearOfFreeze(): Promise<void> {
    if (!this.result) await within(GRACE_MS, this.signal, (signal) => this.whenFresh(signal, ignore)).catch(ignore);
  }

  /** Stops the renewals and aborts all calls. The first reason stands. */
  end(reason: unknown = ENDED): void {
    this.bridge.dropLease(this.#lease);
    this.#ended.abort(reason);
    for (const flight of this.#flights) flight.abort(this.signal.reason);
  }

  /** Ends the attempt, and lets go of its timer and of the signals that it watches. */
  dispose(): void {
    this.end();
    this.#disposed = true;
    for (const cleanup of this.#cleanups) cleanup();
  }

  /** Interrupts waits, lets provider calls end and be recorded, and then gives the step up. The waits throw the reason. */
  release(reason = ENDED): Promise<void> {
    return (this.#released ??= this.#release(reason));
  }

  async #release(reason: LedgerError): Promise<void> {
    this.#releasing = true;
    try {
      if (isCode(this.signal.reason, "fenced", "closed", "ended")) return;
      for (const flight of this.#flights) if (!flight.calling) flight.abort(reason);
      await lingering(this.givenUp, async (late) => {
        await this.quiet(late);
        this.end();
        if (this.result) return;
        const unused = this.firstCall?.granted?.claim; // It would otherwise fall in doubt.
        if (unused) await this.send("fail", { token: unused.token, declined: true }, late);
        // After a whole lease the step is free anyway.
        const answer = await within(this.step.leaseMs, late, async (signal) => {
          if (this.bridge.unheard?.has(this.ref.task)) await this.bridge.unheard.heard(this.ref.task, signal);
          return this.send("release", {}, signal);
        });
        if (!isCode(answer, "fenced")) must(answer);
      });
    } finally {
      this.dispose();
    }
  }

  /** After a blocked event loop, the deadline's timer may not have had its turn yet. */
  #checkDeadline(): void {
    if (now() >= this.#deadline) this.#expire();
  }

  #expire(): void {
    const { task, step, deadlineMs } = this.step;
    this.givenUp.abort(new LedgerError("deadline", `the attempt at ${task}/${step} passed its deadline of ${deadlineMs} ms. If the step needs longer, give it a deadlineMs`));
  }

  /** Takes a renewal's word, unless the attempt is still beginning, or may have fenced itself by finishing. A later renewal would say it again. */
  #hearFenced(): void {
    if (this.ref.epoch === 0n) this.#onFencedEarly();
    else if (this.#finishing === 0) this.end(leaseLost(this.ref));
  }
}

function leaseLost({ task, step, epoch }: Life["ref"]): LedgerError {
  return new LedgerError("fenced", `FENCED: epoch ${epoch} of ${task}/${step} was superseded or lost its lease`);
}
