package audit_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/go-cmp/cmp"

	"intentledger/internal/rigs/audit"
)

const (
	air = iota
	agency
	guesthouse
	post
)

func options() audit.Options {
	return audit.Options{
		Providers: []audit.Provider{{Name: "air"}, {Name: "agency", Lookup: true}, {Name: "guesthouse", Opaque: true}, {Name: "post", Opaque: true, Assumes: true}},
		TaskName:  func(n uint32) string { return fmt.Sprint("trip-", n) },
		To:        time.Hour,
	}
}

// scene writes a task's events one after another, with no two requests overlapping.
type scene struct {
	*audit.Auditor
	task    uint32
	now     time.Duration
	step    audit.Step
	epoch   uint64
	open    []audit.OpenClaim
	entries []audit.MoneyEntry
	list    []audit.Entry // what a correct ledger would list
}

func sum(token string) uint64 { return xxhash.Sum64String(token) }

func nights(first, n int64) audit.Intent { return audit.Intent{First: first, Nights: n} }

func (s *scene) tick() time.Duration { s.now += time.Microsecond; return s.now }

func (s *scene) add(token string, e audit.Event) {
	e.Token, e.Step, e.Epoch = audit.TokenOf(token), s.step, s.epoch
	if since := s.tick(); e.Since == 0 {
		e.Since = since
	}
	e.At = s.tick()
	s.Record(s.task, e)
}

func (s *scene) begin(epoch uint64) { s.epoch = epoch; s.add("", audit.Event{What: audit.Begin}) }
func (s *scene) finish()            { s.add("", audit.Event{What: audit.Finish}) }

func (s *scene) claim(token string, provider int) {
	s.add(token, audit.Event{What: audit.Claim, Provider: provider, State: audit.Claimed})
}

func (s *scene) book(token string, provider int, intent audit.Intent, zombie bool) {
	s.add(token, audit.Event{What: audit.Booked, Provider: provider, Intent: intent, Amount: 100, Booking: sum(token), Sum: sum(token), Zombie: zombie})
}

func (s *scene) undoA(provider int) {
	s.add("", audit.Event{What: audit.Undone, Provider: provider, Booking: sum("A")})
}

func (s *scene) land(token string) {
	s.list = append(s.list, audit.Entry{Token: audit.TokenOf(token), Epoch: s.epoch, Sum: sum(token)})
}

func (s *scene) commit(what audit.What, token string) {
	s.land(token)
	s.add(token, audit.Event{What: what, State: audit.Committed, Seq: uint64(len(s.list))})
}

func (s *scene) effect(token string, intent audit.Intent) {
	s.claim(token, air)
	s.book(token, air, intent, false)
	s.commit(audit.Commit, token)
}

func (s *scene) cancelA(reallyUndo bool) {
	const token = "A"
	since := s.tick()
	if reallyUndo {
		s.undoA(air)
	}
	s.list = append(s.list, audit.Entry{Token: audit.TokenOf(token), Compensation: true})
	s.add(token, audit.Event{What: audit.Cancel, State: audit.Compensated, Since: since})
}

func (s *scene) read(list ...audit.Entry) { s.Read(s.task, s.tick(), s.tick(), list) }

func (s *scene) park(token string, provider int, state audit.State) {
	s.add(token, audit.Event{What: audit.Parked})
	s.open = append(s.open, audit.OpenClaim{Token: audit.TokenOf(token), Step: s.step, State: state, Provider: provider})
}

func (s *scene) final() *audit.Final {
	return &audit.Final{Since: s.tick(), At: s.tick(), List: s.list, Open: s.open, Entries: s.entries}
}

// late has A act at a provider after a retry has booked the same nights as B.
func (s *scene) late(provider int, zombie bool) {
	s.claim("A", provider)
	s.add("A", audit.Event{What: audit.Missed, Provider: provider})
	s.begin(2)
	s.effect("B", nights(1, 3))
	s.finish()
	s.book("A", provider, nights(1, 3), zombie)
}

type counts = map[audit.Item]int64

// verdict is what the audit must find in a scene.
type verdict struct {
	budget int64
	play   func(*scene)
	want   counts
}

