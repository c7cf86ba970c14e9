// The network thread. It owns the connections and the leases, so that whatever blocks the
// caller's event loop can neither cost a lease nor make a healthy node look silent.
import { workerData } from "node:worker_threads";
import { create } from "@bufbuild/protobuf";
import { LedgerError } from "../errors.js";
import { OpSchema, type Result } from "../gen/intentledger/v1/stream_pb.js";
import { Moment, type Signal, Stop, within } from "../signals.js";
import { Table } from "../table.js";
import { Cluster } from "./cluster.js";
import { batching, type Question, type Reply, type Request, type Start } from "./messages.js";
import { persist } from "./persist.js";
import { Renewer } from "./renewer.js";
import { callReview, importEffect } from "./review.js";

type Outcome = Omit<Reply, "kind" | "id">;

/** One array is copied once for a whole batch of replies. */
const NO_BYTES = new Uint8Array();

const { settings, port } = workerData as Start;
const post = batching(port);
const cluster = new Cluster(settings);
const renewer = new Renewer(cluster, (lease) => post({ kind: "fenced", lease }));
post({ kind: "started" });
const running = new Table<number, Stop>();

port.on("message", (requests: Request[]) => {
  for (const request of requests) {
    if (request.kind === "abandon") running.get(request.id)?.abort();
    else if (request.kind === "drop") renewer.drop(request.lease);
    else void answer(request);
  }
});

async function answer(request: Question): Promise<void> {
  const abandon = new Stop();
  running.set(request.id, abandon);
  let outcome;
  if (request.kind === "send") outcome = await send(request, abandon);
  else if (request.kind === "confirm") outcome = await confirm(request, abandon);
  else if (request.kind === "review") outcome = await callReview(cluster, settings, request, abandon);
  else if (request.kind === "connect") outcome = await connect(abandon);
  else outcome = await importEffect(cluster, settings, request.effect);
  running.delete(request.id);
  post({ kind: "reply", id: request.id, ...outcome });
}

async function connect(signal: Signal): Promise<Outcome> {
  const failure = await within(settings.retryMs, signal, (limited) => cluster.connect(limited));
  return failure ? { failure: { code: failure.code, message: failure.message } } : { connected: true };
}

async function send({ request, lease, elsewhere }: Extract<Request, { kind: "send" }>, signal: Signal): Promise<Outcome> {
  const sentAt = new Moment();
  const op = create(OpSchema, { request });
  const result = await persist(cluster, settings, op, signal, elsewhere);
  if (result instanceof LedgerError) return { failure: { code: result.code, message: result.message } };
  if (lease && op.request.case === "begin" && result?.response.case === "begin" && result.response.value.attempt) {
    renewer.add(lease, result.response.value.attempt, op.request.value.leaseMs, sentAt);
  }
  if (result) dropEchoes(result);
  return { result };
}

/** A grant and a commit repeat payloads that the caller sent, which would be copied to its thread for nothing. */
function dropEchoes({ response }: Result): void {
  const echoes = response.case === "commit" || (response.case === "claim" && response.value.granted);
  const claim = echoes ? response.value.claim : response.case === "begin" && response.value.claim?.claim;
  if (claim) claim.request = claim.receipt = NO_BYTES;
}

async function confirm({ lease, leastMs }: Extract<Request, { kind: "confirm" }>, signal: Signal): Promise<Outcome> {
  const freshMs = await within(settings.retryMs, signal, (limited) => renewer.confirm(lease, leastMs, limited));
  if (freshMs !== undefined || signal.aborted) return { freshMs };
  return { failure: { code: "unavailable", message: `no node confirmed the lease in ${settings.retryMs} ms` } };
}
