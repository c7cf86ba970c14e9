package ledger_test

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// A failure is the call at which an attempt ends, and how. The zero one never comes.
type failure struct {
	at  int
	how ending
}

type ending string

const (
	dies          ending = "dies"   // Before the call, or before the Finish.
	raises        ending = "raises" // The same, but it releases its step.
	diesMakingWay ending = "dies once its replacement has cancelled the old effect"
	diesUnsent    ending = "dies before its provider hears of the call"
	diesUnheard   ending = "dies before the ledger hears that the provider has acted"
	diesHalfHeard ending = "dies once the ledger has heard of one item"

	givesUp  ending = "gives up" // It has met a refusal that no program catches.
	finishes ending = "finishes"
)

// An answer is what a call has told its caller.
type answer struct {
	word   string // "got", "kept", "declined", "cancelled", or a refusal's reason.
	what   string
	amount int64
}

var nothingToCancel = answer{word: "has nothing to cancel"}

func (a answer) String() string {
	return a.word + when(a.what != "", " %s", a.what) + when(a.amount != 0, " %d", a.amount)
}

// A worker runs one attempt as an SDK would. Its program catches declines and the refusals DIFFERS, CONFLICT, UNMET and OVER_BUDGET, and goes on.
type worker struct {
	*world
	ref     *v1.Attempt
	failure failure
	at      int // The call under way.

	// With strict it catches DRIFT too, and tells its Finish how each call has ended. Otherwise it allows calls to stay undone.
	strict   bool
	outcomes []*v1.CallOutcome
	heeds    bool // Told as STALE of another's change, it asks again with that view.
	seen     string
	between  func(*worker) // It runs before each call and the Finish, and may be nil.
	halfway  func(*worker) // The same, once a replacement has cancelled the old effect.

	ended        ending
	ways         []failure // Those in which it could have failed.
	told         []answer
	refusals     []*v1.Error
	believes     map[moveSlot]string // The token of its last answer.
	lastGot      map[moveSlot]string // The same, but never forgotten.
	added        map[moveSlot]bool   // It was told that the sale has had an addition.
	lostAddition bool
	unsent       *move     // The call that it died before sending,
	unsentClaim  *v1.Claim // and its grant.
}

func (w *world) attempt(step string, program []*move, f failure) *worker {
	return (&worker{world: w, failure: f}).run(step, program)
}

func (a *worker) finished() bool { return a.ended == finishes }

func (a *worker) run(step string, program []*move) *worker {
	a.believes, a.lastGot, a.added = map[moveSlot]string{}, map[moveSlot]string{}, map[moveSlot]bool{}
	if a.begin(step); a.ended != "" {
		return a
	}
	for a.at = 0; a.ended == ""; a.at++ {
		if a.between != nil {
			a.between(a)
		}
		switch {
		case a.ended != "", a.at > 0 && (a.failsHere(dies) || a.failsHere(raises)):
		case a.at < len(program):
			a.perform(program[a.at])
		default:
			a.finish()
		}
	}
	a.end()
	return a
}

func (a *worker) begin(step string) {
	result := a.ask(&v1.BeginRequest{Task: key.Name, Step: step, AttemptId: strconv.FormatUint(a.nextSeq(), 10), Takeover: true})
	if a.ref = result.GetBegin().GetAttempt(); a.ref == nil {
		a.ended = givesUp
		a.note("Begin is " + verdict(result))
		return
	}
	for _, c := range result.GetBegin().Inherited {
		if in(c, "FOUND") {
			a.ask(&v1.ResolveRequest{Attempt: a.ref, Token: c.Token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Provisional: true})
		}
	}
}

func (a *worker) failsHere(how ending) bool {
	here := failure{a.at, how}
	if a.ways = append(a.ways, here); a.failure == here {
		a.ended = how
	}
	return a.ended != ""
}

func (a *worker) finish() {
	a.ended = finishes
	if result := a.ask(&v1.FinishRequest{Attempt: a.ref, LeaveUnfounded: true, Calls: a.outcomes}); result.GetError() != nil {
		a.ended, a.refusals = givesUp, append(a.refusals, result.GetError())
		a.note("Finish is " + verdict(result))
	}
}

