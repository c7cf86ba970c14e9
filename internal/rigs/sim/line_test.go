package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/leases"
)

// lineFarFrom has clients wait at a node that talks to no replica of the last partition, and returns an attempt there.
// Neither holds the directory, so the word must be passed on.
func (s scene) lineFarFrom(lease time.Duration) (crowded *machine, waiting *agent) {
	last := s.history.dir.Groups() - 1
	crowded = pick(s.dice, s.others(append(s.holders(last), s.holders(directory.Group)...)...)...)
	waiting = s.begin(s.tripIn(last), "s", lease)
	waiting.gone, crowded.handshakeWait = true, time.Second
	return crowded, waiting
}

func (s scene) hasExpired(g *agent) func() bool {
	return func() bool { return s.model.leases[keyOf(g.attempt)] == nil }
}

func TestALeaseOutlastsALineOfHandshakesAtAnyNode(t *testing.T) {
	play(t, set(9, 3, 9), func(s scene) {
		crowded, waiting := s.lineFarFrom(2 * time.Second)
		rival := &v1.BeginRequest{Task: waiting.task, Step: "s", AttemptId: s.unique("a"), LeaseMs: 1000, WaitMs: 4000}
		s.expect(s.via(crowded, time.Minute, rival).GetBegin() == nil, "a second delivery has taken the step")
		s.sleep(6 * time.Second)
		crowded.handshakeWait = 0
		s.sleep(time.Second)
		got := s.do(&v1.RenewRequest{Attempts: []*v1.Attempt{waiting.attempt}}).GetRenew()
		s.expect(got != nil && len(got.Fenced)+len(got.Unreached) == 0, "the first renewal after the line is answered %v", got)
		s.within(6*time.Second, "leases end again", s.hasExpired(waiting))
	})
}

func TestALineThatNeverEndsKeepsNoDeadAttemptForLong(t *testing.T) {
	play(t, set(9, 3, 9), func(s scene) {
		crowded, dead := s.lineFarFrom(2 * time.Second)
		s.within(leases.LongestLineOverrun+2500*ms, "the attempt expires", s.hasExpired(dead))
		crowded.handshakeWait = 0
	})
}
