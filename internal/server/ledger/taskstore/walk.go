package taskstore

import "bytes"

// One page of a walk holds the state's lane for a few milliseconds.
const keysPerWalk, tasksPerWalk = 8192, 256

// Readers hold places in their cursors, and can edit them. So a place names no other namespace's task, and no choice of
// a place moves a page's end in a way that tells of one. Among others' tasks, a walk begins and ends only at the edges of stretches.
//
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
