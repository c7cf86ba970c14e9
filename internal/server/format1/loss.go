package format1

import (
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A Loss is the ranges of old keys that a migration could not read. Their tasks' new keys may lie anywhere in
// TaskKeys, so all of that is a hole, though the records of every other task are there.
type Loss []storage.KeyRange

// TaskKeys is the range of all tasks' keys in format 2.
func TaskKeys() storage.KeyRange { return newKeys }

// Touches reports whether any of a task's records may be lost.
func (l Loss) Touches(task ledger.Key) bool {
	const tagAndHash = 9
	return slices.ContainsFunc(l, families(slices.Concat(oldKeys.Lo, taskstore.TaskPrefix(task)[tagAndHash:]), 0, 0xff).Overlaps)
}

func (l Loss) encode() []byte {
	var list wire.SalvageRequest
	for _, keys := range l {
		list.Keys = append(list.Keys, &wire.KeyRange{Lo: keys.Lo, Hi: keys.Hi})
	}
	return wire.Encode(&list)
}

// DecodeLoss reads a migration's note of its holes. If that is malformed, everything may be lost.
func DecodeLoss(note []byte) (l Loss) {
	var list wire.SalvageRequest
	if list.UnmarshalVT(note) != nil || len(list.Keys) == 0 {
		return Loss{oldKeys}
	}
	for _, keys := range list.Keys {
		l = append(l, storage.KeyRange{Lo: keys.Lo, Hi: keys.Hi})
	}
	return l
}
