package turns

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// How a call of a stored turn has ended.
const (
	UnderWay = v1.TurnCallEnd_TURN_CALL_END_UNSPECIFIED // It may also have yet to start.
	Done     = v1.TurnCallEnd_TURN_CALL_END_DONE
	Failed   = v1.TurnCallEnd_TURN_CALL_END_FAILED
	Rejected = v1.TurnCallEnd_TURN_CALL_END_REJECTED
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

// A Book is what an unfinished step remembers of its turns. Most steps have none, and all its methods but Fold are safe on nil.
// Open turns end with their attempt, and paused ones with the step. What the calls ask for stays in the history.
type Book struct {
	wire.StepTurns
	bytes int // Of its stored form.
}

// State is nil for a nil book. It must not be changed.
func (b *Book) State() *wire.StepTurns {
	if b == nil {
		return nil
	}
	return &b.StepTurns
}

// Weight is roughly its bytes of memory.
func (b *Book) Weight() int {
	if b == nil {
		return 0
	}
	return 200 + 8*b.bytes
}

// OpenAt returns nil if the live attempt has no turn at the offset.
func (b *Book) OpenAt(at history.Offset) *wire.OpenedTurn {
	return firstThat(b.State().GetOpen(), func(u *wire.OpenedTurn) bool { return history.Offset(u.At) == at })
}

func (b *Book) pausedAt(at history.Offset) *wire.PausedState {
	return firstThat(b.State().GetPaused(), func(p *wire.PausedState) bool { return history.Offset(p.At) == at })
}

// ApprovedView is empty unless all of the live attempt runs on an approval.
func (b *Book) ApprovedView() string { return b.State().GetResumed().GetApprovedView() }

// CallNamed returns nil if no call has the id.
func CallNamed(calls []*wire.CallProgress, id string) *wire.CallProgress {
	return firstThat(calls, func(c *wire.CallProgress) bool { return c.Id == id })
}

// AfterAttempt returns what outlasts the live attempt.
func (b *Book) AfterAttempt() *Book {
	if len(b.State().GetPaused()) == 0 {
		return nil
	}
	b.Open, b.Resumed, b.Rejected = nil, nil, nil
	b.bytes = b.SizeVT()
	return b
}

// DecodeFact panics with history.ErrCorrupt if the payload is none.
func DecodeFact(at history.Offset, payload []byte) *wire.TurnFact {
	told := &wire.TurnFact{}
	if err := told.UnmarshalVT(payload); err != nil || told.Kind == nil {
		panic(history.Corrupt("the turn fact at %d is malformed, or of a later release", at))
	}
	return told
}

func (b *Book) foldMoved(moved *wire.CallMoved) {
	var calls *[]*wire.CallProgress
	if u := b.OpenAt(history.Offset(moved.Turn)); u != nil {
		calls = &u.Calls
	} else if p := b.pausedAt(history.Offset(moved.Turn)); p != nil {
		calls, p.AlsoAsked = &p.Answered, append(p.AlsoAsked, moved.AlsoAsked...)
	} else {
		panic(history.Corrupt("a call of the unknown turn at %d has moved", moved.Turn))
	}
	for _, now := range moved.Calls {
		if i := slices.Index(*calls, CallNamed(*calls, now.Id)); i >= 0 {
			(*calls)[i] = now
		} else {
			*calls = append(*calls, now)
		}
	}
}

// PausedUnder returns the offset of the question with a key, or 0.
func (b *Book) PausedUnder(key string) history.Offset {
	hash := xxhash.Sum64String(key)
	return history.Offset(firstThat(b.State().GetPaused(), func(p *wire.PausedState) bool { return p.Key == hash }).GetAt())
}

// Fold applies the fact at an offset, which an attempt has recorded.
func (b *Book) Fold(at, attempt history.Offset, payload []byte) {
	told := DecodeFact(at, payload)
	b.Open = slices.DeleteFunc(b.Open, func(u *wire.OpenedTurn) bool { return slices.Contains(told.Forgets, u.At) })
	b.Paused = slices.DeleteFunc(b.Paused, func(p *wire.PausedState) bool { return slices.Contains(told.Forgets, p.At) })
	b.Rejected = append(b.Rejected, told.Rejected...)
	for _, now := range told.Learned {
		b.Learned = slices.DeleteFunc(b.Learned, func(old *wire.CallTerms) bool { return old.Wording == now.Wording && SameAsk(old, now) })
		b.Learned = append(b.Learned[max(0, len(b.Learned)+1-maxLearnedTerms):], now)
	}
	switch kind := told.Kind.(type) {
	case *wire.TurnFact_Opened:
		kind.Opened.At, kind.Opened.Terms = uint64(at), nil
		b.Open = append(b.Open, kind.Opened)
	case *wire.TurnFact_Moved:
		b.foldMoved(kind.Moved)
	case *wire.TurnFact_Paused:
		// Whoever gave the attempt's own approval has not heard of what led to this question.
		if earlier := b.pausedAt(history.Offset(b.Resumed.GetTurn())); earlier != nil {
			earlier.Attempts = slices.DeleteFunc(earlier.Attempts, func(try uint64) bool { return history.Offset(try) == attempt })
		}
		b.Paused = append(b.Paused, &wire.PausedState{At: uint64(at), Key: xxhash.Sum64String(kind.Paused.Key), Size: uint32(len(payload))})
	case *wire.TurnFact_CameBack:
		b.Resumed.CameBack = append(b.Resumed.CameBack, kind.CameBack)
	case *wire.TurnFact_Resumed:
		b.Resumed = kind.Resumed
		if p := b.pausedAt(history.Offset(b.Resumed.Turn)); p != nil && b.Resumed.TakesUp {
			p.TakenUp = true
		}
		if p := b.pausedAt(history.Offset(b.Resumed.Turn)); p != nil && (b.Resumed.ApprovedView != "" || b.Resumed.TakesUp) {
			p.Attempts = append(p.Attempts[max(0, len(p.Attempts)+1-maxApprovedAttempts):], uint64(attempt))
		}
	}
	b.bytes = b.SizeVT()
}

// PausesToForget makes room for a question of some size, which takes the place of one at an offset.
func (b *Book) PausesToForget(replaced history.Offset, size int) (forgotten []uint64) {
	kept := 1
	for _, p := range slices.Backward(b.State().GetPaused()) {
		if history.Offset(p.At) != replaced {
			kept, size = kept+1, size+int(p.Size)
		}
		if history.Offset(p.At) == replaced || kept > MaxPausedTurns || size > MaxPausedBytes {
			forgotten = append(forgotten, p.At)
		}
	}
	return forgotten
}

// turnsTag begins the turns in a step's record.
const turnsTag = 0xf0

// Code handles a book in its step's record. A nil one has no bytes.
func Code(c *history.Codec, book **Book) {
	stored := c.Reading && len(c.Buf) > 0 && c.Buf[0] == turnsTag
	if !stored && *book == nil {
		return
	}
	c.Byte(new(uint8(turnsTag)))
	var encoded string
	if !c.Reading {
		encoded = string(wire.Encode(*book))
	}
	c.Alias(&encoded)
	if c.Reading {
		*book = &Book{bytes: len(encoded)}
		if err := (*book).UnmarshalVT([]byte(encoded)); err != nil {
			panic(history.Corrupt("a step's turns are malformed: %v", err))
		}
	}
}

// CallsMoved returns the fact that says how far some calls of a turn have come.
func CallsMoved(turn uint64, calls ...*wire.CallProgress) *wire.TurnFact {
	return &wire.TurnFact{Kind: &wire.TurnFact_Moved{Moved: &wire.CallMoved{Turn: turn, Calls: calls}}}
}

// firstThat returns nil if nothing matches.
func firstThat[T any](list []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(list, matches); i >= 0 {
		return list[i]
	}
	return nil
}
