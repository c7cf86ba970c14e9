package snapshot

import (
	"fmt"
	"math"
	"testing"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

const (
	leader, follower = 1, 2
	term             = 3
	records          = 20
)

// pair is both ends of a transfer, and the Host of each. Jobs and messages wait for step.
type pair struct {
	t        *testing.T
	from, to *storage.GroupState
	sender   *Sender
	receiver *Receiver

	now       time.Duration
	term      uint64
	continues bool // The word of a later leader.
	full      bool
	matched   uint64
	deposed   bool
	queue     []func()
	onPage    func(*wire.Page) (arrives bool)
	requests  int
	installed []uint64
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, now: time.Hour, term: term, onPage: func(*wire.Page) bool { return true }}
	open := func() *storage.GroupState {
		disk, err := memdisk.New(1).Open(storage.Options{Retention: 1 << 20, SegmentSize: 1 << 16})
		p.must(err)
		return disk.State.Group(1)
	}
	p.from, p.to = open(), open()
	p.sender, p.receiver = NewSender(p, p.from, 64), NewReceiver(p, p.to)
	p.save(10, "first")
	return p
}

func (p *pair) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func key(i int) []byte { return fmt.Append(nil, "key ", i) }

// save gives all the leader's records a value.
func (p *pair) save(index uint64, value string) { p.saveWithConfig(index, value, "") }

func (p *pair) saveWithConfig(index uint64, value, config string) {
	batch := p.from.NewBatch()
	for i := range records {
		batch.Put(key(i), []byte(value))
	}
	p.must(p.from.Write(batch, storage.Mark{Point: storage.Point{Index: index, Term: term}, Config: []byte(config)}))
}

func (p *pair) Now() time.Duration { return p.now }
func (p *pair) MayPull() bool      { return !p.full }

func (p *pair) Leader() (uint64, uint64) { return leader + 10*(p.term-term), p.term }

func (p *pair) Transferring(uint64) bool { return false }

func (p *pair) Matched(uint64) (uint64, bool) { return p.matched, !p.deposed }

func (p *pair) Work(work func() error, done func()) {
	p.queue = append(p.queue, func() {
		p.must(work())
		done()
	})
}

func (p *pair) Send(to uint64, m *wire.GroupMessage) {
	p.queue = append(p.queue, func() {
		switch page := m.GetPage(); {
		case m.GetPageRequest().GetPulledTerm() != 0:
			p.receiver.ReceivePage(to, &wire.Page{Request: m.GetPageRequest(), Continues: p.continues}, p.install)
		case page == nil:
			p.requests++
			p.sender.SendPage(follower, m.GetPageRequest())
		case p.onPage(page):
			p.receiver.ReceivePage(leader, page, p.install)
		}
	})
}

func (p *pair) install(o Offer) {
	if id, term := p.Leader(); o.From != id || o.Term != term {
		p.t.Errorf("Raft is shown an offer of %d in term %d", o.From, o.Term)
	}
	p.receiver.Install(func(at storage.Mark) { p.installed = append(p.installed, at.Index) })
}

func (p *pair) offer(atLeast uint64) Offer {
	p.sender.Offered(follower)
	return Offer{From: leader, Term: term, At: p.sender.Offer(atLeast)}
}

func (p *pair) step(n int) {
	for ; n > 0 && len(p.queue) > 0; n-- {
		next := p.queue[0]
		p.queue = p.queue[1:]
		next()
	}
}

func (p *pair) run() { p.step(math.MaxInt) }

func (p *pair) expectInstalled(index uint64, value string) {
	p.t.Helper()
	if len(p.installed) != 1 || p.installed[0] != index || p.to.Mark().Index != index || p.receiver.Pulling() {
		p.t.Fatalf("the snapshots installed are at %v, want one at %d", p.installed, index)
	}
	for i := range records {
		got := p.to.Get(key(i))
		if string(got) != value {
			p.t.Fatalf("record %d is %q, want %q", i, got, value)
		}
	}
}

func TestAPullShowsTheStateAsItWasOffered(t *testing.T) {
	p := newPair(t)
	p.receiver.Accept(p.offer(0))
	p.step(6)
	p.save(11, "second")
	if p.receiver.Accept(p.offer(0)) {
		t.Error("a repeated offer starts the pull again")
	}
	p.run()
	p.expectInstalled(10, "first")
	if p.requests < 3 {
		t.Errorf("it took only %d pages", p.requests)
	}
}

func TestALaterOfferReplacesAPull(t *testing.T) {
	p := newPair(t)
	p.receiver.Accept(p.offer(0))
	p.step(6)
	p.save(11, "second")
	p.receiver.Accept(p.offer(11))
	p.run()
	p.expectInstalled(11, "second")
}

