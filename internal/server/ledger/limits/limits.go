// Package limits has the sizes that requests and replies keep to, and the defaults of requests.
package limits

// Limits on requests. Package requests refuses what is past them as invalid_argument.
const (
	MaxNameBytes      = 256 // Any id or name, which must also be valid UTF-8.
	MaxPayloadBytes   = 1 << 20
	MaxNoteBytes      = 4 << 10
	MaxRequestBytes   = 8 << 20 // A whole operation, encoded.
	MaxRenewAttempts  = 10_000
	MaxClaimDecisions = 1_000
	MaxOtherVariants  = 256
	MaxDryRunClaims   = 256
	MaxNeeds          = 1_000 // Of a claim, or of a whole group.
	MaxGroupClaims    = 100
	MaxTurnCalls      = 256
	MaxRequires       = 1_000
	MaxFinishCalls    = 50_000
	MaxCallOutcomes   = 2_000 // That a step's turns leave undone.
	MaxAmendments     = 100   // Of one effect.
	MaxBudgets        = 1_000
	MaxFindings       = 1_000
	MaxWorkingChores  = 10_000
	MaxAccounts       = 8 // That one claim may name.
	MaxAccountRules   = 64
	MaxSpanUnits      = 32          // The kinds that a Retention names.
	MaxShownAmounts   = 64          // In TurnCall.shown.
	MaxBatchSize      = MaxFindings // So that one Settle can answer a whole batch.

	MaxLeaseMs        = 24 * 3_600_000
	MaxWaitMs         = 3_600_000
	MaxChoreTimeoutMs = 24 * 3_600_000
	MaxRetentionMs    = 100 * 365 * 24 * 3_600_000
)

// Defaults, which package requests fills in for zero.
const (
	DefaultLeaseMs        = 5_000
	DefaultListLimit      = 1_000
	DefaultHistoryLimit   = 200
	DefaultWaitingLimit   = 100
	DefaultBatchSize      = 1
	DefaultPendingCheckMs = 60_000
	DefaultChoreTimeoutMs = 5_000
	DefaultImportStep     = "imported"
)

// Limits on the decisions that stand in one step, all of which Begin returns.
const (
	MaxStepDecisions     = 10_000
	MaxStepDecisionBytes = 16 << 20 // Keys and values.
)

// MaxCallsUnderWay bounds an attempt's CLAIMED claims, all of which the one command that fences it must move.
const MaxCallsUnderWay = 50_000

// Limits on replies.
const (
	// A page of ListEffects ends at MaxListLimit effects, or before MaxPageBytes, which
	// keeps it below the 4 MiB that gRPC clients accept by default.
	MaxListLimit = 10_000
	MaxPageBytes = 3 << 20

	// A page of history ends at MaxHistoryLimit events, or with the one that takes it past MaxHistoryBytes.
	MaxHistoryLimit = 1_000
	MaxHistoryBytes = 1 << 20
	MaxWaitingLimit = 1_000

	// A list of inherited or open claims ends at MaxListedClaims. From the claim that would
	// take its payloads past MaxListedPayloadBytes on, requests and receipts are left out.
	MaxListedClaims       = 10_000
	MaxListedPayloadBytes = 16 << 20

	// The same for the effects that earlier attempts cancelled.
	MaxListedCancelled       = 1_000
	MaxCancelledPayloadBytes = 1 << 20

	// The same for a Refusal. gRPC carries it in a trailer, which many clients cap at 16 KiB.
	MaxRefusalClaims       = 32
	MaxRefusalPayloadBytes = 4 << 10

	// A group is refused if the effects that its answer would show are larger than this.
	MaxGroupReplyBytes = 32 << 20

	// MaxReplyBytes is above any one result of a Task. The largest is a Begin: its
	// decisions, the payloads of its claims, and at most 1,700 other bytes for each claim.
	MaxReplyBytes = 64 << 20
)
