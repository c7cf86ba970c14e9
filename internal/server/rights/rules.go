// Package rights is the one place that says what a key may ask, and what it may be shown.
//
// rules.go has a rule for every request of the API. The front door runs it with Check. A request may name a claim by its
// token, whose provider only the task knows, so the task's leader runs the same rule again with CheckInTask.
// withhold.go takes other providers' payloads out of every answer. scope.go compares and words scopes.
package rights

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

// minAgentRetentionMs keeps an agent from erasing the record of what it did before anyone can look.
const minAgentRetentionMs = 7 * 24 * 3_600_000

// request says what each request needs. One with no case is refused to every key, and fails a test.
// It runs before the request is validated, so any part may be missing.
func (j *judge) request(request any) {
	switch r := request.(type) {
	case *v1.BeginRequest:
		j.runsSteps()
		for _, call := range [...]*v1.ClaimRequest{r.GetClaim(), r.GetCompare()} {
			if call != nil {
				j.claim(call)
			}
		}
	case *v1.RenewRequest, *v1.DecideRequest, *v1.FinishRequest, *v1.ReleaseRequest, *v1.EndTurnCallRequest:
		j.runsSteps()
	case *v1.ClaimRequest:
		j.claim(r)
	case *v1.CommitRequest:
		j.holdsClaim(r.GetToken())
	case *v1.MarkRequest:
		j.holdsClaim(r.GetToken())
	case *v1.FailRequest:
		j.holdsClaim(r.GetToken())
	case *v1.ClaimAllRequest:
		j.runsSteps()
		for _, member := range r.GetClaims() {
			j.claim(member)
		}
	case *v1.ResolveRequest:
		j.resolve(r)
	case *v1.CheckTurnRequest:
		j.turn(r.GetCalls())
	case *v1.OpenTurnRequest:
		j.turn(r.GetCalls())
	case *v1.PauseTurnRequest:
		j.turn(r.GetCalls())
	case *v1.ReportRequest:
		j.onClaim(agent, report, r.GetToken())
	case *v1.PollChoresRequest:
		j.at(agent, chores, r.GetProvider())
	case *v1.SettleRequest:
		j.findings(r.GetFindings())
	case *v1.ImportRequest:
		j.importEffect(r)
	case *v1.NoteUnplacedRequest:
		j.at(operator, settle, r.GetProvider())
	case *v1.SetTaskRequest:
		j.everywhere(agent, setTask)
		if r.GetDeadline().GetOtherwise() == v1.Overdue_OVERDUE_CANCEL {
			j.cancelsTask("a deadline that cancels its task")
		}
	case *v1.CloseTaskRequest:
		j.closeTask(r)
	case *v1.FenceAttemptRequest:
		j.everywhere(operator, fence)
	case *v1.SetProviderRequest: // Its late-call bound decides when "not found" may void a claim, which no agent may choose.
		if r.GetName() == v1.AccountRulesName {
			j.everywhere(operator, setLimit)
		} else {
			j.at(operator, setProvider, r.GetName())
		}
	case *v1.SetAccountRequest:
		j.everywhere(operator, setLimit)

	case nil, // An empty operation, or one of a later release. Anyone may be told so.
		*v1.GetTaskRequest, *v1.ListEffectsRequest, *v1.ListEntriesRequest,
		*v1.DescribeTaskRequest, *v1.GetHistoryRequest, *v1.FindClaimRequest, *v1.ListTasksRequest,
		*v1.ListWaitingRequest, *v1.CountWaitingRequest, *v1.ListProvidersRequest,
		*v1.GetRetentionRequest, *v1.ReadFeedRequest, *v1.ListSpendingRequest,
		*v1.SearchClaimsRequest, // Partitions search only the receipts that its key Sees.
		*v1.GetAccountRequest, *v1.ListAccountsRequest, *v1.GetSlotsRequest,
		*v1.GetRoutesRequest, *v1.StatusRequest:
		j.hasRole(reader)
	case *v1.GetStandingRequest:
		if j.hasRole(reader); r.GetPreview() != nil {
			j.claim(r.Preview)
		}
	case *v1.ListCallsRequest: // Its ids are from receipts.
		if j.hasRole(reader); !Sees(j.scope, r.GetProvider()) {
			j.denyRight(fmt.Sprintf("read at %.256q", r.GetProvider()))
		}

	// Their handlers also check which namespaces the operator has.
	case *v1.ListKeysRequest, *v1.ListAuditRequest:
		j.everywhere(operator, audit)
	case *v1.ReadCatalogRequest, *v1.ReadTasksRequest, *v1.ReadLogRequest, *v1.ReadEventsRequest, *v1.ReportLossRequest, *v1.EndorseSignerRequest:
		j.everywhere(operator, backup)
	case *v1.CreateKeyRequest, *v1.NarrowKeyRequest, *v1.RevokeKeyRequest, *v1.ConfirmKeyRequest,
		*v1.InitRequest, *v1.VouchRequest, *v1.ReleaseHoldRequest, *v1.DrainRequest, *v1.RemoveRequest, *v1.SetLeadingSitesRequest,
		*v1.PreviewRetentionRequest, *v1.SetRetentionRequest, *v1.SetFeedRequest, *v1.SetIndexRequest,
		*v1.RestoreCatalogRequest, *v1.RestoreTasksRequest, *v1.CopyCatalogRequest, *v1.CopyTasksRequest, *v1.DepartRequest, *v1.TakeOverRequest:
		j.administers()
	default:
		j.lacksRule(request)
	}
}

