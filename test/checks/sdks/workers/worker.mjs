// worker.mjs ROLE AGENTS HUB: the TypeScript SDK's twin of worker.py.
import { spawn } from "node:child_process";
import http from "node:http";
import process from "node:process";
import { json } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { Declined, fencingCheck, idempotentCheck, Ledger, LedgerError, lookupCheck, opaqueCheck, Throttled } from "../../../../sdk/typescript/dist/index.js";

const [role, agents, hub] = process.argv.slice(2);
const name = `w0/ts-${role}/${process.pid}`;
const agent = new http.Agent({ keepAlive: true });
const ledger = new Ledger();
let ids = 0;

class AgentError extends Error {}

async function post(path, body) {
  const response = await new Promise((resolve, reject) => {
    http.request(`http://${hub}${path}`, { method: "POST", agent }, resolve).on("error", reject).end(JSON.stringify(body));
  });
  return [response.statusCode, await json(response)];
}

const record = (k, event) => post("/ev", { k, w: name, ...event });
const is = (error, ...codes) => error instanceof LedgerError && codes.includes(error.code);
const brief = (claim) => ({ token: claim.token, state: claim.state, seq: claim.commitSeq, receipt: claim.receipt });

function failure(error) {
  if (error instanceof AgentError) return { err: "agenterror" };
  if (!(error instanceof LedgerError)) return { err: `raw:${error?.name}`, msg: String(error?.message), tb: String(error?.stack).slice(0, 900) };
  return { err: error.code.replace("_", ""), msg: error.message.slice(0, 260), ...(is(error, "undone") && { over: error.claims.map((c) => c.token) }) };
}

async function hazard(where, odds = 0.004, kills = 0.002, longest = 11) {
  if (role === "calm" || role === "steady") return;
  const x = Math.random();
  if (x < kills) {
    await record("kill", { where });
    process.kill(process.pid, "SIGKILL");
  } else if (x < kills + odds) {
    const d = 6 + Math.random() * (longest - 6);
    await record("stop", { where, d });
    spawn("sh", ["-c", `sleep ${d}; kill -CONT ${process.pid}`], { stdio: "ignore" });
    process.kill(process.pid, "SIGSTOP");
  }
}

async function chore(what, work) {
  await hazard(`${what}-before`, 0.012, 0.004, 25);
  try {
    return await work();
  } finally {
    await hazard(`${what}-after`, 0.012, 0.004, 25);
  }
}

async function send(p, token, req, amount, check = false) {
  const [code, receipt] = await post("/call", { p, token, req, amount, check });
  if (code === 402 || code === 409) throw new Declined("no");
  if (code !== 200) throw new Error(`provider ${code}`);
  return receipt;
}

function provider(p) {
  const find = ({ token }) =>
    chore("check", async () => {
      const [code, receipt] = await post("/check", { p, token });
      if (code === 429) throw new Throttled();
      if (code !== 200 && code !== 404) throw new Error(`provider ${code}`);
      return receipt;
    });
  async function undo(claim) {
    let code, answer;
    for (const { token } of [...claim.amended, claim]) {
      [code, answer] = await post("/cancel", { token });
      if (code !== 200) throw new Error(`provider ${code}`);
    }
    return { outcome: answer.outcome, amount: answer.fee };
  }
  const checks = {
    fence: fencingCheck(find),
    opaque: opaqueCheck(() => {}),
    idem: idempotentCheck({
      repeat: (req, { token, amount }) => chore("check", () => send(p, token, req, amount, true)),
      keyLifetimeMs: 86400e3,
      isStoredDecline: (error) => error instanceof Declined,
    }),
  };
  return {
    name: p,
    check: checks[p] ?? lookupCheck(async (claim) => [await find(claim)].filter(Boolean)),
    cancel: (claim) => record("cancel_chore", { token: claim.token }).then(() => chore("cancel", () => undo(claim))),
  };
}

/** One delivery of a step. */
class Try {
  epoch = null;

  constructor(job) {
    const { task, step, takeover, rank } = job;
    this.job = job;
    this.state = job.seed + 1;
    this.names = { task, step, aid: `${name}.a${ids++}` };
    this.options = { task, step, takeover, rank, patienceMs: 25_000, deadlineMs: 60_000 };
  }

  random = () => (this.state = (this.state * 48271) % 2147483647) / 2147483647;
  pick = (list) => list[Math.floor(this.random() * list.length)];
  read = () => this.op("read", () => ledger.effects(this.job.task), (all) => all.map(({ claim }) => [claim.token, claim.state]));

  async op(op, request, show = (value) => value, args = {}) {
    const id = `${name}.${ids++}`;
    await record("inv", { id, op, ...this.names, ...args });
    let value;
    try {
      value = await request();
    } catch (error) {
      await record("ret", { id, ...failure(error) });
      throw error;
    }
    await record("ret", { id, v: show(value) });
    return value;
  }

  tool = (p) => async (grant) => {
    const token = await grant.readToken();
    await record("grant", { token, fence: grant.fence, p, req: grant.request, epoch: this.epoch, ...this.names });
    await hazard("before-call");
    const receipt = await send(p, token, grant.request, grant.amount);
    await hazard("after-call");
    await record("called", { token });
    return receipt;
  };

