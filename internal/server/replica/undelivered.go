package replica

import (
	"time"

	"go.etcd.io/raft/v3/tracker"

	"intentledger/internal/server/peers"
)

// Heartbeats have a connection of their own, so they may arrive while entries do not, as behind a wrong MTU.
// No follower would ever campaign against such a leader. It must make way by itself.
const (
	// It does so once most voters have been ready for entries, and have got none, for this long.
	undeliveredFor = 4 * time.Second
	// Then it lets the others elect one of them, and later follows for a while before it asks for its place.
	standsAsideFor, staysAwayFor = 3 * time.Second, time.Minute
	// Each repeat doubles the first and the last of these, in case every node is merely that slow.
	mostDoublings, repeatsWithin = 3, 30 * time.Minute
)

// deliveries is how a leader's entries are getting through.
type deliveries struct {
	held       uint64        // The sum of what the voters hold,
	since      time.Duration // and since when that has stood still with most of them waiting.
	movedAt    time.Duration // A long transfer with one of them last got further.
	gaveWayAt  time.Duration
	gaveWay    int // How often, of late.
	campaignAt time.Duration
	reclaimAt  time.Duration
}

// isIdle says that a follower would acknowledge entries promptly, if they came.
func (r *Replica) isIdle() bool {
	return r.synced == r.log.Last() && !r.host.DiskStalled() && r.standing.Good() && !r.couldNotServe()
}

// makeWayIfUndelivered must run at each of a leader's heartbeats.
func (r *Replica) makeWayIfUndelivered(now time.Duration) {
	d, waiting, held := &r.deliveries, 0, uint64(0)
	if r.applied.Index >= r.log.Last().Index {
		d.since = now
		return
	}
	for _, id := range r.config.Voters {
		if p := r.raft.Progress(id); id != r.self {
			held += p.Match
			if p.Match < r.log.Last().Index && p.State != tracker.StateSnapshot && r.followers.Idle(id) {
				waiting++
			}
		}
	}
	if held != d.held || waiting <= len(r.config.Voters)/2 {
		d.held, d.since = held, now
	}
	if now-d.gaveWayAt > repeatsWithin {
		d.gaveWay = 0
	}
	doublings := min(d.gaveWay, mostDoublings)
	if now-max(d.since, min(d.movedAt, d.since+peers.LongestTransfer)) <= undeliveredFor<<doublings {
		return
	}
	r.logger.Warn("the other replicas hear this leader, and get none of its entries; check the network for lost large packets")
	d.gaveWay, d.gaveWayAt = d.gaveWay+1, now
	d.campaignAt, d.reclaimAt = now+standsAsideFor, now+staysAwayFor<<doublings
	r.raft.Resign()
}
