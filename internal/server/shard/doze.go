package shard

import (
	"cmp"
	"slices"
	"time"

	"intentledger/internal/server/loop"
	"intentledger/internal/server/replica"
)

// A replica's tick takes about 2 µs, since nothing that it looks at is in the processor's cache. For 300 replicas that is
// 6% of the loop. So a shard with over manyReplicas dozes while all is calm: it ticks most of them only once in dozeFor,
// which divides the time between heartbeats. See journal/partitions.md.
const manyReplicas, dozeFor = 32, 50 * time.Millisecond

// alertFor outlasts an election and the hand-overs that follow it.
const alertFor = 3 * time.Second

type doze struct {
	dozing     bool // in this tick
	tickAllAt  time.Duration
	alertUntil time.Duration
	restless   []*replica.Replica // These need every tick.
}

// stayAlert is for any sign of a failure or a repair.
func (s *Shard) stayAlert() { s.alertUntil = s.clock.Now + alertFor }

// manyAndCalm reports that the shard has many replicas, and no sign of trouble.
func (s *Shard) manyAndCalm() bool {
	return len(s.replicas) > cmp.Or(s.DozeAbove, manyReplicas) && s.clock.Now >= s.alertUntil
}

// tickDoze begins a tick.
func (s *Shard) tickDoze() {
	now := s.clock.Now
	s.dozing = s.manyAndCalm() && now < s.tickAllAt
	if !s.dozing {
		s.tickAllAt = now.Truncate(dozeFor) + dozeFor
	}
}

func (s *Shard) tickReplicas() {
	if s.dozing {
		for _, r := range s.restless {
			r.Tick()
		}
		return
	}
	s.resignIfCutOff()
	s.restless = slices.Delete(s.restless, 0, len(s.restless))
	// They take turns at being first, and so at the credit for followers that are behind.
	first := int(s.clock.Now / loop.TickEvery)
	for i := 0; i < len(s.replicas); i++ {
		r := s.replicas[(first+i)%len(s.replicas)]
		if r.Tick(); r.Restless() {
			s.restless = append(s.restless, r)
		}
	}
}
