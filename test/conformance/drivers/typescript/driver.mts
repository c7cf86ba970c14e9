// The conformance driver of the TypeScript SDK. ../../README.md has the protocol.
// `npm run conformance` in sdk/typescript builds and runs it.
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { type Attempt, type Basis, type Claim, Confirmed, Declined, type Effect, EndedAtProvider, fencingCheck, type Finding, type FollowUp, type Grant, idempotentCheck } from "intentledger";
import { Ledger, LedgerError, nights, Pending, type Policy, type Provider, type Purpose, type ReportOutcome, type Step } from "intentledger";

type Text = "op" | "attempt" | "task" | "step" | "kind" | "provider" | "request" | "receipt" | "key" | "value" | "token" | "outcome" | "subjects";
type OptionalText = "subject" | "budget" | "result" | "check_in" | "check_out" | "error" | "fail" | "requires" | "requires_subject" | "requires_in" | "requires_out" | "cancel" | "corrects";
type MoneyText = "currency" | "of" | "input" | "approval";
type TripText = "needs" | "needs_kind" | "replaces" | "amends" | "guard" | "ask" | "needs_token";
type OptionalNumber = "pending_check_ms" | "charged" | "amount" | "rank" | "lease_ms" | "patience_ms" | "deadline_ms" | "late_call_bound_ms" | "chore_timeout_ms" | "version" | "key_life_ms" | "margin_ms" | "within_ms";
type Command = Record<Text, string> &
  Record<"id" | "n" | "target" | "ms" | "limit" | "calls", number> &
  Partial<Record<OptionalText | TripText | MoneyText, string> & Record<OptionalNumber, number> & Record<"takeover" | "revise" | "declined" | "wait" | "reopen" | "pending" | "priced" | "leave_unfounded" | "allow_undone" | "releases_rest" | "failed" | "nothing_to_undo" | "in_loop" | "rollback", boolean>> & {
    if_differs?: Policy;
    on_loss?: "cancel";
    purpose?: Purpose;
    accounts?: string[];
    exclusive?: boolean;
    otherwise?: "list" | "cancel";
  };

let ledger = new Ledger();
const attempts = new Map<string, Attempt>();
const answers = new Map<number, (answer: Command) => void>();
const aborts = new Map<number, AbortController>();
let asked = 0;
/** The last grant whose call did not read its token. */
let unread: Grant | undefined;
/** The last such refusal. */
let undone: LedgerError | undefined;
const trueNow = Date.now;

/** A tool's or a guard's own refusal. */
class OwnError extends Error {}

function write(line: object): void {
  console.log(JSON.stringify(line));
}

async function ask(question: object): Promise<Command> {
  const n = ++asked;
  write({ ...question, n });
  const answer = await new Promise<Command>((resolve) => answers.set(n, resolve));
  answers.delete(n);
  if (answer.error) throw new Error(answer.error);
  return answer;
}

function stepOf(c: Command): Step {
  const { task, step, takeover, rank, input, approval } = c;
  const requires = c.requires ? [{ kind: c.requires, subject: c.requires_subject, span: spanOf(c.requires_in, c.requires_out) }] : [];
  const reopen = c.reopen ? undone : undefined;
  return { task, step, takeover, rank, input, approval, requires, reopen, leaveUnfounded: c.leave_unfounded, allowUndone: c.allow_undone, leaseMs: c.lease_ms, patienceMs: c.patience_ms, deadlineMs: c.deadline_ms };
}

function spanOf(checkIn?: string, checkOut?: string) {
  return checkIn && checkOut ? nights(checkIn, checkOut) : undefined;
}

function effectOf(c: Command): Effect<string> {
  const { id, kind, subject, provider, request, budget, amount, replaces, amends, purpose, currency, key, of, accounts, exclusive } = c;
  const abort = new AbortController();
  aborts.set(id, abort);
  return {
    ...{ provider, request, budget, amount, replaces, amends, purpose, currency, key, of, accounts, exclusive, releasesRest: c.releases_rest },
    ...(c.priced && { amount: ({ total }: Basis) => total, request: ({ needs }: Basis) => receipts(needs).join() }),
    intent: { kind, subject, span: spanOf(c.check_in, c.check_out) },
    ifDiffers: c.if_differs,
    inLoop: c.in_loop,
    rollback: c.rollback,
    needs: [...(c.needs ? [c.needs] : []), ...(c.needs_kind ? [{ kind: c.needs_kind }] : [])],
    onLoss: c.on_loss,
    signal: abort.signal,
    async before(attempt) {
      if (c.fail === "guard") throw new OwnError();
      if (c.guard === "wait") await ask({ ask: "wait", id });
      if (c.guard === "pause") await attempt.pause("manager");
      if (c.ask) await attempt.ask(c.ask);
    },
    async call(grant) {
      if (c.fail === "unread") {
        unread = grant;
        throw new OwnError();
      }
      const { signal, charged } = grant;
      if (c.wait) await ask({ ask: "wait", id });
      if (c.charged !== undefined) charged(c.charged);
      const token = await grant.readToken();
      const interrupted = () => write({ ask: "interrupted", id });
      signal.addEventListener("abort", interrupted);
      const seen = { needs: receipts(grant.needs), amended: receipts(grant.amended), amount: grant.amount, currency: grant.currency, sale: grant.saleReceipt ?? "" };
      const answer = await ask({ ask: "call", id, token, ...seen }).finally(() => signal.removeEventListener("abort", interrupted));
      if (answer.declined) throw new Declined();
      if (answer.amount !== undefined) charged(answer.amount);
      return answer.pending ? new Pending(answer.receipt) : answer.receipt;
    },
  };
}

