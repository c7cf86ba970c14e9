package client

import (
	"sync/atomic"
	"time"
)

// A relay's stream leaves a gap between its messages, so that many workers' operations share a packet, and their answers do too.
// The gap is a share of what a Commit takes. So it costs little while the cluster is quick, and saves the most packets
// when they are what makes it slow. An operation on a quiet stream leaves at once. See journal/relay.md.
const (
	gapsPerCommit = 2
	longestGap    = 30 * time.Millisecond
	// Each Commit moves the estimate by this fraction of the difference.
	commitsInEstimate = 8
)

// gatherer is nil for a stream that sends at once.
type gatherer struct {
	gap    atomic.Int64
	sentAt time.Time // The sender's own.
}

// noteCommit may lose one of two that come together.
func (g *gatherer) noteCommit(sent time.Time) {
	old, gap := g.gap.Load(), min(time.Since(sent)/gapsPerCommit, longestGap)
	g.gap.Store(old + (int64(gap)-old)/commitsInEstimate)
}

// awaitGap comes before each message.
func (g *gatherer) awaitGap() {
	if g != nil {
		time.Sleep(time.Duration(g.gap.Load()) - time.Since(g.sentAt))
		g.sentAt = time.Now()
	}
}
