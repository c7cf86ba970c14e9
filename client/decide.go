package client

import (
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// notesPerClaim keeps a Claim well within the ledger's limits.
const notesPerClaim = 100

// journal is the step's decisions as this attempt knows them. It is under Attempt.mu.
type journal struct {
	standing []*v1.Decision
	notes    []*v1.Decision // Not journaled yet. Replaced, never changed in place.
}

// Decision returns the journaled value of a decision, which may be an earlier attempt's.
func (a *Attempt) Decision(key string) (value []byte, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range slices.Backward(a.journal.standing) {
		if d.Key == key {
			return d.Value, true
		}
	}
	return nil, false
}

// Decide journals a choice, unless one is already journaled under the key, and returns
// the value that stands. Act on that, and a retry repeats the first attempt's choice.
func (a *Attempt) Decide(ctx context.Context, key string, value []byte) ([]byte, error) {
	return a.decideNow(ctx, &v1.Decision{Key: key, Value: value}, false)
}

// Revise is Decide, but replaces an earlier attempt's value. It never replaces this
// attempt's own.
func (a *Attempt) Revise(ctx context.Context, key string, value []byte) ([]byte, error) {
	return a.decideNow(ctx, &v1.Decision{Key: key, Value: value}, true)
}

// Note is Revise with no write of its own: the decision is journaled along with the next
// grant, and so before that call is made. If there is none, Finish or Pause journals it.
func (a *Attempt) Note(key string, value []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.ContainsFunc(a.journal.notes, func(d *v1.Decision) bool { return d.Key == key }) {
		a.journal.notes = append(slices.Clip(a.journal.notes), &v1.Decision{Key: key, Value: value})
	}
}

func (a *Attempt) decideNow(ctx context.Context, d *v1.Decision, revise bool) ([]byte, error) {
	f, err := a.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer a.leave(f)
	return a.decide(f.ctx, d, revise)
}

func (a *Attempt) decide(ctx context.Context, d *v1.Decision, revise bool) ([]byte, error) {
	req := &v1.DecideRequest{Attempt: a.ref, Decision: d, Revise: revise}
	res, err := a.do(ctx, &v1.Op{Request: &v1.Op_Decide{Decide: req}})
	if err != nil {
		return nil, err
	}
	stands := res.GetDecide().GetDecision()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.journal.standing = append(a.journal.standing, stands)
	a.journal.drop(d)
	return stands.GetValue(), nil
}

// sendNotes journals notes one by one, until those left are within the given limits.
func (a *Attempt) sendNotes(ctx context.Context, count, size int) error {
	for _, d := range a.unsentNotes() {
		if count, size = count-1, size-len(d.Value); count >= 0 && size >= 0 {
			continue
		}
		if _, err := a.decide(ctx, d, true); err != nil {
			return err
		}
	}
	return nil
}

func (a *Attempt) unsentNotes() []*v1.Decision {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.journal.notes
}

// journaled records that notes went into the ledger with a grant.
func (a *Attempt) journaled(notes ...*v1.Decision) {
	a.mu.Lock()
	defer a.mu.Unlock()
	j := &a.journal
	for _, note := range notes {
		j.drop(note)
		// A note has no epoch. Like the ledger, keep this attempt's first value.
		if !slices.ContainsFunc(j.standing, func(d *v1.Decision) bool {
			return d.Key == note.Key && (d.Epoch == 0 || d.Epoch == a.ref.Epoch)
		}) {
			j.standing = append(j.standing, note)
		}
	}
}

func (j *journal) drop(note *v1.Decision) {
	if i := slices.Index(j.notes, note); i >= 0 {
		j.notes = slices.Concat(j.notes[:i], j.notes[i+1:])
	}
}
