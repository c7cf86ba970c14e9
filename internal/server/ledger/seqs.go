package ledger

import (
	"cmp"
	"slices"
)

// An attempt numbers the requests whose late copies could undo a later one. A highestSeq is the highest
// number that it has sent in one series: a claim's Resolve requests, or its Mark requests.
type highestSeq struct {
	series offset // The claim, marksOf it, or refusalsOf a claim id.
	seq    uint64
}

// marksOf names the series of a claim's marks. A fact is longer than a byte, so no claim has that offset.
func marksOf(claim offset) offset { return claim + 1 }

func (s *step) findSeq(series offset) (int, bool) {
	return slices.BinarySearchFunc(s.seqs, series, func(h highestSeq, at offset) int { return cmp.Compare(h.series, at) })
}

func (s *step) setSeq(series offset, seq uint64) {
	i, ok := s.findSeq(series)
	if !ok {
		s.seqs = slices.Insert(s.seqs, i, highestSeq{series: series})
	}
	s.seqs[i].seq = seq
}

func (s *step) seqIn(series offset) uint64 {
	if i, ok := s.findSeq(series); ok {
		return s.seqs[i].seq
	}
	return 0
}

// seq is that of the live attempt's latest Resolve of a claim.
func (s *step) seq(c *claim) uint64 { return s.seqIn(c.at) }

// lastSeq is that of the live attempt's latest request about a claim, which may be the one that made it.
func (s *step) lastSeq(c *claim) uint64 {
	if c.stepName == s.name && c.epoch == s.epoch {
		return max(s.seq(c), uint64(c.seq))
	}
	return s.seq(c)
}

// seqToResolve is the least that a Resolve may have which names one part of an effect, and is for c. If those
// differ, the attempt may have made c after it first sent the request.
func (s *step) seqToResolve(named, c *claim) uint64 {
	if named.at == c.at {
		return s.seq(c)
	}
	return max(s.seq(named), s.lastSeq(c))
}
