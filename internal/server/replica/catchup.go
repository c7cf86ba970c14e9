package replica

import "time"

// A follower that was away is sent its entries at a pace that leaves the leader's loop and
// links to clients. The host sets that pace, and the driver withholds entries meanwhile.
const (
	// A leader that cannot commit without that follower pays this much less for each byte.
	urgency     = 8
	urgentAfter = 100 * time.Millisecond
	// A follower that is this many entries short of the commit index is catching up.
	farBehind = 256
)

func (r *Replica) copied(size int) {
	commitsWait := len(r.proposals) > 0 && r.host.Now()-r.proposals[0].at > urgentAfter
	if !r.serving || commitsWait {
		size /= urgency
	}
	r.host.Copied(size)
}

func (r *Replica) resumeCatchUp() {
	if !r.raft.Withheld() || !r.host.MayCopy() {
		return
	}
	var lagging []uint64
	for _, id := range r.placement().Holders() {
		if id != r.self && r.followers.Responsive(id) && r.raft.Progress(id).Match < r.heartbeat.applied {
			lagging = append(lagging, id)
		}
	}
	r.raft.ResumeAppends(r.term, lagging)
}

// CatchingUp reports whether the replica is busy with what it missed.
func (r *Replica) CatchingUp() bool {
	lagging := r.leader != 0 && r.leaderCommit > r.applied.Index+farBehind
	return lagging || r.Pulling()
}
