package ledger

import "bytes"

// A KeyedStore can also go through its keys without reading their values.
type KeyedStore interface {
	Store
	ScanKeys(lo, hi []byte, visit func(key []byte) bool)
}

// A WalkPlace is where a walk of the stored tasks goes on. The zero one is the start.
type WalkPlace struct {
	Key    []byte // The prefix of a task's keys.
	Offset uint64 // In its history.
}

// One page of a walk holds the state's lane for a few milliseconds.
const keysPerWalk, tasksPerWalk, historyBytesPerWalk = 8192, 256, 512 << 10

// WalkTasks goes through a page of a namespace's stored tasks, and returns where the next begins. That has no key after the last.
// read takes about so many bytes of a task's history from an offset on, and returns the offset after them.
func WalkTasks(store KeyedStore, tuning *Tuning, namespace string, at WalkPlace, read func(t *Task, from uint64, size int) uint64) WalkPlace {
	tasks, next := TasksFrom(store, namespace, at.Key)
	return WalkAmong(store, tuning, tasks, next, at, read)
}

// WalkAmong is WalkTasks for a list like that of TasksFrom.
func WalkAmong(store Store, tuning *Tuning, tasks []Key, next []byte, at WalkPlace, read func(t *Task, from uint64, size int) uint64) WalkPlace {
	env, room := &Env{Store: store, Tuning: tuning}, historyBytesPerWalk
	for _, key := range tasks {
		if prefix := TaskPrefix(key); !bytes.Equal(prefix, at.Key) {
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

// TasksFrom lists some of a namespace's tasks. next is where the following ones begin, or nil.
func TasksFrom(store KeyedStore, namespace string, from []byte) (tasks []Key, next []byte) {
	var last []byte
	keys := 0
	store.ScanKeys([]byte(min(max(string(from), string(TaskTag)), string(TaskTag+1))), []byte{TaskTag + 1}, func(key []byte) bool {
		switch keys++; {
		case last == nil || !bytes.HasPrefix(key, last):
		case keys < keysPerWalk:
			return true
		default: // A big task has very many keys.
			next = append(bytes.Clone(last), 0xff)
			return false
		}
		task, _ := ParseTaskKey(key)
		if last = TaskPrefix(task); keys >= keysPerWalk || len(tasks) == tasksPerWalk {
			next = last
		} else if task.Namespace == namespace {
			tasks = append(tasks, task)
		}
		return next == nil
	})
	return tasks, next
}
