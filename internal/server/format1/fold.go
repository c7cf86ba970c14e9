package format1

import (
	"encoding/binary"
	"fmt"
	"math"
)

// fold applies whole facts, which follow those that the task has.
func (t *task) fold(facts []byte) error {
	if t.end == 0 && len(facts) > 0 && facts[0] == tombstoneTag {
		t.shrunk = true
		return nil
	}
	for len(facts) > 0 {
		r := &reader{at: t.end, rest: facts}
		t.foldFact(r)
		if r.err != nil {
			return fmt.Errorf("at offset %d: %w", t.end, r.err)
		}
		t.end += uint64(len(facts) - len(r.rest))
		facts = r.rest
	}
	return nil
}

// foldFact reads one fact. Each of the methods that it calls reads the fields of one kind.
func (t *task) foldFact(r *reader) {
	kind, ms := r.byte(), r.int()
	switch kind {
	case factBorn:
		t.bornMs = ms
		r.uint() // The version.
	case factSet:
		t.foldSet(r)
	case factBegan:
		t.foldBegan(r)
	case factEnded:
		t.foldEnded(r)
	case factDecided:
		t.foldDecided(r)
	case factGranted:
		t.foldGranted(r, ms)
	case factMoved:
		t.foldMoved(r, ms)
	case factAccounted:
		r.ref() // The attempt.
		lookUp(r, t.claims).accounted = true
	case factSequenced:
		t.foldSequenced(r)
	case factClosed:
		t.foldClosed(r, ms)
	case factPassed:
		t.foldPassed(r)
	default:
		r.fail()
	}
	r.bytes() // The payload.
	if t.closure != nil {
		t.closure.changedMs = ms
	}
}

// lookUp reads a ref. If that leads nowhere it fails r, and returns a blank so that the caller can go on.
func lookUp[T any](r *reader, known map[uint64]*T) *T {
	if value := known[r.ref()]; value != nil {
		return value
	}
	r.fail()
	return new(T)
}

func (t *task) foldSet(r *reader) {
	t.settingsVersion, t.stepGate = r.uint(), r.bool()
	t.limits = map[string]int64{}
	for left := r.uint(); left > 0 && r.err == nil; left-- {
		name := r.text()
		t.limits[name] = r.int()
	}
}

func (t *task) foldBegan(r *reader) {
	name, epoch := r.text(), r.uint()
	var attemptID [8]byte
	r.fixed(attemptID[:])
	r.uint() // The lease.
	rank := r.uint()

	s := t.steps[name]
	if s == nil {
		s = &step{name: name, attemptIDs: map[uint64]bool{}, decisions: map[string]decision{}}
		t.steps[name] = s
	}
	t.attempts[r.at] = s
	s.began, s.epoch, s.rank = r.at, epoch, max(s.rank, rank)
	s.attemptIDs[binary.LittleEndian.Uint64(attemptID[:])] = true
	s.seqs = map[*claim]uint64{}
	for _, c := range s.claims {
		c.accounted = false
	}
}

func (t *task) foldEnded(r *reader) {
	s := lookUp(r, t.attempts)
	s.began, s.done = 0, r.byte() == causeFinished
}

func (t *task) foldDecided(r *reader) {
	s := lookUp(r, t.attempts)
	r.uint() // The epoch.
	key := r.text()
	if r.err != nil {
		return
	}
	ahead := *r // The payload is left for the caller to read.
	size := len(key) + len(ahead.bytes())
	s.decisionBytes += size - s.decisions[key].size
	s.decisions[key] = decision{at: r.at, size: size}
}

func (t *task) foldGranted(r *reader, ms int64) {
	s := lookUp(r, t.attempts)
	c := &claim{at: r.at, step: s, epoch: s.epoch, accounted: true}
	var k token
	r.fixed(k[:])
	r.uint() // The fence.
	c.slot = slot{kind: r.text(), subject: r.text(), spanned: r.bool(), from: math.MinInt64, to: math.MaxInt64}
	if c.slot.spanned {
		c.slot.from = r.int()
		c.slot.to = c.slot.from + int64(r.uint())
	}
	r.bytes() // The provider.
	c.budget = r.text()
	c.status = status{state: claimed, amount: r.int(), movedMs: ms}

	s.claims = append(s.claims, c)
	t.claims[c.at], t.byToken[k.text()] = c, c
	if t.bySubject[c.slot.kind] == nil {
		t.bySubject[c.slot.kind] = map[string][]*claim{}
	}
	subjects := t.bySubject[c.slot.kind]
	subjects[c.slot.subject] = append(subjects[c.slot.subject], c)
	t.charge(c, +1)
}

// charge adds a claim to its budget, if it holds its amount, or takes it out.
func (t *task) charge(c *claim, sign int) {
	if c.state.holds() {
		b := t.budget(c.budget)
		b.holders += sign
		b.draw(int64(sign) * c.amount)
	}
}

func (t *task) foldMoved(r *reader, ms int64) {
	c, cause := lookUp(r, t.claims), r.byte()
	now := status{
		state: state(r.byte()), flags: flags(r.byte()), amount: r.int(), receipt: r.ref(),
		commitSeq: r.uint(), commitEpoch: r.uint(), cancelledBy: r.ref(), movedMs: ms - r.int(),
	}
	switch {
	case cause >= causeFinding:
		t.budget(c.budget).draw(r.int()) // The fee.
		r.bool()                         // Manual.
		r.bytes()                        // The actor.
		r.bytes()                        // The note.
	case cause == causeRefusedCommit:
		r.bytes() // The step.
		r.uint()  // The epoch.
	default:
		r.ref() // The attempt.
	}
	t.setStatus(c, now, cause)
}

func (t *task) setStatus(c *claim, now status, cause byte) {
	was := c.status
	t.charge(c, -1)
	c.status = now
	t.charge(c, +1)

	if now.state.unresolved() {
		t.unresolved[c] = true
	} else {
		delete(t.unresolved, c)
	}
	if canceller := t.attempts[now.cancelledBy]; canceller != nil && was.cancelledBy == 0 {
		canceller.cancels = append(canceller.cancels, c)
	}
	became := func(s state) bool { return now.state == s && was.state != s }
	if undone := became(compensated) && now.commitSeq != 0; undone || now.commitSeq != was.commitSeq {
		t.effects = append(t.effects, effect{claim: c, undone: undone})
	}
	switch cl := t.closure; {
	case cl == nil:
	case became(compensated):
		cl.cancelled++
	case became(committed) && cause == causeClosed && cl.cancel:
		cl.kept++
	}
}

func (t *task) foldSequenced(r *reader) {
	s, c, seq := lookUp(r, t.attempts), lookUp(r, t.claims), r.uint()
	if r.err == nil {
		s.seqs[c] = seq
	}
}

func (t *task) foldClosed(r *reader, ms int64) {
	t.closure = &closure{cancel: r.bool(), retentionMs: r.uint(), actor: r.text(), closedMs: ms}
	r.bytes() // The note.
	if t.closure.cancel {
		t.closure.cursor = uint64(len(t.effects))
	}
}

func (t *task) foldPassed(r *reader) {
	if t.closure == nil {
		r.fail()
		return
	}
	t.closure.cursor = r.uint()
	t.closure.kept += r.uint()
}
