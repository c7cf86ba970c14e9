package mending

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/mend"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

const ownMark, pageBytes = 7, 1 << 10

var trip = ledger.Key{Name: "trip"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tripHistory() []byte {
	task := ledger.New(&ledger.Env{}, trip)
	begin := &v1.BeginRequest{Task: trip.Name, Step: "hotel", AttemptId: "a", LeaseMs: 1000}
	task.Apply(wire.ForOp("", wire.OpOf(begin)), 1, false)
	return task.Export(0)
}

// storeWithTrip has its mark at an index.
func storeWithTrip(t *testing.T, index uint64) *storage.GroupState {
	disk, err := memdisk.New(1).Open(storage.Options{})
	must(t, err)
	state := disk.State.Group(1)
	batch := state.NewBatch()
	must(t, ledger.Rebuild(ledger.Env{}, trip, tripHistory(), batch))
	must(t, state.Write(batch, storage.Mark{Point: storage.Point{Index: index, Term: 1}}))
	return state
}

// owner is member 1. It has lost the trip. A peer with no store is silent.
type owner struct {
	t       *testing.T
	now     time.Duration
	state   *storage.GroupState
	peers   map[uint64]*storage.GroupState
	answers []*wire.Salvage
	done    func() // Of the work that is on the lane.

	log       []*pb.Entry
	committed uint64

	shown    uint64
	reopened string
}

func newOwner(t *testing.T, peers map[uint64]*storage.GroupState) *owner {
	o := &owner{t: t, state: storeWithTrip(t, ownMark), peers: peers}
	lo, hi := taskstore.TaskBounds(trip)
	must(t, o.state.MarkHole(storage.KeyRange{Lo: lo, Hi: hi}))
	return o
}

func (o *owner) Now() time.Duration                       { return o.now }
func (o *owner) Rand() *rand.Rand                         { return rand.New(rand.NewPCG(1, uint64(o.now))) }
func (o *owner) Peers() []uint64                          { return []uint64{2, 3} }
func (o *owner) Contradicts(mark storage.Point) bool      { return false }
func (o *owner) MeetLevel(uint32) bool                    { return true }
func (o *owner) NoteShown(index uint64)                   { o.shown = max(o.shown, index) }
func (o *owner) MarkAhead(mark storage.Mark) storage.Mark { return mark }
func (o *owner) EntriesAfterMark() ([]*pb.Entry, uint64)  { return o.log, o.committed }
func (o *owner) Pulling() bool                            { return false }
func (o *owner) Reopen(news string)                       { o.reopened = news }

func (o *owner) MayPull() bool            { return true }
func (o *owner) Gone(uint64) bool         { return false }
func (o *owner) Transferring(uint64) bool { return false }

func name(member uint64) string { return fmt.Sprint("n", member) }

func (o *owner) Work(_ *Mending, work func() error, done func()) {
	must(o.t, work())
	o.done = done
}

func (o *owner) AskForRecords(peer uint64, request *wire.SalvageRequest) {
	if state := o.peers[peer]; state != nil {
		page, err := mend.Read(state, request, pageBytes)
		must(o.t, err)
		o.answers = append(o.answers, page)
	}
}

func (o *owner) config() Config {
	return Config{Self: 1, Replica: o, State: o.state, PageBytes: pageBytes}
}

// run gives a mending two minutes.
func (o *owner) run(m *Mending) {
	for ; o.reopened == "" && o.now < 2*time.Minute; o.now += 10 * time.Millisecond {
		m.Tick()
		for len(o.answers) > 0 || o.done != nil {
			if done := o.done; done != nil {
				o.done = nil
				done()
				continue
			}
			page := o.answers[0]
			o.answers = slices.Delete(o.answers, 0, 1)
			m.Receive(page)
		}
	}
}

func (o *owner) mendHoles() *Mending {
	m := OfHoles(o.config(), ownMark, o.state.Holes())
	o.run(m)
	return m
}

func (o *owner) expectTrip(shown uint64) {
	o.t.Helper()
	if o.reopened == "" || len(o.state.Holes()) > 0 {
		o.t.Fatalf("it has %q, and the holes %v", o.reopened, o.state.Holes())
	}
	if got := o.state.Get(taskstore.ChunkKey(trip, 0)); !bytes.Equal(got, tripHistory()) || o.shown != shown {
		o.t.Errorf("the history is %x, and may show entry %d", got, o.shown)
	}
}

func TestASilentPeerIsPassedOver(t *testing.T) {
	o := newOwner(t, map[uint64]*storage.GroupState{3: storeWithTrip(t, ownMark+2)})
	o.mendHoles()
	o.expectTrip(ownMark + 2)
}

func TestPeersWithLowerMarksCannotSayThatAHistoryHasEnded(t *testing.T) {
	o := newOwner(t, map[uint64]*storage.GroupState{2: storeWithTrip(t, ownMark-1), 3: storeWithTrip(t, ownMark-1)})
	m := o.mendHoles()
	if o.reopened != "" || !strings.HasPrefix(m.WaitsFor(name), "a good copy") {
		t.Errorf("it has %q, and waits for %s", o.reopened, m.WaitsFor(name))
	}
}

func TestOnlyACommittedEntryOfTheLogMendsATask(t *testing.T) {
	entry := facts.Entry{Level: 1, Changes: []facts.Change{{Task: trip.Name, Facts: tripHistory()}}}
	for _, committed := range []uint64{ownMark, ownMark + 1} {
		o := newOwner(t, nil)
		o.log, o.committed = []*pb.Entry{{Index: new(uint64(ownMark + 1)), Data: entry.Encode()}}, committed
		o.mendHoles()
		if committed > ownMark {
			o.expectTrip(committed)
		} else if o.reopened != "" {
			t.Errorf("by an uncommitted entry, it has %s", o.reopened)
		}
	}
}

func TestARenewalTakesTheMarkOfTheStoreThatItCopied(t *testing.T) {
	o := newOwner(t, map[uint64]*storage.GroupState{2: storeWithTrip(t, ownMark+1), 3: storeWithTrip(t, ownMark+9)})
	o.run(Renewal(o.config(), ownMark+5))
	o.expectTrip(ownMark + 9)
	if mark := o.state.Mark(); mark.Index != ownMark+9 {
		t.Errorf("its mark is %v", mark)
	}
}

func TestAPeerThatRunsAndHasNotAnsweredMayHaveAGoodCopy(t *testing.T) {
	o := newOwner(t, map[uint64]*storage.GroupState{2: storeWithTrip(t, ownMark-1)})
	if waitsFor := o.mendHoles().WaitsFor(name); !strings.Contains(waitsFor, "from n3, which runs") {
		t.Errorf("it waits for %s", waitsFor)
	}
}