var scenes = map[string]verdict{
	"adjoining stays and a name that shares their number": {budget: 300, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.read(s.list...)
		s.effect("B", nights(4, 3))
		s.effect("C", audit.Intent{First: 1})
		s.finish()
	}},
	"cancel, then book again": {budget: 100, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.begin(2)
		s.cancelA(true)
		s.effect("B", nights(2, 3))
		s.finish()
	}},
	"adoption and a refused zombie": {play: func(s *scene) {
		s.claim("A", air)
		s.book("A", air, nights(1, 3), false)
		s.begin(2)
		s.commit(audit.Adopt, "A")
		s.finish()
		s.epoch = 1
		s.add("A", audit.Event{What: audit.Commit, Outcome: audit.Fenced})
	}},
	"a commit of unknown outcome lands long after": {play: func(s *scene) {
		s.book("A", air, nights(1, 3), false)
		s.add("A", audit.Event{What: audit.Commit, Outcome: audit.Unknown})
		s.read()
		s.land("A")
		s.finish()
	}},
	"a commit that landed in time is repeated too late": {play: func(s *scene) {
		s.book("A", air, nights(1, 3), false)
		s.add("A", audit.Event{What: audit.Commit, Outcome: audit.Unknown})
		s.begin(2)
		s.finish()
		s.epoch = 1
		s.commit(audit.Commit, "A")
	}},
	"parked behind an opaque provider": {play: func(s *scene) {
		s.claim("A", guesthouse)
		s.book("A", guesthouse, nights(1, 3), false)
		s.park("A", guesthouse, audit.InDoubt)
	}},
	"a late effect that is cancelled": {budget: 100, play: func(s *scene) { s.late(agency, true); s.undoA(agency) }},

	"a loop that is done without an item, or with one that it rolled back": {want: counts{audit.Lost: 2}, play: func(s *scene) {
		s.effect("A", audit.Intent{First: 1})
		s.effect("B", audit.Intent{First: 2})
		s.cancelA(true)
		s.finish()
		for item := range int64(3) {
			s.add("", audit.Event{What: audit.Relied, Intent: audit.Intent{First: item + 1}})
		}
	}},
	"a late effect that stays":  {want: counts{audit.Strays: 1}, play: func(s *scene) { s.late(agency, true) }},
	"late, but from no zombie":  {want: counts{audit.Duplicates: 1}, play: func(s *scene) { s.late(agency, false); s.undoA(agency) }},
	"late at a fencing airline": {want: counts{audit.Duplicates: 1}, play: func(s *scene) { s.late(air, true); s.undoA(air) }},
	"late, but the ledger had found it": {want: counts{audit.Duplicates: 1}, play: func(s *scene) {
		s.late(agency, true)
		s.add("A", audit.Event{What: audit.Saw, State: audit.Found})
		s.undoA(agency)
	}},
	"one night twice for an instant": {budget: 150, want: counts{audit.Duplicates: 1, audit.Overspend: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.effect("B", nights(3, 3))
		s.cancelA(true)
		s.finish()
	}},
	"one name twice": {want: counts{audit.Duplicates: 1}, play: func(s *scene) {
		s.effect("A", audit.Intent{First: 7})
		s.effect("B", audit.Intent{First: 7})
		s.finish()
	}},
	"one token sent twice": {want: counts{audit.Duplicates: 1, audit.Strays: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.add("A", audit.Event{What: audit.Booked, Intent: nights(1, 3), Booking: 1})
		s.finish()
	}},
	"a forgotten booking": {want: counts{audit.Strays: 1}, play: func(s *scene) {
		s.book("A", air, nights(1, 3), false)
		s.finish()
	}},
	"said to be cancelled": {want: counts{audit.Strays: 1, audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.cancelA(false)
		s.finish()
	}},
	"cancelled unasked": {want: counts{audit.Lost: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.finish()
		s.End(s.task)
		s.undoA(air)
	}},
	"booked after the end": {want: counts{audit.Strays: 1}, play: func(s *scene) {
		s.finish()
		s.End(s.task)
		s.book("A", air, nights(1, 3), false)
	}},
	"committed, never made": {want: counts{audit.Lost: 1, audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.commit(audit.Adopt, "A")
		s.finish()
	}},
	"an acknowledged commit vanishes": {want: counts{audit.Lost: 1, audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.finish()
		s.End(s.task)
		s.read(s.list...)
		s.list = nil
	}},
	"an epoch is issued twice": {want: counts{audit.Lost: 2}, play: func(s *scene) { s.begin(1); s.finish() }},
	"a finished step runs again": {want: counts{audit.Lost: 1, audit.FencedCommitsAccepted: 1}, play: func(s *scene) {
		s.finish()
		s.begin(2)
	}},
	"a zombie commits": {want: counts{audit.FencedCommitsAccepted: 1}, play: func(s *scene) {
		s.claim("A", air)
		s.begin(2)
		s.epoch = 1
		s.book("A", air, nights(1, 3), true)
		s.commit(audit.Commit, "A")
		s.epoch = 2
		s.finish()
	}},
	"a commit in flight lands after its claim was inherited": {want: counts{audit.FencedCommitsAccepted: 1}, play: func(s *scene) {
		s.claim("A", air)
		s.book("A", air, nights(1, 3), false)
		s.add("A", audit.Event{What: audit.Commit, Outcome: audit.Unknown})
		s.land("A")
		s.begin(2)
		s.add("A", audit.Event{What: audit.Inherited, State: audit.InDoubt})
		s.finish()
	}},
	"a refused commit is listed": {want: counts{audit.FencedCommitsAccepted: 1, audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.book("A", air, nights(1, 3), false)
		s.add("A", audit.Event{What: audit.Commit, Outcome: audit.Fenced})
		s.land("A")
		s.begin(2)
		s.finish()
	}},
	"a stale read": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.read()
		s.finish()
		s.End(s.task)
	}},
	"a stale read of an old task": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.finish()
		s.End(s.task)
		s.read()
	}},
	"a read misses a cancellation": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.cancelA(true)
		s.read(s.list[0])
		s.finish()
	}},
	"a read goes back on another": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.book("A", air, nights(1, 3), false)
		s.add("A", audit.Event{What: audit.Commit, Outcome: audit.Unknown})
		s.land("A")
		s.read(s.list...)
		s.read()
		s.finish()
	}},
	"reads disagree on the order": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.effect("B", nights(9, 3))
		s.read(s.list...)
		s.read(s.list[1], s.list[0])
		s.finish()
	}},
	"a result is altered": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", nights(1, 3))
		s.list[0].Sum++
		s.finish()
	}},
	"a step is left":            {want: counts{audit.UnfinishedSteps: 1}, play: func(*scene) {}},
	"done on the ledger's word": {want: counts{audit.UnfinishedSteps: 1}, play: func(s *scene) { s.add("", audit.Event{What: audit.Begin, Outcome: audit.Done}) }},
	"parked behind a fencing provider": {want: counts{audit.UnfinishedSteps: 1}, play: func(s *scene) {
		s.claim("A", air)
		s.park("A", air, audit.InDoubt)
	}},
	"parked behind a claim that was decided": {want: counts{audit.UnfinishedSteps: 1, audit.Strays: 1}, play: func(s *scene) {
		s.claim("A", guesthouse)
		s.book("A", guesthouse, nights(1, 3), true)
		s.park("A", guesthouse, audit.Found)
	}},
}

