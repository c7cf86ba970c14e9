// Package turns has what a step remembers of its stored turns, and the rules that need only that: the order of a turn's
// calls, a person's answers, and what a yes covers. It sees the task through [Task]. docs/turns.md is the manual.
//
// Package ledger records the facts and words the answers. It also judges a turn's dry run, which uses every rule of claims.
package turns

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// A Task is all that the rules of turns ask of the task, about one step.
type Task interface {
	// TurnFact reads the fact at an offset.
	TurnFact(at uint64) *wire.TurnFact
	// EndOfClaim says how a call has ended, as its claim shows it.
	EndOfClaim(call *wire.CallProgress) v1.TurnCallEnd
	// WasMade reports whether a call that got a yes has been committed since its question. Until then, a retry of that yes could still make it.
	WasMade(approved *wire.CallTerms, asked history.Offset) bool
	// WasTried reports whether one of the step's latest grants had these terms, and came to nothing.
	WasTried(terms *wire.CallTerms, r *v1.ClaimRequest) bool
}

// A Judge judges the turns of one step, and records nothing.
type Judge[T Task] struct {
	Book  *Book          // May be nil.
	Since history.Offset // The step's first attempt, or the one that reopened it. Earlier questions are forgotten.
	Task  T              // Held by value, since an interface would cost an allocation.
}

// QuestionAt returns nil if the step has no paused turn there.
func (u Judge[T]) QuestionAt(at history.Offset) *Question {
	if at < u.Since || u.Book.pausedAt(at) == nil {
		return nil
	}
	q := &Question{Question: u.Task.TurnFact(uint64(at)).GetPaused(), PausedState: u.Book.pausedAt(at)}
	q.Calls = append(q.Calls, q.AlsoAsked...)
	return q
}

// Resumed is the paused turn that the live attempt carries on, or nil.
func (u Judge[T]) Resumed() *Question {
	return u.QuestionAt(history.Offset(u.Book.State().GetResumed().GetTurn()))
}

// Unmade returns the calls that the live attempt answers for although it may never have heard of them: those that a person
// rejected, and those of its paused turn that have not come back. So no summary of a conversation can lose a rejection.
func (u Judge[T]) Unmade() []*wire.CallTerms {
	calls := slices.Clone(u.Book.State().GetRejected())
	if q := u.Resumed(); q != nil {
		calls = append(calls, q.Undone...)
		for _, terms := range q.Calls {
			if terms.Id != "" && terms.Unmade != nil && q.AnswerTo(terms.Id) != Done {
				calls = append(calls, terms)
			}
		}
	}
	return calls
}

// CopiesToReject returns the facts that make a no hold for the same call in the step's other open questions. A job that is delivered twice asks twice.
func (u Judge[T]) CopiesToReject(q *Question, answers []*wire.CallProgress) (facts []*wire.TurnFact) {
	rejected := map[uint64][]*wire.CallTerms{}
	for _, terms := range q.Calls {
		if terms.Wording != 0 && CallNamed(answers, terms.Id).GetEnd() == Rejected {
			rejected[terms.Wording] = append(rejected[terms.Wording], terms)
		}
	}
	for i := 0; len(rejected) > 0 && i < len(u.Book.Paused); i++ {
		other := u.QuestionAt(history.Offset(u.Book.Paused[i].At))
		if other == nil || other.At == q.At {
			continue
		}
		var copies []*wire.CallProgress
		for _, terms := range other.Calls {
			isCopy := slices.ContainsFunc(rejected[terms.Wording], func(no *wire.CallTerms) bool { return SameTerms(no, terms) })
			if answer := other.AnswerTo(terms.Id); isCopy && (answer == UnderWay || answer == Done && !u.Task.WasMade(terms, history.Offset(other.At))) {
				copies = append(copies, &wire.CallProgress{Id: terms.Id, End: Rejected})
			}
		}
		if len(copies) > 0 {
			facts = append(facts, CallsMoved(other.At, copies...))
		}
	}
	return facts
}
