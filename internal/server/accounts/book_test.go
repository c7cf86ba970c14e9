package accounts

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// A lone partition has its own tasks and accounts, and commits at once. The simulator has all that can go wrong between several.
type lone struct {
	*Desk
	now    time.Duration
	unixMs int64
	stored map[string][]byte
	mail   []func()
	starts []*wire.PeriodStart // That its one account's settings have.
	down   bool
	counts tally.AccountCounts
}

func newLone() *lone {
	p, kept := &lone{stored: map[string][]byte{}}, &Kept{}
	kept.Forget(p)
	p.Desk = NewDesk(kept, p, 1)
	return p
}

func (p *lone) Get(key []byte) []byte { return p.stored[string(key)] }
func (p *lone) Put(key, value []byte) { p.stored[string(key)] = value }
func (p *lone) Delete(key []byte)     { delete(p.stored, string(key)) }

func (p *lone) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(p.stored)) {
		if key >= string(lo) && key < string(hi) && !visit([]byte(key), p.stored[key]) {
			return
		}
	}
}

func (p *lone) Now() time.Duration      { return p.now }
func (p *lone) UnixMs() int64           { return p.unixMs }
func (p *lone) Partition() uint32       { return 1 }
func (p *lone) Routes() []*v1.Route     { return []*v1.Route{{Partition: 1}} }
func (p *lone) Held() bool              { return false }
func (p *lone) AwaitsRelease() bool     { return false }
func (p *lone) Fetch(read, done func()) { read(); done() }
func (p *lone) WantEntry()              {}
func (p *lone) WantCheckpoint()         {}

func (p *lone) Unanswered() {}

func (p *lone) Counts() *tally.AccountCounts { return &p.counts }

func (p *lone) Send(_ uint32, mail *wire.AccountMail, done func(*wire.AccountMailReply)) {
	p.mail = append(p.mail, func() {
		if p.down {
			done(nil)
		} else {
			done(p.Judge(mail).AccountMail)
		}
	})
}

func (p *lone) ReadAccount(namespace, name string, done func(*v1.Account, bool)) {
	p.mail = append(p.mail, func() {
		if !p.down {
			done(p.Account(namespace, name, p.unixMs), true)
		}
	})
}

func (p *lone) KeepStarts(namespace, name string, starts []*wire.PeriodStart) {
	p.mail = append(p.mail, func() {
		p.starts = append(p.starts, starts...)
		p.PeriodsBegan(namespace, name, starts)
	})
}

// run lets time pass, and then saves.
func (p *lone) run(d time.Duration) {
	for end := p.now + d; p.now < end; p.now += 10 * time.Millisecond {
		p.Tick()
		for ; len(p.mail) > 0; p.mail = p.mail[1:] {
			p.mail[0]()
		}
		p.EndEntry(nil)
		p.Committed()
	}
	p.table.Save(p)
	p.Saved()
}

func task(n int) ledger.Key { return ledger.Key{Name: fmt.Sprint("trip-", n)} }

func (p *lone) ask(n int, amount int64) *Petition {
	asks := []ledger.Ask{{Place: ledger.Place{Account: "card"}, Amount: amount}}
	return p.Ask(task(n), asks, func(ledger.Place) int64 { return 0 }, 0)
}

func TestALimitDoesNotGrowWithItsPastClaims(t *testing.T) {
	p := newLone()
	p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000})
	for n := range 1001 {
		petition := p.ask(n, 1)
		if p.run(20 * time.Millisecond); !petition.ready || (petition.No == nil) != (n < 1000) {
			t.Fatalf("ask %d is answered %v", n, petition.No)
		} else if petition.No == nil {
			p.PositionMoved(task(n), ledger.Place{Account: "card"}, 0, 1)
		}
		petition.End()
		p.EndEntry(nil)
		p.Committed()
	}
	p.run(time.Second)
	counts := slices.DeleteFunc(slices.Collect(maps.Keys(p.stored)), func(key string) bool { return !strings.HasPrefix(key, countsPrefix) })
	if inMemory := len(p.book.rows) + len(p.teller.lines) + len(p.petitions.open); len(counts) != 2 || inMemory != 0 {
		t.Errorf("it keeps %d things in memory, and these records besides its settings: %q", inMemory, counts)
	}
}

