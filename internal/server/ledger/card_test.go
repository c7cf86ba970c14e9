package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const cardLimit = 1000

// A cardTrip is a task with one account in dollars, which has a limit for each of two days.
type cardTrip struct {
	*script
	log     []string
	startMs int64
	used    [2]int64
	nights  map[string]int64 // The exclusive spans that it holds.
	rules   []*v1.AccountRule
	asked   int

	slotsTaken bool // By another task.
}

func newCardTrip(t *testing.T) *cardTrip {
	trip := &cardTrip{script: newScript(newReplica(t, eager)), nights: map[string]int64{}}
	trip.startMs, trip.currency = trip.nowMs, "usd"
	trip.env.Accounts = ledger.AccountEnv{Listener: trip, Rules: func(string) []*v1.AccountRule { return trip.rules }}
	return trip
}

func (*cardTrip) AccountSet(string, *v1.SetAccountRequest) {}

func (*cardTrip) PeriodsBegan(string, string, []*wire.PeriodStart) {}

func (trip *cardTrip) dayOf(place ledger.Place) int64 {
	return (place.From*ledger.QuarterMs - trip.startMs) / dayMs
}

func (trip *cardTrip) PositionMoved(_ ledger.Key, place ledger.Place, before, after int64) {
	if place.IsSlot() {
		trip.nights[fmt.Sprint(place.From, ":", place.To)] = after
	} else {
		trip.used[trip.dayOf(place)] += after - before
	}
}

func (trip *cardTrip) answer(asks []ledger.Ask) *ledger.AccountAnswer {
	answer, used := &ledger.AccountAnswer{Asks: asks}, trip.used
	for i, ask := range asks {
		if ask.IsSlot() {
			if trip.slotsTaken {
				answer.No = &wire.AccountNo{Ask: uint32(i), Because: wire.NoBecause_NO_BECAUSE_TAKEN, Holder: &v1.SlotHolder{Task: "other"}}
			}
			continue
		}
		trip.asked++
		for _, freed := range ask.Freed {
			used[trip.dayOf(ledger.Place{From: freed.Quarter})] -= freed.Amount
		}
		if used[trip.dayOf(ask.Place)] += ask.Amount; ask.Currency != "" && ask.Currency != "usd" {
			answer.No = &wire.AccountNo{Ask: uint32(i), Because: wire.NoBecause_NO_BECAUSE_CURRENCY, Account: &v1.Account{}}
		} else if used[trip.dayOf(ask.Place)] > cardLimit && !ask.OfImport {
			answer.No = &wire.AccountNo{Ask: uint32(i), Because: wire.NoBecause_NO_BECAUSE_FULL, Account: &v1.Account{}}
		}
	}
	return answer
}

// do plays lines of a scenario that are parted by semicolons, and returns the last answer. A claim may have accounts= and exclusive, and wait past-midnight.
// "midnight" begins the second day, and "require" makes the card compulsory.
func (trip *cardTrip) do(format string, args ...any) (result *v1.Result) {
	for line := range strings.SplitSeq(fmt.Sprintf(format, args...), ";") {
		w := words(strings.Fields(line))
		switch w[0] {
		case "midnight":
			trip.nowMs += dayMs
			continue
		case "require":
			trip.rules = []*v1.AccountRule{{Account: "card", Kind: "payment"}}
			continue
		}
		trip.env.Accounts.Answer = nil
		for {
			request := trip.request(w)
			if r, isClaim := request.(*v1.ClaimRequest); isClaim {
				r.Accounts, r.Exclusive = w.list("accounts"), w.has("exclusive")
			}
			if r, isGroup := request.(*v1.ClaimAllRequest); isGroup {
				for i, member := range w.members() {
					r.Claims[i].Accounts, r.Claims[i].Exclusive = member.list("accounts"), member.has("exclusive")
				}
			}
			outcome := trip.Apply(command(trip.tb, request), trip.nowMs, true)
			if result = outcome.Result; outcome.Asks == nil {
				break
			}
			if w.has("past-midnight") && trip.env.Accounts.Answer == nil {
				trip.nowMs += dayMs
			}
			trip.env.Accounts.Answer = trip.answer(outcome.Asks)
		}
		trip.nameGrant(w, result.GetClaim())
		trip.log = append(trip.log, line+" => "+trip.describe(result))
	}
	return result
}

