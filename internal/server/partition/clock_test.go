package partition

import (
	"time"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/wire"
)

// A group's clocks are right.

func (m *member) ClockCompared() bool { return true }

func (h partitionHost) SteadyUptime() time.Duration { return h.Uptime() }
func (h partitionHost) ClockDoubt() clock.Doubt     { return h.member.doubt }
func (h partitionHost) SeenTime() *wire.SeenTime    { return &wire.SeenTime{NowMs: h.UnixMs()} }