// claim does not judge the effect that a claim would follow or be handed. See CheckBase and CheckHanding.
func (j *judge) claim(r *v1.ClaimRequest) {
	if j.hasRole(agent); j.scope == nil {
		return
	}
	j.at(agent, actionOf(r), r.GetProvider())
	if r.GetOutsideSale() != nil { // With that right it could as well have claimed and committed the sale.
		j.at(agent, claim, r.Provider)
		if j.scope.MustUseBudget { // No budget has counted that sale, so nothing would bound its refunds.
			j.deny("a key that may claim without a budget, for its outside_sale", "must name one in every claim")
		}
	}
	if r.GetCancelOnLoss() {
		j.at(agent, cancel, r.Provider)
	}
	if r.GetTerms().GetPurpose() < v1.Purpose_PURPOSE_CAPTURE { // A follow-up has its sale's budget.
		j.namesBudget(r.GetBudget() != "")
	}
}

func actionOf(r *v1.ClaimRequest) v1.Action {
	switch purpose := r.GetTerms().GetPurpose(); {
	case purpose == v1.Purpose_PURPOSE_CAPTURE, purpose == v1.Purpose_PURPOSE_RELEASE:
	case purpose == v1.Purpose_PURPOSE_REFUND, purpose == v1.Purpose_PURPOSE_ADD, r.GetFollows().GetHow() == v1.Succession_SUCCESSION_AMEND:
		return amend
	}
	return claim
}

func (j *judge) resolve(r *v1.ResolveRequest) {
	switch {
	case r.GetResolution() == v1.Resolution_RESOLUTION_CANCEL:
		j.onClaim(agent, cancel, r.Token)
	case r.GetProvisional() && r.Rebase == nil:
		// This only commits an effect that exists. Another step's would otherwise hold up all the task's claims.
		j.runsSteps()
	default:
		j.holdsClaim(r.GetToken())
	}
}

func (j *judge) turn(calls []*v1.TurnCall) {
	j.runsSteps()
	for _, call := range calls {
		if call.GetClaim() != nil {
			j.claim(call.Claim)
		}
		j.onClaim(agent, cancel, call.GetCancel())
		j.holdsClaim(call.GetKeep())
	}
}

func (j *judge) findings(all []*v1.Finding) {
	j.hasRole(agent)
	for _, f := range all {
		if f.GetManual() {
			j.onClaim(operator, settle, f.Token)
		} else {
			j.onClaim(agent, chores, f.GetToken())
		}
	}
}

func (j *judge) importEffect(r *v1.ImportRequest) {
	if r.GetObserved() && r.Follows == nil { // An agent could as well have claimed and committed it.
		j.claim(&v1.ClaimRequest{Provider: r.Provider, Budget: r.Budget, CancelOnLoss: r.CancelOnLoss, Terms: r.Terms})
		j.holdsClaim(r.Token)
		return
	}
	j.at(operator, settle, r.GetProvider())
	j.onClaim(operator, settle, r.GetToken())
	j.onClaim(operator, settle, r.GetFollows().GetToken())
	j.onClaim(operator, settle, r.GetTerms().GetOf())
}

func (j *judge) closeTask(r *v1.CloseTaskRequest) {
	if r.GetCancel() {
		j.cancelsTask("a close that cancels")
	}
	if r.GetShortenRetention() || r.GetRetentionMs() != 0 && r.RetentionMs < minAgentRetentionMs {
		j.hasRole(operator)
	}
	if r.GetReleaseAccounts() {
		j.everywhere(operator, setLimit)
	}
	j.everywhere(agent, closeTask)
}

func (j *judge) cancelsTask(how string) {
	j.what = how
	j.everywhere(operator, closeTask)
	j.everywhere(operator, cancel)
}