func TestAnAccountThatIsSetLateCountsWhatTasksHold(t *testing.T) {
	p := newLone()
	const quartersPerDay = 96
	for n, day := range []int64{0, 1, 1} {
		p.PositionMoved(task(n), ledger.Place{Account: "card", From: day * quartersPerDay, To: day * quartersPerDay}, 0, math.MaxInt64)
	}
	p.run(time.Second)
	p.AccountSet("", &v1.SetAccountRequest{Name: "card", Period: v1.Period_PERIOD_DAY, TimeZone: "UTC"})
	p.PositionMoved(task(1), ledger.Place{Account: "card", From: quartersPerDay, To: quartersPerDay}, math.MaxInt64, 3)
	p.PositionMoved(task(2), ledger.Place{Account: "card", From: quartersPerDay, To: quartersPerDay}, math.MaxInt64, 4)
	p.run(time.Second)
	if first, second := p.Account("", "card", 0), p.Account("", "card", 25*3_600_000); first.Used != math.MaxInt64 || second.Used != 7 {
		t.Errorf("the days are %v and %v", first, second)
	}
}

func TestRoomThatWasGivenUpMustBeAskedForAnew(t *testing.T) {
	p := newLone()
	p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000})
	first := p.ask(1, 600)
	p.run(20 * time.Millisecond)
	p.PositionMoved(task(2), ledger.Place{Account: "card"}, 0, 500) // A fee, which nobody can refuse.
	p.run(100 * time.Millisecond)
	first.End()
	second := p.ask(1, 600) // One statement gives the first up, and asks for this.
	if p.run(20 * time.Millisecond); first.No != nil || second.No.GetBecause() != wire.NoBecause_NO_BECAUSE_FULL {
		t.Errorf("the asks are answered %v and %v", first.No, second.No)
	}
}

func TestARecountTakesEveryYesBack(t *testing.T) {
	p := newLone()
	p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000})
	petition := p.ask(1, 600)
	hasYes := func() bool { return petition.ready && petition.No == nil && len(petition.Asks) == 1 }
	if p.run(20 * time.Millisecond); !hasYes() {
		t.Fatal(petition.No)
	}
	if p.Recount(1); hasYes() {
		t.Error("the claim would be granted on a yes that its account has forgotten")
	}
}

func TestAPetitionEndsIfItsAccountIsDown(t *testing.T) {
	p := newLone()
	p.down = true
	petition := p.ask(1, 5)
	if p.run(patience + silentAfter); !petition.ready || petition.No.GetBecause() != wire.NoBecause_NO_BECAUSE_UNSPECIFIED || petition.No == nil {
		t.Errorf("ready: %v, with %v", petition.ready, petition.No)
	}
}

func TestPagesOfSlotsAgreeWithAPlainList(t *testing.T) {
	p, dice := newLone(), rand.New(rand.NewPCG(1, 2))
	var all []holding
	nameOf := func(h holding) lineName {
		return lineName{ledger.Key{Name: h.task}, ledger.Place{Account: "room", From: h.from, To: h.to}}
	}
	draw := func(n int) holding {
		from := dice.Int64N(3000) - 1500
		return holding{from, from + 1 + dice.Int64N(1<<dice.IntN(9)), task(n).Name}
	}
	mostPages := 0
	for n := 0; n < 2000 || len(all) > 0; n++ {
		if n < 2000 && dice.IntN(4) > 0 || len(all) == 0 {
			all = append(all, draw(n))
			p.book.setSlot(nameOf(all[len(all)-1]), count{1, 1})
		} else {
			i := dice.IntN(len(all))
			p.book.setSlot(nameOf(all[i]), count{})
			all = slices.Delete(all, i, i+1)
		}
		asked := draw(0)
		want := slices.DeleteFunc(slices.SortedFunc(slices.Values(all), byStart), func(h holding) bool { return h.to <= asked.from || asked.to <= h.from })
		if got := slices.Collect(p.book.overlapping(nameOf(asked))); !slices.Equal(got, want) {
			t.Fatalf("%v overlaps %v, and not %v", asked, want, got)
		}
		mostPages = max(mostPages, len(p.book.page(nameOf(asked), firstPage).others))
	}
	if p.run(time.Second); len(p.stored) != 1 || mostPages < 5 {
		t.Errorf("%d records are left, after %d pages", len(p.stored), mostPages)
	}
}

func TestAnEarlierPeriodThatGoesOverIsTroubledUntilTheNextPeriodEnds(t *testing.T) {
	const dayMs = 86_400_000
	p := newLone()
	p.unixMs = 5 * dayMs
	p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000, Period: v1.Period_PERIOD_DAY, TimeZone: "UTC"})
	p.PositionMoved(task(1), ledger.Place{Account: "card"}, 0, 1500)
	p.run(time.Second)
	for _, want := range []int{1, 1, 0} {
		troubled := p.Accounts("", &v1.ListAccountsRequest{Troubled: true, Limit: 10}).Accounts
		if len(troubled) != want || want == 1 && troubled[0].Used != 1500 {
			t.Errorf("on day %d these are troubled: %v", p.unixMs/dayMs, troubled)
		}
		p.unixMs += dayMs
	}
}
