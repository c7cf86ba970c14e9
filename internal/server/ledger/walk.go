package ledger

import (
	"bytes"

	"intentledger/internal/server/ledger/taskstore"
)

// A WalkPlace is where a walk of the stored tasks goes on. The zero one is the start.
type WalkPlace struct {
	Key    []byte // The prefix of a task's keys.
	Offset uint64 // In its history.
}

// historyBytesPerWalk holds the state's lane for a few milliseconds.
const historyBytesPerWalk = 512 << 10

// WalkTasks goes through a page of a namespace's stored tasks, and returns where the next begins. That has no key after the last.
// read takes about so many bytes of a task's history from an offset on, and returns the offset after them.
func WalkTasks(store taskstore.KeyedStore, tuning *Tuning, namespace string, at WalkPlace, read func(t *Task, from uint64, size int) uint64) WalkPlace {
	tasks, next := taskstore.TasksFrom(store, namespace, at.Key)
	return WalkAmong(store, tuning, tasks, next, at, read)
}

// WalkAmong is WalkTasks for a list like that of TasksFrom.
func WalkAmong(store Store, tuning *Tuning, tasks []Key, next []byte, at WalkPlace, read func(t *Task, from uint64, size int) uint64) WalkPlace {
	env, room := &Env{Store: store, Tuning: tuning}, historyBytesPerWalk
	for _, key := range tasks {
		if prefix := taskstore.TaskPrefix(key); !bytes.Equal(prefix, at.Key) {
			at = WalkPlace{Key: prefix}
		}
		if room <= 0 {
			return at
		}
		task, from := Open(env, key), at.Offset
		at.Offset = read(task, from, room)
		if room -= int(at.Offset - min(from, at.Offset)); at.Offset < task.End() {
			return at
		}
		task.Rest()
	}
	return WalkPlace{Key: next}
}
