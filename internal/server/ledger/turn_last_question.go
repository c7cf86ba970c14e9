package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/turns"
	"intentledger/internal/server/wire"
)

// A payment waits for its yes, or has got it in a run that has died. A fresh run that finished over it would leave
// that yes nothing to do, and so would a run with an older yes.

// stillAsked returns the calls of the step's last question that hold up a run which does not carry it on.
// A run whose approval's id is lost may be the answer.
func (u stepTurns) stillAsked() []*wire.CallTerms {
	paused, resumed := u.step.turns.State().GetPaused(), u.step.turns.State().GetResumed()
	isOld := u.env.Level < wire.StatedLevel
	if len(paused) == 0 || resumed != nil && (resumed.Turn == 0 || isOld) {
		return nil
	}
	q := u.questionAt(offset(paused[len(paused)-1].At))
	if q == nil || q.At == resumed.GetTurn() || q.TakenUp && isOld {
		return nil
	}
	turn := u.turnCutShort(q)
	return slices.DeleteFunc(slices.Clone(q.Calls), func(terms *wire.CallTerms) bool {
		answer := q.AnswerTo(terms.Id)
		waits := answer == turns.UnderWay || answer == turns.Done && turn != nil && !u.metDecline(terms, q, turn)
		return terms.Wording == 0 || terms.Unmade == nil || !waits || u.choseOtherwise(terms, q)
	})
}

// turnCutShort returns the last turn on a question's answer, if it passed and its attempt has ended. Otherwise it is nil,
// since the model has been told of a refusal.
func (u stepTurns) turnCutShort(q *turns.Question) (last *wire.OpenedTurn) {
	if len(q.Answered) == 0 || u.env.Level < wire.StatedLevel {
		return nil
	}
	left := MaxBookedCalls
	for at := range u.factsBeyond(offset(q.At), false) {
		if left--; left < 0 {
			break
		}
		var f fact
		if u.read(at, &f); f.kind != factTurn {
			continue
		}
		if turn := u.TurnFact(uint64(at)).GetOpened(); turn.GetQuestion() == q.At {
			if last = turn; turn.Refused || at > u.step.began {
				last = nil
			}
		}
	}
	return last
}

// metDecline reports whether a provider has declined an approved call, or one that its turn was to make first.
func (u stepTurns) metDecline(approved *wire.CallTerms, q *turns.Question, turn *wire.OpenedTurn) bool {
	waveOf := func(terms *wire.CallTerms) uint32 { return turns.CallNamed(turn.Calls, terms.Id).GetWave() }
	return u.claimedSince(offset(q.At), func(c *claim) bool {
		return c.failure == declined && slices.ContainsFunc(q.Calls, func(other *wire.CallTerms) bool {
			return c.isFor(other) && (other == approved || waveOf(other) < waveOf(approved))
		})
	})
}

// choseOtherwise reports whether the step has, since a question, made a waiting call or an effect that could take its place.
// A train can take a flight's, but a mail only another mail's. A follow-up gives way only to an effect of its own kind.
func (u stepTurns) choseOtherwise(waiting *wire.CallTerms, q *turns.Question) bool {
	intent, followsUp := waiting.Unmade.Intent, requests.IsFollowUp(waiting.Money.GetPurpose())
	isSlight := intent != nil && intent.Span == nil && waiting.Amount != nil && *waiting.Amount == 0
	return u.claimedSince(offset(q.At), func(c *claim) bool {
		hasWeight := c.amount != 0 || c.spanned || c.purpose() != unstated
		couldTakePlace := c.state != void && (c.heldSlot().kind == intent.GetKind() || !followsUp && (hasWeight || isSlight))
		return couldTakePlace && (u.env.Level < wire.StatedLevel || c.isFor(waiting) || !u.wasAskedAbout(c))
	})
}

// questionsSearched bounds what a Finish reads for each of its step's latest claims.
const questionsSearched = 8

// wasAskedAbout reports whether a claim is for a call of one of the step's latest questions, and so was to be made as well.
func (u stepTurns) wasAskedAbout(c *claim) bool {
	paused := u.step.turns.State().GetPaused()
	return slices.ContainsFunc(paused[max(0, len(paused)-questionsSearched):], func(p *wire.PausedState) bool {
		q := u.questionAt(offset(p.At))
		return q != nil && slices.ContainsFunc(q.Calls, c.isFor)
	})
}

// skippedByFinish returns a call that a guard asked about, if the step finished without it before the yes came. A guard's
// question holds no run up, since a run that follows a no looks just the same. So it is the yes that must not be told "done".
func (t rulebook) skippedByFinish(s *step, approval string) *wire.CallTerms {
	asked := t.turnAt(approval)
	if asked <= s.order() || asked > s.result {
		return nil
	}
	u, waiting := t.turnsOf(s), []*wire.CallTerms(nil)
	for at := range t.factsBeyond(s.order(), false) {
		var f fact
		if at > s.result {
			break
		}
		switch t.read(at, &f); {
		case at < asked || f.kind != factTurn && f.kind != factGranted || t.stepNameOf(f.attempt) != s.name:
		case f.kind == factGranted:
			waiting = slices.DeleteFunc(waiting, func(terms *wire.CallTerms) bool { return terms.Unmade.GetIntent() != nil && t.claimAt(at).isFor(terms) })
		case at == asked:
			waiting = u.TurnFact(uint64(at)).GetPaused().GetCalls()
		case u.TurnFact(uint64(at)).GetResumed() != nil:
			return nil
		}
	}
	return firstThat(waiting, func(terms *wire.CallTerms) bool { return terms.Id == "" && terms.Unmade.GetIntent() != nil })
}