// A partial checkpoint changes the store, and perhaps its mark's Config, but not its mark's index.
func TestAPullTakesNothingFromAnotherViewAtTheSameIndex(t *testing.T) {
	for name, c := range map[string]struct {
		steps  int
		config string
	}{"before the first page": {0, "ahead"}, "between pages": {6, ""}} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.receiver.Accept(p.offer(0))
			p.step(c.steps)
			p.sender.Close()
			p.saveWithConfig(10, "second", c.config)
			p.receiver.Accept(p.offer(0))
			p.run()
			if len(p.installed) > 0 {
				t.Fatal("the first offer is installed with the second view's pages")
			}
			p.receiver.Accept(p.offer(0))
			p.run()
			p.expectInstalled(10, "second")
			if got := string(p.to.Mark().Config); got != c.config {
				t.Errorf("its Config is %q, want %q", got, c.config)
			}
		})
	}
}

func TestALostOrGarbledPageIsAskedForAgain(t *testing.T) {
	p := newPair(t)
	p.onPage = func(page *wire.Page) bool {
		if p.requests == 3 {
			page.Data[len(page.Data)/2] ^= 1
		}
		return p.requests != 2
	}
	p.receiver.Accept(p.offer(0))
	for range 2 {
		p.run()
		if len(p.installed) > 0 {
			t.Fatal("it is installed without a page")
		}
		p.now += askAgainAfter + 1
		p.receiver.Tick()
	}
	p.run()
	p.expectInstalled(10, "first")
}

func TestAPullEndsWithItsSendersSilence(t *testing.T) {
	for _, c := range []struct {
		term    uint64
		silence time.Duration
		goesOn  bool
	}{{term, abandonAfter, true}, {term, abandonAfter + 1, false}, {term + 1, abandonDeposedAfter + 1, false}} {
		p := newPair(t)
		p.receiver.Accept(p.offer(0))
		p.now, p.term = p.now+c.silence, c.term
		p.receiver.Tick()
		p.run()
		if (len(p.installed) == 1) != c.goesOn || p.receiver.Pulling() {
			t.Errorf("%+v: the snapshots installed are at %v", c, p.installed)
		}
	}
}

func TestAPullOutlastsAnElectionIfTheNewLeadersLogContinuesIt(t *testing.T) {
	for _, continues := range []bool{true, false} {
		p := newPair(t)
		p.receiver.Accept(p.offer(0))
		p.step(6)
		p.sender.EndTerm()
		p.save(11, "second")
		p.term, p.continues = term+1, continues
		next := Offer{From: leader + 10, Term: term + 1, At: p.from.Mark()}
		if p.receiver.Accept(next) {
			t.Fatal("the new leader's offer starts the pull again")
		}
		if p.run(); len(p.installed) > 0 {
			t.Fatal("it is installed without the new leader's word")
		}
		p.receiver.Tick()
		p.run()
		if postponed := p.receiver.Tick(); (postponed == nil) != continues || (len(p.installed) > 0) != continues {
			t.Fatalf("the log continues it: %v; installed: %v; next to pull: %v", continues, p.installed, postponed)
		}
		if continues {
			p.expectInstalled(10, "first")
		}
		p.now += abandonAfter + 1
		if p.sender.Tick(); p.sender.former != nil {
			t.Error("the former leader keeps its view, and so holds up erasure")
		}
	}
}

func TestAnOfferWaitsForRoom(t *testing.T) {
	p := newPair(t)
	p.full = true
	if p.receiver.Accept(p.offer(0)) || p.receiver.Tick() != nil {
		t.Fatal("a node with no room pulls")
	}
	p.full = false
	postponed := p.receiver.Tick()
	if postponed == nil || !p.receiver.Accept(*postponed) {
		t.Fatal("the offer was forgotten")
	}
	p.run()
	p.expectInstalled(10, "first")
}

func TestTheLogIsKeptForAFollowerThatHasPulled(t *testing.T) {
	p := newPair(t)
	p.receiver.Accept(p.offer(0))
	p.run()
	p.now += abandonAfter + 1
	if lapsed := p.sender.Tick(); len(lapsed) != 1 || p.sender.view != nil {
		t.Errorf("the offers to %v have lapsed, and the view is %v", lapsed, p.sender.view)
	}
	if got := p.sender.Pinned(); got != 10 {
		t.Errorf("the log is kept from %d", got)
	}
	p.matched = 25
	if got := p.sender.Pinned(); got != 25 {
		t.Errorf("the follower has 25 entries, and the log is kept from %d", got)
	}
	p.deposed = true
	if got := p.sender.Pinned(); got != math.MaxUint64 {
		t.Errorf("a replica that no longer leads keeps the log from %d", got)
	}
	p.deposed = false
	p.now += pinFor
	if got := p.sender.Pinned(); got != math.MaxUint64 {
		t.Errorf("the log is still kept from %d", got)
	}
}