func TestMoneyCountsOnItsOwnDay(t *testing.T) {
	t.Parallel()
	const added = "begin s a; claim s/1 H payment for=hold amount=1000 accounts=card; commit s/1 H; claim s/1 C payment for=capture amount=300; commit s/1 C;" +
		"midnight; claim s/1 A payment for=add key=k amount=600; commit s/1 A;"
	for lines, want := range map[string][2]int64{
		added + "claim s/1 L payment for=release; commit s/1 L":                 {300, 600},
		added + "report H ENDED":                                                {300, 600},
		added + "claim s/1 L payment for=release; commit s/1 L; report L ENDED": {1000, 600},
		added + "claim s/1 F payment for=refund key=k amount=700; commit s/1 F": {900, 0},
		"begin s a; claim s/1 P payment for=charge amount=100 accounts=card; commit s/1 P; claim s/1 A payment for=add key=a amount=50; commit s/1 A;" +
			"midnight; claim s/1 B payment for=add key=b amount=200; commit s/1 B; report A ENDED": {100, 200},
		"begin s a; claim s/1 R room amount=100 accounts=card; commit s/1 R; claim s/1 N room amount=100 request=x accounts=card replaces=R; finding R CANCELLED;" +
			"expire s/1; midnight; begin t a; claim t/1 N room amount=1000 accounts=card": {100, 900},
		"begin s a; claim s/1 R room amount=1000 accounts=card past-midnight": {0, 1000},
		"require; import P payment for=charge cur=jpy amount=60000":           {0, 0},
		"require; import P payment for=charge cur=usd amount=60000":           {60000, 0},
	} {
		trip := newCardTrip(t)
		if trip.do("%s", lines); trip.used != want {
			t.Errorf("the days count %v, not %v:\n%s", trip.used, want, strings.Join(trip.log, "\n"))
		}
	}
}

func TestARefundAsksNoLimit(t *testing.T) {
	t.Parallel()
	trip := newCardTrip(t)
	result := trip.do("begin s a; claim s/1 P payment for=charge cur=eur amount=300; commit s/1 P; require; claim s/1 F payment for=refund key=k amount=80")
	if !result.GetClaim().GetGranted() || trip.asked > 0 {
		t.Errorf("after %d asks the refund is %s", trip.asked, verdict(result))
	}
}

func TestAStayKeepsItsExclusiveNights(t *testing.T) {
	t.Parallel()
	for _, change := range []string{
		"claim s/1 A room span=2:4 for=add key=k of=R rest amount=-100; commit s/1 A",
		"claim s/1 A room subject=ann span=2:5 for=add key=k of=R rest amount=10; commit s/1 A; report A ENDED",
	} {
		trip := newCardTrip(t)
		trip.do("begin s a; claim s/1 R room subject=ann span=1:4 for=book amount=300 exclusive; commit s/1 R; %s", change)
		if trip.nights["1:4"] != 1 || trip.nights["2:5"] != 0 {
			t.Errorf("it holds %v:\n%s", trip.nights, strings.Join(trip.log, "\n"))
		}
	}
}

func TestAGroupWaitsWholeForAnExclusiveRepeat(t *testing.T) {
	t.Parallel()
	const room = " room subject=ann span=1:4 for=book amount=300 if=refuse"
	trip := newCardTrip(t)
	trip.do("begin s a; claim s/1 R%s; commit s/1 R finish; begin night a; claim night/1 N room subject=ann for=add key=n amount=40; begin t a", room)
	if got := verdict(trip.do("group t/1 F flight subject=ann for=book amount=100 + S%s exclusive", room)); got != "UNRESOLVED" {
		t.Errorf("it got %s:\n%s", got, strings.Join(trip.log, "\n"))
	}
}

