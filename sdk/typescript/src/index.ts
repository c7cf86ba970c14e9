/// <reference lib="esnext.disposable" preserve="true" />
// The TypeScript SDK of intentledger. docs/sdk.md is the guide, and docs/protocol.md has the rules.
export type { Account, AccountSettings, Holder, Period } from "./accounts.js";
export { type Call, type ConversationEnding, type ConversationStep, converse, type Question, type Talk } from "./agent/converse.js";
export { cancelAnyEffect, cancelEffect, keepEffect, type ResolvingTool } from "./agent/resolving.js";
export type { Attempt, CallOptions } from "./attempt.js";
export { fencingCheck, type IdempotencyKeys, idempotentCheck, lookupCheck, opaqueCheck, type RepeatGrant, type Search } from "./checks.js";
export type { ChoreWorker } from "./chores.js";
export type { Amended, Claim, ClaimState, Intent, LooseEnd, Span } from "./claim.js";
export { type Codec, json } from "./codec.js";
export { type CalendarDate, dateOf, day, free, nights } from "./dates.js";
export type { Batch, Effect, Grant, Item, Member, Order, OutsideSale, Performed, Policy } from "./effect.js";
export { Declined, EndedAtProvider, type ErrorCode, LedgerError, Throttled, type Undone } from "./errors.js";
export { type Finished, Ledger } from "./ledger.js";
export type { FollowUp, MoneyEntry, Part, Purpose, Terms } from "./money.js";
export type { Basis, EffectRef, Keyed, Need } from "./needs.js";
export type { LedgerOptions } from "./options.js";
export { Confirmed, Pending } from "./pending.js";
export type { CancelFinding, CheckFinding, Finding, Provider, ProviderKind } from "./provider.js";
export type { ClaimEvent, FeedEvent, FeedPage } from "./feed.js";
export type { Entry, Standing } from "./reads.js";
export type { RecordOptions, ReportOptions, ReportOutcome } from "./report.js";
export type { Correction } from "./settle.js";
export type { Step } from "./step.js";
export type { Deadline, Task, TaskSettings } from "./task.js";
export { advising, type Tool } from "./tool.js";