func (a *worker) end() {
	switch a.note(a.ended); a.ended {
	case finishes:
		a.done[a.ref.Step] = true
		return
	case raises, givesUp:
		a.ask(&v1.ReleaseRequest{Attempt: a.ref})
	default:
		a.expire(a.ref)
		a.countIfAssumed(a.ref.Step, a.unsent, a.unsentClaim)
	}
	if *everyReopen {
		a.reopen()
	}
}

func (a *worker) perform(m *move) {
	var told []answer
	if m.cancels {
		told = []answer{a.cancel(m)}
	} else {
		told = a.call(m)
	}
	if a.log = append(a.log, logLine{m, told}); a.ended != "" {
		return
	}
	if a.told = append(a.told, told...); m.orElse != nil && told[0].word != "got" {
		a.perform(m.orElse)
	}
}

func (a *worker) cancel(m *move) answer {
	token := a.believes[m.slot()]
	if m.cleansUp {
		token = a.lastGot[m.slot()]
	} else if m.names != nil {
		token = a.tokenFor(m)
	}
	if token == "" {
		return nothingToCancel
	}
	r := &v1.ResolveRequest{Attempt: a.ref, Token: token, Resolution: v1.Resolution_RESOLUTION_CANCEL, Seq: a.nextSeq(), Rollback: m.rollback}
	result := a.ask(r)
	if _, sale, names := strings.Cut(result.GetError().GetMessage(), "to cancel all of it, name "); names && !m.rollback {
		r.Token, _, _ = strings.Cut(sale, " ") // The program means the whole sale.
		result = a.ask(r)
	}
	if result.GetError().GetRefusal().GetMayPass() {
		result = a.ask(r)
	}
	if result.GetError() != nil {
		return a.refused(m, result)
	}
	a.forget(m)
	return answer{word: "cancelled"}
}

func (a *worker) keep(m *move, token string) answer {
	result := a.ask(&v1.ResolveRequest{Attempt: a.ref, Token: token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Seq: a.nextSeq()})
	if result.GetError() != nil {
		return a.refused(m, result)
	}
	return answer{word: "kept", what: a.made[token].what}
}

// call makes a call or a batch, and returns what it was told of each item.
func (a *worker) call(m *move) (told []answer) {
	items := m.calls()
	requests := make([]*v1.ClaimRequest, len(items))
	for i, item := range items {
		a.setBudget(item)
		requests[i] = a.requestFor(item)
	}
	result := a.claim(m, requests)
	if a.noteOutsideSale(m); a.ended != "" {
		return nil
	}
	if m.orKeeps && verdict(result) == "DIFFERS" {
		return []answer{a.keep(m, result.GetError().Refusal.Claims[0].Token)}
	}
	if result.GetError() != nil {
		for _, item := range items {
			told = append(told, a.refused(item, result))
		}
		return told
	}
	answers := result.GetClaimAll().GetClaims()
	if m.members == nil {
		answers = []*v1.ClaimResponse{result.GetClaim()}
	}
	if slices.ContainsFunc(answers, (*v1.ClaimResponse).GetGranted) {
		if a.send(items, answers); a.ended != "" {
			return nil
		}
	}
	for i, item := range items {
		told = append(told, a.conclude(item, requests[i], answers[i]))
	}
	return told
}

// send has the provider act on the items that are granted, and tells the ledger.
func (a *worker) send(items []*move, answers []*v1.ClaimResponse) {
	for i, got := range answers {
		if got.Granted && items[i].plain { // Only a call that has started is assumed.
			a.ask(&v1.MarkRequest{Attempt: a.ref, Token: got.Claim.Token, Read: true})
		}
	}
	if a.failsHere(diesUnsent) {
		a.unsent, a.unsentClaim = items[0], answers[0].Claim
		return
	}
	var reports []any
	acted := false
	for i, got := range answers {
		switch {
		case !got.Granted:
		case a.declines(items[i]):
			reports = append(reports, &v1.FailRequest{Attempt: a.ref, Token: got.Claim.Token, Declined: true})
		default:
			a.carryOut(a.ref.Step, items[i], got.Claim)
			reports, acted = append(reports, &v1.CommitRequest{Attempt: a.ref, Token: got.Claim.Token}), true
		}
	}
	for i, report := range reports {
		if i == 0 && acted && a.failsHere(diesUnheard) || i == 1 && a.failsHere(diesHalfHeard) {
			return
		}
		a.ask(report)
	}
}