func TestAnExclusiveRepeatTakesItsSlot(t *testing.T) {
	t.Parallel()
	const room = " room subject=ann span=1:4 for=book amount=300 if=refuse"
	for _, taken := range []bool{false, true} {
		trip := newCardTrip(t)
		trip.slotsTaken = taken
		trip.do("begin s a; claim s/1 R%s accounts=card; commit s/1 R finish; begin t a", room)
		got := verdict(trip.do("claim t/1 S%s exclusive", room))
		trip.do("claim t/1 F room for=refund key=k amount=20; commit t/1 F")
		if (got == "CONFLICT") != taken || trip.nights["1:4"] != int64(count(!taken)) || trip.used[0] != 280 {
			t.Errorf("it holds %v and %v:\n%s", trip.nights, trip.used, strings.Join(trip.log, "\n"))
		}
		if trip.do("cancel t/1 F; finding F CANCELLED covers-all"); trip.nights["1:4"] != 0 {
			t.Errorf("it still holds %v", trip.nights)
		}
	}
}

func TestNothingGetsPastALimit(t *testing.T) {
	t.Parallel()
	for _, lines := range []string{
		"claim s/1 R room amount=100 accounts=card unread=ALWAYS; mark s/1 R read amount=1100 seq=1",
		"claim s/1 R room amount=100 budget=trip unread=ALWAYS; mark s/1 R read amount=1100 seq=1",
		"require; turn s/1 R room amount=1100 + P payment for=charge needs=@room unpriced",
		"turn s/1 R room amount=1100 + P payment for=charge needs=@room budget=trip unpriced",
	} {
		trip := newCardTrip(t)
		if answer := trip.describe(trip.do("set trip:1000; begin s a; %s", lines)); !strings.Contains(answer, "OVER_BUDGET") {
			t.Errorf("%s: %s", lines, answer)
		}
	}
}

func TestEveryClaimInAVacatedSlotDrawsOnItsShare(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"accounts=card", "budget=trip"} {
		trip := newCardTrip(t)
		trip.do("set trip:1000 gate=step; begin s a; claim s/1 B room amount=900 %s; commit s/1 B; claim s/1 N room amount=900 request=x replaces=B %[1]s;"+
			"finding B CANCELLED; release s/1", limit)
		granted := 0
		for i := range 60 {
			kind := when(i == 45, "car") + when(i != 45, "room") // By then the share is used up, and keeps nothing from a car.
			granted += count(trip.do("begin s%d a; claim s%[1]d/1 R%[1]d %s subject=g%[1]d amount=20 %[3]s", i, kind, limit).GetClaim().GetGranted())
			if granted != min(i+1, cardLimit/20) {
				t.Errorf("%s: %d of %d claims are granted: %s", limit, granted, i+1, trip.log[len(trip.log)-1])
				break
			}
		}
	}
}

func TestAStayThatReplacesTwoRoomsKeepsEachShareOnce(t *testing.T) {
	t.Parallel()
	const stay = "claim s/1 N room subject=ann span=1:5 accounts=card replaces=B amount=%d"
	for _, price := range []int64{800, 900} {
		trip := newCardTrip(t)
		trip.do("begin s a; claim s/1 A room subject=ann span=1:3 amount=400 accounts=card; commit s/1 A;"+
			"claim s/1 B room subject=ann span=3:5 amount=400 accounts=card; commit s/1 B;"+
			"claim s/1 M room subject=ann span=1:3 amount=400 accounts=card request=x replaces=A; finding A CANCELLED;"+stay+"; finding B CANCELLED", price)
		kept := trip.used[0]
		if kept != price || verdict(trip.do(stay, 1100)) != "OVER_BUDGET" || !trip.do(stay, price).GetClaim().GetGranted() || trip.used[0] != price {
			t.Errorf("for a stay of %d, %d was kept and %d is used:\n%s", price, kept, trip.used[0], strings.Join(trip.log, "\n"))
		}
	}
}