func start(opt audit.Options, budget int64) *scene {
	s := &scene{Auditor: audit.New(opt)}
	s.Open(0, budget)
	s.add("", audit.Event{What: audit.Due})
	s.begin(1)
	return s
}

// Sealing a task must never change the verdict on it.
func TestEachViolationIsCaught(t *testing.T) { judgeAll(t, scenes) }

func judgeAll(t *testing.T, scenes map[string]verdict) {
	for name, c := range scenes {
		for _, keepWhole := range []int{0, 1} {
			opt := options()
			opt.KeepWhole = keepWhole
			s := start(opt, c.budget)
			c.play(s)
			s.Close(0, s.final())
			result, got := s.Result(), counts{}
			for item, n := range result.Violations {
				if n > 0 {
					got[audit.Item(item)] = n
				}
			}
			if fmt.Sprint(got) != fmt.Sprint(c.want) || result.Clean() != (c.want == nil) || len(result.Examples) != len(got) {
				t.Errorf("%s, keeping %d whole: got %v, want %v\n%v", name, keepWhole, got, c.want, result.Examples)
			}
		}
	}
}

func TestTally(t *testing.T) {
	for name, want := range map[string]audit.Tally{
		"cancel, then book again":          {Booked: 2, Compensated: 1, Kept: 1},
		"adoption and a refused zombie":    {Booked: 1, Adopted: 1, FencedCommits: 1, Kept: 1},
		"parked behind an opaque provider": {Booked: 1, ParkedSteps: 1},
		"a late effect that is cancelled":  {Booked: 2, Compensated: 1, Kept: 1, LateEffects: []time.Duration{2 * time.Microsecond}},
	} {
		s := start(options(), 0)
		scenes[name].play(s)
		s.Close(0, s.final())
		if diff := cmp.Diff(want, s.Result().Tally); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}

func TestAnUnreadTaskIsNotClean(t *testing.T) {
	s := start(options(), 0)
	s.finish()
	s.Close(0, nil)
	if result := s.Result(); result.Clean() || result.Unread != 1 {
		t.Errorf("%+v", result)
	}
}

func TestAStrayKeepsItsTaskUnsettled(t *testing.T) {
	s := start(options(), 0)
	s.late(agency, true)
	if len(s.Unsettled()) != 1 || s.Settled(0, s.final()) {
		t.Error("settled while a late effect stands")
	}
	if s.undoA(agency); len(s.Unsettled()) != 0 || !s.Settled(0, s.final()) {
		t.Error("unsettled after it was cancelled")
	}
}

func TestStoryAndHistory(t *testing.T) {
	var history bytes.Buffer
	opt := options()
	opt.History = &history
	s := start(opt, 0)
	s.effect("FIRST", nights(1, 3))
	s.finish()
	for i := range 100 {
		s.step.Index++
		s.effect(fmt.Sprint("BYSTANDER", i), audit.Intent{First: int64(i)})
		s.finish()
	}
	s.step.Index++
	s.effect("SECOND", nights(3, 1))
	s.finish()
	s.Close(0, s.final())

	story := s.Result().Examples[0].String()
	if !strings.Contains(story, "air books nights 1 to 3 for 100 under FIRST") || !strings.Contains(story, "commit SECOND") || strings.Contains(story, "BYSTANDER") {
		t.Errorf("story:\n%s", story)
	}
	if err := s.Flush(); err != nil {
		t.Fatal(err)
	}
	seen := map[string]int{}
	for text := range bytes.Lines(history.Bytes()) {
		var line struct {
			What string
			List []struct{ Token string }
		}
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatal(err)
		}
		seen[line.What] += max(1, len(line.List))
	}
	if seen["booked"] != 102 || seen["commit"] != 102 || seen["read"] != 102 {
		t.Errorf("history has %v", seen)
	}
}

