package ledger

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// factTurn is stored from level 5 on. Its payload is a wire.TurnFact.
const factTurn factKind = 20

// How a call of a stored turn has ended.
const (
	callUnderWay = v1.TurnCallEnd_TURN_CALL_END_UNSPECIFIED // It may also have yet to start.
	callDone     = v1.TurnCallEnd_TURN_CALL_END_DONE
	callFailed   = v1.TurnCallEnd_TURN_CALL_END_FAILED
	callRejected = v1.TurnCallEnd_TURN_CALL_END_REJECTED
)

// Limits on what a step remembers of its turns.
const (
	// An attempt forgets its oldest turns past MaxOpenTurns, even if their calls have not all ended.
	MaxOpenTurns = 1_000
	// keptTurns are remembered after they have ended, so that a request which is sent again gets its old answer.
	keptTurns = 64
	// A step forgets its oldest paused turns past these. Begin returns all the others.
	MaxPausedTurns = 1_000
	MaxPausedBytes = 8 << 20
	// maxApprovedAttempts bounds the earlier tries whose work an approval's view includes.
	maxApprovedAttempts = 128
	// A step forgets its oldest learned terms past this.
	maxLearnedTerms = limits.MaxTurnCalls
)

// A turnBook is what an unfinished step remembers of its turns. Most steps have none, and its methods are safe on nil.
// Open turns end with their attempt, and paused ones with the step. What the calls ask for stays in the history.
type turnBook struct {
	wire.StepTurns
	bytes int // Of its stored form.
}

func (b *turnBook) state() *wire.StepTurns {
	if b == nil {
		return nil
	}
	return &b.StepTurns
}

func (b *turnBook) weight() int {
	if b == nil {
		return 0
	}
	return 200 + 8*b.bytes
}

func (b *turnBook) open(at offset) *wire.OpenedTurn {
	return firstThat(b.state().GetOpen(), func(u *wire.OpenedTurn) bool { return offset(u.At) == at })
}

func (b *turnBook) paused(at offset) *wire.PausedState {
	return firstThat(b.state().GetPaused(), func(p *wire.PausedState) bool { return offset(p.At) == at })
}

// approvedView is empty unless all of the live attempt runs on an approval.
func (b *turnBook) approvedView() string { return b.state().GetResumed().GetApprovedView() }

// firstThat returns nil if nothing matches.
func firstThat[T any](list []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(list, matches); i >= 0 {
		return list[i]
	}
	return nil
}

func callNamed(calls []*wire.CallProgress, id string) *wire.CallProgress {
	return firstThat(calls, func(c *wire.CallProgress) bool { return c.Id == id })
}

// afterAttempt returns what outlasts the live attempt.
func (b *turnBook) afterAttempt() *turnBook {
	if len(b.state().GetPaused()) == 0 {
		return nil
	}
	b.Open, b.Resumed, b.Rejected = nil, nil, nil
	b.bytes = b.SizeVT()
	return b
}

func turnFactOf(f *fact) *wire.TurnFact {
	told := &wire.TurnFact{}
	if err := told.UnmarshalVT(f.payload); err != nil || told.Kind == nil {
		panic(history.Corrupt("the turn fact at %d is malformed, or of a later release", f.at))
	}
	return told
}

func (s *step) foldTurn(f *fact) {
	if s.turns == nil {
		s.turns = &turnBook{}
	}
	b, told := s.turns, turnFactOf(f)
	b.Open = slices.DeleteFunc(b.Open, func(u *wire.OpenedTurn) bool { return slices.Contains(told.Forgets, u.At) })
	b.Paused = slices.DeleteFunc(b.Paused, func(p *wire.PausedState) bool { return slices.Contains(told.Forgets, p.At) })
	b.Rejected = append(b.Rejected, told.Rejected...)
	for _, now := range told.Learned {
		b.Learned = slices.DeleteFunc(b.Learned, func(old *wire.CallTerms) bool { return old.Wording == now.Wording && sameAsk(old, now) })
		b.Learned = append(b.Learned[max(0, len(b.Learned)+1-maxLearnedTerms):], now)
	}
	switch kind := told.Kind.(type) {
	case *wire.TurnFact_Opened:
		kind.Opened.At, kind.Opened.Terms = uint64(f.at), nil
		b.Open = append(b.Open, kind.Opened)
	case *wire.TurnFact_Moved:
		b.foldMoved(kind.Moved)
	case *wire.TurnFact_Paused:
		// Whoever gave the attempt's own approval has not heard of what led to this question.
		if earlier := b.paused(offset(b.Resumed.GetTurn())); earlier != nil {
			earlier.Attempts = slices.DeleteFunc(earlier.Attempts, func(at uint64) bool { return offset(at) == f.attempt })
		}
		b.Paused = append(b.Paused, &wire.PausedState{At: uint64(f.at), Key: xxhash.Sum64String(kind.Paused.Key), Size: uint32(len(f.payload))})
	case *wire.TurnFact_CameBack:
		b.Resumed.CameBack = append(b.Resumed.CameBack, kind.CameBack)
	case *wire.TurnFact_Resumed:
		b.Resumed = kind.Resumed
		if p := b.paused(offset(b.Resumed.Turn)); p != nil && b.Resumed.TakesUp {
			p.TakenUp = true
		}
		if p := b.paused(offset(b.Resumed.Turn)); p != nil && (b.Resumed.ApprovedView != "" || b.Resumed.TakesUp) {
			p.Attempts = append(p.Attempts[max(0, len(p.Attempts)+1-maxApprovedAttempts):], uint64(f.attempt))
		}
	}
	b.bytes = b.SizeVT()
}

func (b *turnBook) foldMoved(moved *wire.CallMoved) {
	var calls *[]*wire.CallProgress
	if u := b.open(offset(moved.Turn)); u != nil {
		calls = &u.Calls
	} else if p := b.paused(offset(moved.Turn)); p != nil {
		calls, p.AlsoAsked = &p.Answered, append(p.AlsoAsked, moved.AlsoAsked...)
	} else {
		panic(history.Corrupt("a call of the unknown turn at %d has moved", moved.Turn))
	}
	for _, now := range moved.Calls {
		if i := slices.Index(*calls, callNamed(*calls, now.Id)); i >= 0 {
			(*calls)[i] = now
		} else {
			*calls = append(*calls, now)
		}
	}
}

// turnsTag begins the turns in a step's record.
const turnsTag = 0xf0

func (s *step) codeTurns(c *codec) {
	stored := c.Reading && len(c.Buf) > 0 && c.Buf[0] == turnsTag
	if !stored && s.turns == nil {
		return
	}
	c.Byte(new(uint8(turnsTag)))
	var encoded string
	if !c.Reading {
		encoded = string(mustMarshal(s.turns))
	}
	c.Alias(&encoded)
	if c.Reading {
		s.turns = &turnBook{bytes: len(encoded)}
		if err := s.turns.UnmarshalVT([]byte(encoded)); err != nil {
			panic(history.Corrupt("a step's turns are malformed: %v", err))
		}
	}
}

func mustMarshal(m interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
