// Worker processes are killed or frozen at every point of a trip, and the providers' own books judge the outcome.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Agent, type Endpoint, type Job, type Stage, STAGES } from "./agent.js";
import { Books } from "./books.js";
import { fixture } from "./hotel.js";
import type { Order } from "./worker.js";

const WORKER_LEASE_MS = 2_000;
const TRIPS_AT_ONCE = 16;

const { cluster, ledger } = await fixture(3);
const allBooks = new Map<string, Books>();

function answer(task: string, endpoint: Endpoint, args: unknown[]): never {
  const books = allBooks.get(task) ?? assert.fail(task);
  return structuredClone(Reflect.apply(books[endpoint].bind(books), undefined, args) ?? null) as never;
}

const server = createServer((request, response) => {
  json(request).then(
    (body) => response.end(JSON.stringify(answer(...(body as Parameters<typeof answer>)))),
    () => response.destroy(),
  );
});
await once(server.listen(0, "127.0.0.1"), "listening");
after(() => server.close());

/** `stopped` is settled once the worker has reached its fault, or exited. */
function startWorker(job: Job, fault: Order["fault"]) {
  const order: Order = { ...job, fault, leaseMs: WORKER_LEASE_MS, booksUrl: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
  const env = { ...process.env, INTENTLEDGER_ADDR: cluster.addrs.join() };
  const child = spawn(process.execPath, [fileURLToPath(new URL("worker.js", import.meta.url)), JSON.stringify(order)], { env, stdio: ["ignore", "pipe", "inherit"] });
  const lines: string[] = [];
  const exited = once(child, "close");
  const reached = new Promise((resolve) => {
    createInterface(child.stdout).on("line", (line) => {
      lines.push(line);
      if (line === fault?.point) resolve(line);
    });
  });
  const thaw = async () => {
    // Repeated, because the first may come between the worker's last line and its SIGSTOP.
    const timer = setInterval(() => child.kill("SIGCONT"), 20);
    await exited.finally(() => clearInterval(timer));
  };
  return { child, lines, thaw, stopped: Promise.race([reached, exited]) };
}

function isEnding(line: string): boolean {
  return line.startsWith("ending: ");
}

async function checkBooks(task: string, books: Books, stage: Stage): Promise<void> {
  const { rooms, owed, charged } = books.totals();
  const paid = stage !== "book" && stage !== "debitFailed";
  assert.deepEqual({ stage, rooms, charged }, { stage, rooms: stage === "refund" ? 0 : 1, charged: paid ? owed : 0 });
  if (stage !== "refund") assert.ok(!books.roomCounts.slice(books.roomCounts.indexOf(1)).includes(0), `the traveller had no room during ${stage}`);
  const { totals, effects, uncommitted } = await ledger.standing(task);
  const open = (await ledger.getTask(task)).open.map(({ intent, state, looseEnds }) => [intent.kind, state, ...looseEnds].join());
  const recorded = { stage, owed: totals.lodging ?? 0, charged: totals.payment ?? 0, uncommitted, open };
  assert.deepEqual(recorded, { stage, owed, charged, uncommitted: 0, open: stage === "debitFailed" ? ["payment,compensated,unpaid"] : [] });
  assert.equal(effects.some(({ pending }) => pending), stage === "pay" || stage === "payAgain");
}

/** Takes a trip through all stages. One goes to a worker process first, and is then delivered again. It returns what the worker printed. */
async function travel(faulty: Stage, fault?: Order["fault"], changedMind = false): Promise<string[]> {
  const [task, books] = [randomUUID(), new Books()];
  allBooks.set(task, books);
  const agent = new Agent(ledger, task, (endpoint, ...args) => Promise.resolve(answer(task, endpoint, args)));
  const providers = [agent.hotels, agent.bank];
  const serve = () => providers.map((provider) => ledger.serve(provider));
  const stopServing = () => Promise.all(serve().map((worker) => worker.stop()));
  for (const provider of providers) await ledger.setProvider(provider);
  let worker: ReturnType<typeof startWorker> | undefined;
  try {
    for (const stage of STAGES) {
      const webhook = stage === "debitFailed" || stage === "debitCleared";
      const job = { task, stage, token: webhook ? books.decideDebit(stage === "debitFailed" ? "failed" : "standing") : undefined };
      if (stage === faulty) {
        await stopServing(); // So that the worker is the one to check and to cancel.
        worker = startWorker(job, fault);
        await worker.stopped;
        assert.ok(worker.lines.includes(fault?.point ?? "ending: done"), `the worker only got to ${worker.lines.at(-1) ?? "its start"}`);
      }
      serve();
      await agent.do({ ...job, changedMind: changedMind && stage === faulty });
      await checkBooks(task, books, stage);
      // A frozen worker wakes when the trip has moved on by a stage.
      if (worker && (stage !== faulty || stage === "refund")) await worker.thaw();
      await checkBooks(task, books, stage);
    }
    // A chore's request may return after the job has ended, so the ending need not be the last line.
    if (fault?.signal === "SIGSTOP") assert.match(worker?.lines.find(isEnding) ?? "none", /^ending: (done|fenced|undone)$/);
    return worker?.lines ?? [];
  } finally {
    worker?.child.kill("SIGKILL");
    await stopServing();
  }
}

for (const stage of STAGES) {
  test(`a worker dies or freezes at each point of ${stage}`, { concurrency: TRIPS_AT_ONCE }, async (t) => {
    const points = (await travel(stage)).filter((line) => !isEnding(line));
    assert.ok(points.length >= 2);
    const choosesHotel = stage === "book" || stage === "swap";
    const trips = points.flatMap((point) =>
      (["SIGKILL", "SIGSTOP"] as const).flatMap((signal) =>
        (choosesHotel ? [false, true] : [false]).map((changedMind) =>
          t.test(`${signal} ${point}${changedMind ? ", and the retry chooses another hotel" : ""}`, async () => {
            await travel(stage, { point, signal }, changedMind);
          }),
        ),
      ),
    );
    await Promise.all(trips);
  });
}
