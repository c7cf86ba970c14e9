import http2 from "node:http2";
import { type Client, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import { LedgerError } from "../errors.js";
import { type GetRoutesResponse, type Op, type Result, Stream } from "../gen/intentledger/v1/stream_pb.js";
import { now, onAbort, type Signal } from "../signals.js";
import { classify, dial, speaksTLS } from "./dial.js";
import type { Settings } from "./messages.js";

export const TICK_MS = 20;
const PROBE_TIMEOUT_MS = 3_000;
// A message is cut before it passes either limit, so only a lone operation is larger.
const FRAME_BYTES = 256 << 10;
const FRAME_OPS = 1_000;
const WINDOW_BYTES = 8 << 20;
// Operations of over LARGE_BYTES take turns for LARGE_WINDOW bytes, so that renewals never queue behind much, and a
// node is not sent what it could only refuse. One with no answer for LARGE_HELD_MS is probably parked, and gives way.
const LARGE_BYTES = 32 << 10;
const LARGE_WINDOW = 2 << 20;
const LARGE_HELD_MS = 500;
/** How long a silent link is kept, in case its node is only slow. */
const ASIDE_MS = 3_000;

/** An operation that has a caller, who is the one bound on how many there are. */
interface Call {
  op: Op;
  size: number;
  settle(outcome: Result | LedgerError): void;
  abandon(why: LedgerError): void;
}

/**
 * One life of the connection to a node, carrying all operations on one Exchange stream. It
 * never recovers: once it fails, all its operations fail, and the node gets a new link.
 */
export class Link {
  readonly #life = new AbortController();
  readonly #owed = new Map<bigint, Call>();
  /** The ids in #owed that have not been written yet. Renewals go first. */
  readonly #unsent = { renewals: new Set<bigint>(), others: new Set<bigint>(), large: new Set<bigint>() };
  readonly #largeOut = new Map<bigint, { size: number; until: number }>();
  #abandoned: bigint[] = [];
  #wake: (() => void) | undefined;
  #lastId = 0n;
  #client: Client<typeof Stream> | undefined;
  #silentTicks = 0;
  /** Ticks that the node has said it may be silent for. A new operation ends them. */
  #quietTicks = 0;
  /** It has gone silent, and gets no operations until it speaks. */
  #aside = false;

  constructor(
    readonly addr: string,
    private readonly settings: Settings,
    private readonly onBack: () => void,
  ) {}

  /** Aborts, with a LedgerError, when the link fails. */
  get failed(): AbortSignal {
    return this.#life.signal;
  }

  get inUse(): boolean {
    return !this.failed.aborted && !this.#aside;
  }

  /** Connects, and returns the node's routes. It throws a LedgerError. */
  async open(): Promise<GetRoutesResponse> {
    const timer = setTimeout(() => this.fail(new Error("no answer while connecting")), PROBE_TIMEOUT_MS + this.settings.silenceMs);
    try {
      this.#client = await this.#connect();
      const routes = await this.routes();
      void this.#receive(this.#client);
      return routes;
    } catch (error) {
      const failure = this.fail(error);
      const hungUp = this.#client && !this.settings.tls && failure.code !== "denied";
      if (hungUp && (await speaksTLS(this.addr, this.settings.silenceMs))) {
        throw new LedgerError("denied", `node ${this.addr} speaks TLS: set INTENTLEDGER_CA or use an https:// address`);
      }
      throw failure;
    } finally {
      clearTimeout(timer);
    }
  }

  routes(): Promise<GetRoutesResponse> {
    if (!this.#client) throw new Error("intentledger: the link is not open");
    return this.#client.getRoutes({}, this.#callOptions());
  }

  /** Sends an operation once. It returns why the link failed or was set aside, if so, and undefined if the signal aborts. */
  exchange(op: Op, size: number, signal: Signal): Promise<Result | LedgerError | undefined> {
    if (this.failed.aborted) return Promise.resolve(this.failed.reason as LedgerError);
    if (this.#aside) return Promise.resolve(this.#silence());
    if (signal.aborted) return Promise.resolve(undefined);
    const id = ++this.#lastId;
    const bySize = size > LARGE_BYTES ? this.#unsent.large : this.#unsent.others;
    const queue = op.request.case === "renew" ? this.#unsent.renewals : bySize;
    return new Promise((resolve) => {
      const settle = (outcome?: Result | LedgerError) => {
        this.#owed.delete(id);
        if (this.#largeOut.delete(id)) this.#wake?.();
        unwatch();
        resolve(outcome);
      };
      const abandon = (why?: LedgerError) => {
        if (!queue.delete(id)) this.#abandoned.push(id);
        this.#wake?.();
        settle(why);
      };
      const unwatch = onAbort(signal, () => abandon());
      this.#owed.set(id, { op: { ...op, id }, size, settle, abandon });
      queue.add(id);
      this.#wake?.();
    });
  }

  /** Excuses silence for a while, for a request that may take that long to upload. */
  excuse(ms: number): void {
    this.#silentTicks = Math.min(this.#silentTicks, -ms / TICK_MS);
  }

  /**
   * Sends the link's operations elsewhere if it has gone silent. A node that owes answers sends
   * something every 100 ms, so a long wait_ms is not silence. Ticks are counted instead of read off the
   * clock, so that a pause of this process, however long, is one tick.
   *
   * The connection is kept, since a fleet that redials would finish a slow node off. The last link
   * is closed, though: its address may be a load balancer's, and lead to another node next time.
   */
  tick(isLast: boolean): void {
    for (const [id, { until }] of this.#largeOut) {
      if (until > now()) break;
      this.#largeOut.delete(id);
      this.#wake?.();
    }
    if (this.#quietTicks > 0) this.#quietTicks--;
    else if (this.#owed.size > 0 || this.#aside) this.#silentTicks++;
    const pastLimitMs = this.#silentTicks * TICK_MS - this.settings.silenceMs;
    if (pastLimitMs >= ASIDE_MS || (pastLimitMs >= 0 && isLast)) this.fail(this.#silence());
    else if (pastLimitMs >= 0 && !this.#aside) this.#setAside();
  }

  /** The node answers the operations that are abandoned, and so shows when it is back. */
  #setAside(): void {
    this.#aside = true;
    const why = this.#silence();
    for (const call of this.#owed.values()) call.abandon(why);
  }

  #silence(): LedgerError {
    return classify(this.addr, new Error(`no answer for ${this.settings.silenceMs} ms`));
  }

  #heard(): void {
    this.#silentTicks = Math.min(this.#silentTicks, 0);
    if (!this.#aside) return;
    this.#aside = false;
    this.onBack();
  }

  /** Returns the first failure, which stands. */
  fail(error: unknown): LedgerError {
    this.#life.abort(classify(this.addr, error));
    const failure = this.failed.reason as LedgerError;
    for (const call of this.#owed.values()) call.settle(failure);
    this.#wake?.();
    return failure;
  }

  /** The session is the link's own, so that a new link never inherits one to a dead node. */
  async #connect(): Promise<Client<typeof Stream>> {
    const socket = await dial(this.addr, this.settings, this.failed);
    const authority = `${this.settings.tls ? "https" : "http"}://${this.addr}`;
    const session = http2.connect(authority, { createConnection: () => socket, settings: { initialWindowSize: WINDOW_BYTES } });
    session.on("connect", () => session.destroyed || session.setLocalWindowSize(WINDOW_BYTES));
    session.on("error", (error) => this.fail(error));
    session.on("close", () => this.fail(new Error("the connection closed")));
    onAbort(this.failed, () => session.destroy());
    const sessionManager = {
      authority: new URL(authority).origin,
      request: (method: string, path: string, headers: http2.OutgoingHttpHeaders) =>
        new Promise<http2.ClientHttp2Stream>((resolve) => {
          resolve(session.request({ ...headers, ":method": method, ":path": path }).on("error", () => undefined));
        }),
      // Bytes are signs of life, so that a large answer in transit is not silence.
      notifyResponseByteRead: () => this.#heard(),
    };
    return createClient(Stream, createConnectTransport({ baseUrl: authority, httpVersion: "2", sessionManager, acceptCompression: [] }));
  }

  #callOptions() {
    return { signal: this.failed, headers: this.settings.key ? { authorization: `Bearer ${this.settings.key}` } : undefined };
  }

  async #receive(client: Client<typeof Stream>): Promise<void> {
    try {
      for await (const { results, quietMs } of client.exchange(this.#frames(), this.#callOptions())) {
        this.#quietTicks = Math.floor(quietMs / TICK_MS);
        for (const result of results) this.#owed.get(result.id)?.settle(result);
      }
      this.fail(new Error("the stream ended"));
    } catch (error) {
      this.fail(error);
    }
  }

  /** Yields whatever has queued, with no timer, so batches grow with the load. */
  async *#frames(): AsyncGenerator<{ ops: Op[]; abandon: bigint[]; allowsQuiet: boolean }> {
    while (!this.failed.aborted) {
      const frame = { ops: this.#takeOps(), abandon: this.#abandoned.splice(0, FRAME_OPS), allowsQuiet: true };
      if (frame.ops.length + frame.abandon.length > 0) yield frame;
      else await new Promise<void>((resolve) => (this.#wake = resolve));
    }
  }

  #takeOps(): Op[] {
    const ops: Op[] = [];
    let bytes = 0;
    for (const queue of [this.#unsent.renewals, this.#unsent.others, this.#unsent.large]) {
      for (const id of queue) {
        const isLarge = queue === this.#unsent.large;
        if (isLarge && this.#largeBytesOut() >= LARGE_WINDOW) return ops;
        const call = this.#owed.get(id);
        if (!call) throw new Error("intentledger: a queued operation has no caller");
        bytes += call.size;
        if (ops.length === FRAME_OPS || (ops.length > 0 && bytes > FRAME_BYTES)) return ops;
        ops.push(call.op);
        queue.delete(id);
        this.#quietTicks = 0;
        if (isLarge) this.#largeOut.set(id, { size: call.size, until: now() + LARGE_HELD_MS });
      }
    }
    return ops;
  }

  #largeBytesOut(): number {
    return [...this.#largeOut.values()].reduce((sum, { size }) => sum + size, 0);
  }
}
