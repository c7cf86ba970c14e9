import { MessageChannel, type MessagePort, receiveMessageOnPort } from "node:worker_threads";
import { create, isMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import type { Codec } from "./codec.js";
import { isCode, LedgerError, messageOf } from "./errors.js";
import { type ImportRequest, Review } from "./gen/intentledger/v1/review_pb.js";
import { ErrorSchema, type Result, ResultSchema } from "./gen/intentledger/v1/stream_pb.js";
import { joinNetworkThread } from "./network.js";
import type { Probe } from "./probe.js";
import { errorOf } from "./refusal.js";
import { onAbort, type Signal, Stop } from "./signals.js";
import { Table } from "./table.js";
import { batching, type LeaseOrder, type Notice, type Question, type Reply, type Request, type Settings } from "./thread/messages.js";
import { encodeOp, type OpInit } from "./thread/op.js";
import { traceparent } from "./tracing.js";
import { UnheardReports } from "./unsent.js";
import { Wire } from "./wire.js";

export type Method = OpInit["case"];
export type RequestOf<M extends Method> = Extract<OpInit, { case: M }>["value"];
export type ResponseOf<M extends Method> = Extract<Result["response"], { case: M }>["value"];
type Reviews = typeof Review.method;

const results = new Wire(ResultSchema);

export interface SendOptions {
  signal?: Signal;
  lease?: LeaseOrder;
  /** The request does not keep the process alive. */
  idle?: boolean;
  /** It first goes to another node than the usual one. */
  elsewhere?: boolean;
}

/** As much of a Bridge as an attempt uses. */
export type Channel = Pick<Bridge, "send" | "codec" | "closed" | "probe" | "newLease" | "dropLease" | "confirmLease" | "catchUp"> & Partial<Pick<Bridge, "flush" | "unheard" | "warn">>;

/** The caller's side of the network thread. It keeps the process alive only while someone waits. */
export class Bridge {
  probe: Probe | undefined;
  /** Aborts once the thread has loaded its code, or has failed to. */
  readonly started = new Stop();
  readonly unheard: UnheardReports;
  /** While a test has the client frozen: the sending and hearing that is put off. */
  #putOff: (() => void)[] | undefined;
  readonly #port: MessagePort;
  /** Settles once the thread has closed this client's connections. */
  readonly #left: Promise<void>;
  readonly #post: (request: Request) => void;
  readonly #closed = new Stop();
  readonly #waiting = new Table<number, (reply: Reply) => void>();
  readonly #fenceWatchers = new Table<number, () => void>();
  #lastId = 0;
  #holds = 0;

  constructor(
    settings: Settings,
    readonly codec: Codec,
    readonly warn: (message: string) => void = console.warn,
  ) {
    this.unheard = new UnheardReports(this, settings.retryMs);
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    const post = batching(port1, queueMicrotask); // The caller's code may block this thread next.
    this.#post = (request) => (this.#putOff ? this.#putOff.push(() => post(request)) : post(request));
    port1.on("message", (notices: Notice[]) => this.#hear(notices)).unref();
    const leave = joinNetworkThread({ settings, port: port2 }, (error) => {
      this.#fail(`the SDK's network thread failed: ${messageOf(error)}`);
      port1.close();
    });
    this.#left = new Promise((resolve) => port1.once("close", resolve)).then(leave);
  }

  /** Aborts when the client is closed. */
  get closed(): Signal {
    return this.#closed;
  }

  /**
   * Returns the ledger's final answer, which may be a refusal. It throws if it gave up
   * without one, and a write may then land at any later time.
   */
  async send<M extends Method>(method: M, value: RequestOf<M>, options: SendOptions = {}): Promise<ResponseOf<M> | LedgerError> {
    const op = encodeOp({ case: method, value } as OpInit, traceparent());
    const { result } = answered(await this.#request({ kind: "send", id: ++this.#lastId, op, lease: options.lease, elsewhere: options.elsewhere }, options), options);
    const response = result && results.decode(result).response;
    if (response?.case !== "error") return response?.value as never;
    const named = value as { task?: string; attempt?: object };
    return errorOf(this.codec, response.value, named.attempt ?? named);
  }

  /** Is `send` for the Review service. */
  async review<M extends keyof Reviews>(method: M, task: string, value: MessageInitShape<Reviews[M]["input"]>, signal?: Signal): Promise<MessageShape<Reviews[M]["output"]> | LedgerError> {
    const request = create<Reviews[M]["input"]>(Review.method[method].input, value);
    const { answer } = await this.#ask({ kind: "review", id: ++this.#lastId, method, task, request }, { signal });
    return isMessage(answer, ErrorSchema) ? errorOf(this.codec, answer, { task }) : (answer as never);
  }

  async connect(signal?: Signal): Promise<void> {
    await this.#ask({ kind: "connect", id: ++this.#lastId }, { signal });
  }

  /** Waits until the requests so far have been written to their connections, if they have any. */
  async flush(): Promise<void> {
    await this.#ask({ kind: "flush", id: ++this.#lastId }, {});
  }

  /** Records an effect that was made unprotected, in the background. It returns the verdict. */
  async import(effect: ImportRequest): Promise<string> {
    return (await this.#ask({ kind: "import", id: ++this.#lastId, effect }, { idle: true })).verdict ?? "";
  }

  /** Reserves an id for a lease. `onFenced` runs whenever a renewal is refused, until the lease is dropped. */
  newLease(onFenced: () => void): number {
    this.#fenceWatchers.set(++this.#lastId, onFenced);
    return this.#lastId;
  }

  dropLease(lease: number): void {
    if (this.#fenceWatchers.delete(lease)) this.#post({ kind: "drop", lease });
  }

  /** Waits until the lease is fresh for over `leastMs`, and says for how much longer. */
  async confirmLease(lease: number, signal: Signal, leastMs = 0): Promise<number> {
    return (await this.#ask({ kind: "confirm", id: ++this.#lastId, lease, leastMs }, { signal })).freshMs ?? 0;
  }

  /** Takes in what the thread has already said, without waiting for a turn of the event loop. */
  catchUp(): void {
    for (let next; (next = receiveMessageOnPort(this.#port)); ) this.#hear(next.message as Notice[]);
  }

  /** Keeps the process alive until the promise settles. */
  async holding<T>(promise: Promise<T>): Promise<T> {
    this.hold();
    try {
      return await promise;
    } finally {
      this.letGo();
    }
  }

  /** Keeps the process alive until `letGo`. */
  hold(): void {
    if (this.#holds++ === 0) this.#port.ref();
  }

  letGo(): void {
    if (--this.#holds === 0) this.#port.unref();
  }

  async close(): Promise<void> {
    this.#fail("the client is closed");
    await this.kill();
  }

  /** For tests: from now on the client's code sends nothing and hears nothing. */
  freeze(): void {
    this.#putOff = [];
  }

  thaw(): void {
    const putOff = this.#putOff ?? [];
    this.#putOff = undefined;
    for (const resume of putOff) resume();
  }

  /** Closes the client's connections. By itself it is for tests: it ends a frozen client, and leaves all that waits on it waiting. */
  async kill(): Promise<void> {
    this.#port.postMessage([{ kind: "close" }] satisfies Request[]);
    await this.holding(this.#left);
  }

  async #ask(request: Question, options: SendOptions): Promise<Reply> {
    return answered(await this.#request(request, options), options);
  }

  #request(request: Question, { signal, idle }: SendOptions): Promise<Reply> {
    this.closed.throwIfAborted();
    signal?.throwIfAborted();
    const { id } = request;
    this.#post(request);
    const unwatch = onAbort(signal, () => this.#post({ kind: "abandon", id }));
    if (!idle) this.hold();
    return new Promise((resolve) => {
      this.#waiting.set(id, (reply) => {
        if (!idle) this.letGo();
        unwatch();
        resolve(reply);
      });
    });
  }

  #hear(notices: Notice[]): void {
    if (this.#putOff) {
      this.#putOff.push(() => this.#hear(notices));
      return;
    }
    for (const notice of notices) {
      if (notice.kind === "started") this.started.abort();
      else if (notice.kind === "fenced") this.#fenceWatchers.get(notice.lease)?.();
      else {
        this.#waiting.get(notice.id)?.(notice);
        this.#waiting.delete(notice.id);
      }
    }
  }

  #fail(message: string): void {
    this.started.abort();
    this.#closed.abort(new LedgerError("closed", message));
    this.#hear([...this.#waiting.keys()].map((id) => ({ kind: "reply", id, failure: { code: "closed", message } })));
  }
}

/** Throws unless the reply has an answer. */
function answered(reply: Reply, { signal }: SendOptions): Reply {
  if ((reply.result ?? reply.freshMs ?? reply.verdict ?? reply.answer ?? reply.done) !== undefined) return reply;
  // A caller whose time ran out during an outage is better told of the outage.
  if (signal?.aborted && !(reply.failure && isTimeout(signal.reason))) throw signal.reason;
  throw new LedgerError(reply.failure?.code ?? "internal", reply.failure?.message ?? "no answer", signal?.aborted ? { cause: signal.reason } : {});
}

function isTimeout(reason: unknown): boolean {
  return isCode(reason, "deadline") || (reason instanceof DOMException && reason.name === "TimeoutError");
}
