import type { Granted } from "./claimer.js";
import type { Grant } from "./effect.js";
import { Declined, invalid, LedgerError, must } from "./errors.js";
import type { Flight, Life } from "./life.js";
import type { ProviderKind } from "./provider.js";
import { ignore } from "./signals.js";

/** How long a call has to read its token. A worker that dies within it is taken to have sent its call. */
const PROMPT_MS = 20;

/** The SDK's side of the grants for one call. It knows whether the call has read a token. */
export class GrantState {
  readonly #kind: ProviderKind | undefined;
  readonly #charged = new Map<string, number>();
  /** A marked token is unread, and the ledger may have been told so. */
  #state: "unread" | "marked" | "read" | "sealed" = "unread";
  #markingRead: Promise<void> | undefined;

  constructor(
    private readonly group: readonly Granted[],
    kind: ProviderKind | undefined,
    private readonly life: Life,
    private readonly flight: Flight,
  ) {
    // The ledger does not say which kind the provider is, so the stricter one is assumed.
    this.#kind = kind ?? (group.some(({ needsToken }) => needsToken) ? "idempotent" : undefined);
  }

  grantFor({ claim: { token, fence, amended }, needs }: Granted): Grant {
    const [kind, flight] = [this.#kind, this.flight];
    const take = () => this.#take(token);
    return {
      readToken: () => toBeAwaited(() => this.#read(token)),
      // eslint-disable-next-line @typescript-eslint/no-deprecated -- This is its definition.
      get token() {
        // `call(args, { token })` reads it before the tool's first line, so the check would make a call that the tool refused.
        if (kind === "idempotent") throw invalid("at this provider, use `await grant.readToken()` just before sending, in place of grant.token");
        return take();
      },
      fence,
      get needs() {
        return allKnown("needs", needs);
      },
      get amended() {
        return allKnown("amended", amended);
      },
      get signal() {
        return flight.native;
      },
      charged: (amount) => void this.#charged.set(token, amount),
    };
  }

  chargedFor(token: string): number | undefined {
    return this.#charged.get(token);
  }

  /**
   * Tells the ledger if the call waits with its token unread, so that no check makes it should this
   * process die. Only an idempotent provider's check would. It returns a way to stop watching.
   */
  watch(): () => void {
    if (this.#kind !== "idempotent") return ignore;
    const timer = setTimeout(() => {
      if (this.#state !== "unread") return;
      this.#state = "marked";
      this.#mark(false).catch(ignore); // It fails only once the claim or its call is over, or in a long outage.
    }, PROMPT_MS);
    return () => clearTimeout(timer);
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

  /** Whether it is certain that no call was sent. If so, none will be. Only at a provider of a known kind does every call carry the token. */
  sealIfUnused(): boolean {
    if (this.#kind && this.#state !== "read") this.#state = "sealed";
    return this.#state === "sealed";
  }

  async #read(token: string): Promise<string> {
    try {
      // Until the ledger knows of the read, it would void the claim of a call that went out.
      if (this.#state === "marked") await (this.#markingRead ??= this.#mark(true));
    } catch (cause) {
      if (this.sealIfUnused()) throw sealed(cause);
    }
    return this.#take(token);
  }

  #take(token: string): string {
    if (this.#state === "sealed") throw sealed();
    this.#state = "read";
    return token;
  }

  /** A request that carries one token may still make every item's effect, so all are marked alike. */
  async #mark(read: boolean): Promise<void> {
    await Promise.all(this.group.map(async ({ claim: { token } }) => must(await this.life.send("mark", { token, read }, this.flight))));
  }
}

function allKnown<T extends { token: string }>(name: string, effects: readonly T[]): readonly T[] {
  if (effects.every(({ token }) => token)) return effects;
  throw invalid(`grant.${name} has an effect that this attempt did not make, so observe-only mode cannot show it`);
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
