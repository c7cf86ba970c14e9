package mend

import (
	"cmp"
	"math"
	"slices"

	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A Source is a peer's member id, or one of these.
type Source = uint64

// The sources that a replica has itself.
const (
	OwnStore Source = 0
	OwnLog   Source = math.MaxUint64
)

// A piece is the facts in [from, to) that a source has in one record.
type piece struct {
	source   Source
	from, to uint64
	facts    []byte // Nil if they must be read again.
}

// history is what has been found of one task. Its pieces may overlap, and leave gaps.
type history struct {
	pieces    []piece
	size      int      // Of all its pieces.
	dropped   int      // So many pieces have given up their facts, since the task is large.
	ends      []uint64 // Where it ended at recent times. 0 says nothing.
	tombstone []byte   // It is final, so it outranks any pieces.
}

func (h *history) add(source Source, found *wire.HistoryPiece, recent bool, mostBytes int) {
	if found.Offset == 0 && taskstore.IsTombstone(found.Facts) {
		h.tombstone = found.Facts
		return
	}
	h.pieces = append(h.pieces, piece{source, found.Offset, endOf(found), found.Facts})
	if found.Last && recent {
		h.ends = append(h.ends, endOf(found))
	}
	h.size += len(found.Facts)
	for ; h.size > mostBytes && h.dropped < len(h.pieces); h.dropped++ {
		if p := &h.pieces[h.dropped]; p.source != OwnLog {
			p.facts = nil
		}
	}
}

// large reports that join is of no use.
func (h *history) large() bool { return h.dropped > 0 && h.tombstone == nil }

func (h *history) whole() bool { return h.tombstone != nil || h.end() > 0 }

// end returns the furthest known end that the pieces reach without a gap, or 0. Any other place
// could be in the middle of what one entry added.
func (h *history) end() uint64 {
	slices.SortFunc(h.pieces, func(a, b piece) int { return cmp.Compare(a.from, b.from) })
	var reached, furthest uint64
	for _, piece := range h.pieces {
		if piece.from <= reached {
			reached = max(reached, piece.to)
		}
	}
	for _, end := range h.ends {
		if end <= reached {
			furthest = max(furthest, end)
		}
	}
	return furthest
}

// join returns a whole history, or the tombstone.
func (h *history) join() []byte {
	if h.tombstone != nil {
		return h.tombstone
	}
	facts := make([]byte, h.end())
	for _, piece := range h.pieces {
		if piece.from < uint64(len(facts)) {
			copy(facts[piece.from:], piece.facts)
		}
	}
	return facts
}
