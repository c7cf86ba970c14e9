package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// This file is the one list of what clients may ask. Authorization, limits, routing, the metrics
// and the rules all go by it, so a new operation takes its proto, an entry here, and its rule.
// A test fails while a request of the protos has no entry.

const (
	reader   = v1.Role_ROLE_READER
	agent    = v1.Role_ROLE_AGENT
	operator = v1.Role_ROLE_OPERATOR
)

// operations are those of the Ledger service, which a stream may carry too. They are searched in
// this order, so the busiest come first.
var operations = [...]Operation{
	describe(Operation{Name: "Begin", role: agent, Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.BeginRequest]{check: (*checker).begin, apply: (*call).beginOnTurn, blocked: rulebook.beginWaits}),
	describe(Operation{Name: "Claim", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ClaimRequest]{check: (*checker).claim, apply: claimInTurn.apply, blocked: claimInTurn.blocked}),
	describe(Operation{Name: "Commit", role: agent, Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.CommitRequest]{check: (*checker).commit, apply: (*call).commit}),
	describe(Operation{Name: "Decide", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.DecideRequest]{check: (*checker).decide, apply: (*call).decide}),
	describe(Operation{Name: "Finish", role: agent, Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.FinishRequest]{check: (*checker).finish, apply: (*call).finish}),
	describe(Operation{Name: "Mark", role: agent, Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.MarkRequest]{check: (*checker).mark, apply: (*call).mark}),
	describe(Operation{Name: "Release", role: agent, Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.ReleaseRequest]{check: (*checker).release, apply: (*call).release}),
	describe(Operation{Name: "Fail", role: agent, Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.FailRequest]{check: (*checker).failRequest, apply: (*call).fail}),
	describe(Operation{Name: "Resolve", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ResolveRequest]{check: (*checker).resolve, apply: resolveInTurn.apply, blocked: resolveInTurn.blocked}),
	describe(Operation{Name: "ClaimAll", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ClaimAllRequest]{check: (*checker).claimAll, apply: groupInTurn.apply, blocked: groupInTurn.blocked}),
	describe(Operation{Name: "CheckTurn", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.CheckTurnRequest]{check: (*checker).checkTurn, apply: (*call).checkTurn, blocked: rulebook.turnWaits}),
	describe(Operation{Name: "OpenTurn", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask, level: wire.MoneyLevel},
		rules[*v1.OpenTurnRequest]{check: (*checker).openTurn, apply: subTurnInTurn.apply, blocked: subTurnInTurn.blocked}),
	describe(Operation{Name: "EndTurnCall", role: agent, Priority: Urgent, Access: Writes, Home: AtTask, level: wire.MoneyLevel},
		rules[*v1.EndTurnCallRequest]{check: (*checker).endTurnCall, apply: (*call).endTurnCall}),
	describe(Operation{Name: "PauseTurn", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask, level: wire.MoneyLevel},
		rules[*v1.PauseTurnRequest]{check: (*checker).pauseTurn, apply: (*call).pauseTurn}),
	describe(Operation{Name: "Report", role: agent, Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ReportRequest]{check: (*checker).report, apply: (*call).report}),
	describe(Operation{Name: "SetTask", role: agent, Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.SetTaskRequest]{check: (*checker).setTask, apply: (*call).setTask}),

	describe(Operation{Name: "GetTask", role: reader, Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetTaskRequest]{check: checkTask[*v1.GetTaskRequest], read: presenter.getTask}),
	describe(Operation{Name: "ListEffects", role: reader, Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.ListEffectsRequest]{check: (*checker).listEffects, read: presenter.listEffects}),
	describe(Operation{Name: "GetStanding", role: reader, Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetStandingRequest]{check: (*checker).getStanding, read: presenter.getStanding}),
	describe(Operation{Name: "ListEntries", role: reader, Priority: NewWork, Access: Reads, Home: AtTask, level: wire.MoneyLevel},
		rules[*v1.ListEntriesRequest]{check: (*checker).listEntries, read: presenter.listEntries}),

	describe(Operation{Name: "Renew", role: agent, Priority: Urgent, Access: SoftState, Home: AtSeveral},
		rules[*v1.RenewRequest]{check: (*checker).renew}),
	describe(Operation{Name: "PollChores", role: agent, Priority: Urgent, Access: SoftState, Home: AtProvider},
		rules[*v1.PollChoresRequest]{check: (*checker).pollChores}),
	describe(Operation{Name: "Settle", role: agent, Priority: Urgent, Access: Writes, Home: AtSeveral},
		rules[*v1.SettleRequest]{check: (*checker).settle, needsOperator: settlesByHand}),
	// Its late-call bound decides when "not found" may void a claim, which no agent may choose.
	describe(Operation{Name: "SetProvider", role: operator, Priority: NewWork, Access: Writes, Home: AtDirectory},
		rules[*v1.SetProviderRequest]{check: (*checker).setProvider}),
}

// reviews are the operations of the Review service that partitions serve.
var reviews = [...]Operation{
	describe(Operation{Name: "CloseTask", role: agent, Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.CloseTaskRequest]{check: (*checker).closeTask, apply: (*call).close, needsOperator: closesHarshly}),
	describe(Operation{Name: "Import", role: agent, Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.ImportRequest]{check: (*checker).importRequest, apply: (*call).importEffect, needsOperator: importsByHand}),
	describe(Operation{Name: "FenceAttempt", role: operator, Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.FenceAttemptRequest]{check: (*checker).fenceAttempt, apply: (*call).fenceAttempt}),
	describe(Operation{Name: "DescribeTask", role: reader, Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.DescribeTaskRequest]{check: checkTask[*v1.DescribeTaskRequest]}),
	describe(Operation{Name: "GetHistory", role: reader, Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetHistoryRequest]{check: (*checker).getHistory}),
	describe(Operation{Name: "FindClaim", role: reader, Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.TokenQuery]{check: func(c *checker, r *wire.TokenQuery) { c.name("token", r.GetToken()) }}),
	describe(Operation{Name: "CountWaiting", role: reader, Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.BacklogQuery]{check: func(*checker, *wire.BacklogQuery) {}}),
	describe(Operation{Name: "ListTasks", role: reader, Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.NameQuery]{check: (*checker).listTasks}),
	describe(Operation{Name: "ListWaiting", role: reader, Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.WaitingQuery]{check: (*checker).listWaiting}),
}

func settlesByHand(r *v1.SettleRequest) bool {
	return slices.ContainsFunc(r.GetFindings(), (*v1.Finding).GetManual)
}

// importsByHand is false for an observer's own call, which an agent could as well have claimed and committed.
func importsByHand(r *v1.ImportRequest) bool { return !r.GetObserved() || r.Follows != nil }

// minAgentRetentionMs keeps an agent from erasing the record of what it did before anyone can look.
const minAgentRetentionMs = 7 * 24 * 3_600_000

func closesHarshly(r *v1.CloseTaskRequest) bool {
	erasesSoon := r.GetRetentionMs() != 0 && r.RetentionMs < minAgentRetentionMs
	return r.GetCancel() || erasesSoon || r.GetShortenRetention()
}
