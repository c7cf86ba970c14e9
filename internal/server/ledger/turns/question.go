package turns

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// A Question is a paused turn.
type Question struct {
	*wire.Question
	*wire.PausedState
}

// Tries returns the attempts that have run on the question's answer. What they did is no news to the next.
func (q *Question) Tries() (attempts []history.Offset) {
	for _, at := range q.Attempts {
		attempts = append(attempts, history.Offset(at))
	}
	return attempts
}

// AnswerTo is safe on nil. It is Done for a call that was approved, and UnderWay for one that still waits.
func (q *Question) AnswerTo(id string) v1.TurnCallEnd {
	if q == nil {
		return UnderWay
	}
	return CallNamed(q.Answered, id).GetEnd()
}

// TermsFor is safe on nil. The id is empty for the claims that no tool call makes.
func (q *Question) TermsFor(id string) (own []*wire.CallTerms) {
	if q == nil {
		return nil
	}
	for _, terms := range q.Calls {
		if terms.Id == id {
			own = append(own, terms)
		}
	}
	return own
}

// Awaits reports whether a call of the question has yet to be answered. It is safe on nil.
func (q *Question) Awaits(id string) bool {
	return id != "" && q.AnswerTo(id) == UnderWay && len(q.TermsFor(id)) > 0
}

// ViewFor returns the view on which a turn's calls were asked about. If they have several, that is the question's oldest.
func (q *Question) ViewFor(calls []*v1.TurnCall) (text string) {
	for _, asked := range calls {
		for _, terms := range q.TermsFor(asked.Id) {
			if terms.View == "" || text != "" && text != terms.View {
				return q.View
			}
			text = terms.View
		}
	}
	return cmp.Or(text, q.View)
}

// PassOn gives a question what it keeps of the one whose place it takes, which may be nil. Those are the calls that still
// wait, as they were first asked about, and the rejected ones.
func (q *Question) PassOn(next *wire.Question) {
	if q == nil {
		return
	}
	waiting := map[string]bool{}
	for _, terms := range next.Calls {
		if q.Awaits(terms.Id) {
			waiting[terms.Id], waiting[""] = true, true
		}
	}
	kept := slices.DeleteFunc(slices.Clone(q.Calls), func(then *wire.CallTerms) bool {
		return !waiting[then.Id] && q.AnswerTo(then.Id) != Rejected
	})
	added := slices.DeleteFunc(next.Calls, func(now *wire.CallTerms) bool {
		return slices.ContainsFunc(kept, func(then *wire.CallTerms) bool { return then.Id == now.Id && (now.Id != "" || SameAsk(then, now)) })
	})
	for _, terms := range added {
		terms.View = next.View
	}
	next.Calls = slices.Concat(kept, added)
}

// NewAnswers returns what some calls add to the answers so far: which were approved, and which rejected. A rejection is for good.
func (q *Question) NewAnswers(calls []*wire.CallProgress) (answers []*wire.CallProgress) {
	for _, c := range calls {
		answer := Done
		if c.End == Rejected {
			answer = Rejected
		}
		wasAsked := slices.ContainsFunc(q.Calls, func(terms *wire.CallTerms) bool { return terms.Id == c.Id })
		if was := q.AnswerTo(c.Id); wasAsked && was != answer && was != Rejected {
			answers = append(answers, &wire.CallProgress{Id: c.Id, End: answer})
		}
	}
	return answers
}