  step(body, options) {
    return ledger.run({ ...this.options, ...options }, async (attempt) => {
      this.epoch = attempt.epoch;
      await record("begun", { epoch: attempt.epoch, ...this.names });
      await this.op("decide", () => attempt.decide("city", this.names.aid));
      const have = await body(attempt);
      if (this.random() < 0.3) await this.read();
      if (this.random() < 0.15) throw new AgentError();
      await setTimeout(this.random() * 300);
      await hazard("before-finish");
      await record("finishing", this.names);
      return { by: this.names.aid, have };
    });
  }

  /** Keeps or cancels the claim, and returns its token if it then stands. */
  async deal(attempt, { token }) {
    try {
      if (this.random() < 0.5) return await this.op("cancel", () => attempt.cancel(token), brief, { token }).then(() => null);
    } catch (error) {
      if (!is(error, "kept")) throw error;
    }
    try {
      return (await this.op("keep", () => attempt.keep(token), brief, { token })).token;
    } catch (error) {
      if (!is(error, "not_performed")) throw error;
      return null;
    }
  }

  contest = async (attempt) => {
    const { task, step, provs } = this.job;
    let have = null;
    if (this.random() < 0.25) {
      for (const claim of await this.op("inherited", () => attempt.inherited(), (all) => all.map(brief))) have = (await this.deal(attempt, claim)) ?? have;
    }
    for (let i = 0; i < 5 && !have; i++) {
      const p = this.pick(provs);
      const from = 100 + this.pick([0, 0, 0, 1, -1, 10]);
      const kind = { flight: "flight", pay: "payment" }[step] ?? "lodging";
      const subject = step.startsWith("guest") ? step : "ann";
      const span = step === "pay" ? null : [from, from + 3];
      const request = { task, step, kind, subject, span, hotel: Math.floor(this.random() * 50), amount: 40 + Math.floor(this.random() * 90) };
      const intent = { kind, subject: this.pick([subject, subject.toUpperCase(), ` ${subject} `]), ...(span && { span: { from, to: from + 3 } }) };
      const ifDiffers = this.pick(["keep", "replace", "refuse"]);
      try {
        have = await this.perform(attempt, { intent, provider: p, request, purpose: kind === "payment" ? "charge" : "book", currency: "usd", budget: "card", amount: request.amount, ifDiffers, call: this.tool(p) });
      } catch (error) {
        if (is(error, "not_performed", "over_budget")) continue;
        if (!is(error, "drift", "conflict", "differs", "kept")) throw error;
        for (const claim of error.claims) if (claim.step === step || this.random() < 0.3) have = (await this.deal(attempt, claim)) ?? have;
      }
    }
    return have;
  };

  async perform(attempt, effect) {
    const done = await this.op("perform", () => attempt.perform(effect), (d) => brief(d.claim), { req: effect.request, how: effect.ifDiffers });
    return done.claim.token;
  }

  calls = () =>
    this.job.calls.map((c) => ({
      intent: { kind: c.kind, subject: c.subject },
      provider: c.p,
      request: c.req,
      ifDiffers: c.how,
      ...(c.purpose && { purpose: c.purpose, currency: "usd", amount: c.amount ?? (({ total }) => total) }),
      needs: c.needs?.map((kind) => ({ kind })),
      key: c.key,
      accounts: c.accounts,
      releasesRest: c.releases,
      call: this.tool(c.p),
    }));

  inTurn = async (attempt) => {
    const tokens = [];
    for (const effect of this.calls()) tokens.push(await this.perform(attempt, effect));
    return tokens;
  };

  batch = async (attempt) => {
    const effects = this.calls().map(({ intent, request, purpose, currency, amount }) => ({ intent, request, purpose, currency, amount }));
    const call = (items) => Promise.all(items.map((item) => this.tool("fence")(item).catch((error) => error)));
    const results = await this.op("batch", () => attempt.performAll({ provider: "fence", effects, call }), (all) => all.length);
    for (const { reason } of results) if (reason) throw reason;
    return results.map(({ value }) => value.claim.token);
  };

  async work() {
    const { task, form, limit, gate, takeover, rank } = this.job;
    if (!form) await this.op("settask", () => ledger.setTask(task, { budgets: { card: limit }, gate }));
    await record("start", { takeover, rank, ...this.names });
    if (!form) return this.step(this.contest, { allowUndone: true });
    if (form === "one") return ledger.perform(this.options, this.calls()[0]);
    return this.step(form === "batch" ? this.batch : this.inTurn);
  }

  async run() {
    const ended = { ...this.names, try: this.job.try, sale: "form" in this.job };
    const outcome = await this.work().then((v) => ({ v }), failure);
    await record("end", { ...ended, ...outcome });
    if (!outcome.err) await this.read().catch(() => {});
  }
}

if (role === "chore" || role === "steady") await Promise.all(["fence", "idem", "look", "late", "opaque"].map((p) => ledger.serve(provider(p)).wait()));
await Promise.all(
  Array.from({ length: Number(agents) }, async () => {
    for (;;) {
      const [code, job] = await post("/job", {});
      if (code === 200) await new Try(job).run();
    }
  }),
);
