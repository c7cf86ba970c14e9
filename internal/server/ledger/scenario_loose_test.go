package ledger_test

import (
	"cmp"
	"fmt"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// The scenarios' words for loose ends, unknowns and imports:
//
//	listed                 the open claims, with their loose ends. Each of those must have a reason and a remedy.
//	about ID               what is unknown, refunded or written off of a claim
//	lineage ID             the first claim of its lineage
//	stopped ID             why a claim is listed, and the remedy
//	deadline               the task's, and whether the store lists the task for upkeep
//	nothing-to-undo PROVIDER
//	set ... [requires=KIND/SPAN,... within= at= or-cancel no-deadline]
//	begin ... [requires=KIND/SPAN,...]
//	look ID                remembers the version of an open claim, for a finding that is as-seen
//	totals [kind=]         by budget and by kind, of all effects or of those that overlap a kind
//	refunded COMMAND       what a dry run shows
//	claim ... [zero alone]; cancel ... [alone]; finish ... [leave-unfounded]; mark ... [amount=]
//	finding ... [receipt-only covers-all covers-part as-seen]
//	import ... [subject= request= needs= on-loss replaces=ID amends=ID no-amount no-request observed pending]
func (s *script) addLooseFields(w words, request any) any {
	switch r := request.(type) {
	case *v1.BeginRequest:
		r.Requires = requires(w)
	case *v1.SetTaskRequest:
		if w.text("within") != "" || w.text("at") != "" || w.has("no-deadline") {
			r.Deadline = &v1.Deadline{Requires: requires(w), WithinMs: w.uint("within"), AtMs: integer(w.text("at"))}
			if w.has("or-cancel") {
				r.Deadline.Otherwise = v1.Overdue_OVERDUE_CANCEL
			}
		}
	case *v1.ClaimRequest:
		r.AmountIsZero, r.StandsAlone = w.has("zero"), w.has("alone")
	case *v1.ResolveRequest:
		r.StandsAlone = w.has("alone")
	case *v1.FinishRequest:
		r.LeaveUnfounded = w.has("leave-unfounded")
	case *v1.MarkRequest:
		r.Amount, r.Seq = w.amount(), cmp.Or(w.uint("seq"), 1)
	case *wire.Settlement:
		if w.has("as-seen") {
			r.Finding.Version = uint64(integer(s.views["version of "+w[1]]))
		}
		r.Finding.ReceiptOnly = w.has("receipt-only")
		if w.has("covers-all") || w.has("covers-part") {
			r.Finding.CoversAmendments = new(w.has("covers-all"))
		}
	case *v1.ImportRequest:
		asClaim := s.claimRequest(append(words{"claim", "none/0"}, w[1:]...))
		r.Intent, r.Request, r.Needs, r.CancelOnLoss, r.Follows = asClaim.Intent, asClaim.Request, asClaim.Needs, asClaim.CancelOnLoss, asClaim.Follows
		r.AmountUnknown, r.RequestUnknown, r.Observed = w.has("no-amount"), w.has("no-request"), w.has("observed")
		r.Pending = w.has("pending")
		if claimed := w.text("claimed"); claimed != "" {
			r.ClaimedAmount = new(integer(claimed))
		}
	}
	return request
}

// looseLine is empty for any other command.
func (s *script) looseLine(w words) string {
	switch w[0] {
	case "listed":
		return s.describeListed()
	case "nothing-to-undo":
		settings := &v1.SetProviderRequest{NothingToUndo: true, OrderedBy: "ops", Version: 1}
		settings.IfUnknown, settings.IfLeftOut = v1.IfUnknown(count(w.has("assume-done"))), v1.IfLeftOut(count(w.has("keep-left-out")))
		s.env.Settings = func(_, provider string) *v1.SetProviderRequest {
			return map[string]*v1.SetProviderRequest{w[1]: settings}[provider]
		}
		return w[1] + " has nothing to undo"
	case "deadline":
		s.flush()
		task := s.getTask()
		text := when(task.Deadline == nil, "no deadline") + when(task.Deadline != nil, "due in %d", task.Deadline.GetAtMs()-s.nowMs)
		for _, intent := range task.Overdue {
			text += ", lacks " + intent.Kind
		}
		return text + when(len(s.due()) > 0, ", upkeep is due") + when(s.Closed(), ", closed")
	case "lineage":
		return w[1] + " is of the lineage of " + s.ids[cmp.Or(s.Claim(s.token(w[1])).Lineage, s.token(w[1]))]
	case "stopped":
		why, remedy := ledger.ExplainLooseEnds(s.ActiveClaim(s.token(w[1])))
		return why + " " + remedy
	case "look":
		c := s.ActiveClaim(s.token(w[1]))
		s.views["version of "+w[1]] = fmt.Sprint(c.Version)
		return w[1] + " is seen as " + stateName(c.State)
	case "about":
		c := s.Claim(s.token(w[1]))
		return w[1] + " " + stateName(c.State) + fmt.Sprintf(" amount=%d", c.Amount) + when(c.AmountUnknown, " amount-unknown") + when(c.RequestUnknown, " request-unknown") +
			when(c.SearchOnly, " search-only") + when(c.WrittenOff, " written-off") + when(c.Refunded != 0, " refunded=%d", c.Refunded)
	case "refunded":
		return fmt.Sprint("refunded ", s.must(s.request(w[1:])).GetClaim().Refunded)
	case "totals":
		request := &v1.GetStandingRequest{Task: key.Name}
		if kind := w.text("kind"); kind != "" {
			request.Overlapping = &v1.Intent{Kind: kind}
		}
		standing := s.must(request).GetGetStanding()
		text := fmt.Sprint(standing.Totals)
		for _, total := range standing.TotalsByBudget {
			text += fmt.Sprintf(" %s/%s=%d", total.Kind, total.Budget, total.Amount) + when(total.Unknown > 0, "+%d unknown", total.Unknown)
		}
		return text
	}
	return ""
}

// describeListed also holds what a new leader would list to what GetTask does.
func (s *script) describeListed() string {
	open, text := s.getTask().Open, "listed:"
	for _, c := range open {
		text += " [" + s.ids[c.Token] + " " + stateName(c.State)
		for _, end := range c.LooseEnds {
			text += " " + strings.ToLower(strings.TrimPrefix(end.String(), "LOOSE_END_"))
		}
		text += "]"
		if why, remedy := ledger.ExplainLooseEnds(c); len(c.LooseEnds) > 0 && (c.Why != why || c.Remedy != remedy || why == "" || remedy == "") {
			s.tb.Errorf("%v lacks its reason or its remedy", c)
		}
	}
	replayed := 0
	for _, e := range s.replay() {
		if e.claim.Listed {
			replayed++
		}
	}
	if replayed != len(open) {
		s.tb.Errorf("a new leader would list %d claims, and GetTask has %d", replayed, len(open))
	}
	return text + when(len(open) == 0, " nothing")
}
