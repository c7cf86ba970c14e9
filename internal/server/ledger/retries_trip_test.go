package ledger_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// A playedTrip is one task. Its worker does what an SDK would, and its providers do all that they are asked,
// but for a request that is "full".
type playedTrip struct {
	*script
	log     []string
	refused bool

	books   []string          // What the providers have done, in order.
	entries map[string]string // A call's line in the books, by its token.
	answers []string          // The lines that the latest attempt's calls were answered with.
	got     map[string]string // By kind: the token in that attempt's last answer.
	misled  map[string]bool   // By kind: that answer passed off an effect that had gone as standing.
}

// An attempt dies at a point: 3n before call n reaches its provider, 3n+1 before its commit, and 3n+2 after that.
const noDeath = -3

func playSteps(t *testing.T, steps [][]string) *playedTrip {
	trip := &playedTrip{script: newScript(newReplica(t, nil)), entries: map[string]string{}}
	for i, calls := range steps {
		trip.refused = !trip.attempt(fmt.Sprint("s", i), calls, noDeath) || trip.refused
	}
	return trip
}

// sortedBooks leaves out the order of cancellations. Calls have theirs in their numbers.
func (trip *playedTrip) sortedBooks() []string { return slices.Sorted(slices.Values(trip.books)) }

// hasGone reports whether nothing stands of a kind.
func (trip *playedTrip) hasGone(kind string) bool {
	standing := trip.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding()
	return !slices.ContainsFunc(standing.Effects, func(e *v1.StandingEffect) bool { return e.Claim.Intent.Kind == kind })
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
			trip.books = append(trip.books, "cancel "+trip.entries[e.claim.Token])
			trip.do("finding %s CANCELLED covers-all", trip.ids[e.claim.Token])
		}
	}
	return result
}

// doPatiently asks once more after a refusal that may pass, as when a cancellation had to go first.
func (trip *playedTrip) doPatiently(format string, args ...any) *v1.Result {
	result := trip.do(format, args...)
	if result.GetError().GetRefusal().GetMayPass() {
		return trip.do(format, args...)
	}
	return result
}

// attempt reports whether the step has finished.
func (trip *playedTrip) attempt(step string, calls []string, death int) bool {
	begun := trip.do("begin %s a%d takeover", step, len(trip.log)).GetBegin()
	attempt := fmt.Sprintf("%s/%d", step, begun.Attempt.Epoch)
	for _, c := range begun.Inherited {
		if in(c, "FOUND") {
			trip.do("adopt %s %s provisional", attempt, trip.ids[c.Token])
		}
	}
	trip.answers, trip.got, trip.misled = nil, map[string]string{}, map[string]bool{}
	for i, call := range calls {
		if !trip.call(attempt, call, death != 3*i, death != 3*i && death != 3*i+1) {
			trip.do("release %s", attempt)
			return false
		}
		if death/3 == i {
			trip.die(attempt, trip.got[strings.Fields(call)[0]])
			return false
		}
	}
	if trip.do("finish %s", attempt).GetError() != nil {
		trip.do("release %s", attempt)
		return false
	}
	return true
}

func (trip *playedTrip) die(attempt, lastToken string) {
	if trip.do("expire %s", attempt); !in(trip.Claim(lastToken), "IN_DOUBT") {
		return
	}
	if trip.entries[lastToken] == "" {
		trip.do("finding %s BARRED", trip.ids[lastToken])
	} else {
		trip.do("finding %s EXISTS", trip.ids[lastToken])
	}
}

// call reports false for one that is refused for good.
func (trip *playedTrip) call(attempt, call string, arrives, commits bool) bool {
	kind, rest, _ := strings.Cut(call, " ")
	if rest == "cancel" {
		return trip.doPatiently("cancel %s %s seq=%d", attempt, trip.ids[trip.got[kind]], len(trip.log)).GetError() == nil
	}
	if call = trip.priced(attempt, call); call == "" {
		return false
	}
	request := fmt.Sprintf("claim %s c%d %s seq=%[2]d", attempt, len(trip.log), call)
	result := trip.doPatiently("%s", request)
	answer := result.GetClaim()
	if result.GetError().GetRefusal().GetDeclined() {
		return strings.Contains(call, "request=full") && trip.do("%s", request).GetError().GetRefusal().GetDeclined()
	}
	if answer == nil {
		return false
	}
	token, before := answer.Claim.Token, trip.Digest()
	if again := trip.do("%s", request).GetClaim(); again.GetClaim().GetToken() != token || trip.Digest() != before {
		trip.tb.Fatalf("a copy of a request has another answer, or leaves a trace:\n%s", strings.Join(trip.log, "\n"))
	}
	if answer.Granted && strings.Contains(call, "request=full") {
		if trip.got[kind] = token; commits {
			trip.do("fail %s %s declined", attempt, trip.ids[token])
		}
		return true
	}
	if answer.Granted && arrives {
		w := words(strings.Fields(call))
		trip.entries[token] = fmt.Sprintf("#%d %s %s %s", len(trip.entries), kind, w.text("request"), w.text("amount"))
		trip.books = append(trip.books, trip.entries[token])
	}
	if answer.Granted && commits {
		trip.do("commit %s %s", attempt, trip.ids[token])
	}
	trip.answers, trip.got[kind] = append(trip.answers, trip.entries[token]), token
	staysTrue := strings.Contains(call, "for=refund") || strings.Contains(call, "for=release")
	trip.misled[kind] = in(trip.Claim(cmp.Or(answer.AmendedTo, answer.Claim).Token), "COMPENSATED") && !staysTrue
	return true
}

// priced works out "amount=total". It is empty if the needs are not met.
func (trip *playedTrip) priced(attempt, call string) string {
	if !strings.Contains(call, "amount=total") {
		return call
	}
	look := trip.do("claim %s look %s needs-only", attempt, strings.Replace(call, "amount=total", "", 1)).GetClaim()
	if look == nil {
		return ""
	}
	total, priced := int64(0), []string{}
	for _, need := range look.GetNeeds() {
		total, priced = total+need.Amount, append(priced, fmt.Sprintf("%s:%d", trip.ids[need.Token], need.Amount))
	}
	return strings.Replace(call, "total", fmt.Sprintf("%d priced=%s", total, strings.Join(priced, ",")), 1)
}
