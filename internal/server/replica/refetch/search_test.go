package refetch

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// memoryLog has entries of term 1, from first to last. The data of some is lost.
type memoryLog struct {
	first, last uint64
	lost        []uint64
}

func (l *memoryLog) FirstIndex() (uint64, error)            { return l.first, nil }
func (l *memoryLog) Last() storage.Point                    { return storage.Point{Index: l.last, Term: 1} }
func (l *memoryLog) HardState() (term, vote, commit uint64) { return 1, 0, 0 }
func (l *memoryLog) Has(p storage.Point) bool               { return p.Index >= l.first && p.Index <= l.last }
func (l *memoryLog) MayBeTorn(storage.Point) bool           { return false }
func (l *memoryLog) DropThrough(index uint64)               { l.first = index + 1 }
func (l *memoryLog) CutAfter(index uint64)                  { l.last = index }

func (l *memoryLog) Missing() (lost []storage.Point) {
	for _, index := range l.lost {
		if p := (storage.Point{Index: index, Term: 1}); l.Has(p) {
			lost = append(lost, p)
		}
	}
	return lost
}

func (l *memoryLog) Entry(p storage.Point) *pb.Entry {
	if !l.Has(p) || slices.Contains(l.lost, p.Index) {
		return nil
	}
	return &pb.Entry{Index: &p.Index, Term: &p.Term, Data: []byte("data")}
}

func (l *memoryLog) Supply(e *pb.Entry) {
	l.lost = slices.DeleteFunc(l.lost, func(index uint64) bool { return index == e.GetIndex() })
}

// owner is member 1 of three, with its mark at 5.
type owner struct {
	now      time.Duration
	request  wire.EntryRequest
	renewed  uint64
	reopened string
}

func (o *owner) Now() time.Duration      { return o.now }
func (o *owner) Peers() []uint64         { return []uint64{2, 3} }
func (o *owner) Configs() []*wire.Config { return []*wire.Config{{Voters: []uint64{1, 2, 3}}} }
func (o *owner) Mark() uint64            { return 5 }
func (o *owner) Dispensable() uint64     { return 5 }
func (o *owner) RenewState(index uint64) { o.renewed = index }
func (o *owner) RequireHold()            {}
func (o *owner) Reopen(news string)      { o.reopened = news }

func (o *owner) AskForEntries(_ []uint64, entries []*wire.Position) { o.request.Entries = entries }

type searching struct {
	*Search
	owner
	log    memoryLog
	blocks bool
}

func searchFor(lost ...uint64) *searching {
	s := &searching{log: memoryLog{first: 1, last: 9, lost: lost}}
	s.Search, s.blocks = Start(1, &s.log, &s.owner, slog.New(slog.DiscardHandler))
	s.Tick()
	return s
}

func (s *searching) hear(peer uint64, log memoryLog, mark uint64) {
	reply := Answer(&log, &s.request, 1<<10)
	reply.Saved, reply.Report = mark, &wire.Report{Last: &wire.Position{Index: log.last, Term: 1}}
	s.Receive(peer, reply)
}

func TestLostEntriesComeFromWhicheverPeerHasEach(t *testing.T) {
	s := searchFor(7, 8)
	if !s.blocks || s.ReadableBefore(6, 10) != 7 {
		t.Fatal("the lost entries are in nobody's way")
	}
	s.hear(2, memoryLog{first: 1, last: 9, lost: []uint64{8}}, 5)
	if s.reopened != "" {
		t.Fatalf("with one entry still lost, it has %s", s.reopened)
	}
	s.hear(3, memoryLog{first: 1, last: 9, lost: []uint64{7}}, 5)
	if s.reopened != "fetched the lost entries" || s.log.last != 9 {
		t.Errorf("it has %q, and its log is %+v", s.reopened, s.log)
	}
}

func TestAnEntryIsCutOnlyOnceEveryVoterLacksIt(t *testing.T) {
	s := searchFor(8)
	s.hear(2, memoryLog{first: 1, last: 7}, 5)
	if s.log.last != 9 {
		t.Fatal("it is cut on one voter's word")
	}
	s.hear(3, memoryLog{first: 1, last: 6}, 5)
	s.hear(2, memoryLog{first: 1, last: 7}, 5)
	if s.log.last != 9 || s.Round() != 1 {
		t.Fatalf("it does not wait for all answers to a second round, and is in round %d", s.Round())
	}
	s.hear(3, memoryLog{first: 1, last: 6}, 5)
	if s.log.last != 7 || s.reopened == "" {
		t.Errorf("it has %q, and its log is %+v", s.reopened, s.log)
	}
}

func TestAnEntryThatIsLeftOnlyInStatesIsNotCut(t *testing.T) {
	s, compacted := searchFor(8), memoryLog{first: 20, last: 30}
	s.hear(2, compacted, 25)
	if s.renewed != 0 {
		t.Fatal("the other peer's log was given no time")
	}
	s.now += 2 * renewAfter
	s.hear(3, compacted, 25)
	if s.renewed != 8 || s.log.last != 9 {
		t.Errorf("it renews its state through %d, and its log is %+v", s.renewed, s.log)
	}
}

func TestALostEntryThatTheStateShowsIsKeptForAPeerThatLags(t *testing.T) {
	for mark, wantFirst := range map[uint64]uint64{2: 1, 3: 4} {
		s := searchFor(3)
		s.hear(2, memoryLog{first: 6, last: 9}, 9)
		s.hear(3, memoryLog{first: 1, last: mark}, mark)
		if s.blocks || s.log.first != wantFirst {
			t.Errorf("beside a mark of %d, its log is %+v; it blocks: %v", mark, s.log, s.blocks)
		}
	}
}
