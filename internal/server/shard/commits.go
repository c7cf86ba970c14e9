package shard

import (
	"cmp"

	"intentledger/internal/server/replica"
)

// advanceCommits begins a pass with the writes that are under way: it syncs a peer's entries, sends the acknowledgements
// that are due, and answers what is committed. Each would otherwise wait while a new round is judged.
func (s *Shard) advanceCommits() {
	s.disk.RunSynced()
	for _, g := range s.awake {
		if g.replica != nil {
			g.replica.Flush(false)
		}
	}
	s.disk.WriteLog()
	s.sendEnvelopes()
	s.applySlice(true, cmp.Or(s.Replica.MessageBytes, replica.SliceBytes))
}
