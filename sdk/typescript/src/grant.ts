import type { Grant } from "./effect.js";
import { invalid, LedgerError, must } from "./errors.js";
import type { Flight, Life } from "./life.js";
import type { ProviderKind } from "./provider.js";
import { ignore } from "./signals.js";

/** How long a call has to read its token. A worker that dies within it is taken to have sent its call. */
const PROMPT_MS = 20;

/** The SDK's side of a grant. It knows whether the call has read its token. */
export class GrantState {
  readonly grant: Grant;
  charged: number | undefined;
  /** A marked token is unread, and the ledger may have been told so. */
  #state: "unread" | "marked" | "read" | "sealed" = "unread";

  constructor(
    readonly token: string,
    fence: number,
    private readonly kind: ProviderKind | undefined,
    private readonly life: Life,
    private readonly flight: Flight,
  ) {
    const take = () => this.#take();
    this.grant = {
      readToken: () => toBeAwaited(() => this.#read()),
      // eslint-disable-next-line @typescript-eslint/no-deprecated -- This is its definition.
      get token() {
        // `call(args, { token })` reads it before the tool's first line, so the check would make a call that the tool refused.
        if (kind === "idempotent") throw invalid("at this provider, use `await grant.readToken()` just before sending, in place of grant.token");
        return take();
      },
      fence,
      get signal() {
        return flight.native;
      },
      charged: (amount) => void (this.charged = amount),
    };
  }

  /**
   * Tells the ledger if the call waits with its token unread, so that no check makes it should this
   * process die. Only an idempotent provider's check would. It returns a way to stop watching.
   */
  watch(): () => void {
    if (this.kind !== "idempotent") return ignore;
    const timer = setTimeout(() => {
      if (this.#state !== "unread") return;
      this.#state = "marked";
      this.#mark(false).catch(ignore); // It fails only once the claim or its call is over, or in a long outage.
    }, PROMPT_MS);
    return () => clearTimeout(timer);
  }

  seal(): void {
    this.#state = "sealed";
  }

  /** Whether it is certain that no call was sent. If so, none will be. Only at a provider of a known kind does every call carry the token. */
  sealIfUnused(): boolean {
    if (this.kind && this.#state !== "read") this.seal();
    return this.#state === "sealed";
  }

  async #read(): Promise<string> {
    try {
      // Until the ledger knows of the read, it would void the claim of a call that went out.
      if (this.#state === "marked") await this.#mark(true);
    } catch (cause) {
      if (this.sealIfUnused()) throw sealed(cause);
    }
    return this.#take();
  }

  #take(): string {
    if (this.#state === "sealed") throw sealed();
    this.#state = "read";
    return this.token;
  }

  async #mark(read: boolean): Promise<void> {
    must(await this.life.send("mark", { token: this.token, read }, this.flight));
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
