import type { Claim } from "./claim.js";
import type { Granted } from "./claimer.js";
import type { Grant, Order } from "./effect.js";
import { Declined, invalid, isCode, LedgerError, must } from "./errors.js";
import { StartUnread } from "./gen/intentledger/v1/ledger_pb.js";
import { getters } from "./getters.js";
import { integer } from "./inputs.js";
import type { Flight, Life } from "./life.js";
import { needsIn, type Shown, totalOf } from "./needs.js";
import type { ProviderKind } from "./provider.js";
import { abortable, GRACE_MS, ignore, onAbort, Stop } from "./signals.js";

/**
 * Asks for a grant that no check completes until its token has been read. A fencing provider's check makes no
 * call, and `grant.token` could not wait for the read to be recorded. At any other provider the call's start is recorded, if the ledger asks.
 */
export function marksFor(kind: ProviderKind | undefined): { startUnread: StartUnread; marksStart: boolean } {
  if (kind === undefined) return { startUnread: StartUnread.IF_NEEDED, marksStart: true };
  return { startUnread: kind === "idempotent" ? StartUnread.ALWAYS : StartUnread.UNSPECIFIED, marksStart: false };
}

export function orderOf(claim: Claim, request?: unknown): Order {
  return { request, fence: claim.fence, ...termsOf(claim) };
}

function termsOf({ purpose, ownAmount, currency, key, sale, paid, held, releasesRest, amended, refunded }: Claim): Omit<Order, "request" | "fence"> {
  const saleReceipt = amended[0]?.receiptLeftOut ? undefined : amended[0]?.receipt;
  return { purpose, amount: ownAmount, currency, key, sale, paid, held, releasesRest, amended, saleReceipt, refunded };
}

/** What a grant works out or notes only when its call looks. */
interface Reads {
  request(): unknown;
  fence(): number;
  token(): string;
  sale(): string;
  shown: Shown;
  stop: Stop;
}

const withReads = getters({
  request: (reads: Reads) => reads.request(),
  fence: (reads: Reads) => reads.fence(),
  token: (reads: Reads) => reads.token(),
  sale: (reads: Reads) => reads.sale(),
  needs: ({ shown }: Reads) => needsIn(shown),
  total: ({ shown }: Reads) => totalOf(needsIn(shown)),
  signal: ({ stop }: Reads) => stop.native,
});

/** The SDK's side of the grants for one call. It knows whether the call has read a token. */
export class GrantState {
  /** Settles once the amounts charged have reached the ledger. */
  charging: Promise<unknown> | undefined;
  /** By token, why the last amount of an item was not recorded. */
  readonly #unrecorded = new Map<string, unknown>();
  readonly #kind: ProviderKind | undefined;
  readonly #charged = new Map<string, bigint>();
  /** The tokens that the call has been given, and those that it was refused because of their prices. */
  readonly #given = new Set<string>();
  readonly #withheld = new Set<string>();
  readonly #stop = new Stop();
  #state: "unread" | "read" | "sealed" = "unread";
  #fenceRead = false;
  #amountsSent = 0n;
  #markingRead: Promise<void> | undefined;
  #vouching: Promise<unknown> | undefined;
  #markingUnread: Promise<void> | undefined;

  constructor(
    private readonly group: readonly Granted[],
    kind: ProviderKind | undefined,
    private readonly life: Life,
    private readonly flight: Flight,
  ) {
    // The ledger does not say which kind the provider is, so the stricter one is assumed. A grant that is marked unread
    // is always treated so, even if the kind has been learnt since it was asked for.
    const assumed = group.some(({ needsToken, unread }) => (kind ? unread : needsToken)) ? "idempotent" : undefined;
    // An observed tool may still send a key of its own, so an unread token proves nothing.
    this.#kind = life.observed ? undefined : (assumed ?? kind);
  }