func TestATurnPricesEachSaleOnce(t *testing.T) {
	t.Parallel()
	for _, lines := range []string{
		"turn s/1 H room for=hold amount=%d + C room for=capture amount=%[1]d",
		"turn s/1 R room for=book amount=1%04d + F room for=refund key=k amount=10000",
		"turn s/1 R room for=book amount=50 + A room for=add key=a amount=%d + F room for=refund key=k amount=50",
		"claim s/1 H room for=hold amount=%d; commit s/1 H; turn s/1 C room for=capture key=a amount=100 + D room for=capture key=b amount=100",
		"claim s/1 R room subject=ann amount=%d; commit s/1 R; finish s/1; begin t a; turn t/1 Q room subject=ann amount=%[1]d" +
			" + B room subject=bob for=book amount=50 + F room subject=bob for=refund key=k amount=50",
	} {
		for _, total := range []int{cardLimit, cardLimit + 1} {
			trip := newCardTrip(t)
			answer := trip.describe(trip.do("require; begin s a;"+lines+" + P payment for=charge needs=@room unpriced", total))
			if fits := total <= cardLimit; strings.HasPrefix(answer, "passes") != fits || strings.Contains(answer, "OVER_BUDGET") == fits {
				t.Errorf("with a total of %d:\n%s", total, strings.Join(trip.log, "\n"))
			}
		}
	}
}

func TestAnImportedAmendmentStaysAtItsSalesLimit(t *testing.T) {
	t.Parallel()
	trip := newCardTrip(t)
	if trip.do("begin s a; claim s/1 R room amount=300 accounts=card bare; commit s/1 R; finish s/1; import A room amends=R cur=eur amount=380"); trip.used[0] != 380 {
		t.Errorf("the card counts %d:\n%s", trip.used[0], strings.Join(trip.log, "\n"))
	}
}

func TestAnImportDuringAHoldCountsOnlyInItsOwnCurrency(t *testing.T) {
	t.Parallel()
	trip := newCardTrip(t)
	trip.env.Held = true
	if trip.do("require; import P payment span=1:2 for=charge cur=usd amount=300; import Y payment span=2:3 for=charge cur=jpy amount=60000"); trip.used[0] != 300 {
		t.Errorf("after %d asks the card counts %d", trip.asked, trip.used[0])
	}
}

func TestAFinishReadsABoundedNumberOfHolds(t *testing.T) {
	t.Parallel()
	trip := newCardTrip(t)
	trip.do("begin s a")
	for i := range 600 {
		trip.do("claim s/1 H%d payment subject=g%[1]d for=hold amount=1; commit s/1 H%[1]d", i)
	}
	trip.do("claim s/1 P payment subject=last for=charge amount=1; commit s/1 P")
	finish := &v1.FinishRequest{Attempt: &v1.Attempt{Task: key.Name, Step: "s", Epoch: 1}}
	for night := range int64(1000) {
		finish.Requires = append(finish.Requires, &v1.Intent{Kind: "payment", Span: &v1.Span{From: night, To: night + 1}})
	}
	if result := trip.run(finish); !strings.Contains(result.GetError().GetMessage(), "require less") {
		t.Errorf("a Finish that must pass over every hold a thousand times is %s", verdict(result))
	}
	finish.Requires = finish.Requires[:100]
	trip.must(finish)
}

func TestEachLastPartOfASaleHoldsItsExclusiveSlot(t *testing.T) {
	t.Parallel()
	const room = "begin s a; claim s/1 R room subject=ann span=1:4 for=book amount=300; commit s/1 R;"
	const move = " room subject=ann span=2:5 for=add of=R key=move rest amount=100"
	const moved = room + "claim s/1 M" + move + "; commit s/1 M finish; begin t a;"
	for lines, nights := range map[string]string{
		moved + "claim t/1 S room subject=ann span=2:5 for=book amount=400 if=keep exclusive; report M ENDED": "1:4",
		moved + "claim t/1 N" + move + " exclusive":                                                           "2:5",
		room + "claim s/1 B room subject=ann span=1:4 for=add key=breakfast amount=100; fail s/1 B; finding B BARRED manual;" +
			"claim s/1 S room subject=ann span=1:4 for=book amount=300 exclusive; report B CONFIRMED; adopt s/1 B": "1:4",
	} {
		trip := newCardTrip(t)
		if trip.do("%s", lines); trip.nights[nights] == 0 {
			t.Errorf("it holds %v, and not nights %s:\n%s", trip.nights, nights, strings.Join(trip.log, "\n"))
		}
	}
}
