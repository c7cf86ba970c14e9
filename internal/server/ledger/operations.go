package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// This file is the one list of what clients may ask. Limits, routing, the metrics and the rules all go by it,
// so a new operation takes its proto, an entry here, its rule, and a case in package rights.
// A test fails while a request of the protos has no entry.

// operations are those of the Ledger service, which a stream may carry too. They are searched in
// this order, so the busiest come first.
var operations = [...]Operation{
	describe(Operation{Name: "Begin", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.BeginRequest]{check: (*requests.Checker).Begin, apply: (*call).beginJoined, blocked: rulebook.beginWaits}),
	describe(Operation{Name: "Claim", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ClaimRequest]{check: (*requests.Checker).Claim, apply: claimInTurn.apply, blocked: claimInTurn.blocked}),
	describe(Operation{Name: "Commit", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.CommitRequest]{check: (*requests.Checker).Commit, apply: (*call).commit}),
	describe(Operation{Name: "Decide", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.DecideRequest]{check: (*requests.Checker).Decide, apply: (*call).decide}),
	describe(Operation{Name: "Finish", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.FinishRequest]{check: (*requests.Checker).Finish, apply: (*call).finishJoined}),
	describe(Operation{Name: "Mark", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.MarkRequest]{check: (*requests.Checker).Mark, apply: (*call).mark}),
	describe(Operation{Name: "Release", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.ReleaseRequest]{check: (*requests.Checker).Release, apply: (*call).release}),
	describe(Operation{Name: "Fail", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.FailRequest]{check: (*requests.Checker).Fail, apply: (*call).fail}),
	describe(Operation{Name: "Resolve", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ResolveRequest]{check: (*requests.Checker).Resolve, apply: resolveInTurn.apply, blocked: resolveInTurn.blocked}),
	describe(Operation{Name: "ClaimAll", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ClaimAllRequest]{check: (*requests.Checker).ClaimAll, apply: groupInTurn.apply, blocked: groupInTurn.blocked}),
	describe(Operation{Name: "CheckTurn", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.CheckTurnRequest]{check: (*requests.Checker).CheckTurn, apply: (*call).onlyCheckTurn, blocked: rulebook.turnWaits}),
	describe(Operation{Name: "OpenTurn", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.OpenTurnRequest]{check: (*requests.Checker).OpenTurn, apply: subTurnInTurn.apply, blocked: subTurnInTurn.blocked}),
	describe(Operation{Name: "EndTurnCall", Priority: Urgent, Access: Writes, Home: AtTask},
		rules[*v1.EndTurnCallRequest]{check: (*requests.Checker).EndTurnCall, apply: (*call).endTurnCall}),
	describe(Operation{Name: "PauseTurn", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.PauseTurnRequest]{check: (*requests.Checker).PauseTurn, apply: (*call).pauseTurn}),
	describe(Operation{Name: "Report", Priority: Ongoing, Access: Writes, Home: AtTask},
		rules[*v1.ReportRequest]{check: (*requests.Checker).Report, apply: (*call).report}),
	describe(Operation{Name: "SetTask", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.SetTaskRequest]{check: (*requests.Checker).SetTask, apply: (*call).setTask}),

	describe(Operation{Name: "GetTask", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetTaskRequest]{check: requests.OnlyTask[*v1.GetTaskRequest], read: presenter.getTask}),
	describe(Operation{Name: "ListEffects", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.ListEffectsRequest]{check: (*requests.Checker).ListEffects, read: presenter.listEffects}),
	describe(Operation{Name: "GetStanding", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetStandingRequest]{check: (*requests.Checker).GetStanding, read: presenter.getStanding}),
	describe(Operation{Name: "ListEntries", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.ListEntriesRequest]{check: (*requests.Checker).ListEntries, read: presenter.listEntries}),

	describe(Operation{Name: "Renew", Priority: Urgent, Access: SoftState, Home: AtSeveral},
		rules[*v1.RenewRequest]{check: (*requests.Checker).Renew}),
	describe(Operation{Name: "PollChores", Priority: Urgent, Access: SoftState, Home: AtProvider},
		rules[*v1.PollChoresRequest]{check: (*requests.Checker).PollChores}),
	describe(Operation{Name: "Settle", Priority: Urgent, Access: Writes, Home: AtSeveral},
		rules[*v1.SettleRequest]{check: (*requests.Checker).Settle}),
	describe(Operation{Name: "SetProvider", Priority: NewWork, Access: Writes, Home: AtDirectory},
		rules[*v1.SetProviderRequest]{check: (*requests.Checker).SetProvider}),
}

// reviews are the operations of the Review service that partitions serve.
var reviews = [...]Operation{
	describe(Operation{Name: "CloseTask", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.CloseTaskRequest]{check: (*requests.Checker).CloseTask, apply: (*call).close}),
	describe(Operation{Name: "Import", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.ImportRequest]{check: (*requests.Checker).Import, apply: (*call).importEffect}),
	describe(Operation{Name: "FenceAttempt", Priority: NewWork, Access: Writes, Home: AtTask},
		rules[*v1.FenceAttemptRequest]{check: (*requests.Checker).FenceAttempt, apply: (*call).fenceAttempt}),
	describe(Operation{Name: "SetAccount", Priority: NewWork, Access: Writes, Home: AtAccount},
		rules[*v1.SetAccountRequest]{check: (*requests.Checker).SetAccount, apply: (*call).setAccount}),
	describe(Operation{Name: "GetAccount", Priority: NewWork, Access: Reads, Home: AtAccount},
		rules[*v1.GetAccountRequest]{check: (*requests.Checker).GetAccount}),
	describe(Operation{Name: "GetSlots", Priority: NewWork, Access: Reads, Home: AtAccount},
		rules[*v1.GetSlotsRequest]{check: (*requests.Checker).GetSlots}),
	describe(Operation{Name: "ListAccounts", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*v1.ListAccountsRequest]{check: (*requests.Checker).ListAccounts}),
	describe(Operation{Name: "DescribeTask", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.DescribeTaskRequest]{check: requests.OnlyTask[*v1.DescribeTaskRequest]}),
	describe(Operation{Name: "GetHistory", Priority: NewWork, Access: Reads, Home: AtTask},
		rules[*v1.GetHistoryRequest]{check: (*requests.Checker).GetHistory}),
	describe(Operation{Name: "FindClaim", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.TokenQuery]{check: (*requests.Checker).TokenQuery}),
	describe(Operation{Name: "CountWaiting", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.BacklogQuery]{check: func(*requests.Checker, *wire.BacklogQuery) {}}),
	describe(Operation{Name: "ReadFeed", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.FeedQuery]{check: func(*requests.Checker, *wire.FeedQuery) {}}),
	describe(Operation{Name: "Survey", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.SurveyQuery]{check: (*requests.Checker).Survey}),
	describe(Operation{Name: "ListTasks", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.NameQuery]{check: (*requests.Checker).ListTasks}),
	describe(Operation{Name: "ListWaiting", Priority: NewWork, Access: Reads, Home: AtSeveral},
		rules[*wire.WaitingQuery]{check: (*requests.Checker).ListWaiting}),
}
