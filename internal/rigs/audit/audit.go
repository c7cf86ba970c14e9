// Package audit judges a run from the providers' own records and from what clients sent and
// saw. It shares no code with the ledger, and whatever the ledger told a client is a
// statement to be checked.
//
// A task's events are kept until it is closed by a final read. To bound memory, an ended
// task whose events allow exactly one list of effects is judged against that list at once
// and sealed: only the list's hash is kept, and every later read must match it.
package audit

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Provider is what the audit knows of a provider.
type Provider struct {
	Name           string
	Lookup, Opaque bool
	// Assumes is its owner's order that a call in doubt counts as made.
	Assumes bool
}

// Options configure an Auditor.
type Options struct {
	Providers []Provider
	TaskName  func(task uint32) string
	Sharing
	// NoLedger is for a run in which nothing lists effects.
	NoLedger bool
	// From and To bound the commits that count in Result.Kept.
	From, To time.Duration
	// KeepWhole is how many of the latest ended tasks stay unsealed, for the sake of their stories.
	KeepWhole int
	// History, if set, gets every event as a line of JSON.
	History io.Writer
}

// Auditor is safe for concurrent use. Tasks are numbered densely from 0.
type Auditor struct {
	opt     Options
	history *history
	shards  [shardCount]shard
	shared  sharedBooks

	mu     sync.Mutex
	recent []uint32 // ended tasks, oldest first; at most KeepWhole
	result Result
}

const shardCount = 1024

type shard struct {
	sync.Mutex
	open  map[uint32]*task
	seals []seal // by task / shardCount
}

type task struct {
	budget int64
	diary  diary
	// longest is the longest list read so far. Every read must be a prefix of it, or extend it.
	longest []Entry
}

type seal struct {
	sum     uint64
	entries uint32
	set     bool
}

// New returns an Auditor with no tasks.
func New(opt Options) *Auditor {
	a := &Auditor{opt: opt}
	a.shared = sharedBooks{standing: map[[2]uint64]sharedBooking{}, spent: map[int]int64{}, holders: map[Night]holder{}}
	if opt.History != nil {
		a.history = newHistory(&a.opt)
	}
	for i := range a.shards {
		a.shards[i].open = map[uint32]*task{}
	}
	return a
}

func (a *Auditor) lock(number uint32) *shard {
	s := &a.shards[number%shardCount]
	s.Lock()
	return s
}

func (s *shard) seal(number uint32) *seal {
	i := int(number / shardCount)
	if i >= len(s.seals) {
		s.seals = append(s.seals, make([]seal, i+1-len(s.seals))...)
	}
	return &s.seals[i]
}

// Open starts a task. A budget of 0 is none.
func (a *Auditor) Open(number uint32, budget int64) {
	a.history.open(number, budget)
	s := a.lock(number)
	defer s.Unlock()
	s.open[number] = &task{budget: budget, diary: diary{page: make([]byte, 0, 1024)}}
}

// Record adds an event. A provider records its own before anyone can learn of them.
func (a *Auditor) Record(number uint32, e Event) {
	a.share(number, &e)
	s := a.lock(number)
	defer s.Unlock()
	a.history.event(number, &e, nil)
	if t := s.open[number]; t != nil {
		t.diary.add(&e)
		return
	}
	// Every claim of a sealed task is committed, or was declined.
	switch e.What {
	case Booked:
		a.sealBroken(number, Strays, "after the task had ended, "+a.opt.describe(&e))
	case Undone:
		a.sealBroken(number, Lost, "unasked, after the task had ended, "+a.opt.describe(&e))
	}
}

// Read adds a complete read of a task. One that starts before End must be added before it.
func (a *Auditor) Read(number uint32, since, at time.Duration, list []Entry) {
	s := a.lock(number)
	defer s.Unlock()
	a.read(s, number, since, at, list)
}

