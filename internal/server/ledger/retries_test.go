package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

var (
	firstRetries = flag.Uint64("retries.first", 0, "the first seed of TestARetryEndsAsACrashFreeRunDoesOrIsListed")
	retriesSeeds = flag.Uint64("retries.seeds", 2000, "how many seeds it runs")
)

// A random step runs with no crash, and then on fresh tasks with a crash before and after each commit. For fresh seeds:
//
//	go test ./internal/server/ledger -run CrashFreeRun -v -retries.first 1000000 -retries.seeds 100000
func TestARetryEndsAsACrashFreeRunDoesOrIsListed(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := *firstRetries; seed < *firstRetries+*retriesSeeds; seed++ {
		dice := rand.New(rand.NewPCG(seed, 32))
		steps := drawSteps(dice)
		calm := playSteps(t, steps)
		if calm.refused {
			continue
		}
		points, failed := 2*len(steps[len(steps)-1]), false
		for first := range points {
			crashes := []int{first, dice.IntN(points)}[:1+dice.IntN(2)]
			retried := playSteps(t, steps, crashes...)
			end := retried.comparedWith(calm)
			seen[end+when(end != "same" && retried.listed, ", listed")]++
			if end != "same" && !retried.listed && !failed {
				failed = true
				t.Errorf("seed %d: %s: %q, crashes at %v\nwith no crash: %v\nretried: %v\n%s", seed, end, steps, crashes, calm.books, retried.books, strings.Join(retried.log, "\n"))
			}
		}
	}
	t.Log(seen)
}

// drawSteps returns the calls of each step, as the ends of scenarios' lines. "amount=total" is priced from the needs.
func drawSteps(dice *rand.Rand) (steps [][]string) {
	pick := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
	stated := dice.IntN(4) > 0
	if dice.IntN(7) > 0 {
		charge, hold := "payment for=charge amount=300 needs=@room if=refuse"+pick("", " on-loss"), "payment for=hold amount=900 if=refuse"
		payments := [][]string{nil, {charge}, {charge}, {charge}, {hold}, {hold, "payment for=capture amount=300 needs=@room if=refuse"}}
		bookings := []string{"flight for=book amount=100 if=refuse", "room for=book amount=300 if=refuse"}
		steps = append(steps, append(bookings, payments[dice.IntN(4+2*count(stated))]...))
	}
	if stated && dice.IntN(5) == 0 {
		steps = append(steps, []string{"payment for=refund amount=20 key=r0 if=refuse"})
	}
	var last []string
	for i := range 2 + dice.IntN(3) {
		how, needs := " if="+pick("replace", "swap", "keep_or_swap", "refuse", "keep"), " needs="+pick("@room", "@room", "@room,@flight")
		price := " amount=" + pick("total", "total", "300", "400") + needs
		room, charge := "room for=book amount="+pick("300", "400", "450")+how, "payment for=charge"+price+how+pick("", "", " on-loss")
		calls := []string{room, room, room, room, charge, charge, charge, charge, charge, "flight for=book amount=" + pick("100", "200") + how}
		if stated {
			calls = append(calls, "payment for=hold amount=900"+how, "payment for=capture if=refuse"+price+pick("", " rest"), "payment for=release if=refuse",
				fmt.Sprint("payment for=refund amount=20 if=refuse key=r", i%2), fmt.Sprint("room for=add amount=100 if=refuse key=n", i),
				fmt.Sprint("payment for=add amount=100 if=refuse key=a", i, needs))
		}
		last = append(last, pick(calls...))
	}
	steps = append(steps, last)
	for _, calls := range steps {
		for i, call := range calls {
			purpose := words(strings.Fields(call)).text("for")
			calls[i] = strings.Replace(call, "for="+purpose, when(stated, "for=%s ", purpose)+"request="+purpose, 1)
		}
	}
	return steps
}

// A playedTrip is one task. Its worker does what an SDK would, and its providers do all that they are asked.
type playedTrip struct {
	*script
	log             []string
	refused, listed bool
	books           map[string]money // By kind.
}

