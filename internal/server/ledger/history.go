package ledger

import (
	"bytes"
	"slices"
	"sort"
)

// A history holds the facts of a task that are in memory: all that the store does not show
// yet, the most recent, and the grants of CLAIMED claims, whose Commit is about to ask for
// them. Written bytes never change or move, so results can share them.
type history struct {
	blocks   []block // In order, with gaps where some were dropped.
	resident int     // Their capacity.
	end      offset
	saved    offset // How far Save has come.

	// Small payloads that refusals have read from the store, by their facts. Thousands of attempts
	// may be refused over the same few claims.
	remembered map[offset][]byte

	// Chunks read from the store during the current call, in order.
	fetched      []block
	fetchedBytes int
	reads        int // Of the store, during the current call.
}

// A block is a run of whole facts.
type block struct {
	at   offset
	data []byte
}

func (b block) end() offset { return b.at + offset(len(b.data)) }

func (b block) holds(at offset) bool { return b.at <= at && at < b.end() }

const (
	// The first holds two effects with ordinary payloads. Each block costs the collector a few
	// cache misses, so the second holds the rest of an ordinary task.
	firstBlockBytes, nextBlockBytes = 2 << 10, 4 << 10
	maxFetchedBytes                 = 8 << 20
)

// search returns the position of the block that holds at, or else where that block belongs.
func search(blocks []block, at offset) (int, bool) {
	i := sort.Search(len(blocks), func(i int) bool { return blocks[i].end() > at })
	return i, i < len(blocks) && blocks[i].at <= at
}

func (h *history) add(b block) {
	old := h.blocks
	h.blocks = append(old, b)
	if len(old) == cap(old) {
		clear(old) // The task's room must not keep them in memory.
	}
	h.resident += cap(b.data)
	h.end = b.end()
}

// hasRead reports whether the current call has reached a limit on its reads. 0 is none.
func (h *history) hasRead(limit int) bool { return limit > 0 && h.reads >= limit }

// release forgets the chunks that a call has read.
func (h *history) release() { h.fetched, h.fetchedBytes, h.reads = nil, 0, 0 }

// write appends a fact to the history, and sets its offset.
func (t *Task) write(f *fact) {
	f.at = t.history.end
	c := t.env.encoder()
	f.code(&c)
	t.extend(t.env.encoded(c), f.payload)
}

// extend copies whole facts, given in two parts, to the end of the history.
func (t *Task) extend(head, payload []byte) {
	h := &t.history
	size := len(head) + len(payload)
	if n := len(h.blocks) - 1; n < 0 || h.blocks[n].end() != h.end || cap(h.blocks[n].data)-len(h.blocks[n].data) < size {
		room := firstBlockBytes
		if h.end > 0 {
			room = max(int(h.end/4), nextBlockBytes)
		}
		h.add(block{h.end, make([]byte, 0, max(size, min(room, t.env.tuning().ChunkBytes)))})
	}
	b := &h.blocks[len(h.blocks)-1]
	b.data = append(append(b.data, head...), payload...)
	h.end = b.end()
}

// bytesAt returns the history from at to the end of its block.
func (t *Task) bytesAt(at offset) []byte {
	b := t.blockAt(at)
	return b.data[at-b.at:]
}

func (t *Task) blockAt(at offset) block {
	h := &t.history
	if i, ok := search(h.blocks, at); ok {
		return h.blocks[i]
	}
	if h.fetchedBytes > maxFetchedBytes {
		h.fetched, h.fetchedBytes = nil, 0
	}
	i, ok := search(h.fetched, at)
	if !ok {
		b := t.storedChunkAt(at)
		h.fetched = slices.Insert(h.fetched, i, b)
		h.fetchedBytes += len(b.data)
	}
	return h.fetched[i]
}

// keptChunks are the last that were read from the store, newest first. The chores and findings of a wide
// task come in about the order of their grants, so each call would otherwise read what the last one did.
type keptChunks [4]struct {
	task *Task
	block
}

func (t *Task) storedChunkAt(at offset) (b block) {
	kept := &t.env.keptChunks
	for _, chunk := range kept {
		if chunk.task == t && chunk.holds(at) {
			return chunk.block
		}
	}
	t.history.reads++
	t.env.Store.ScanBack(t.numberedKey(familyChunk, 0), t.numberedKey(familyChunk, uint64(at)+1), func(key, value []byte) bool {
		b = block{offset(keyNumber(key)), bytes.Clone(value)}
		return false
	})
	if !b.holds(at) {
		panic(corrupt("no chunk holds offset %d", at))
	}
	copy(kept[1:], kept[:])
	kept[0].task, kept[0].block = t, b
	return b
}

// read decodes the fact at an offset into f, which must be zero or that same fact, and returns the offset of
// the next. The fact's names and payload share the history's memory.
func (t *Task) read(at offset, f *fact) offset {
	data := t.bytesAt(at)
	c := decoder(data)
	f.at = at
	f.code(&c)
	return at + offset(len(data)-len(c.buf))
}

// readKind is read for a fact whose kind is known.
func (t *Task) readKind(at offset, kind factKind, f *fact) {
	t.read(at, f)
	if f.kind != kind {
		panic(corrupt("the fact at %d is of kind %d, not %d", at, f.kind, kind))
	}
}

// payload returns that of the fact at an offset, or nil for none.
func (t *Task) payload(at offset) []byte {
	if at == 0 {
		return nil
	}
	if payload, ok := t.history.remembered[at]; ok {
		return payload
	}
	var f fact
	t.read(at, &f)
	return f.payload
}

const maxRemembered = 4 * MaxRefusalClaims

// rememberPayload returns its size. It keeps none that is resident, or too large for a refusal.
func (t *Task) rememberPayload(at offset) int {
	h, payload := &t.history, t.payload(at)
	_, known := h.remembered[at]
	_, resident := search(h.blocks, at)
	if at == 0 || known || resident || len(payload) > MaxRefusalPayloadBytes {
		return len(payload)
	}
	if h.remembered == nil || len(h.remembered) == maxRemembered {
		h.remembered = map[offset][]byte{}
	}
	h.remembered[at] = bytes.Clone(payload)
	return len(payload)
}

// saveHistory writes the facts that are new since the last Save, joining small blocks.
func (t *Task) saveHistory(w Writer) {
	h := &t.history
	for i, _ := search(h.blocks, h.saved); h.saved < h.end; {
		key := t.numberedKey(familyChunk, uint64(h.saved))
		parts := append(t.env.parts[:0], h.blocks[i].data[h.saved-h.blocks[i].at:])
		for i++; i < len(h.blocks) && h.blocks[i].end()-h.saved <= offset(t.env.tuning().ChunkBytes); i++ {
			parts = append(parts, h.blocks[i].data)
		}
		w.PutLasting(key, parts)
		clear(parts)
		t.env.parts, h.saved = parts, h.blocks[i-1].end()
	}
}

// trimHistory drops the blocks that need not stay. The store must show the last Save.
func (t *Task) trimHistory() {
	h := &t.history
	recent := offset(t.env.tuning().RecentBytes)
	if h.saved <= recent {
		return
	}
	var kept []block
	h.resident = 0
	for _, b := range h.blocks {
		next := t.nextActive(anyClaimed, b.at, oldestFirst)
		awaitsCommit := next != nil && next.at < b.end()
		if awaitsCommit || b.end() > h.saved || b.at >= h.saved-recent {
			kept = append(kept, b)
			h.resident += cap(b.data)
		}
	}
	clear(h.blocks)
	h.blocks = kept
}