func (s *scene) trip(effects int) {
	s.list, s.epoch = nil, 1
	for range effects {
		s.step.Index++
		s.add("", audit.Event{What: audit.Due})
		s.begin(1)
		s.effect(fmt.Sprint(s.step.Index), audit.Intent{First: int64(s.step.Index)})
		s.finish()
	}
}

func TestMemoryFollowsOpenTasks(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	const tasks = 10_000
	s := &scene{Auditor: audit.New(options())}
	before := heap()
	for s.task = range tasks {
		s.Open(s.task, 0)
		s.trip(5)
		s.End(s.task)
	}
	if each := (heap() - before) / tasks; each > 100 || s.Result().Kept != 5*tasks {
		t.Errorf("an ended task keeps %d bytes, and %d effects were counted", each, s.Result().Kept)
	}
}

func TestOneStaleReadInAHugeTask(t *testing.T) {
	s := &scene{Auditor: audit.New(options())}
	s.Open(0, 0)
	s.trip(100_000)
	s.read(s.list...)
	s.read(s.list[:len(s.list)-1]...)
	s.Close(0, s.final())
	if result := s.Result(); result.Violations != [...]int64{audit.NonlinearizableReads: 1, audit.WrongErasures: 0} {
		t.Error(result.Violations, result.Examples)
	}
}

func BenchmarkTripOfFiveEffects(b *testing.B) {
	s := &scene{Auditor: audit.New(options())}
	for ; b.Loop(); s.task++ {
		s.Open(s.task, 0)
		s.trip(5)
		s.End(s.task)
	}
}
