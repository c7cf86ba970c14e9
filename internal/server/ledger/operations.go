package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// This file is the one list of what clients may ask. Limits, routing, the metrics and the rules all go by it,
// so a new operation takes its proto, an entry here, its rule, and a case in package rights.
// A test fails while a request of the protos has no entry.

// operations are those of the Ledger service, which a stream may carry too. They are searched in
// this order, so the busiest come first.
var operations = [...]Operation{
	describe(Operation{Name: "Begin", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.BeginRequest]{check: (*checker).beginJoined, apply: (*call).beginJoined, blocked: rulebook.beginWaits}),
	describe(Operation{Name: "Claim", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ClaimRequest]{check: (*checker).claim, apply: claimInTurn.apply, blocked: claimInTurn.blocked}),
	describe(Operation{Name: "Commit", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.CommitRequest]{check: (*checker).commit, apply: (*call).commit}),
	describe(Operation{Name: "Decide", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.DecideRequest]{check: (*checker).decide, apply: (*call).decide}),
	describe(Operation{Name: "Finish", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.FinishRequest]{check: (*checker).finish, apply: (*call).finishJoined}),
	describe(Operation{Name: "Mark", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.MarkRequest]{check: (*checker).mark, apply: (*call).mark}),
	describe(Operation{Name: "Release", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.ReleaseRequest]{check: (*checker).release, apply: (*call).release}),
	describe(Operation{Name: "Fail", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.FailRequest]{check: (*checker).failRequest, apply: (*call).fail}),
	describe(Operation{Name: "Resolve", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ResolveRequest]{check: (*checker).resolve, apply: resolveInTurn.apply, blocked: resolveInTurn.blocked}),
	describe(Operation{Name: "ClaimAll", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ClaimAllRequest]{check: (*checker).claimAll, apply: groupInTurn.apply, blocked: groupInTurn.blocked}),
	describe(Operation{Name: "CheckTurn", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.CheckTurnRequest]{check: (*checker).checkTurn, apply: (*call).onlyCheckTurn, blocked: rulebook.turnWaits}),
	describe(Operation{Name: "OpenTurn", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.OpenTurnRequest]{check: (*checker).openTurn, apply: subTurnInTurn.apply, blocked: subTurnInTurn.blocked}),
	describe(Operation{Name: "EndTurnCall", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.EndTurnCallRequest]{check: (*checker).endTurnCall, apply: (*call).endTurnCall}),
	describe(Operation{Name: "PauseTurn", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.PauseTurnRequest]{check: (*checker).pauseTurn, apply: (*call).pauseTurn}),
	describe(Operation{Name: "Report", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ReportRequest]{check: (*checker).report, apply: (*call).report}),
	describe(Operation{Name: "SetTask", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.SetTaskRequest]{check: (*checker).setTask, apply: (*call).setTask}),

	describe(Operation{Name: "GetTask", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetTaskRequest]{check: checkTask[*v1.GetTaskRequest], read: presenter.getTask}),
	describe(Operation{Name: "ListEffects", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.ListEffectsRequest]{check: (*checker).listEffects, read: presenter.listEffects}),
	describe(Operation{Name: "GetStanding", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetStandingRequest]{check: (*checker).getStanding, read: presenter.getStanding}),
	describe(Operation{Name: "ListEntries", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.ListEntriesRequest]{check: (*checker).listEntries, read: presenter.listEntries}),

	describe(Operation{Name: "Renew", Priority: Urgent, Access: SoftState, Home: AtSeveral},
		rules[*v1.RenewRequest]{check: (*checker).renew}),
	describe(Operation{Name: "PollChores", Priority: Urgent, Access: SoftState, Home: AtProvider},
		rules[*v1.PollChoresRequest]{check: (*checker).pollChores}),
	describe(Operation{Name: "Settle", Priority: Urgent, Access: Writes, Home: AtSeveral},
		rules[*v1.SettleRequest]{check: (*checker).settle}),
	describe(Operation{Name: "SetProvider", Priority: NewWork, Access: Writes, Home: AtDirectory},
		rules[*v1.SetProviderRequest]{check: (*checker).setProvider}),
}

// reviews are the operations of the Review service that partitions serve.
var reviews = [...]Operation{
	describe(Operation{Name: "CloseTask", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.CloseTaskRequest]{check: (*checker).closeTask, apply: (*call).close}),
	describe(Operation{Name: "Import", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.ImportRequest]{check: (*checker).importRequest, apply: (*call).importEffect}),
	describe(Operation{Name: "FenceAttempt", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.FenceAttemptRequest]{check: (*checker).fenceAttempt, apply: (*call).fenceAttempt}),
	describe(Operation{Name: "SetAccount", Priority: NewWork, Access: Writes, Home: AtAccount},
		rules[*v1.SetAccountRequest]{check: (*checker).setAccount, apply: (*call).setAccount}),
	describe(Operation{Name: "GetAccount", Priority: NewWork, Access: Reads, Home: AtAccount},
		rules[*v1.GetAccountRequest]{check: (*checker).getAccount}),
	describe(Operation{Name: "GetSlots", Priority: NewWork, Access: Reads, Home: AtAccount},
		rules[*v1.GetSlotsRequest]{check: (*checker).getSlots}),
	describe(Operation{Name: "ListAccounts", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*v1.ListAccountsRequest]{check: (*checker).listAccounts}),
	describe(Operation{Name: "DescribeTask", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.DescribeTaskRequest]{check: checkTask[*v1.DescribeTaskRequest]}),
	describe(Operation{Name: "GetHistory", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetHistoryRequest]{check: (*checker).getHistory}),
	describe(Operation{Name: "FindClaim", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.TokenQuery]{check: func(c *checker, r *wire.TokenQuery) { c.name("token", r.GetToken()) }}),
	describe(Operation{Name: "CountWaiting", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.BacklogQuery]{check: func(*checker, *wire.BacklogQuery) {}}),
	describe(Operation{Name: "ReadFeed", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.FeedQuery]{check: func(*checker, *wire.FeedQuery) {}}),
	describe(Operation{Name: "Survey", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.SurveyQuery]{check: (*checker).survey}),
	describe(Operation{Name: "ListTasks", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.NameQuery]{check: (*checker).listTasks}),
	describe(Operation{Name: "ListWaiting", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.WaitingQuery]{check: (*checker).listWaiting}),
}
