import type { Socket } from "node:net";
import { create, type DescMethod, isMessage, type Message } from "@bufbuild/protobuf";
import type { LedgerError } from "../errors.js";
import { Ledger } from "../gen/intentledger/v1/ledger_pb.js";
import { ErrorSchema, type GetRoutesResponse, type Result, ResultSchema, Stream } from "../gen/intentledger/v1/stream_pb.js";
import { now, onAbort, type Signal, Stop, within } from "../signals.js";
import { Table } from "../table.js";
import { frameOf, HEADER_BYTES, LAST_MESSAGE, messageFrom, type NumberedOp } from "./frame.js";
import { classify, failureOf, type Http, locate } from "./http.js";
import { CODES, type Settings } from "./messages.js";
import { encodeOp, type EncodedOp, type EncodedResult, encodeResult, requestOf } from "./op.js";

export const [TICK_MS, HEARTBEAT_MS] = [20, 100];
/** A node that another has reported as silent gets only this fraction of the usual limit. */
const REPORTED_SHARE = 8;
const PROBE_TIMEOUT_MS = 3_000;
const UPGRADE_AGAIN_MS = 60_000;
// A message is cut before it passes either limit, so only a lone operation is larger.
const FRAME_BYTES = 256 << 10;
const FRAME_OPS = 1_000;
// Operations of over LARGE_BYTES take turns for LARGE_WINDOW bytes, so that renewals never queue behind much, and a
// node is not sent what it could only refuse. One with no answer for LARGE_HELD_MS is probably parked, and gives way.
const LARGE_BYTES = 32 << 10;
const LARGE_WINDOW = 2 << 20;
const LARGE_HELD_MS = 500;
/** How long a silent link is kept, in case its node is only slow. */
const ASIDE_MS = 3_000;

/** An operation that has a caller, who is the one bound on how many there are. */
interface Call {
  bytes: Uint8Array;
  settle(outcome: EncodedResult | LedgerError): void;
  abandon(why: LedgerError): void;
}

/**
 * One life of the connection to a node, carrying all operations on one Exchange stream. It
 * never recovers: once it fails, all its operations fail, and the node gets a new link.
 */
export class Link {
  readonly #life = new AbortController();
  readonly #owed = new Table<number, Call>();
  /** The ids in #owed that have not been written yet. Renewals go first. */
  readonly #unsent = { renewals: new Set<number>(), others: new Set<number>(), large: new Set<number>() };
  readonly #largeOut = new Map<number, { size: number; until: number }>();
  #abandoned: number[] = [];
  #woken = false;
  /** What has come of the next message, and how many bytes it lacks. */
  #chunks: Buffer[] = [];
  #missing = 0;
  #lastId = 0;
  #http: Http | undefined;
  #socket: Socket | undefined;
  used = false;
  /** The node ended the stream in good order, as it does to send its clients elsewhere. */
  endedByNode = false;
  silentMs = 0;
  /** Silence counts from the later of these. The second is for a request that may be slow to upload. */
  #silentFrom = 0;
  excusedUntil = 0;
  /** It has gone silent, and gets no operations until it speaks. */
  #aside = false;
  /** Another node has said that this one is silent, and nothing has come from it since. */
  #reported = false;

  constructor(
    readonly addr: string,
    private readonly settings: Settings,
    /** The highest that the client has seen. A node that is behind it has missed a recovery, and refuses. */
    private readonly generation: () => bigint,
    private readonly onChange: () => void,
    private readonly onSilent: (addr: string) => void,
  ) {}

  /** Aborts, with a LedgerError, when the link fails. */
  get failed(): AbortSignal {
    return this.#life.signal;
  }

  get streams(): boolean {
    return this.#socket !== undefined;
  }

  get owes(): boolean {
    return this.#owed.size > 0;
  }

  get inUse(): boolean {
    return !this.failed.aborted && !this.#aside;
  }

