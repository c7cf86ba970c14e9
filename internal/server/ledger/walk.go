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

// Readers hold places in their cursors, and can edit them. So a place names no other namespace's task, and no choice of
// a place moves a page's end in a way that tells of one. Among others' tasks, a walk begins and ends only at the edges of stretches.

// stretchOf returns the tag of a key and two bytes of its routing hash.
func stretchOf(key []byte) []byte { return bytes.Clone(key[:min(len(key), 3)]) }

// keysPerTask are passed one by one. A walk seeks past the rest of a big task.
const keysPerTask = 64

// TasksFrom lists some of a namespace's tasks. next is where the following ones begin, or nil.
func TasksFrom(store KeyedStore, namespace string, from []byte) (tasks []Key, next []byte) {
	var last []byte
	keys, keysOfLast := 0, 0
	seekTo := stretchOf([]byte(min(max(string(from), string(TaskTag)), string(TaskTag+1))))
	visit := func(key []byte) bool {
		switch keys++; {
		case last != nil && bytes.HasPrefix(key, last):
			if keysOfLast++; keysOfLast == keysPerTask {
				seekTo = append(bytes.Clone(last), 0xff)
			}
			return seekTo == nil
		case keys >= keysPerWalk && !bytes.HasPrefix(key, stretchOf(last)):
			next = stretchOf(key)
			return false
		}
		task, _ := ParseTaskKey(key)
		switch last, keysOfLast = TaskPrefix(task), 1; {
		case task.Namespace != namespace || bytes.Compare(last, from) < 0:
		case len(tasks) == tasksPerWalk:
			next = last
		default:
			tasks = append(tasks, task)
		}
		return next == nil
	}
	for lo := seekTo; lo != nil; lo = seekTo {
		seekTo = nil
		store.ScanKeys(lo, []byte{TaskTag + 1}, visit)
	}
	return tasks, next
}
