package ledger_test

import (
	"strings"
	"testing"
)

// A step books the Inn, is refused a suite by an account, takes the Ritz, and dies. Its retry must reach the Ritz with no new call.
func TestARetryGetsTheRefusalThatAnAccountGaveItsStep(t *testing.T) {
	t.Parallel()
	const (
		inn  = " room span=1:3 for=book amount=200 request=inn if=replace"
		ritz = " room span=1:3 for=book amount=300 request=ritz if=replace"
	)
	for _, suite := range []string{
		" room span=5:7 for=book amount=1001 request=suite if=replace accounts=card",
		" room span=1:3 for=book amount=1001 request=suite if=replace accounts=card",
	} {
		trip := newCardTrip(t)
		first := verdict(trip.do("begin s a; claim s/1 I%s; commit s/1 I; claim s/1 S%s", inn, suite))
		trip.do("claim s/1 R%s; finding I CANCELLED; claim s/1 R%[1]s; commit s/1 R; expire s/1", ritz)
		trip.used[0] = -1 // Another task has made room meanwhile.
		again := verdict(trip.do("begin s b; claim s/2 J%s; claim s/2 T%s", inn, suite))
		last := trip.do("claim s/2 Q%s", ritz).GetClaim()
		if first != "OVER_BUDGET" || again != first || last == nil || last.Granted || trip.do("finish s/2").GetError() != nil {
			t.Error(strings.Join(trip.log, "\n"))
		}
	}
}
