// Package mend puts damaged parts of a replica's store together again from what each replica can
// still read.
//
// Replicas lay a task out differently, so its records cannot be mixed. But its history is the same
// bytes everywhere and only grows, so pieces of it can come from any replica, and all of the task's
// other records follow from it. Records that belong to no task are copied as they are.
//
// Everything here reads the disk or folds whole histories, and so belongs on the state lane.
package mend

import (
	"bytes"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Widen returns the keys in the ranges, and all other keys of the tasks that they reach into.
func Widen(ranges []storage.KeyRange) []storage.KeyRange {
	wide := make([]storage.KeyRange, len(ranges))
	for i, r := range ranges {
		wide[i] = storage.KeyRange{Lo: startOfTask(r.Lo), Hi: endOfTask(r.Hi)}
	}
	return storage.Subtract(wide, nil)
}

// startOfTask moves a bound that lies among a task's keys to just before them.
func startOfTask(bound []byte) []byte {
	task, within := taskstore.TaskAround(bound)
	if !within {
		return bound
	}
	return keysOf(task).Lo
}

// endOfTask moves a bound that lies among a task's keys to just after them.
func endOfTask(bound []byte) []byte {
	task, within := taskstore.TaskAround(bound)
	if !within || bytes.Equal(bound, keysOf(task).Lo) {
		return bound
	}
	return keysOf(task).Hi
}

func keysOf(task ledger.Key) storage.KeyRange {
	lo, hi := taskstore.TaskBounds(task)
	return storage.KeyRange{Lo: lo, Hi: hi}
}

// from and before split ranges at a key, which must not be empty.
func from(ranges []storage.KeyRange, key []byte) []storage.KeyRange {
	return storage.Subtract(ranges, []storage.KeyRange{{Hi: key}})
}

func before(ranges []storage.KeyRange, key []byte) []storage.KeyRange {
	return storage.Subtract(ranges, []storage.KeyRange{{Lo: key}})
}

// ToWire shares the bytes of the bounds.
func ToWire(ranges []storage.KeyRange) []*wire.KeyRange {
	out := make([]*wire.KeyRange, len(ranges))
	for i, r := range ranges {
		out[i] = &wire.KeyRange{Lo: r.Lo, Hi: r.Hi}
	}
	return out
}

func fromWire(ranges []*wire.KeyRange) []storage.KeyRange {
	out := make([]storage.KeyRange, len(ranges))
	for i, r := range ranges {
		out[i].Lo = r.Lo
		if len(r.Hi) > 0 {
			out[i].Hi = r.Hi
		}
	}
	return out
}
