package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

var (
	firstShares = flag.Uint64("shares.first", 0, "the first seed of TestEachPlaceCountsOnce")
	sharesSeeds = flag.Uint64("shares.seeds", 2000, "how many seeds it runs")
)

// Three guests' bookings are replaced under a budget or a card's limit, with marks, deaths and rival steps. A guest's place counts the
// larger of what was kept for it and what its provider may have now. So does the ledger, and it refuses just what does not fit that.
func TestEachPlaceCountsOnce(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	reportShortestFailures(t, *firstShares, *sharesSeeds, func(seed uint64) (string, []string) {
		trip := &sharesTrip{cardTrip: newCardTrip(t), Rand: rand.New(rand.NewPCG(seed, 6)), seen: seen, onCard: seed%2 == 0}
		problem := trip.play()
		return problem, trip.log
	})
	t.Log(seen)
	for _, wanted := range []string{"refused", "drew on a share", "replaced a found one", "rival", "marked"} {
		if seen[wanted] == 0 && *sharesSeeds >= 2000 && !t.Failed() {
			t.Errorf("no trip had this: %s", wanted)
		}
	}
}

// A place is what the test knows of one guest's booking.
type place struct {
	guest, step, id string // id is that of its latest claim that was made, or may be.
	epoch           int    // Of the step's live attempt, or 0.
	state           string // Of that claim.
	amount, kept    int64
	old             int64  // What a budget keeps once a call has been declined.
	owner           string // The step that is replacing it.
}

func (p *place) counts() int64 { return max(p.amount, p.kept) }

type sharesTrip struct {
	*cardTrip
	*rand.Rand
	seen   map[string]int
	onCard bool
	places []*place
}

func (trip *sharesTrip) inUse() (sum int64) {
	for _, p := range trip.places {
		sum += p.counts()
	}
	return sum
}

func (trip *sharesTrip) limits() string {
	return when(trip.onCard, "accounts=card") + when(!trip.onCard, "budget=trip")
}

func (trip *sharesTrip) play() (problem string) {
	trip.do("set trip:1000 gate=step; begin book a; claim book/1 T ticket; commit book/1 T")
	for _, guest := range []string{"ann", "bob", "cy"} {
		trip.do("claim book/1 %s room subject=%[1]s amount=300 %s %s; commit book/1 %[1]s", guest, trip.limits(), when(trip.IntN(2) == 0, "needs=T"))
		trip.places = append(trip.places, &place{guest: guest, step: guest, id: guest, state: "committed", amount: 300})
	}
	trip.do("finish book/1; report T ENDED") // So a booking that needed it is not listed once it has gone.
	for turn := 0; turn < 60 && problem == ""; turn++ {
		if trip.IntN(10) == 0 {
			trip.nowMs += ledger.QuarterMs
			trip.reopen()
		}
		problem = trip.act(trip.places[trip.IntN(3)], turn)
		if trip.onCard && trip.used[0] != trip.inUse() {
			problem += fmt.Sprintf("the card counts %d, not %d", trip.used[0], trip.inUse())
		}
	}
	return problem
}

func (trip *sharesTrip) act(p *place, turn int) string {
	attempt, price, draw := fmt.Sprint(p.step, "/", p.epoch), int64(100*(1+trip.IntN(5))), trip.IntN(100)
	switch {
	case p.state == "cancelling":
		trip.do("finding %s CANCELLED", p.id)
		p.state, p.amount = "", 0
	case p.state == "in doubt" && draw < 60:
		trip.do("finding %s EXISTS", p.id)
		p.state = "found"
	case p.state == "in doubt":
		trip.do("finding %s BARRED", p.id)
		p.state, p.amount = "", 0
	case p.epoch == 0:
		if p.state == "committed" || p.state == "" && draw < 30 {
			trip.seen["rival"] += count(p.state == "")
			p.step = fmt.Sprint(p.guest, turn)
		}
		p.epoch = int(trip.do("begin %s a%d", p.step, turn).GetBegin().GetAttempt().GetEpoch())
	case draw < 20:
		trip.do("%s %s", []string{"expire", "release"}[draw%2], attempt)
		if p.epoch = 0; p.state == "claimed" {
			p.state = "in doubt"
		}
		if p.kept > 0 && !strings.Contains(fmt.Sprint(trip.getTask().Open), `"`+p.guest+`"`) {
			return "a share is kept for a step that has stopped, and nothing is listed"
		}
	case p.state == "" && draw < 30 && p.owner == p.step:
		trip.do("begin second%d a; cancel second%[1]d/1 %s; release second%[1]d/1", turn, p.id)
	case p.state != "claimed":
		return trip.claim(p, attempt, fmt.Sprint("c", turn), price)
	case draw < 50:
		trip.seen["marked"]++
		fits, problem := trip.judge(p, price, trip.do("mark %s %s amount=%d seq=%d", attempt, p.id, price, turn+1))
		if fits {
			p.amount = price
		}
		return problem
	case draw < 70:
		trip.do("fail %s %s declined", attempt, p.id)
		trip.comeToNothing(p)
	default:
		trip.do("commit %s %s; release %[1]s", attempt, p.id)
		p.state, p.kept, p.old, p.epoch = "committed", 0, 0, 0
	}
	return ""
}

func (trip *sharesTrip) comeToNothing(p *place) {
	if p.state, p.amount = "", 0; !trip.onCard {
		p.kept = p.old
	}
}

func (trip *sharesTrip) claim(p *place, attempt, id string, price int64) string {
	result := trip.do("claim %s %s room subject=%s amount=%d request=%[2]s %[5]s %s", attempt, id, p.guest, price, trip.limits(), when(p.state != "", "replaces=%s", p.id))
	fits, problem := trip.judge(p, price, result)
	switch {
	case !fits || problem != "":
	case result.GetClaim().GetGranted():
		trip.seen["drew on a share"] += count(trip.inUse()+price > cardLimit)
		p.id, p.state, p.amount = id, "claimed", price
	case verdict(result) == "UNRESOLVED":
		trip.seen["replaced a found one"] += count(p.state == "found")
		p.state, p.owner, p.kept, p.old = "cancelling", p.step, max(p.counts(), price), max(p.old, p.amount)
	default:
		return "the claim is " + verdict(result)
	}
	return problem
}

// judge holds the ledger's answer to what a place would count at a price.
func (trip *sharesTrip) judge(p *place, price int64, result *v1.Result) (fits bool, problem string) {
	fits = trip.inUse()+max(price-p.counts(), 0) <= cardLimit
	trip.seen["refused"] += count(!fits)
	return fits, when(fits == (verdict(result) == "OVER_BUDGET"), "with %d in use, of which %d is its own, %d is %s", trip.inUse(), p.counts(), price, verdict(result))
}
