package ledger

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A duplicate is prevented when a call is not sent because another attempt's effect stands in its place. Each is noted in the
// history, so that finance can count them. No rule reads these notes. docs/search.md says what counts.

// repeatSearchFacts is how far back a note stands for a request that is sent again, or refused and then handed the same effect.
const repeatSearchFacts = 64

// notePreventedCall is for a verdict that answers its claim.
func (x *call) notePreventedCall(v *claimVerdict) {
	s, effect := v.step, v.claim
	switch v.ruling {
	case claimExists, claimDiffers:
	case claimOverlaps, claimDrifts:
		effect = firstThat(v.others, (*claim).stands)
	default:
		return
	}
	if effect == nil {
		return
	}
	// A call that keeps another effect than it asked for is handed that, but counts with those that asked for something else.
	isRetry, isHanded := effect.stepName == s.name, v.ruling == claimExists && v.repeated != nil
	switch {
	case isRetry && effect.at > s.began: // Its own call.
	case s.turns.State().GetResumed() != nil: // It repeats its calls from before its pause, whoever's effects answered them.
	case isRetry && isHanded:
		x.notePrevented(s.began, effect, v1.Prevention_PREVENTION_RETRY_HANDED)
	case isRetry:
		x.notePrevented(s.began, effect, v1.Prevention_PREVENTION_RETRY_REFUSED)
	case isHanded:
		x.notePrevented(s.began, effect, v1.Prevention_PREVENTION_OTHER_STEP_HANDED)
	default:
		x.notePrevented(s.began, effect, v1.Prevention_PREVENTION_OTHER_STEP_REFUSED)
	}
}

// notePreventedRerun is for a Begin that finds its step finished. A copy of the Begin that finished it is no rerun.
func (x *call) notePreventedRerun(s *step, r *v1.BeginRequest) {
	if x.env.Level < wire.StatedLevel {
		return
	}
	var ended, began fact
	x.readKind(s.result, factEnded, &ended)
	if x.readKind(ended.attempt, factBegan, &began); began.attemptID == xxhash.Sum64String(r.AttemptId) {
		return
	}
	for _, at := range x.claimsOfFinished(s) {
		if c := x.claimAt(at); c.stands() || c.state == amended {
			x.notePrevented(0, c, v1.Prevention_PREVENTION_FINISHED_STEP)
			return
		}
	}
}

func (x *call) notePrevented(attempt offset, effect *claim, how v1.Prevention) {
	if x.env.Level < wire.StatedLevel || x.hasJustPrevented(attempt, effect) {
		return
	}
	f := &fact{kind: factNoted, attempt: attempt, claim: effect.at, payload: encodeNote(&wire.Note{Prevented: how})}
	x.record(f, nil, nil)
	if batch := x.batch(); batch != nil {
		*batch = x.appendPrevented(*batch, f, how)
	}
}

func (t rulebook) hasJustPrevented(attempt offset, effect *claim) bool {
	searched := 0
	for at := range t.factsBeyond(0, true) {
		if searched++; at <= max(attempt, effect.at) || searched > repeatSearchFacts {
			break
		}
		var f fact
		if t.read(at, &f); f.attempt == attempt && f.claim == effect.at && t.preventionOf(&f) != 0 {
			return true
		}
	}
	return false
}

// preventionOf is 0 for any other fact.
func (t *factLog) preventionOf(f *fact) v1.Prevention {
	if f.kind != factNoted || f.claim == 0 {
		return 0
	}
	var n wire.Note
	decodeNote(&fact{at: f.at, payload: t.payload(f.at)}, &n)
	return n.Prevented
}

var preventionWords = map[v1.Prevention]string{
	v1.Prevention_PREVENTION_RETRY_HANDED:       "asked again for an earlier attempt's effect, and was handed it",
	v1.Prevention_PREVENTION_RETRY_REFUSED:      "asked for something else in place of an earlier attempt's effect",
	v1.Prevention_PREVENTION_OTHER_STEP_HANDED:  "asked for another step's effect, and was handed it",
	v1.Prevention_PREVENTION_OTHER_STEP_REFUSED: "asked for something else in place of another step's effect",
	v1.Prevention_PREVENTION_FINISHED_STEP:      "a finished step came again, and was not run",
}

// preventedEvent is nil for any other fact.
func (t *hindsight) preventedEvent(at offset) *v1.Event {
	var f, began fact
	t.read(at, &f)
	how := t.preventionOf(&f)
	if how == 0 {
		return nil
	}
	if f.attempt != 0 {
		t.readKind(f.attempt, factBegan, &began)
	}
	c := t.claimAt(f.claim)
	return &v1.Event{
		Id: uint64(at), AtMs: t.bornMs + f.ms, Kind: v1.EventKind_EVENT_KIND_PREVENTED, Step: began.name, Epoch: began.epoch,
		Text: fmt.Sprintf("%s, which prevented a duplicate of %s at %s (%s)", preventionWords[how], c.what(), c.provider, c.tokenText()),
	}
}

func (t presenter) appendPrevented(batch []byte, note *fact, how v1.Prevention) []byte {
	c := t.claimAt(note.claim)
	return wire.AppendFeedEvent(batch, &v1.FeedEvent{
		Kind: v1.FeedKind_FEED_KIND_PREVENTED, Prevention: how, Task: t.key.Name, Id: uint64(note.at), AtMs: t.bornMs + note.ms,
		Token: c.tokenText(), Provider: c.provider, IntentKind: c.heldSlot().kind, Currency: c.currency(),
	})
}