func (a *Auditor) read(s *shard, number uint32, since, at time.Duration, list []Entry) (consistent bool) {
	e := Event{What: read, Since: since, At: at, Seq: uint64(len(list))}
	a.history.event(number, &e, list)
	t := s.open[number]
	if t == nil {
		want := s.seal(number)
		if consistent = sealOf(list) == *want; !consistent {
			a.sealBroken(number, NonlinearizableReads, fmt.Sprintf(
				"a read at %s lists %v, which is not the %d effects whose commits were acknowledged", clock(at), tokens(list), want.entries))
		}
		return consistent
	}
	shared := min(len(list), len(t.longest))
	if consistent = slices.Equal(list[:shared], t.longest[:shared]); consistent {
		t.longest = append(t.longest, list[shared:]...)
	} else {
		e.Outcome = Refused
		for list[e.Booking] == t.longest[e.Booking] {
			e.Booking++
		}
		e.Token = list[e.Booking].Token
	}
	t.diary.add(&e)
	return consistent
}

func sealOf(list []Entry) seal {
	h := xxhash.New()
	var b [len(Token{}) + 17]byte
	for _, e := range list {
		rest := b[copy(b[:], e.Token[:]):]
		binary.LittleEndian.PutUint64(rest, e.Epoch)
		binary.LittleEndian.PutUint64(rest[8:], e.Sum)
		rest[16] = byte(e.GaveWay) << 1
		if e.Compensation {
			rest[16] |= 1
		}
		if e.assumed() {
			rest[16] |= 1 << 7
		}
		_, _ = h.Write(b[:])
	}
	return seal{h.Sum64(), uint32(len(list)), true}
}

// End says that no client will send anything more for the task but reads.
func (a *Auditor) End(number uint32) {
	a.mu.Lock()
	a.recent = append(a.recent, number)
	if len(a.recent) <= a.opt.KeepWhole {
		a.mu.Unlock()
		return
	}
	number, a.recent = a.recent[0], a.recent[1:]
	a.mu.Unlock()

	s := a.lock(number)
	defer s.Unlock()
	t := s.open[number]
	if t == nil { // A straggler ended it after it was closed.
		return
	}
	j := newJudge(&a.opt, t)
	if list, ok := j.onlyList(); ok && j.foresee(list) {
		*s.seal(number) = sealOf(list)
		delete(s.open, number)
		a.account(number, j)
	}
}

// Unsettled returns the tasks with an effect or a step that is not known to be at rest.
func (a *Auditor) Unsettled() []uint32 {
	var tasks []uint32
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i := range a.shards {
		wg.Go(func() {
			s := &a.shards[i]
			s.Lock()
			defer s.Unlock()
			for number, t := range s.open {
				if !newJudge(&a.opt, t).decide(nil).atRest() {
					mu.Lock()
					tasks = append(tasks, number)
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	return tasks
}

// Settled is true if more time would not change the verdict on an unsettled task.
func (a *Auditor) Settled(number uint32, f *Final) bool {
	s := a.lock(number)
	defer s.Unlock()
	a.read(s, number, f.Since, f.At, f.List)
	return newJudge(&a.opt, s.open[number]).decide(f).atRest()
}

// Close gives the verdict on a task, once. f is nil if it could not be read.
func (a *Auditor) Close(number uint32, f *Final) {
	s := a.lock(number)
	defer s.Unlock()
	t := s.open[number]
	switch {
	case f != nil:
		a.history.final(number, f)
		if !a.read(s, number, f.Since, f.At, f.List) && t == nil {
			a.sealBroken(number, Lost, "the final read does not list the acknowledged commits")
		}
	case !a.opt.NoLedger:
		a.mu.Lock()
		a.result.Unread++
		a.mu.Unlock()
	}
	if t != nil {
		delete(s.open, number)
		a.account(number, newJudge(&a.opt, t).decide(f))
	}
}

// Result returns the verdict so far: the whole of it once every task is closed.
func (a *Auditor) Result() Result {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.result
}

// Flush completes the history.
func (a *Auditor) Flush() error { return a.history.flush() }