function receipts(claims: readonly { receipt: unknown }[]): unknown[] {
  return claims.map(({ receipt }) => receipt);
}

async function performAll(attempt: Attempt, c: Command): Promise<object> {
  const { provider, call, before, signal, intent, ...shared } = effectOf(c);
  const effects = c.subjects.split(",").map((subject) => ({ ...shared, request: c.request, purpose: c.purpose as "book", amount: c.amount, intent: { ...intent, subject }, ifDiffers: c.if_differs as "keep" }));
  const callEach = async (grants: Grant[]) => {
    const outcomes = [];
    for (const grant of grants) outcomes.push(await Promise.resolve(call(grant)).catch((error: unknown) => error as Error));
    return outcomes;
  };
  const results = await attempt.performAll<string>({ provider, effects, before, signal, call: callEach });
  return { outcomes: results.map((result) => (result.status === "fulfilled" ? result.value.receipt : nameOf(result.reason))) };
}

function chore(kind: string, readsAmended = true) {
  // The harness also answers unfittingly, on purpose.
  return async (claim: Claim) => {
    const { provider, token, request, cancelKey: key } = claim;
    const amended = readsAmended ? claim.amended.map((earlier) => earlier.token) : [];
    const { outcome, receipt } = await ask({ ask: kind, provider, token, request, amended, key });
    return (outcome === "pending" || outcome === "confirmed" ? { outcome: "exists", receipt, pending: outcome === "pending" } : { outcome, receipt }) as never;
  };
}

/** The SDK's ready check for the command's kind of provider, or with no kind, a plain function. */
function checkOf({ kind, provider, key_life_ms, margin_ms }: Command): Provider["check"] {
  const search = async ({ token, request }: Claim) => {
    const { outcome, receipt } = await ask({ ask: "check", provider, token, request });
    if (outcome === "ended") throw new EndedAtProvider();
    if (outcome === "pending") return [new Pending(receipt)];
    if (outcome === "confirmed") return [new Confirmed(receipt)];
    return outcome === "exists" ? [receipt] : [];
  };
  const repeat = async (request: unknown, { token }: { token: string }) => (await ask({ ask: "repeat", provider, token, request })).receipt;
  if (kind === "fencing") return fencingCheck(async (claim) => (await search(claim))[0] ?? null);
  return kind === "idempotent" ? idempotentCheck({ keyLifetimeMs: key_life_ms ?? 24 * 3_600_000, marginMs: margin_ms, repeat, search }) : chore("check");
}

function providerOf(c: Command): Provider {
  const settings = { name: c.provider, lateCallBoundMs: c.late_call_bound_ms, version: c.version, choreTimeoutMs: c.chore_timeout_ms, pendingCheckMs: c.pending_check_ms };
  return { ...settings, check: checkOf(c), needsToken: c.needs_token === "yes", nothingToUndo: c.nothing_to_undo, cancel: c.cancel === "none" || c.nothing_to_undo ? undefined : chore("cancel", c.cancel !== "part") };
}