func (a *worker) conclude(m *move, r *v1.ClaimRequest, got *v1.ClaimResponse) answer {
	c := got.Claim
	switch {
	case got.Declined || got.Granted && a.declines(m):
		a.forgetCancelled(got.Cancelled)
		a.failed(m)
		return answer{word: "declined"}
	case !got.Granted && !got.Differs && string(c.Request) != string(r.Request) && m.purpose != v1.Purpose_PURPOSE_RELEASE:
		a.lie = cmp.Or(a.lie, "a call is handed another's effect")
	}
	if base := a.made[r.Follows.GetToken()]; base != nil && base.slot() != m.slot() && !got.Differs {
		a.forget(base.move)
	}
	if a.believe(m, got); got.Differs {
		a.failed(m, c)
		a.record(&v1.CallOutcome{End: v1.CallEnd_CALL_END_KEPT, Token: c.Token})
		return answer{word: "kept", what: a.made[c.Token].what}
	}
	a.record(&v1.CallOutcome{End: v1.CallEnd_CALL_END_OBTAINED, Token: c.Token, Intent: r.Intent, Granted: got.Granted})
	return answer{word: "got", amount: c.Part.GetAmount()}
}

func (m *move) intent() *v1.Intent { return &v1.Intent{Kind: m.kind, Subject: m.subject, Span: m.span} }

func (a *worker) requestFor(m *move) *v1.ClaimRequest {
	r := &v1.ClaimRequest{
		Attempt: a.ref, ClaimId: strconv.FormatUint(a.nextSeq(), 10), Intent: m.intent(), Provider: "p", Request: []byte(m.what), Amount: m.amount,
		IfDiffers: m.ifDiffers, CancelOnLoss: m.onLoss, InLoop: m.inLoop, Rollback: m.rollback, RaisesSeq: true, Seen: a.seen, WorkerTimeMs: a.nowMs, StandsAlone: a.standsAlone,
		Strict: m.orKeeps,
	}
	if m.purpose != v1.Purpose_PURPOSE_UNSPECIFIED {
		r.Terms = &v1.Terms{Purpose: m.purpose, Currency: "usd"}
	}
	if m.purpose == v1.Purpose_PURPOSE_ADD || m.purpose == v1.Purpose_PURPOSE_REFUND || m.purpose == v1.Purpose_PURPOSE_CAPTURE && m.paysFor != nil {
		r.Terms.Key = m.what
	}
	if m.plain {
		r.Provider = plainProvider
	}
	if m.after != nil {
		r.After = []*v1.Need{m.after.CloneVT()}
	}
	if m.outside {
		r.OutsideSale = &v1.OutsideSale{Receipt: []byte("outside"), Amount: paidOutside}
	}
	if m.paysFor != nil {
		r.Needs = []*v1.Need{m.paysFor.CloneVT()}
	} else if m.priced {
		r.Needs = []*v1.Need{{Intent: &v1.Intent{Kind: "room"}}}
	}
	if r.Budget, r.Exclusive = when(m.budget, "trip"), m.exclusive; m.card {
		r.Accounts = []string{"card"}
	}
	if token := a.tokenFor(m); !m.opensSale() {
		r.Terms.Of = token
	} else if token != "" {
		r.Follows = &v1.Follows{Token: token, How: m.how}
	}
	if m.reworded {
		r.Request = strconv.AppendUint(r.Request, a.ref.Epoch, 10)
	}
	return r
}

// tokenFor is empty if a call names no effect, or finds none to name.
func (a *worker) tokenFor(m *move) string {
	switch {
	case m.names == nil:
		return ""
	case !m.looksUp:
		return cmp.Or(a.lastGot[*m.names], a.given[*m.names])
	}
	for _, sale := range a.sales {
		if sale.stands && sale.slot() == *m.names {
			return sale.token
		}
	}
	delete(a.believes, *m.names) // It has seen that nothing stands.
	return ""
}