  /** Connects, and returns the node's routes. It leaves them out if they are the `known` ones. */
  async open(known?: GetRoutesResponse, patience = 1, handshakeDelayMs = () => 0): Promise<GetRoutesResponse> {
    const http = (this.#http = await locate(this.addr, this.settings));
    this.failed.throwIfAborted();
    onAbort(this.failed, () => http.agent.destroy());
    const timer = setTimeout(() => this.fail(new Error("no answer while connecting")), patience * PROBE_TIMEOUT_MS + this.settings.silenceMs);
    try {
      await http.connect(handshakeDelayMs, this.failed);
      const routes = await this.#getRoutes(http, known);
      if (routes.movedTo) return routes;
      if (!known && routes.routes.length === 0) throw new Error("it has no partitions; has the cluster been created with init?");
      // Only a second call tells a proxy that fails every upgrade from a node that has just died.
      if (!(await this.#upgrade(http))) await this.#getRoutes(http, routes);
      return routes;
    } finally {
      clearTimeout(timer);
    }
  }

  async #getRoutes(http: Http, known: GetRoutesResponse | undefined): Promise<GetRoutesResponse> {
    const answer = await http.call(Stream.method.getRoutes, create(Stream.method.getRoutes.input, { knownCluster: known?.cluster, knownVersion: known?.version, generation: this.generation() }));
    if (isMessage(answer, ErrorSchema)) throw this.fail(answer);
    return answer as GetRoutesResponse;
  }

  /** Returns whether the answer was clear. If not, the trouble may pass, so it tries again later. */
  async #upgrade(http: Http): Promise<boolean> {
    const socket = await http.upgrade();
    if (socket === "failed") setTimeout(() => this.failed.aborted || void this.#upgrade(http), UPGRADE_AGAIN_MS).unref();
    if (typeof socket === "string") return socket === "refused";
    this.#socket = socket.on("data", (data: Buffer) => this.#receive(data)).on("drain", () => this.#wake());
    socket.on("error", (error) => this.fail(error)).on("end", () => this.fail(new Error("the connection closed")));
    onAbort(this.failed, () => socket.destroy());
    return true;
  }

  /** Makes a call of its own, which has no heartbeats. It returns the response or an Error message. */
  async call(method: DescMethod, request: Message, signal?: Signal, traceparent?: string): Promise<Message | undefined> {
    const limitMs = PROBE_TIMEOUT_MS + this.settings.silenceMs + ((request as { waitMs?: number }).waitMs ?? 0);
    const failure = (error: unknown) => create(ErrorSchema, { code: CODES.unavailable, message: classify(this.addr, error).message });
    const answer = await within(limitMs, signal, async ({ native }) => this.#http?.call(method, request, native, traceparent).catch(failure));
    if (isMessage(answer, ErrorSchema) && answer.code === CODES.unavailable && answer.message.startsWith("MOVED:")) this.fail(answer); // The next dial is told where to.
    return answer;
  }

  /** Behind a proxy that passes no upgrades, each operation is such a call. */
  async #exchangeAlone(op: EncodedOp, signal: Signal): Promise<EncodedResult | undefined> {
    const request = requestOf(op);
    const value = request.case && (await this.call(Ledger.method[request.case], request.value, signal, op.traceparent));
    return signal.aborted ? undefined : encodeResult(create(ResultSchema, { response: { case: isMessage(value, ErrorSchema) ? "error" : request.case, value } as Result["response"] }));
  }

  /** Sends an operation once. It returns why the link failed or was set aside, if so, and undefined if the signal aborts. */
  exchange(op: EncodedOp, signal: Signal): Promise<EncodedResult | LedgerError | undefined> {
    if (this.failed.aborted) return Promise.resolve(this.failed.reason as LedgerError);
    if (this.#aside) return Promise.resolve(this.#silence());
    if (signal.aborted) return Promise.resolve(undefined);
    this.used = true;
    if (this.#http && !this.#socket) return this.#exchangeAlone(op, signal);
    const [id, at] = [++this.#lastId, now()];
    if (this.#silentFrom > at || this.#owed.size + this.silentMs === 0) this.#silentFrom = at; // It ends any quiet time.
    const bySize = op.bytes.length > LARGE_BYTES ? this.#unsent.large : this.#unsent.others;
    const queue = op.method === "renew" ? this.#unsent.renewals : bySize;
    return new Promise((resolve) => {
      const settle = (outcome?: EncodedResult | LedgerError) => {
        this.#owed.delete(id);
        if (this.#largeOut.delete(id)) this.#wake();
        unwatch();
        resolve(outcome);
      };
      const abandon = (why?: LedgerError) => {
        if (!queue.delete(id)) this.#abandoned.push(id);
        this.#wake();
        settle(why);
      };
      const unwatch = onAbort(signal, () => abandon());
      this.#owed.set(id, { bytes: op.bytes, settle, abandon });
      queue.add(id);
      this.#wake();
    });
  }

  /**
   * Sends the link's operations elsewhere if it has gone silent. A node that owes answers sends
   * something every 100 ms, so a long wait_ms is not silence. A look adds no more than was meant to be
   * slept, so neither is a pause of this process. It returns whether the link is in doubt.
   *
   * The connection is kept, since a fleet that redials would finish a slow node off. The last link
   * is closed, though: its address may be a load balancer's, and lead to another node next time.
   */
  look(at: number, sleptMs: number, isLast: boolean): boolean {
    for (const [id, { until }] of this.#largeOut) {
      if (until > at) break;
      this.#largeOut.delete(id);
      this.#wake();
    }
    if (this.#owed.size > 0 || this.#aside) this.silentMs += sleptMs;
    this.silentMs = Math.max(Math.min(this.silentMs, at - Math.max(this.#silentFrom, this.excusedUntil)), 0);
    const share = this.#reported && !isLast ? REPORTED_SHARE : 1;
    const pastLimitMs = this.silentMs - this.settings.silenceMs / share;
    if (pastLimitMs >= ASIDE_MS || (pastLimitMs >= 0 && isLast)) this.fail(this.#silence());
    else if (pastLimitMs >= 0 && !this.#aside) this.#setAside();
    return this.#owed.size > 0 && (this.#reported || this.silentMs >= HEARTBEAT_MS);
  }

  /** Takes another node's word that this one is silent, and says whether that is news. An empty renewal makes its silence count from now. */
  reportSilent(): boolean {
    if (this.#reported) return false;
    this.#reported = true;
    void this.exchange(encodeOp({ case: "renew", value: {} }), new Stop());
    return true;
  }

  /** The node answers the operations that are abandoned, and so shows when it is back. */
  #setAside(): void {
    this.#aside = true;
    const why = this.#silence();
    for (const call of this.#owed.values()) call.abandon(why);
    this.onChange();
  }

  #silence(): LedgerError {
    return classify(this.addr, new Error(`no answer for ${this.settings.silenceMs} ms`));
  }

  #heard(): void {
    [this.silentMs, this.#silentFrom, this.#reported] = [0, now(), false];
    if (!this.#aside) return;
    this.#aside = false;
    this.onChange();
  }

  /** Returns the first failure, which stands. */
  fail(error: unknown): LedgerError {
    this.#life.abort(classify(this.addr, error));
    const failure = this.failed.reason as LedgerError;
    for (const call of this.#owed.values()) call.settle(failure);
    return failure;
  }

  #receive(data: Buffer): void {
    this.#heard(); // Bytes are signs of life, so that a large answer in transit is not silence.
    this.#chunks.push(data);
    if ((this.#missing -= data.length) > 0) return;
    let rest = this.#chunks.length === 1 ? data : Buffer.concat(this.#chunks);
    const sizeOfNext = () => HEADER_BYTES + (rest.length < HEADER_BYTES ? 0 : rest.readUInt32BE(1));
    for (let size; (size = sizeOfNext()) <= rest.length; rest = rest.subarray(size)) {
      const message = rest.subarray(HEADER_BYTES, size);
      this.endedByNode = (rest.readUInt8() & LAST_MESSAGE) !== 0;
      if (this.endedByNode) return void this.fail(failureOf(message));
      const { results, silent, quietMs } = messageFrom(message);
      this.#silentFrom = now() + quietMs;
      for (const addr of silent) this.onSilent(addr);
      for (const result of results) this.#owed.get(Number(result.head.id))?.settle(result);
    }
    [this.#chunks, this.#missing] = [rest.length > 0 ? [rest] : [], sizeOfNext() - rest.length];
  }

  /** Sends whatever has queued in this turn of the event loop, so batches grow with the load. */
  #wake(): void {
    if (this.#woken) return;
    this.#woken = true;
    setImmediate(() => {
      this.#woken = false;
      while (this.#socket?.writable && !this.#socket.writableNeedDrain) {
        const [ops, abandon] = [this.#takeOps(), this.#abandoned.splice(0, FRAME_OPS)];
        if (ops.length + abandon.length === 0) return;
        this.#socket.write(frameOf(ops, abandon, this.generation()));
      }
    });
  }

  #takeOps(): NumberedOp[] {
    const ops: NumberedOp[] = [];
    let bytes = 0;
    for (const queue of [this.#unsent.renewals, this.#unsent.others, this.#unsent.large]) {
      for (const id of queue) {
        const isLarge = queue === this.#unsent.large;
        if (isLarge && this.#largeBytesOut() >= LARGE_WINDOW) return ops;
        const call = this.#owed.get(id);
        if (!call) throw new Error("intentledger: a queued operation has no caller");
        bytes += call.bytes.length;
        if (ops.length === FRAME_OPS || (ops.length > 0 && bytes > FRAME_BYTES)) return ops;
        ops.push({ id, bytes: call.bytes });
        queue.delete(id);
        if (isLarge) this.#largeOut.set(id, { size: call.bytes.length, until: now() + LARGE_HELD_MS });
      }
    }
    return ops;
  }

  #largeBytesOut(): number {
    return [...this.#largeOut.values()].reduce((sum, { size }) => sum + size, 0);
  }
}
