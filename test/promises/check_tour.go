package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// A tourRecord is what a tour's events have shown so far.
type tourRecord struct {
	acted        map[string]claim // By token.
	standing     map[string]claim // At the vendor.
	final        map[string]bool
	unwanted     map[string]bool // Somebody has asked to cancel or replace it.
	commitLanded map[string]bool
	onLoss       map[string]bool // By request.
	addsToCharge map[string]bool // By request.
	// When a cancel of it was first sent, and when an answer first showed it committed.
	cancelSent, seenCommitted map[string]time.Duration
	// bases has the tokens that a claim was granted on, and those of each rebase that was sent.
	bases map[string][][]string
	last  map[string]reply // By method.
}

// checkTour takes a tour's events in the order in which they were sent.
func checkTour(events []event) []error {
	r := &tourRecord{
		acted: map[string]claim{}, standing: map[string]claim{}, final: map[string]bool{}, unwanted: map[string]bool{},
		cancelSent: map[string]time.Duration{}, seenCommitted: map[string]time.Duration{},
		commitLanded: map[string]bool{}, onLoss: map[string]bool{}, addsToCharge: map[string]bool{},
		bases: map[string][][]string{}, last: map[string]reply{},
	}
	errs := []error{checkReports(events), checkGroups(events), checkDone(events), checkRefusals(events)}
	for _, e := range events {
		err := r.follow(e)
		if err != nil {
			return append(errs, err)
		}
	}
	return append(errs, r.checkStanding(), r.checkBases(), r.checkLosses(events))
}

func (r *tourRecord) follow(e event) error {
	c, req := e.Reply.Claim, e.Request
	if e.Outcome == ok {
		r.last[e.Method] = e.Reply
		r.commitLanded[req.Token] = r.commitLanded[req.Token] || e.Method == "Commit"
	}
	for _, shown := range e.Reply.everyClaim() {
		if shown.CommitSeq != 0 {
			noteEarliest(r.seenCommitted, shown.Token, e.Answered)
		}
	}
	switch e.Method {
	case taskNeverEnded:
		return errors.New("never ended: claims were still open when the time ran out")
	case "Claim":
		r.onLoss[string(req.Request)] = req.CancelOnLoss
		r.addsToCharge[string(req.Request)] = req.Terms.Purpose == addition && req.Intent.Kind == "payment"
		if req.Follows.How == replace {
			r.unwanted[req.Follows.Token] = true
		}
		if e.Reply.Granted {
			r.addBases(c.Token, req.Needs, e.Reply.Needs)
		}
	case "Resolve":
		if req.Resolution == cancel {
			r.unwanted[req.Token] = true
			noteEarliest(r.cancelSent, req.Token, e.Sent)
		}
		if len(req.Rebase.Needs) > 0 {
			r.addBases(req.Token, req.Rebase.Needs, nil)
		}
	case providerActed:
		return r.checkDeal(c)
	case providerConfirmed:
		r.final[c.Token] = true
	case providerEnded:
		delete(r.standing, c.Token)
	case providerUndid:
		return r.checkCancel(c)
	}
	return nil
}

func noteEarliest(times map[string]time.Duration, token string, at time.Duration) {
	if earlier, known := times[token]; !known || at < earlier {
		times[token] = at
	}
}

func (r *tourRecord) addBases(token string, asked []need, granted []claim) {
	var bases []string
	for _, n := range asked {
		bases = append(bases, n.Token)
	}
	for _, c := range granted {
		bases = append(bases, c.Token)
	}
	r.bases[token] = append(r.bases[token], bases)
}

func (r *tourRecord) checkDeal(c claim) error {
	if c.Follows.How == amend {
		delete(r.standing, c.Follows.Token)
	}
	for _, other := range r.standing {
		swapped := c.Follows.How == swap && c.Follows.Token == other.Token
		if overlap(c.Intent, other.Intent) && !swapped {
			return fmt.Errorf("double booking: %s and %s both stand", other.Token, c.Token)
		}
	}
	for _, base := range slices.Concat(r.bases[c.Token]...) {
		if !r.final[base] && c.Follows.How != amend {
			return fmt.Errorf("unfounded: %s was granted on %s, which was not final", c.Token, base)
		}
	}
	r.acted[c.Token], r.standing[c.Token], r.final[c.Token] = c, c, !c.Pending
	return nil
}

// chain returns a claim and those that it amends, the original last.
func (r *tourRecord) chain(token string) []claim {
	c := r.acted[token]
	if c.Follows.How != amend {
		return []claim{c}
	}
	return append([]claim{c}, r.chain(c.Follows.Token)...)
}

// askedByEarlierPart reports whether a cancel of an earlier part reaches the last. It goes through a charge's additions and
// refunds, and through the one amendment that it adopts: one whose Commit never landed, and that nobody had seen committed when the cancel was sent.
func (r *tourRecord) askedByEarlierPart(chain []claim) bool {
	for i, base := range chain[1:] {
		part := chain[i]
		settles := r.addsToCharge[string(part.Request)] || len(slices.Concat(r.bases[chain[len(chain)-1].Token]...)) > 0 && part.Amount <= base.Amount
		askedAt, asked := r.cancelSent[base.Token]
		seenAt, seen := r.seenCommitted[part.Token]
		if adopted := i == 0 && !r.commitLanded[part.Token] && (!seen || seenAt >= askedAt); !settles && !adopted {
			return false
		}
		if asked {
			return true
		}
	}
	return false
}

