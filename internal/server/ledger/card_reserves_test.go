package ledger_test

import (
	"strings"
	"testing"
)

func TestAGroupDrawsOnAKeptShareOnce(t *testing.T) {
	t.Parallel()
	for price, want := range map[int64]int64{400: 900, 450: 900, 500: 1000, 501: 900} {
		trip := newCardTrip(t)
		result := trip.do("begin s a; claim s/1 R room span=1:3 amount=900 accounts=card; commit s/1 R;"+
			"claim s/1 N room span=1:3 amount=900 request=x accounts=card replaces=R; finding R CANCELLED;"+
			"group s/1 A room span=1:2 amount=%d accounts=card + B room span=2:3 amount=%[1]d accounts=card", price)
		if granted := result.GetClaimAll() != nil; granted != (2*price <= cardLimit) || trip.used[0] != want {
			t.Errorf("the card counts %d, not %d:\n%s", trip.used[0], want, strings.Join(trip.log, "\n"))
		}
	}
}

func TestAPendingMoveKeepsItsOldNightsFromOtherTasks(t *testing.T) {
	t.Parallel()
	for then, want := range map[string]int64{
		"finish s/1":         1,
		"close":              1,
		"report M ENDED":     1,
		"report M CONFIRMED": 0,
		"cancel s/1 M; finding M CANCELLED covers-all": 0,
	} {
		trip := newCardTrip(t)
		trip.do("begin s a; claim s/1 R room subject=ann span=1:4 for=book amount=300 exclusive; commit s/1 R;" +
			"claim s/1 M room subject=ann span=2:5 for=add key=k of=R rest zero; commit s/1 M pending")
		trip.reopen()
		if trip.do("%s", then); trip.nights["1:4"] != want {
			t.Errorf("it holds %v:\n%s", trip.nights, strings.Join(trip.log, "\n"))
		}
	}
}
