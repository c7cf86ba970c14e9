package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestAReaderGoesOnAfterADayAwayAndIsReplayedToOnlyAfterLongerThanTheFeedKeeps(t *testing.T) {
	const day = 24 * time.Hour
	play(t, set(4, 3, 2), func(s scene) {
		s.books = &bookkeeper{keep: 3 * day}
		s.startFeed()
		s.book(s.tripIn(1))
		s.auditBooks()
		stayAway := func(d time.Duration) {
			s.bookSeveral(s.tripIn(1), 3)
			s.bookSeveral(s.tripIn(2), 3)
			for _, m := range s.machines {
				m.wallMs += d.Milliseconds()
			}
			s.sleep(15 * time.Second) // The batches are stored, and those that are due are dropped.
			s.book(s.tripIn(1))
		}

		stayAway(day)
		leader, _, _ := s.trio()
		leader.cutPower()
		s.book(s.tripIn(1))
		leader.start()
		s.drainWholly(leader)
		s.auditBooks()
		want := []v1.ReplayReason{v1.ReplayReason_REPLAY_REASON_NEW}
		s.expect(slices.Equal(s.books.replays, want), "after a day, the replays were %v", s.books.replays)

		stayAway(4 * day)
		s.books.keep = 0 // So that the bookkeeper accepts an expiry.
		s.auditBooks()
		want = append(want, v1.ReplayReason_REPLAY_REASON_EXPIRED)
		s.expect(slices.Equal(s.books.replays, want), "after four days, the replays were %v", s.books.replays)
	})
}
