package shard

import (
	"time"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/wire"
)

// SetTime gives all shards what the control loop knows of the time. It must be called before any of them runs.
func (s *Set) SetTime(t clock.Time) { s.time.Store(&t) }

// Time is the last that was set. Any goroutine may call it.
func (s *Set) Time() *clock.Time { return s.time.Load() }

func (s *Shard) readClocks(r clock.Reading) {
	s.known = s.time.Load()
	steady := s.known.Steady(r)
	if jump := (r.Uptime - s.clock.Uptime) - (steady - s.steady); jump > time.Second {
		s.clock.Uptime += jump // Or it would pass for a pause, a little of which counts.
	}
	s.clock.Advance(r.Uptime)
	s.wallMs, s.unixMs, s.steady = r.WallMs, s.known.UnixMs(r), steady
}

func (h replicaHost) ClockCompared() bool { return h.s.known.Compared }

func (h partitionHost) SteadyUptime() time.Duration { return h.s.steady }
func (h partitionHost) ClockDoubt() clock.Doubt     { return h.s.known.Doubt }
func (h partitionHost) SeenTime() *wire.SeenTime    { return h.s.known.Seen }
