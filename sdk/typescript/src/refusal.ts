import { accountOf, holderOf } from "./accounts.js";
import { claimOf, intentOf } from "./claim.js";
import type { Codec } from "./codec.js";
import { type ErrorCode, LedgerError } from "./errors.js";
import { Reason, type Refusal } from "./gen/intentledger/v1/ledger_pb.js";
import { CODES } from "./thread/messages.js";

const NAMES: Partial<Record<number, ErrorCode>> = {
  [CODES.invalid_argument]: "invalid",
  [CODES.not_found]: "not_found",
  [CODES.unauthenticated]: "denied",
  [CODES.permission_denied]: "denied",
  [CODES.resource_exhausted]: "overloaded",
};

/** Reads a failure that the ledger sent. `about` is the step of the request, if it had one. */
export function errorOf(codec: Codec, { code, message, refusal }: { code: number; message: string; refusal?: Refusal }, about?: { task?: string; step?: string }): LedgerError {
  if (!refusal?.reason) return new LedgerError(NAMES[code] ?? "internal", message);
  const name = refusal.declined ? "not_performed" : ((Reason[refusal.reason] as string | undefined)?.toLowerCase() ?? "internal");
  const { task = "", step = "" } = about ?? {};
  const [missing] = refusal.missing;
  // "closed" is the client's own.
  return new LedgerError((name === "closed" ? "task_closed" : name) as ErrorCode, message, {
    claims: refusal.claims.map((claim) => claimOf(codec, claim)),
    standing: refusal.standing.map((claim) => claimOf(codec, claim)),
    cancelled: refusal.cancelled && claimOf(codec, refusal.cancelled),
    undone: name === "undone" ? { task, step, finish: Number(refusal.finish), result: codec.decode(refusal.result), changedBy: refusal.changedBy } : undefined,
    missing: missing && intentOf(missing),
    account: refusal.account && accountOf(refusal.account),
    holder: refusal.holder && holderOf(refusal.holder),
    version: Number(refusal.version) || undefined,
    advice: refusal.advice || undefined,
    view: refusal.view || undefined,
    mayPass: refusal.mayPass,
    retryAfterMs: refusal.retryAfterMs || undefined,
  });
}