// claim prices a call, and asks again for as long as an SDK would.
func (a *worker) claim(m *move, requests []*v1.ClaimRequest) (result *v1.Result) {
	r := requests[0]
	send := func() *v1.Result {
		for _, r := range requests {
			if r.Seq, r.Seen = a.nextSeq(), a.seen; r.Follows != nil {
				r.Follows.Seq = r.Seq
			}
		}
		if m.members != nil {
			return a.ask((&v1.ClaimAllRequest{Claims: requests, ReadsDeclined: true}).CloneVT())
		}
		return a.ask(r.CloneVT())
	}
	for range 3 {
		if m.priced {
			if result = a.price(r); result.GetError() != nil {
				return result
			}
		}
		if result = send(); verdict(result) == "UNRESOLVED" {
			if a.failsHere(diesMakingWay) {
				return nil
			} else if a.halfway != nil {
				a.halfway(a)
			}
			result = send()
		}
		refusal := result.GetError().GetRefusal()
		if a.heeds && refusal.GetView() != "" {
			a.seen, r.Seen = refusal.View, refusal.View
		} else if verdict(result) != "STALE" || !refusal.MayPass {
			break
		}
	}
	return result
}

func (a *worker) price(r *v1.ClaimRequest) *v1.Result {
	r.Amount, r.PricedOn = 0, nil
	look := r.CloneVT()
	look.ClaimId, look.Seq, look.Request, look.Dry = "pricing", a.nextSeq(), nil, &v1.DryRun{NeedsOnly: true}
	result := a.ask(look)
	for _, need := range result.GetClaim().GetNeeds() {
		r.Amount, r.PricedOn = r.Amount+need.Amount, append(r.PricedOn, &v1.Priced{Token: need.Token, Amount: need.Amount})
	}
	return result
}

func (a *worker) refused(m *move, result *v1.Result) answer {
	refusal, reason := result.GetError().GetRefusal(), verdict(result)
	a.refusals = append(a.refusals, result.GetError())
	a.forgetCancelled(refusal.GetCancelled())
	a.failed(m, refusal.GetClaims()...)
	switch {
	case refusal.GetDeclined():
		return answer{word: "declined"}
	case refusal == nil:
		reason, a.ended = result.GetError().Message, givesUp
	case !slices.Contains([]string{"DIFFERS", "CONFLICT", "UNMET", "OVER_BUDGET"}, reason) && (reason != "DRIFT" || !a.strict):
		a.ended = givesUp
	}
	return answer{word: reason}
}

// failed leaves out a first choice, which its program allows to stay undone.
func (a *worker) failed(m *move, inTheWay ...*v1.Claim) {
	if !a.strict || m.orElse != nil {
		return
	}
	failed := &v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: m.intent()}
	for _, c := range inTheWay {
		failed.InTheWay = append(failed.InTheWay, c.Token)
	}
	a.outcomes = append(a.outcomes, failed)
}

// record is for a success, which counts from the first failure on.
func (a *worker) record(success *v1.CallOutcome) {
	if len(a.outcomes) > 0 {
		a.outcomes = append(a.outcomes, success)
	}
}

func (a *worker) forget(m *move) {
	delete(a.believes, m.slot())
	delete(a.added, m.slot())
}

// forgetCancelled takes the effect that was cancelled to make room for a call, or nil.
func (a *worker) forgetCancelled(c *v1.Claim) {
	if c != nil {
		a.forget(a.made[c.Token].move)
	}
}

func (a *worker) believe(m *move, got *v1.ClaimResponse) {
	slot := m.slot()
	before, now := a.made[a.believes[slot]], a.made[got.Claim.Token]
	switch {
	case m.purpose == v1.Purpose_PURPOSE_REFUND: // It stays true whatever becomes of its sale.
		return
	case m.purpose == v1.Purpose_PURPOSE_RELEASE:
		a.forget(m)
		return
	case m.purpose == v1.Purpose_PURPOSE_ADD:
		a.added[slot] = true
	case before == now:
	case before != nil && m.kind == "room" && before.what == m.what && before.amount == m.amount && a.added[slot] && !got.Differs && m.names == nil:
		a.lostAddition = true // It asked again for the room that it had been told of, with a night.
	default:
		delete(a.added, slot)
	}
	a.believes[slot], a.lastGot[slot] = got.Claim.Token, got.Claim.Token
}
