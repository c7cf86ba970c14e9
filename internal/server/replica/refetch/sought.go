package refetch

import (
	"slices"
	"time"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// soughtEntry is an entry whose data is lost, and what the peers have said about it.
type soughtEntry struct {
	storage.Point
	since    time.Duration
	absentAt []uint64 // peers that never had it
	unsure   []uint64 // peers that lack it, but have lost data
}

func (e *soughtEntry) lackedBy(peer uint64, unsure bool) {
	if unsure {
		e.unsure = members.Union(e.unsure, []uint64{peer})
	} else {
		e.absentAt = members.Union(e.absentAt, []uint64{peer})
	}
}

// neverCommitted needs the word of every other voter of the Configs. A majority's would not do: the one
// that has not answered may be a leader that still counts on this replica's copy. torn says that a
// power cut may have kept that copy from ever being whole.
func (e *soughtEntry) neverCommitted(self uint64, configs []*wire.Config, torn bool) bool {
	mayHaveHeld := members.Union(e.unsure, []uint64{self})
	answered := members.Union(e.absentAt, mayHaveHeld)
	hasSilentVoter := func(c *wire.Config) bool { return len(members.Without(members.Voters(c), answered)) > 0 }
	if slices.ContainsFunc(configs, hasSilentVoter) {
		return false
	}
	if torn {
		return true // Nobody can have counted on this copy, so the peers' own losses hide nothing.
	}
	heldByMajority := func(voters []uint64) bool {
		holders := len(voters) - len(members.Without(voters, mayHaveHeld))
		return holders > len(voters)/2
	}
	couldCommit := func(c *wire.Config) bool { return heldByMajority(c.Voters) || heldByMajority(c.Outgoing) }
	return !slices.ContainsFunc(configs, couldCommit)
}
