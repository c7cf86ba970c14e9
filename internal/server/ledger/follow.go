package ledger

import (
	"bytes"
	"fmt"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
)

// End is the offset at which the task's next fact will lie. It is 0 for a tombstone.
func (t *factLog) End() uint64 { return uint64(t.history.End()) }

// Shrunk reports whether the task is a tombstone.
func (t *Task) Shrunk() bool { return !t.rests() && t.tomb != nil }

// Export returns what Follow needs in order to bring a copy that ends at from up to date: the
// facts from there on, or the record of the tombstone. The result must not be written to.
func (t *Task) Export(from uint64) []byte {
	if t.Shrunk() {
		c := codec{Buf: []byte{taskstore.TombstoneTag}}
		t.archivist().codeTombstone(&c)
		return c.Buf
	}
	defer t.env.chunks.Release()
	var facts []byte
	for at := offset(from); at < t.history.End(); at = offset(from) + offset(len(facts)) {
		if run := t.bytesAt(at); facts == nil {
			facts = run[:len(run):len(run)] // Usually the only one, which then needs no copy.
		} else {
			facts = append(facts, run...)
		}
	}
	return facts
}

// Agrees reports whether facts from an offset are the task's own, as far as its history goes.
func (t *Task) Agrees(from uint64, facts []byte) bool {
	defer t.env.chunks.Release()
	for at := offset(from); at < t.history.End() && len(facts) > 0; {
		run := t.bytesAt(at)
		shared := min(len(run), len(facts))
		if !bytes.Equal(run[:shared], facts[:shared]) {
			return false
		}
		at, facts = at+offset(shared), facts[shared:]
	}
	return true
}

// Follow takes what another copy of the task has exported from an offset. It judges nothing, so
// the result does not depend on this release's rules. It keeps no reference into facts.
//
// Facts that make no sense panic with ErrCorrupt, and leave the task unusable.
func (t *Task) Follow(from uint64, facts []byte) error {
	if t.Shrunk() {
		return fmt.Errorf("facts for offset %d of %q, which is a tombstone", from, t.key.Name)
	}
	if from != t.End() {
		return fmt.Errorf("facts for offset %d of %q, whose history ends at %d", from, t.key.Name, t.End())
	}
	t.enter()
	defer t.leave()
	if taskstore.IsTombstone(facts) {
		t.followTombstone(facts)
		return nil
	}
	finished, factsBefore := false, t.facts
	for len(facts) > 0 {
		at, size := t.history.End(), wholeFacts(facts, t.history.End(), t.env.tuning().ChunkBytes)
		t.extend(facts[:size], nil)
		facts = facts[size:]
		for at < t.history.End() {
			var f fact
			at = t.readWhole(at, &f)
			t.folder().refold(&f, t.env.Observer)
			t.folder().noteWatch(&f)
			t.folder().tellAccounts(&f)
			finished = finished || f.finishesStep()
			t.env.awake.nowMs = t.bornMs + f.ms
			if f.kind != factBorn {
				t.env.FollowedMs = max(t.env.FollowedMs, t.bornMs+f.ms)
			}
		}
	}
	if finished {
		t.folder().packFinished()
	}
	t.archivist().evictSome(evictedPerFact * (t.facts - factsBefore))
	return nil
}

func (t *Task) followTombstone(record []byte) {
	t.tomb, t.closure = &tombstone{}, &closure{}
	c := history.Decoder(record[1:])
	t.positions.beginFact()
	t.archivist().codeTombstone(&c)
	t.folder().tellAccounts(&fact{}) // A restore may bring a tombstone with none of its facts.
	x := t.callAt(t.tomb.shrunkAtMs)
	x.shrink()
}

// wholeFacts returns the size of as many facts as fit in limit, and at least of the first.
func wholeFacts(facts []byte, at offset, limit int) (size int) {
	if len(facts) <= limit {
		return len(facts)
	}
	for c := history.Decoder(facts); len(c.Buf) > 0; {
		f := fact{at: at + offset(size)}
		f.code(&c)
		next := len(facts) - len(c.Buf)
		if next > limit && size > 0 {
			break
		}
		size = next
	}
	return size
}

// CheckFacts says whether bytes from outside the cluster are whole facts of known kinds.
func CheckFacts(from uint64, facts []byte) error {
	return taskstore.CatchCorruption(func() error {
		if taskstore.IsTombstone(facts) {
			return New(&Env{}, Key{}).Follow(0, facts)
		}
		for c := history.Decoder(facts); len(c.Buf) > 0; {
			f := fact{at: offset(from) + offset(len(facts)-len(c.Buf))}
			f.code(&c)
		}
		return nil
	})
}
