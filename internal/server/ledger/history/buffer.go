// Package history holds the bytes of one task's history, and knows nothing of what they mean.
//
// A history is a series of facts that only ever grows. A Codec writes and reads their fields. The store
// has the history in chunks, each under the offset at which it starts. A Buffer is the part that is in
// memory, and Chunks reads the rest back. No block or chunk ends within a fact.
package history

import (
	"slices"
	"sort"
)

// An Offset is a position in a history. It names the fact that starts there. 0 means none, since
// nothing refers to the first fact.
type Offset uint64

// A Block is a run of whole facts.
type Block struct {
	At   Offset
	Data []byte
}

// End is the offset after its last fact.
func (b Block) End() Offset { return b.At + Offset(len(b.Data)) }

func (b Block) holds(at Offset) bool { return b.At <= at && at < b.End() }

// search returns the position of the block that holds at, or else where that block belongs.
func search(blocks []Block, at Offset) (int, bool) {
	if last := len(blocks) - 1; last >= 0 && blocks[last].holds(at) { // As it usually does.
		return last, true
	}
	i := sort.Search(len(blocks), func(i int) bool { return blocks[i].End() > at })
	return i, i < len(blocks) && blocks[i].At <= at
}

// A Buffer holds the facts that are in memory: all that the store does not show yet, and the older ones
// that Trim has spared. Written bytes never change or get reused, so answers and the store's
// batches may share them for as long as they like.
//
// The zero value is empty. A Buffer must not be copied.
type Buffer struct {
	blocks     []Block // In order, with gaps where some were dropped.
	resident   int
	end, saved Offset
	gaps       bool
	room       [4]Block // Where the list of blocks starts out.
}

// End is the offset at which the next fact will lie.
func (h *Buffer) End() Offset { return h.end }

// Saved is how far the facts have been handed to the store.
func (h *Buffer) Saved() Offset { return h.saved }

// Resident is the capacity of the blocks, in bytes.
func (h *Buffer) Resident() int { return h.resident }

// Whole reports whether every fact is in memory.
func (h *Buffer) Whole() bool { return !h.gaps }

// BlockAt returns the block that holds an offset, if that is in memory.
func (h *Buffer) BlockAt(at Offset) (Block, bool) {
	if i, ok := search(h.blocks, at); ok {
		return h.blocks[i], true
	}
	return Block{}, false
}

// LeastBlockBytes hold two effects with ordinary payloads. Smaller blocks would waste less, but each
// costs the collector a few cache misses.
const LeastBlockBytes = 2 << 10

// Append copies whole facts, given in two parts, to the end. Blocks grow with the history, up to
// mostBlockBytes unless the facts are larger.
func (h *Buffer) Append(head, payload []byte, mostBlockBytes int) {
	size := len(head) + len(payload)
	if n := len(h.blocks) - 1; n < 0 || h.blocks[n].End() != h.end || cap(h.blocks[n].Data)-len(h.blocks[n].Data) < size {
		room := min(max(int(h.end/4), LeastBlockBytes), mostBlockBytes)
		h.add(make([]byte, 0, max(size, room)))
	}
	b := &h.blocks[len(h.blocks)-1]
	b.Data = append(append(b.Data, head...), payload...)
	h.end = b.End()
}

// Truncate drops the facts from an offset on, none of which may have been saved. Their bytes are not reused.
func (h *Buffer) Truncate(at Offset) {
	h.blocks, h.end, h.resident = slices.DeleteFunc(h.blocks, func(b Block) bool { return b.At >= at }), at, 0
	for i := range h.blocks {
		b := &h.blocks[i]
		if b.End() >= at {
			b.Data = slices.Clip(b.Data[:at-b.At])
		}
		h.resident += cap(b.Data)
	}
}

// Last returns the last n bytes of the latest Append, or nil for none.
func (h *Buffer) Last(n int) []byte {
	if n == 0 {
		return nil
	}
	data := h.blocks[len(h.blocks)-1].Data
	return data[len(data)-n : len(data) : len(data)]
}

// AddSaved puts a chunk from the store at the end, and keeps it.
func (h *Buffer) AddSaved(chunk []byte) {
	h.add(chunk)
	h.saved = h.end
}

// SkipTo starts an empty Buffer at an offset, before which the store has all.
func (h *Buffer) SkipTo(at Offset) { h.end, h.saved, h.gaps = at, at, at > 0 }

func (h *Buffer) add(data []byte) {
	if h.blocks == nil {
		h.blocks = h.room[:0]
	}
	old := h.blocks
	h.blocks = append(old, Block{h.end, data})
	if len(old) == cap(old) {
		clear(old) // The room must not keep them in memory.
	}
	h.resident += cap(data)
	h.end += Offset(len(data))
}

// NextChunk counts the oldest unsaved facts as saved, and appends them to parts. It joins small blocks,
// up to mostBytes. Some must be unsaved.
func (h *Buffer) NextChunk(parts [][]byte, mostBytes int) [][]byte {
	i, _ := search(h.blocks, h.saved)
	parts = append(parts, h.blocks[i].Data[h.saved-h.blocks[i].At:])
	for i++; i < len(h.blocks) && h.blocks[i].End()-h.saved <= Offset(mostBytes); i++ {
		parts = append(parts, h.blocks[i].Data)
	}
	h.saved = h.blocks[i-1].End()
	return parts
}

// Trim drops the saved blocks that begin before the last recentBytes, unless they are still needed.
// The store must show all that was saved.
func (h *Buffer) Trim(recentBytes int, needed func(Block) bool) {
	if h.saved <= Offset(recentBytes) {
		return
	}
	h.blocks = slices.DeleteFunc(h.blocks, func(b Block) bool {
		drop := b.End() <= h.saved && b.At < h.saved-Offset(recentBytes) && !needed(b)
		if drop {
			h.resident -= cap(b.Data)
			h.gaps = true
		}
		return drop
	})
}

// Around returns the memory on both sides of the end, for a caller that warms the processor's caches.
func (h *Buffer) Around(back, ahead int) []byte {
	if len(h.blocks) == 0 {
		return nil
	}
	data := h.blocks[len(h.blocks)-1].Data
	return data[max(len(data)-back, 0):min(len(data)+ahead, cap(data))]
}

// Start is the first byte that is in memory, if any, for the same purpose.
func (h *Buffer) Start() []byte {
	if len(h.blocks) == 0 {
		return nil
	}
	data := h.blocks[0].Data
	return data[:min(len(data), 1)]
}
