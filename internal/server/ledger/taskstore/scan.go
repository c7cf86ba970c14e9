package taskstore

import (
	"bytes"

	"intentledger/internal/server/ledger/history"
)

// CompareTasks orders tasks as a Store does.
func CompareTasks(a, b Key) int { return bytes.Compare(TaskPrefix(a), TaskPrefix(b)) }

// ScanHistories visits the stored histories in order, a chunk at a time, until visit returns false.
// It starts at an offset of a task, or with the first task if from is nil. A chunk is what Follow
// takes: whole facts, or a tombstone's record. It is valid only during the call.
func ScanHistories(store Store, from *Key, at uint64, visit func(task Key, at uint64, chunk []byte) bool) {
	s := historyScan{visit: visit, next: []byte{TaskTag}}
	if from != nil {
		s.next = resumeAt(store, *from, at)
		s.task, s.prefix, s.skip = *from, TaskPrefix(*from), at
	}
	for s.next != nil {
		start := s.next
		s.next = nil
		store.Scan(start, []byte{TaskTag + 1}, s.record)
	}
}

// resumeAt returns the key of the chunk that holds an offset. Replicas cut a history into chunks
// at different places, and the task may have become a tombstone since the offset was noted.
func resumeAt(store Store, task Key, at uint64) []byte {
	start := ChunkKey(task, 0)
	if at == 0 || IsTombstone(store.Get(start)) {
		return start
	}
	store.ScanBack(start, ChunkKey(task, at+1), func(key, _ []byte) bool {
		start = bytes.Clone(key)
		return false
	})
	return start
}

type historyScan struct {
	visit  func(task Key, at uint64, chunk []byte) bool
	task   Key
	prefix []byte // Of the task's keys.
	skip   uint64 // Its facts before this offset are not wanted.
	shrunk bool   // It is a tombstone, so its other records are dead.
	next   []byte // Where to go on, if the Scan was stopped only to get past records.
}

// record stops at any record that is no chunk, since a big task has very many of those.
func (s *historyScan) record(key, value []byte) bool {
	if s.prefix == nil || !bytes.HasPrefix(key, s.prefix) {
		task, ok := ParseTaskKey(key)
		if !ok {
			panic(history.Corrupt("the key %q names no task", key))
		}
		s.task, s.prefix, s.skip, s.shrunk = task, TaskPrefix(task), 0, false
	}
	switch f := Family(key[len(s.prefix)]); {
	case s.shrunk || f > familyChunk:
		s.next = append(bytes.Clone(s.prefix), 0xff)
		return false
	case f < familyChunk:
		s.next = ChunkKey(s.task, 0)
		return false
	}
	at := KeyNumber(key)
	switch {
	case at == 0 && IsTombstone(value):
		s.shrunk = true
		return s.visit(s.task, 0, value[:len(value)-1]) // The last byte differs between replicas.
	case at+uint64(len(value)) <= s.skip:
		return true
	case at < s.skip:
		return s.visit(s.task, s.skip, value[s.skip-at:])
	}
	return s.visit(s.task, at, value)
}

// ScanFamily visits a task's records of a Family, with what their keys have after it.
func ScanFamily(store Store, task Key, f Family, visit func(rest []byte, value *history.Codec)) {
	prefix := task.FamilyKey(f)
	store.Scan(prefix, task.FamilyKey(f+1), func(key, value []byte) bool {
		c := history.Decoder(value)
		visit(key[len(prefix):], &c)
		return true
	})
}
