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

func TestATurnPassesOnlyIfAllOfItFitsTheCard(t *testing.T) {
	t.Parallel()
	const booked = "claim s/1 R payment span=1:3 for=book amount=300; commit s/1 R;"
	for _, lines := range []string{
		booked + "turn s/1 cancel R + N payment span=8:9 for=charge amount=%d",
		booked + "midnight; turn s/1 cancel R + N payment span=8:9 for=charge amount=%d",
		booked + "turn s/1 F payment span=1:3 for=refund key=k amount=300 + N payment span=8:9 for=charge amount=%d",
		"turn s/1 R payment for=book amount=50 + F payment for=refund key=k amount=50 + A payment for=add key=k amount=%d",
	} {
		for _, amount := range []int{cardLimit, cardLimit + 1} {
			trip := newCardTrip(t)
			answer := trip.describe(trip.do("require; begin s a;"+lines, amount))
			if fits := amount <= cardLimit; strings.HasPrefix(answer, "passes") != fits || strings.Contains(answer, "OVER_BUDGET") == fits {
				t.Error(strings.Join(trip.log, "\n"))
			}
		}
	}
}

func TestACopyOfAClaimThatACardRefusedIsRefusedAlikeWhileTheCardIsFull(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"claim", "group"} {
		trip, line := newCardTrip(t), verb+" s/1 B car amount=200 accounts=card seq=2"
		trip.do("begin s a; claim s/1 R room amount=900 accounts=card; %s", line)
		whileFull := verdict(trip.do("%s", line))
		if later := trip.do("fail s/1 R declined; %s", line); whileFull != "OVER_BUDGET" || !later.GetError().GetRefusal().GetMayPass() {
			t.Error(strings.Join(trip.log, "\n"))
		}
	}
}

func TestAPendingReleaseKeepsItsRoomOnTheCard(t *testing.T) {
	t.Parallel()
	for part, freed := range map[string]int64{"for=release": 600, "for=capture amount=200 rest": 400} {
		for then, want := range map[string]int64{"finish s/1": 600, "report R ENDED": 600, "report R CONFIRMED": 600 - freed} {
			trip := newCardTrip(t)
			trip.do("begin s a; claim s/1 H payment for=hold amount=600 accounts=card; commit s/1 H; claim s/1 R payment %s; commit s/1 R pending", part)
			trip.reopen()
			if trip.do("%s", then); trip.used[0] != want {
				t.Errorf("the card counts %d, not %d:\n%s", trip.used[0], want, strings.Join(trip.log, "\n"))
			}
		}
	}
}
