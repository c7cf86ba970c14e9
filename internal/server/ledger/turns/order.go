package turns

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// EndOf says how a call has ended. Unless that is recorded, its claim shows it.
func (u Judge[T]) EndOf(call *wire.CallProgress) v1.TurnCallEnd {
	if call.End != UnderWay || call.Claim == 0 {
		return call.End
	}
	return u.Task.EndOfClaim(call)
}

// ends yields the calls of a turn with their ends. It looks up no claim of a wave that is known to have succeeded.
func (u Judge[T]) ends(turn *wire.OpenedTurn) func(yield func(*wire.CallProgress, v1.TurnCallEnd) bool) {
	var reached uint32
	for _, c := range turn.Calls {
		if c.Started {
			reached = max(reached, c.Wave)
		}
	}
	return func(yield func(*wire.CallProgress, v1.TurnCallEnd) bool) {
		for _, c := range turn.Calls {
			end := cmp.Or(c.End, Done)
			if c.Wave >= reached {
				end = u.EndOf(c)
			}
			if !yield(c, end) {
				return
			}
		}
	}
}

// IsStopped reports whether the turn was refused, or one of its calls has failed or been rejected.
func (u Judge[T]) IsStopped(turn *wire.OpenedTurn) bool {
	for _, end := range u.ends(turn) {
		if end == Failed || end == Rejected {
			return true
		}
	}
	return turn.Refused
}

func (u Judge[T]) hasEnded(turn *wire.OpenedTurn) bool {
	stopped := u.IsStopped(turn)
	for c, end := range u.ends(turn) {
		if end == UnderWay && (c.Started || !stopped) {
			return false
		}
	}
	return true
}

// PlaceOf is for a call of the turn at an offset.
func (u Judge[T]) PlaceOf(at history.Offset, call string) (p Place) {
	p.Turn = u.Book.OpenAt(at)
	p.Call = CallNamed(p.Turn.GetCalls(), call)
	if p.Call.GetStarted() {
		return p
	}
	if p.Withheld = p.Call == nil || u.IsStopped(p.Turn); p.Withheld {
		return p
	}
	first := p.Call.Wave
	for c, end := range u.ends(p.Turn) {
		switch {
		case end == Done || c.Wave > first || c.Wave == p.Call.Wave:
		case c.Wave < first:
			first, p.Ahead = c.Wave, []string{c.Id}
		case len(p.Ahead) < limits.MaxRefusalClaims:
			p.Ahead = append(p.Ahead, c.Id)
		}
	}
	return p
}

// Ending is nil if a caller's word on a call adds nothing. It cannot make a success of what the ledger has not seen succeed.
func (u Judge[T]) Ending(turn *wire.OpenedTurn, was *wire.CallProgress, end v1.TurnCallEnd) *wire.TurnFact {
	if was.End != UnderWay || end == Done && (!was.OpenEnded || u.EndOf(was) == Failed) {
		return nil
	}
	c := was.CloneVT()
	c.End = end
	told := CallsMoved(turn.At, c)
	if end == Rejected && len(u.Book.Rejected) < limits.MaxCallOutcomes {
		told.Rejected = slices.DeleteFunc(u.Task.TurnFact(turn.At).GetOpened().Terms, func(terms *wire.CallTerms) bool { return terms.Id != c.Id })
	}
	return told
}

// TurnsToForget returns the turns that have ended, but for the newest. A client need not report the end of a last wave, so
// some never do. Past the limit the oldest go as well, except the one that a new turn is within.
func (u Judge[T]) TurnsToForget(within history.Offset) (forgotten []uint64) {
	open := u.Book.State().GetOpen()
	for _, turn := range open[:max(0, len(open)-keptTurns)] {
		if history.Offset(turn.At) != within && (len(open)-len(forgotten) >= MaxOpenTurns || u.hasEnded(turn)) {
			forgotten = append(forgotten, turn.At)
		}
	}
	return forgotten
}

// A Place is where a call stands in its turn.
type Place struct {
	Turn     *wire.OpenedTurn   // Nil if the attempt does not have it.
	Call     *wire.CallProgress // Nil too if the turn has no such call.
	Withheld bool
	Ahead    []string // The calls of the first wave that it waits for.
}