async function onLedger(c: Command): Promise<object | undefined> {
  switch (c.op) {
    case "begin": {
      const attempt = await ledger.begin(stepOf(c));
      if (attempt.done) return attempt;
      attempts.set(c.attempt, attempt);
      return { epoch: attempt.epoch };
    }
    case "run": {
      const result = await ledger.run(stepOf(c), async (attempt) => {
        await ask({ ask: "work", id: c.id });
        return (await attempt.perform(effectOf(c))).receipt;
      });
      return { result };
    }
    case "one_call": {
      const effect = effectOf(c);
      return { result: await ledger.perform(stepOf(c), { ...effect, before: c.fail === "guard" || c.guard === "pause" || c.ask ? effect.before : undefined }) };
    }
    case "set_task": {
      const { budget, currency, version } = c;
      const deadline = c.requires ? { requires: [{ kind: c.requires }], withinMs: c.within_ms, otherwise: c.otherwise } : undefined;
      await ledger.setTask(c.task, { budgets: budget ? { [budget]: c.limit } : {}, currencies: budget && currency ? { [budget]: currency } : {}, deadline, version });
      return;
    }
    case "record":
      await ledger.record(c.token, c.purpose as FollowUp, { key: c.key, amount: c.amount, receipt: c.receipt, failed: c.failed });
      return;
    case "entries":
      return { entries: (await ledger.entries(c.task)).map(({ purpose, paid, held }) => `${purpose}:${paid}:${held}`) };
    case "effects":
      return { states: (await ledger.effects(c.task)).map(({ claim }) => claim.state) };
    case "standing": {
      const { effects, totals, held } = await ledger.standing(c.task);
      const sum = (byKind: Record<string, number>) => Object.values(byKind).filter(Number.isFinite).reduce((all, total) => all + total, 0);
      return { receipts: receipts(effects), total: sum(totals), held: sum(held) };
    }
    case "report":
      await ledger.report(c.token, c.outcome as ReportOutcome, { amount: c.amount });
      return;
    case "set_provider":
      await ledger.setProvider(providerOf(c));
      return;
    case "serve":
      await ledger.setProvider(providerOf(c));
      ledger.serve(providerOf(c));
      return;
    case "close_client":
      await ledger.close();
      return;
    case "observe":
      ledger = new Ledger({ observeOnly: true });
      return;
    case "observed":
      while (Object.values(ledger.observed).reduce((sum, n) => sum + n, 0) < c.calls) await setTimeout(5);
      return ledger.observed;
    case "clock":
      Date.now = () => trueNow() + c.ms;
      return;
    case "span":
      return spanOf(c.check_in, c.check_out);
    case "late_read":
      try {
        await unread?.readToken();
        return { sealed: false };
      } catch (error) {
        return { sealed: nameOf(error) === "sealed" };
      }
    case "settle":
      if (c.corrects) await ledger.correct({ ...c, receipt: c.corrects }, c, "rang the desk again");
      else await ledger.settle(c, { outcome: c.outcome, receipt: c.receipt, amount: c.amount } as Finding, "rang the desk");
      return;
    case "block":
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, c.ms);
      return;
    case "abort":
      aborts.get(c.target)?.abort();
      return;
    default:
      return onAttempt(c);
  }
}

async function onAttempt(c: Command): Promise<object | undefined> {
  const attempt = attempts.get(c.attempt);
  if (!attempt) throw new Error(`unknown attempt ${c.attempt}`);
  switch (c.op) {
    case "perform": {
      const { claim, amendedTo, ...performed } = await attempt.perform(effectOf(c));
      return { ...performed, amended_to: amendedTo?.receipt, provider: claim.provider, amount: claim.amount, pending: claim.pending };
    }
    case "perform_all":
      return performAll(attempt, c);
    case "decide":
      return { value: await (c.revise ? attempt.revise(c.key, c.value) : attempt.decide(c.key, c.value)) };
    case "inherited":
      return { receipts: receipts(await attempt.inherited()), cancelled: receipts(attempt.cancelledEarlier) };
    case "briefing":
      return { text: attempt.briefing };
    case "finish":
      await attempt.finish(c.result);
      return;
    case "pause":
      return attempt.pause(c.key).catch((error: unknown) => {
        if (error instanceof LedgerError && error.code === "paused") return { approval: error.approval };
        throw error;
      });
    case "release":
      await attempt.release();
      return;
    case "keep":
      await attempt.keep(c.token, { needs: c.needs ? [c.needs] : undefined });
      return;
    case "cancel":
      await attempt.cancel(c.token, { rollback: c.rollback });
      return;
    default:
      throw new Error(`unknown op ${c.op}`);
  }
}

function nameOf(error: unknown): string {
  if (error instanceof OwnError) return "own";
  if (!(error instanceof LedgerError)) return error instanceof DOMException && error.name === "AbortError" ? "aborted" : "other";
  if (error.parked) return "parked";
  return error.code === "deadline" ? "aborted" : error.code;
}

function failure(error: unknown): object {
  const reply = { error: nameOf(error), message: String(error) };
  if (!(error instanceof LedgerError)) return reply;
  if (error.undone) undone = error;
  const ofUndone = error.undone && { result: error.undone.result, undone: receipts(error.claims) };
  return { ...reply, ...ofUndone, retry_after_ms: error.retryAfterMs, approval: error.approval, key: error.key, advice: error.advice ?? "", cancelled: error.cancelled?.receipt, standing: receipts(error.standing) };
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line) as Command;
  if (command.op === "answer") {
    answers.get(command.n)?.(command);
    continue;
  }
  onLedger(command).then(
    (reply) => write({ ...reply, id: command.id }),
    (error: unknown) => write({ ...failure(error), id: command.id }),
  );
}
await ledger.close();
