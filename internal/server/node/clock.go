package node

import (
	"time"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/wire"
)

const (
	// A neighbour's reading of its wall clock counts for this long.
	clockReadingFor = 2 * time.Second
	// If all nodes stop, none knows that the time since this was last done has passed.
	saveSeenEvery = time.Minute
)

// timekeeping holds the vote on the time; see package clock.
type timekeeping struct {
	keeper     *clock.Keeper
	outvoted   bool
	saveSeenAt time.Duration
	savingSeen bool
}

func (n *control) startClock(uptime time.Duration, wallMs int64) {
	seen := &wire.SeenTime{}
	if err := seen.UnmarshalVT(n.Disk().State.ClockRecord()); err != nil || seen.NowMs == 0 {
		seen = nil
	}
	n.keeper = clock.NewKeeper(clock.Reading{WallMs: wallMs, Uptime: uptime}, seen)
	n.set.SetTime(n.keeper.Time)
}

// LatestUnixMs is the cluster's time, or the latest that it may be while the clocks disagree. Any goroutine may call it.
func (n *Node) LatestUnixMs(r clock.Reading) int64 {
	known := n.control.set.Time()
	return known.UnixMs(r) + known.Doubt.Behind.Milliseconds()
}

// TimeDoubt is how much earlier than LatestUnixMs it may be.
func (n *Node) TimeDoubt() time.Duration {
	doubt := n.control.set.Time().Doubt
	return doubt.Ahead + doubt.Behind
}

func (n *control) readClock(wallMs int64) {
	n.keeper.Read(clock.Reading{WallMs: wallMs, Uptime: n.Clock().Uptime})
}

func (n *control) tickClock() {
	if n.stored == nil {
		return
	}
	n.voteOnTime()
	if stepped := n.keeper.Count(n.now); stepped {
		n.saveSeenAt = n.now
	}
	n.set.SetTime(n.keeper.Time)
	n.saveSeen()
}

func (n *control) voteOnTime() {
	var heard []uint64
	neighbours := 0
	for _, p := range n.Peers.All() {
		if p.Neighbour {
			neighbours++
		}
		if (p.Neighbour || !n.keeper.Compared) && p.QuietFor(n.now) < clockReadingFor {
			heard = append(heard, p.ID)
		}
	}
	if neighbours == 0 && len(n.heldGroups()) == 0 { // It has just joined, and is not alone for having no neighbour yet.
		neighbours = 1
	}
	n.keeper.Vote(heard, neighbours)
	aheadBy, wasOutvoted := n.keeper.AheadBy(), n.outvoted
	n.outvoted = aheadBy != 0
	if n.outvoted && !wasOutvoted {
		n.Log.Warn("this machine's clock disagrees with its peers'; going by theirs", "ahead_by", aheadBy.Round(time.Second))
	}
}

func (n *control) saveSeen() {
	if n.savingSeen || n.now < n.saveSeenAt {
		return
	}
	n.savingSeen, n.saveSeenAt = true, n.now+saveSeenEvery
	state, record := n.Disk().State, wire.Encode(n.keeper.Seen)
	n.Disk().Work(func() error { return state.SaveClockRecord(record) }, func() { n.savingSeen = false })
}

// envelopeWithClock is for a ping or a pong.
func (n *control) envelopeWithClock(to uint64) *wire.Envelope {
	e := n.Envelope(to)
	e.Clock, e.Link = n.keeper.Word(to), n.Peers.Of(to).Verdict()
	if e.Packets == nil { // It may be both.
		e.Packets = n.Peers.Of(to).TellPackets()
	}
	return e
}
