package taskstore

import (
	"bytes"
	"sort"

	"intentledger/internal/server/ledger/history"
)

// A chunk is read whole, since it has one checksum. But a request may name thousands of effects, and need none of their
// payloads. So a chunk that is mostly payloads also has a record of its facts without them. That record is only
// a shortcut, and a chunk that lacks one is read instead. journal/answers-have-one-owner.md has the reasons.

// A Skim measures the first of some facts, which lies at an offset. Its head is all of it but a caller's payload.
type Skim func(at history.Offset, facts []byte) (headBytes int, next history.Offset)

// Chunking says how a history is cut into records.
type Chunking struct {
	ChunkBytes int            // A chunk is larger only if one fact is.
	HeadsFrom  history.Offset // From here on, a larger chunk also gets a record of its heads.
	Skim       Skim
}

// A Saver writes histories, and reuses its memory from one to the next. Its zero value is ready.
type Saver struct {
	key   []byte
	parts [][]byte
}

// Save writes what a task's history has gained since it was last saved.
func (s *Saver) Save(w Writer, task Key, h *history.Buffer, how Chunking) {
	for h.Saved() < h.End() {
		start := h.Saved()
		s.parts = h.NextChunk(s.parts[:0], how.ChunkBytes)
		s.key = AppendChunkKey(s.key[:0], task, uint64(start))
		w.PutLasting(s.key, s.parts)
		if size := int(h.Saved() - start); size > how.ChunkBytes && start >= how.HeadsFrom {
			if heads := headsOf(start, s.parts, how.Skim); len(heads) <= size/2 {
				w.Put(task.NumberedKey(familyHeads, uint64(start)), heads)
			}
		}
		clear(s.parts)
	}
}

func headsOf(at history.Offset, parts [][]byte, skim Skim) (heads []byte) {
	for _, part := range parts {
		for len(part) > 0 {
			headBytes, next := skim(at, part)
			heads, part, at = append(heads, part[:headBytes]...), part[next-at:], next
		}
	}
	return heads
}

// ReadChunk returns the task's last chunk that starts no later than an offset.
func ReadChunk(store Store, task Key, at history.Offset) history.Block {
	return lastUpTo(store, task, familyChunk, at)
}

func lastUpTo(store Store, task Key, f Family, at history.Offset) (b history.Block) {
	store.ScanBack(task.NumberedKey(f, 0), task.NumberedKey(f, uint64(at)+1), func(key, value []byte) bool {
		b = history.Block{At: history.Offset(KeyNumber(key)), Data: bytes.Clone(value)}
		return false
	})
	return b
}

// Heads keeps the last such record that was read, with a block for each fact. Its zero value is empty.
type Heads struct {
	owner history.Owner
	facts []history.Block
	end   history.Offset
}

// Around returns the heads of the chunk that holds an offset, and which of them does. It returns none if that chunk has
// no record. readBytes is the size of the record, if this call had to read it.
func (h *Heads) Around(store Store, task Key, owner history.Owner, at history.Offset, skim Skim) (heads []history.Block, i, readBytes int) {
	if i = h.find(owner, at); i >= 0 {
		return h.facts, i, 0
	}
	record := lastUpTo(store, task, familyHeads, at)
	read := Heads{owner: owner, end: record.At}
	for rest := record.Data; len(rest) > 0; {
		read.facts = append(read.facts, history.Block{At: read.end, Data: rest})
		headBytes, next := skim(read.end, rest)
		rest, read.end = rest[headBytes:], next
	}
	*h = read
	if i = h.find(owner, at); i < 0 {
		return nil, 0, 0
	}
	return h.facts, i, len(record.Data)
}

// find returns the fact that holds an offset, or -1.
func (h *Heads) find(owner history.Owner, at history.Offset) int {
	if owner != h.owner || at >= h.end {
		return -1
	}
	return sort.Search(len(h.facts), func(i int) bool { return h.facts[i].At > at }) - 1
}