  grantFor({ claim, needs, payloads }: Granted): Grant {
    const { token, fence, refunded } = claim;
    const { codec } = this.life.bridge;
    const reads: Reads = {
      request: () => codec.decode(payloads.request),
      fence: () => ((this.#fenceRead = true), this.vouch(), fence),
      token: () => {
        // `call(args, { token })` reads it before the tool's first line, so the check would make a call that the tool refused.
        if (this.#kind === "idempotent") throw invalid("at this provider, use `await grant.readToken()` just before sending, in place of grant.token");
        return this.#take(token);
      },
      sale: () => (claim.sale === token && this.#state !== "read" ? reads.token() : claim.sale), // A new sale goes by its token.
      shown: { needs, refunded },
      stop: this.#stop,
    };
    const methods: Pick<Grant, "readToken" | "charged"> = {
      readToken: () => toBeAwaited(() => this.#read(token)),
      charged: (amount) => this.#charge(token, integer("the amount charged", amount, 0n)),
    };
    return withReads(reads, Object.assign(termsOf(claim), methods));
  }

  /** Whether the ledger must know when the call starts, and when it reads its token. A search proves nothing of a death between the two. */
  get searched(): boolean {
    return this.#kind === undefined && this.group.some(({ searched }) => searched);
  }

  /** Whether the ledger voids the claims, unless it is told before the call starts. */
  get marksStart(): boolean {
    return this.#kind === undefined && this.group.some(({ unread }) => unread);
  }

  markStart(): Promise<void> {
    return this.#mark(true);
  }

  async markSearched(): Promise<void> {
    await Promise.all(this.group.map(async ({ claim: { token } }) => must(await this.life.send("mark", { token, started: true }, this.flight))));
  }

  /** Tells the ledger that no call goes without the token. That counts even after a fence, so it outlasts the attempt. */
  vouch(): void {
    if (!this.searched) return;
    const { bridge, ref: attempt } = this.life;
    this.#vouching ??= Promise.allSettled(this.group.map(({ claim: { token } }) => bridge.send("mark", { attempt, token, read: true }, { idle: true })));
  }

  chargedFor(token: string): bigint | undefined {
    return this.#charged.get(token);
  }

  /**
   * Leaves a call behind if the flight is aborted while its grant is unused. One that ignores its signal
   * would otherwise outlast the lease, and a check would make the call that it never made.
   */
  async run<T>(call: () => T): Promise<Awaited<T>> {
    const leftBehind = new Stop();
    const unwatch = onAbort(this.flight, () => {
      const { reason } = this.flight;
      if (this.sealIfUnused()) leftBehind.abort(reason);
      // A call that has gone out gets a moment past the deadline, since an abort would leave it in doubt.
      if (this.#state === "read" && isCode(reason, "deadline")) setTimeout(() => this.#stop.abort(reason), GRACE_MS).unref();
      else this.#stop.abort(reason);
    });
    this.flight.timeOut = (reason) => (this.sealIfUnused() ? this.flight : this.#stop).abort(reason);
    try {
      return await abortable(Promise.resolve(call()), leftBehind);
    } finally {
      unwatch();
    }
  }

  /** Whether a call that threw has certainly made no effect. Only its own Declined counts: one from a nested effect arrives wrapped. */
  sentNothing(thrown: unknown): boolean {
    if (thrown instanceof Declined) this.#state = "sealed";
    return this.sealIfUnused();
  }

  /** For a call that returned, and so has probably sent its request, with a token or without. */
  assumeSent(): void {
    if (this.#state !== "sealed") this.#state = "read";
  }

  /** Whether it is certain that the call has carried no token, so that no check could find its effect. */
  get withoutToken(): boolean {
    return this.#kind !== undefined && this.#state !== "read";
  }

  /** Whether a call that threw may have gone out with nothing by which a search could find it. */
  get mayBeUntraceable(): boolean {
    return this.#kind === undefined && this.#state === "unread" && (this.life.observed || !this.#fenceRead);
  }

  /** Whether it is certain that no call was sent. If so, none will be. A call carries the token at a provider of a known kind, or if it has asked for one. */
  sealIfUnused(): boolean {
    if ((this.#kind || this.#withheld.size > 0) && this.#state !== "read") this.#state = "sealed";
    return this.#state === "sealed";
  }

  /** For a call that returned. A fencing provider's grant starts as read, and the ledger lists a commit only if it knows better. An observer logs it. */
  get mustReportUnread(): boolean {
    return this.#state !== "read" && (this.#kind === "fencing" || (this.life.observed && !this.#fenceRead));
  }

  reportUnread(): Promise<void> {
    return (this.#markingUnread ??= this.#mark(false).catch(ignore));
  }

  /** Whether an item was not sent, since its price kept its token back. */
  wasWithheld(token: string): boolean {
    return this.#withheld.has(token);
  }

  /** For a batch's call that is over. An item may have gone under another's token, and then its amount counts whatever the budget. */
  async recordSentAmounts(): Promise<void> {
    if (this.#state !== "read") return;
    await this.charging;
    for (const [token, amount] of this.#charged) if (this.#unrecorded.has(token) && !this.#withheld.has(token)) this.#charge(token, amount, true);
    await this.charging;
  }

  /** The Commit carries the amount too. This is for a call whose answer is lost. The ledger refuses it only if the call cannot have left. */
  #charge(token: string, amount: bigint, read = this.#state === "read" && (this.group.length === 1 || this.#given.has(token))): void {
    this.#charged.set(token, amount);
    const seq = ++this.#amountsSent;
    const mark = async () => must(await this.life.send("mark", { token, amount, read, seq }, this.flight));
    this.charging = (this.charging ?? Promise.resolve()).then(mark).then(
      () => this.#unrecorded.delete(token),
      (failure: unknown) => this.#unrecorded.set(token, failure),
    );
  }

  async #read(token: string): Promise<string> {
    if (this.charging) await this.charging;
    if (this.group.length > 1 && this.#state === "unread" && this.#unrecorded.size > 0) {
      // Each price was judged beside the old ones of the later items, which may have fallen since.
      for (const [item, amount] of this.#charged) if (isCode(this.#unrecorded.get(item), "over_budget")) this.#charge(item, amount);
      await this.charging;
    }
    if (this.#unrecorded.has(token) && this.group.length > 1 && !this.#given.has(token)) {
      this.#withheld.add(token);
      throw this.#unrecorded.get(token);
    }
    // One token may carry all the items, but for those whose own tokens the call was refused.
    const [, failure] = [...this.#unrecorded].find(([item]) => !this.#withheld.has(item)) ?? [];
    if (failure && this.#state !== "read") {
      this.#state = "sealed";
      throw failure as Error;
    }
    try {
      // Until the ledger knows of the read, it would void the claim of a call that went out.
      if (this.#kind === "idempotent" && this.#state === "unread") {
        await (this.#markingRead ??= this.#mark(true));
        // The answer may have been slow, and a retry may have been told meanwhile that the call is absent.
        if (this.group.some(({ bounded }) => bounded)) await this.life.whenFresh(this.flight, ignore);
      }
    } catch (cause) {
      if (this.sealIfUnused()) throw sealed(cause);
    }
    this.#take(token);
    if (this.#vouching) await this.life.bridge.flush?.().catch(ignore); // Its answer would not make it land any sooner.
    return token;
  }

  #take(token: string): string {
    if (this.#state === "sealed") throw sealed();
    this.#state = "read";
    this.#given.add(token);
    this.#withheld.delete(token);
    this.vouch();
    return token;
  }

  /** A request that carries one token may still make every item's effect, so all are marked alike. */
  async #mark(read: boolean): Promise<void> {
    await Promise.all(this.group.map(async ({ claim: { token } }) => must(await this.life.send("mark", { token, read }, this.flight))));
  }
}

function sealed(cause?: unknown): LedgerError {
  return new LedgerError("sealed", "the grant is sealed: its claim was declined, so no call may be sent", { cause });
}

/**
 * Reads only when it is awaited, and throws if it is made text. With a plain promise, a forgotten
 * `await` would give every call the key "[object Promise]".
 */
export function toBeAwaited(read: () => Promise<string>): PromiseLike<string> {
  const forgotten = () => {
    throw invalid("the token must be awaited: `await grant.readToken()`");
  };
  const token: PromiseLike<string> = { then: (fulfilled, rejected) => read().then(fulfilled, rejected) };
  return Object.assign(token, { toString: forgotten, toJSON: forgotten });
}
