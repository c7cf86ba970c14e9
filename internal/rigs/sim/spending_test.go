package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestASumHasTheEntriesThatAnEarlierLeaderStampedAfterTheFeedsStart(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, _ := s.trio()
		leader.wallMs += 4000 // Too little to be outvoted or noted.
		from := leader.unixMs()
		s.book(s.tripIn(1))
		leader.cutPower()
		turnOn := &wire.Command{Kind: &wire.Command_SetFeed{SetFeed: &v1.StoredFeed{Namespace: s.namespace, KeepMs: 3_600_000}}}
		for !definite(s.try(b, turnOn, 200*ms)) && b.unixMs() < from { // Asking the dead node could use up the 4 s.
			s.sleep(10 * ms)
		}
		s.sleep(time.Second)
		s.expect(b.unixMs() < from, "the feed began too late to show anything")
		entriesFrom := func(unixMs int64) (n uint64) {
			for _, total := range s.survey(&wire.SurveyQuery{Spending: &v1.ListSpendingRequest{FromMs: unixMs}}).Totals {
				n += total.Entries
			}
			return n
		}
		all, got := entriesFrom(0), entriesFrom(from)
		s.expect(all > 0 && got == all, "the sum has %d of %d entries", got, all)
	})
}
