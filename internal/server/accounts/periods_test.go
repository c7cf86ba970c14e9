package accounts

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestALeaderWithOtherTimeZoneDataKeepsThePeriodsThatHaveBegun(t *testing.T) {
	const hourMs = 3_600_000
	midnight := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	noon := (midnight + 12*hourMs) / ledger.QuarterMs
	for _, asIfIn := range []string{"Europe/Paris", "Atlantic/Azores"} {
		for period := v1.Period_PERIOD_DAY; period <= v1.Period_PERIOD_MONTH; period++ {
			p := newLone()
			p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000, Period: period, TimeZone: "Europe/Lisbon"})
			p.PositionMoved(task(1), ledger.Place{Account: "card", From: noon, To: noon}, 0, 1000)
			p.run(time.Second)
			end := p.Account("", "card", midnight).PeriodEndMs

			p.Desk = NewDesk(p.Kept, p, 2)
			p.book.limit("", "card").TimeZone = asIfIn
			for unixMs, want := range map[int64]int64{midnight - 1: 0, midnight: 1000, midnight + 12*hourMs: 1000, end - 1: 1000, end: 0} {
				if a := p.Account("", "card", unixMs); a.Used != want || unixMs < a.PeriodStartMs || unixMs >= a.PeriodEndMs {
					t.Errorf("%d ms after midnight it should have used %d: %v", unixMs-midnight, want, a)
				}
			}
		}
	}
}

func TestACopyWithOtherTimeZoneDataKeepsThePeriodThatHasBegun(t *testing.T) {
	midnight := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	morning, evening := midnight+3_600_000, midnight+23*3_600_000
	first, standby := newLone(), newLone()
	for _, p := range []*lone{first, standby} {
		zone := map[*lone]string{first: "Europe/Lisbon", standby: "Asia/Tokyo"}[p] // As if its data had another Lisbon.
		p.unixMs = morning
		p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000, Period: v1.Period_PERIOD_DAY, TimeZone: zone})
		p.PeriodsBegan("", "card", first.starts)
		p.Recount(1)
		p.run(time.Second)
		p.PositionMoved(task(1), ledger.Place{Account: "card", From: morning / ledger.QuarterMs, To: morning / ledger.QuarterMs}, 0, 900)
		if p.run(time.Second); p.Account("", "card", evening).Used != 900 {
			t.Errorf("in the evening, by the data of %s, the card has %v", zone, p.Account("", "card", evening))
		}
	}
	if len(first.starts) != 2 || len(standby.starts) != 0 {
		t.Errorf("the settings got the starts %v, and then %v", first.starts, standby.starts)
	}
}

func TestAnImportHearsOfAnotherCurrencyDuringARecount(t *testing.T) {
	p := newLone()
	p.AccountSet("", &v1.SetAccountRequest{Name: "branch", Currency: "jpy"})
	p.AccountSet("", &v1.SetAccountRequest{Name: "card", Currency: "usd"})
	p.Recount(1)
	for _, p.down = range []bool{false, true} {
		var asks []ledger.Ask
		for _, name := range []string{"absent", "branch", "card"} {
			asks = append(asks, ledger.Ask{Place: ledger.Place{Account: name}, Currency: "jpy", OfImport: true})
		}
		petition, want := p.Ask(task(1), asks, nil, 0), &wire.AccountNo{Ask: 2, Because: wire.NoBecause_NO_BECAUSE_CURRENCY}
		if p.down {
			want = &wire.AccountNo{}
		}
		if p.run(patience + silentAfter); !petition.ready || !want.EqualVT(petition.No) {
			t.Errorf("ready: %v, with %v and not %v", petition.ready, petition.No, want)
		}
	}
}

func TestWhatATurnFreesMakesRoomOnlyInItsOwnPeriod(t *testing.T) {
	const today = 96
	for quarter, fits := range map[int64]bool{today - 1: false, today: true} {
		p, card := newLone(), ledger.Place{Account: "card", From: today + 1, To: today + 1}
		p.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 500, Period: v1.Period_PERIOD_DAY, TimeZone: "UTC"})
		p.PositionMoved(task(1), ledger.Place{Account: "card", From: quarter, To: quarter}, 0, 300)
		p.PositionMoved(task(2), card, 0, 100)
		p.run(time.Second)
		amount := map[bool]int64{true: 400, false: 401}[fits]
		petition := p.Ask(task(1), []ledger.Ask{{Place: card, Amount: amount, Freed: []ledger.Freed{{Quarter: quarter, Amount: 300}}}}, func(ledger.Place) int64 { return 0 }, 0)
		if p.run(time.Second); !petition.ready || (petition.No == nil) != fits {
			t.Errorf("with 300 freed in quarter %d, %d is answered %v", quarter, amount, petition.No)
		}
	}
}