// checkCancel demands that a cancellation names the whole chain, and that somebody wanted it.
func (r *tourRecord) checkCancel(c claim) error {
	chain := r.chain(c.Token)
	if _, stands := r.standing[c.Token]; !stands || len(c.Amended) != len(chain)-1 {
		return fmt.Errorf("half a cancellation: %s is cancelled without all of its amendments", c.Token)
	}
	delete(r.standing, c.Token)
	onLoss := r.onLoss[string(chain[len(chain)-1].Request)] && c.Unfounded
	if !r.unwanted[c.Token] && !onLoss && !r.swapped(c.Token) && !r.askedByEarlierPart(chain) {
		return fmt.Errorf("no room: %s is cancelled unasked, and no swap for it is final", c.Token)
	}
	return nil
}

func (r *tourRecord) swapped(token string) bool {
	for _, next := range r.acted {
		if next.Follows.How == swap && next.Follows.Token == token && r.final[next.Token] {
			return true
		}
	}
	return false
}

// checkStanding compares the last reads with the vendor's books.
func (r *tourRecord) checkStanding() error {
	want, got, totals := map[string]int{}, map[string]int{}, map[string]string{}
	sums, spent := map[string]int{}, 0
	for token, c := range r.standing {
		want[token] = c.Amount
		sums[c.Intent.Kind] += c.Amount
		totals[c.Intent.Kind] = strconv.Itoa(sums[c.Intent.Kind])
		spent += c.Amount
	}
	standing, budgets := r.last["GetStanding"], r.last["GetTask"].Budgets
	for _, e := range standing.Effects {
		got[e.Claim.Token] = e.Claim.Amount
	}
	if !maps.Equal(want, got) || !maps.Equal(totals, standing.Totals) || len(budgets) != 1 || budgets[0].Spent != spent || budgets[0].Reserved != 0 {
		return fmt.Errorf("wrong money: the vendor has %v; the ledger has %v, the totals %v and the budgets %v", want, got, standing.Totals, budgets)
	}
	return nil
}

// holds reports whether an effect stands as it was made, or as amended to the same amount.
func (r *tourRecord) holds(token string) bool {
	for heir, c := range r.standing {
		inChain := slices.ContainsFunc(r.chain(heir), func(part claim) bool { return part.Token == token })
		if inChain && c.Amount == r.acted[token].Amount {
			return true
		}
	}
	return false
}

// checkBases demands that a charge which stands has all its bases, or is listed.
func (r *tourRecord) checkBases() error {
	allHold := func(bases []string) bool {
		return !slices.ContainsFunc(bases, func(base string) bool { return !r.holds(base) })
	}
	for token := range r.standing {
		listed := slices.ContainsFunc(r.last["GetTask"].Open, func(c claim) bool { return c.Token == token })
		if bases := r.bases[token]; bases != nil && !listed && !slices.ContainsFunc(bases, allHold) {
			return fmt.Errorf("unfounded: %s stands and is not listed, though it has lost one of %v", token, bases)
		}
	}
	return nil
}

// checkReports demands that a report is accepted, and shows in its answer and in all later ones.
func checkReports(events []event) error {
	type report struct{ token, outcome string }
	accepted := map[report]time.Duration{}
	for _, e := range events {
		if e.Method == "Report" && e.Outcome != ok && e.Outcome != unknown {
			return fmt.Errorf("dropped report: that for %s is answered %s: %s", e.Request.Token, e.Outcome, e.Message)
		}
		own := report{e.Request.Token, e.Request.Outcome}
		if _, known := accepted[own]; e.Method == "Report" && e.Outcome == ok && !known {
			accepted[own] = e.Answered
		}
		due := func(r report) bool { return r == own || accepted[r] != 0 && accepted[r] < e.Sent }
		for _, c := range e.Reply.everyClaim() {
			unconfirmed := c.Pending || c.State == inDoubt || c.State == void
			dropped := due(report{c.Token, reportConfirmed}) && unconfirmed || due(report{c.Token, reportEnded}) && c.State != compensated
			if dropped && isCurrent(e) {
				return fmt.Errorf("dropped report: %s is %s at %v", c.Token, c.State, e.Answered)
			}
		}
	}
	return nil
}

// checkGroups relies on every claim being shown at some time, and on nobody else wanting a group's
// first and last members.
func checkGroups(events []event) error {
	shown := map[string]bool{}
	for _, e := range events {
		for _, c := range e.Reply.everyClaim() {
			shown[string(c.Request)] = true
		}
	}
	for _, e := range events {
		if group := e.Request.Claims; len(group) > 0 && shown[string(group[0].Request)] != shown[string(group[len(group)-1].Request)] {
			return fmt.Errorf("half a group: only a part of the one sent at %v was granted", e.Sent)
		}
	}
	return nil
}

// tallyTour counts what a tour's event shows to have happened.
func tallyTour(e event, counts map[string]int) {
	counts["tour: "+e.Method+" "+e.Outcome]++
	if c := e.Reply.Claim; e.Method == providerActed && c.Follows.How != "" {
		counts["tour: "+c.Follows.How]++
	}
	if len(e.Request.Needs) > 0 && e.Reply.Granted {
		counts["tour: a charge granted on its base"]++
	}
}
