package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (s scene) erases(t *trip, within time.Duration) {
	s.within(within, t.task+" is erased", func() bool { return s.describe(t).ShrunkAtMs != 0 })
}

func TestNodesThatWaitForALatePeerCountNoTime(t *testing.T) {
	const retention = 30 * time.Second
	play(t, set(3, 3, 1), func(s scene) {
		late, b, c := s.trio()
		closed := s.closeAfterBooking(retention)
		each(s.machines, (*machine).cutPower)
		b.wipe() // So the two cannot serve.
		b.start()
		c.start()
		s.refuses(2*retention, closed, b, c)
		late.start()
		s.settle()
		s.keeps(closed)
		s.erases(closed, retention)
	})
}

func TestANewNodesSlowClockStartsNoPeriodAgain(t *testing.T) {
	const retention = 40 * time.Second
	play(t, set(3, 3, 1), func(s scene) {
		closed := s.closeAfterBooking(retention)
		s.sleep(retention - 10*time.Second)
		newcomer := s.join()
		setClock(-52*week, newcomer)
		s.sleep(time.Second)
		s.drain(s.holders(1)[2], false) // This gives it neighbours, which outvote it.
		s.sleep(7 * time.Second)
		setClock(0, newcomer)
		s.erases(closed, 10*time.Second)
	})
}

func TestAWrongClockLosesToTheRightOneWhenTwoNodesStart(t *testing.T) {
	for _, by := range []time.Duration{week, -week} {
		t.Run(by.String(), func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				odd, other, down := s.trio()
				trip := s.tripIn(1)
				s.book(trip)
				s.sleep(time.Minute) // Each stores the time.
				each(s.machines, (*machine).kill)
				setClock(by, odd)
				odd.start()
				other.start()
				s.close(trip, false, 0)
				off := time.Duration(s.describe(trip).ClosedAtMs-other.unixMs()) * ms
				s.expect(off.Abs() < time.Minute, "the close is stamped %v off", off)
				setClock(0, odd)
				down.start()
			})
		})
	}
}

func TestTasksThatAnOutagePutOffDelayNoOther(t *testing.T) {
	const retention = 2 * time.Minute
	t.Parallel()
	shape := set(3, 3, 1)
	shape.tiny = false
	take(t, 0, shape, func(s scene) {
		var last *trip
		for range 4000 {
			last = s.tripIn(1)
			s.close(last, false, retention)
		}
		each(s.machines, (*machine).kill)
		s.sleep(retention)
		each(s.machines, (*machine).start)
		s.sleep(25 * time.Second)
		for range 3 {
			s.erases(s.closeAfterBooking(time.Second), 6*time.Second)
		}
		s.erases(last, retention)
	})
}

func TestALeaderThatHearsFewNeighboursCountsItsTime(t *testing.T) {
	const retention = 20 * time.Second
	play(t, set(7, 3, 14), func(s scene) {
		leader, follower, _ := s.trio()
		closed, lost := s.closeAfterBooking(retention), s.others(leader, follower)
		each(lost, (*machine).kill)
		s.erases(closed, retention+10*time.Second)
		each(lost, (*machine).start)
	})
}

func TestAPreviewCountsATaskThatTheStoreLacksYet(t *testing.T) {
	shape := set(3, 3, 1)
	shape.tiny = false
	play(t, shape, func(s scene) {
		s.book(s.tripIn(1))
		request := &v1.PreviewRetentionRequest{Retention: &v1.Retention{PeriodMs: 60_000}}
		reply := s.insist(&wire.Command{Namespace: s.namespace, Kind: &wire.Command_Backup{Backup: &wire.Backup{Partition: 1, Kind: &wire.Backup_Preview{Preview: request}}}})
		s.expect(reply.Backup.GetPreview().GetRecent() == 1, "the preview is %v", reply)
	})
}
