import type { MessagePort } from "node:worker_threads";
import { create } from "@bufbuild/protobuf";
import { LedgerError } from "../errors.js";
import { OpSchema, type Result } from "../gen/intentledger/v1/stream_pb.js";
import { Moment, type Signal, Stop, within } from "../signals.js";
import { Table } from "../table.js";
import { Cluster } from "./cluster.js";
import { batching, type Notice, type Question, type Reply, type Request, type Settings } from "./messages.js";
import { persist } from "./persist.js";
import { Renewer } from "./renewer.js";
import { callReview, importEffect } from "./review.js";

type Outcome = Omit<Reply, "kind" | "id">;

/** One array is copied once for a whole batch of replies. */
const NO_BYTES = new Uint8Array();

/** The network thread's side of one Ledger. It shares no connection, route or TLS session with another. */
export class Client {
  readonly #post: (notice: Notice) => void;
  readonly #cluster: Cluster;
  readonly #renewer: Renewer;
  readonly #running = new Table<number, Stop>();
  #closed = false;

  constructor(
    private readonly settings: Settings,
    private readonly port: MessagePort,
  ) {
    this.#post = batching(port);
    this.#cluster = new Cluster(settings);
    this.#renewer = new Renewer(this.#cluster, (lease) => this.#post({ kind: "fenced", lease }));
    this.#post({ kind: "started" });
    port.on("message", (requests: Request[]) => this.#hear(requests)).on("close", () => this.#close());
  }

  #hear(requests: Request[]): void {
    for (const request of requests) {
      if (this.#closed) return;
      if (request.kind === "abandon") this.#running.get(request.id)?.abort();
      else if (request.kind === "drop") this.#renewer.drop(request.lease);
      else if (request.kind === "close") this.#close();
      else void this.#answer(request);
    }
  }

  #close(): void {
    this.#closed = true;
    this.port.close();
    for (const abandon of [...this.#running.values()]) abandon.abort();
    this.#renewer.close();
    this.#cluster.close();
  }

  async #answer(request: Question): Promise<void> {
    const abandon = new Stop();
    this.#running.set(request.id, abandon);
    let outcome;
    if (request.kind === "send") outcome = await this.#send(request, abandon);
    else if (request.kind === "confirm") outcome = await this.#confirm(request, abandon);
    else if (request.kind === "review") outcome = await callReview(this.#cluster, this.settings, request, abandon);
    else if (request.kind === "connect") outcome = await this.#connect(abandon);
    else outcome = await importEffect(this.#cluster, this.settings, request.effect, abandon);
    this.#running.delete(request.id);
    if (!this.#closed) this.#post({ kind: "reply", id: request.id, ...outcome });
  }

  async #connect(signal: Signal): Promise<Outcome> {
    const failure = await within(this.settings.retryMs, signal, (limited) => this.#cluster.connect(limited));
    return failure ? { failure: { code: failure.code, message: failure.message } } : { connected: true };
  }

  async #send({ request, lease, elsewhere }: Extract<Request, { kind: "send" }>, signal: Signal): Promise<Outcome> {
    const sentAt = new Moment();
    const op = create(OpSchema, { request });
    const result = await persist(this.#cluster, this.settings, op, signal, elsewhere);
    if (result instanceof LedgerError) return { failure: { code: result.code, message: result.message } };
    if (lease && !this.#closed && op.request.case === "begin" && result?.response.case === "begin" && result.response.value.attempt) {
      this.#renewer.add(lease, result.response.value.attempt, op.request.value.leaseMs, sentAt);
    }
    if (result) dropEchoes(result);
    return { result };
  }

  async #confirm({ lease, leastMs }: Extract<Request, { kind: "confirm" }>, signal: Signal): Promise<Outcome> {
    const freshMs = await within(this.settings.retryMs, signal, (limited) => this.#renewer.confirm(lease, leastMs, limited));
    if (freshMs !== undefined || signal.aborted) return { freshMs };
    return { failure: { code: "unavailable", message: `no node confirmed the lease in ${this.settings.retryMs} ms` } };
  }
}

/** A grant and a commit repeat payloads that the caller sent, which would be copied to its thread for nothing. */
function dropEchoes({ response }: Result): void {
  const echoes = response.case === "commit" || (response.case === "claim" && response.value.granted);
  const claim = echoes ? response.value.claim : response.case === "begin" && response.value.claim?.claim;
  if (claim) claim.request = claim.receipt = NO_BYTES;
}
