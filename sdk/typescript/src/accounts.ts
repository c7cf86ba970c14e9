// Limits and slots that many tasks share. docs/accounts.md has the rules.
import type { Bridge } from "./bridge.js";
import { type Intent, type Span, wireIntent } from "./claim.js";
import { invalid, isCode, must } from "./errors.js";
import * as v1 from "./gen/intentledger/v1/accounts_pb.js";
import { integer, oneOf, text } from "./inputs.js";
import type { Signal } from "./signals.js";

const PERIODS = ["day", "week", "month"] as const;
export type Period = (typeof PERIODS)[number];

/** Only `limit` can be changed later. */
export interface AccountSettings {
  /** In minor units. */
  limit: number;
  currency: string;
  /** How often the limit starts again. Default: never. */
  every?: Period;
  /** Such as "Europe/Lisbon". Default "UTC". */
  zone?: string;
}

/** A limit, and what is used of it in one period. */
export interface Account extends Readonly<AccountSettings> {
  readonly name: string;
  readonly used: number;
  readonly left: number;
  /** It is being counted again after a restore, so `used` is not whole. */
  readonly recounting: boolean;
}

/** A task that holds an exclusive slot. */
export interface Holder {
  readonly task: string;
  readonly span: Span | undefined;
}

export function accountOf({ name, limit, used, currency, period, timeZone, recounting }: v1.Account): Account {
  return { name, limit: Number(limit), used: Number(used), left: Math.max(Number(limit - used), 0), currency, every: PERIODS[period - 1], zone: timeZone, recounting };
}

export function holderOf({ task, from, to }: v1.SlotHolder): Holder {
  return { task, span: from === undefined ? undefined : { from: Number(from), to: Number(to) } };
}

export function wireAccounts(accounts: unknown): string[] {
  if (typeof accounts === "string") return [accounts];
  if (!Array.isArray(accounts)) throw invalid("accounts must be a name or a list of names");
  return accounts.map((name: string) => text("each of accounts", name));
}

export async function getAccount(bridge: Bridge, name: string, at: Date | undefined, signal?: Signal): Promise<Account> {
  const { account } = must(await bridge.review("getAccount", text("name", name), { name, atMs: integer("at", Number(at ?? 0), 0n) }, signal));
  return accountOf(account as v1.Account);
}

export async function setAccount(bridge: Bridge, name: string, { limit, currency, every, zone = "" }: AccountSettings, signal?: Signal): Promise<Account> {
  const period = every === undefined ? undefined : { day: v1.Period.DAY, week: v1.Period.WEEK, month: v1.Period.MONTH }[oneOf("every", every, PERIODS)];
  const settings = { name: text("name", name), limit: integer("limit", limit), currency: text("currency", currency), period, timeZone: text("zone", zone) };
  const current = await bridge.review("getAccount", name, { name }, signal);
  const version = isCode(current, "not_found") ? 0n : must(current).account?.version;
  return accountOf(must(await bridge.review("setAccount", name, { ...settings, version }, signal)).account as v1.Account);
}

export async function readHolders(bridge: Bridge, intent: Intent, signal?: Signal): Promise<Holder[]> {
  const { kind, subject, span } = wireIntent(intent);
  return must(await bridge.review("getSlots", subject, { kind, subject, from: span?.from, to: span?.to }, signal)).holders.map(holderOf);
}
