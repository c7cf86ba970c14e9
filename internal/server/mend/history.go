package mend

import (
	"cmp"
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// history is what has been found of one task. Its pieces may overlap, and leave gaps.
type history struct {
	pieces    []*wire.HistoryPiece
	ends      []uint64 // Where it ended at recent times. 0 says nothing.
	tombstone []byte   // It is final, so it outranks any pieces.
}

func (h *history) add(piece *wire.HistoryPiece, recent bool) {
	if piece.Offset == 0 && ledger.IsTombstone(piece.Facts) {
		h.tombstone = piece.Facts
		return
	}
	h.pieces = append(h.pieces, piece)
	if piece.Last && recent {
		h.ends = append(h.ends, endOf(piece))
	}
}

func (h *history) whole() bool { return h.tombstone != nil || h.end() > 0 }

// end returns the furthest known end that the pieces reach without a gap, or 0. Any other place
// could be in the middle of what one entry added.
func (h *history) end() uint64 {
	slices.SortFunc(h.pieces, func(a, b *wire.HistoryPiece) int { return cmp.Compare(a.Offset, b.Offset) })
	var reached, furthest uint64
	for _, piece := range h.pieces {
		if piece.Offset <= reached {
			reached = max(reached, endOf(piece))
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
		if piece.Offset < uint64(len(facts)) {
			copy(facts[piece.Offset:], piece.Facts)
		}
	}
	return facts
}
