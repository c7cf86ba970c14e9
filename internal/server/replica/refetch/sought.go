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
	lackedBy []uint64 // peers whose logs do not lead through it
	// Those that said so in an earlier round. Like package standing, and for its reason, the search asks twice.
	lackedBefore []uint64
	// Those of them that may have had it once, and those of these that are known to have lost data.
	// The others have only lost a last write, which a power cut may have torn.
	unsure, lossy []uint64
}

// noteAbsence takes the answer of a peer that lacks the entry.
func (e *soughtEntry) noteAbsence(peer uint64, reply *wire.EntryReply) {
	e.lackedBy = members.Union(e.lackedBy, []uint64{peer})
	if reply.Unsure {
		e.unsure = members.Union(e.unsure, []uint64{peer})
	}
	if reply.Unsure && (reply.Report.Blank || reply.Report.WentBack) {
		e.lossy = members.Union(e.lossy, []uint64{peer})
	}
}

// A verdict says what to do about a lost entry that no peer has supplied.
type verdict int

const (
	wait        verdict = iota // for a copy, or an operator
	drop                       // It was never committed.
	dropAndHold                // Nobody can ever tell whether it was.
)

// judge needs the word of every other voter of the Configs. A majority's would not do: the one
// that has not answered may be a leader that still counts on this replica's copy. torn says that a
// power cut may have kept that copy from ever being whole.
//
// A write that may be torn may also have been synced, and damaged since. Such writes alone are taken
// for torn, or any power cut could need an operator. Beside a known loss they bring a hold. If the
// known losses are a majority by themselves, the replica waits, since a peer's disk may yet come back.
func (e *soughtEntry) judge(self uint64, configs []*wire.Config, torn bool) verdict {
	own := []uint64{self}
	hasSilentVoter := func(c *wire.Config) bool {
		return len(members.Without(members.Voters(c), members.Union(e.lackedBy, own))) > 0
	}
	knownLosses := slices.DeleteFunc(slices.Clone(e.lossy), func(peer uint64) bool { // A move's newcomer is empty, and has lost nothing.
		return !slices.ContainsFunc(configs, func(c *wire.Config) bool { return slices.Contains(members.Voters(c), peer) })
	})
	if !torn {
		knownLosses = members.Union(knownLosses, own)
	}
	switch {
	case slices.ContainsFunc(configs, hasSilentVoter):
		return wait
	case len(knownLosses) == 0 || !couldCommit(members.Union(e.unsure, own), configs):
		return drop
	case !torn && couldCommit(knownLosses, configs):
		return wait
	}
	return dropAndHold
}

// couldCommit reports whether the holders of an entry are a majority of any set of voters.
func couldCommit(holders []uint64, configs []*wire.Config) bool {
	areMostOf := func(voters []uint64) bool {
		return len(voters)-len(members.Without(voters, holders)) > len(voters)/2
	}
	return slices.ContainsFunc(configs, func(c *wire.Config) bool { return areMostOf(c.Voters) || areMostOf(c.Outgoing) })
}