// playSteps has an attempt of the last step die at each of the crashes. Point 2n is before the commit of call n, and 2n+1 is after it.
func playSteps(t *testing.T, steps [][]string, crashes ...int) *playedTrip {
	const never = -1
	trip := &playedTrip{script: newScript(newReplica(t, nil)), books: map[string]money{}}
	for i, calls := range steps {
		step := fmt.Sprint("s", i)
		for _, crash := range crashes[:len(crashes)*count(i == len(steps)-1)] {
			trip.attempt(step, calls, crash)
		}
		finished := trip.attempt(step, calls, never) || crashes != nil && trip.attempt(step, calls, never)
		trip.refused = trip.refused || !finished
	}
	for _, total := range trip.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().TotalsByBudget {
		trip.books[total.Kind] = money{total.Amount, total.Held}
	}
	trip.listed = len(trip.getTask().Open) > 0
	return trip
}

func (trip *playedTrip) comparedWith(calm *playedTrip) string {
	switch {
	case trip.refused:
		return "refused"
	case fmt.Sprint(trip.books) != fmt.Sprint(calm.books):
		return "other money"
	}
	return "same"
}

// do plays a line of a scenario, and then the cancellations that it has begun.
func (trip *playedTrip) do(format string, args ...any) *v1.Result {
	line := fmt.Sprintf(format, args...)
	w := words(strings.Fields(line))
	result := trip.run(trip.request(w)).CloneVT()
	trip.nameGrant(w, result.GetClaim())
	trip.log = append(trip.log, line+" => "+trip.describe(result))
	for _, e := range trip.heard.take() {
		if e.step == "" && in(trip.Claim(e.claim.Token), "CANCELLING") {
			trip.do("finding %s CANCELLED covers-all", trip.ids[e.claim.Token])
		}
	}
	return result
}

// attempt reports whether the step has finished.
func (trip *playedTrip) attempt(step string, calls []string, crash int) bool {
	begun := trip.do("begin %s a%d takeover", step, len(trip.log)).GetBegin()
	if begun.GetAttempt() == nil {
		return begun.GetDone()
	}
	attempt := fmt.Sprintf("%s/%d", step, begun.Attempt.Epoch)
	for _, c := range slices.DeleteFunc(begun.Inherited, func(c *v1.Claim) bool { return !in(c, "FOUND") }) {
		trip.do("adopt %s %s provisional", attempt, trip.ids[c.Token])
	}
	for i, call := range calls {
		answer := trip.claim(attempt, call)
		if answer == nil {
			trip.do("release %s", attempt)
			return false
		}
		id := trip.ids[answer.Claim.Token]
		if answer.Granted && crash != 2*i {
			trip.do("commit %s %s", attempt, id)
		}
		if crash == 2*i || crash == 2*i+1 {
			if trip.do("expire %s", attempt); in(trip.Claim(answer.Claim.Token), "IN_DOUBT") {
				trip.do("finding %s EXISTS", id)
			}
			return false
		}
	}
	if trip.do("finish %s", attempt).GetError() != nil {
		trip.do("release %s", attempt)
		return false
	}
	return true
}

// claim returns nil for a call that is refused for good.
func (trip *playedTrip) claim(attempt, call string) *v1.ClaimResponse {
	n := len(trip.log)
	if strings.Contains(call, "amount=total") {
		look := trip.do("claim %s look %s needs-only", attempt, strings.Replace(call, "amount=total", "", 1)).GetClaim()
		if look == nil {
			return nil
		}
		total, priced := int64(0), []string{}
		for _, need := range look.GetNeeds() {
			total, priced = total+need.Amount, append(priced, fmt.Sprintf("%s:%d", trip.ids[need.Token], need.Amount))
		}
		call = strings.Replace(call, "total", fmt.Sprintf("%d priced=%s", total, strings.Join(priced, ",")), 1)
	}
	result := trip.do("claim %s c%d %s seq=%[2]d", attempt, n, call)
	if result.GetError().GetRefusal().GetMayPass() { // A replacement has cancelled its base.
		result = trip.do("claim %s c%d %s seq=%[2]d", attempt, n, call)
	}
	return result.GetClaim()
}
