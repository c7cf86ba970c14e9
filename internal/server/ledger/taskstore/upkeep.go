package taskstore

import (
	"bytes"
	"encoding/binary"

	"intentledger/internal/server/ledger/history"
)

// The store lists the tasks that will need an upkeep command, so that none of them
// has to stay in memory:
//
//	'u' | Unix ms from which on: 8 bytes, big-endian | namespace: text | name: text  ->  empty
const upkeepPrefix = 'u'

// UpkeepKey lists a task under a time.
func UpkeepKey(ms int64, task Key) []byte {
	c := history.Codec{Buf: binary.BigEndian.AppendUint64([]byte{upkeepPrefix}, uint64(ms))}
	c.Alias(&task.Namespace)
	c.Alias(&task.Name)
	return c.Buf
}

// DueForUpkeep returns up to limit tasks that, as last saved, need an upkeep command by
// unixMs. It starts at cursor, which is nil at first. next is nil after the last of them.
func DueForUpkeep(store Store, unixMs int64, cursor []byte, limit int) (tasks []Key, next []byte) {
	next = ScanUpkeep(store, unixMs, cursor, func(_ int64, task Key) (taken bool) {
		if taken = len(tasks) < limit; taken {
			tasks = append(tasks, task)
		}
		return taken
	})
	return tasks, next
}

// ScanUpkeep offers those tasks with the times under which they are listed. It returns the cursor of the first that is not taken.
func ScanUpkeep(store Store, unixMs int64, cursor []byte, take func(listedMs int64, task Key) bool) (next []byte) {
	if cursor == nil {
		cursor = []byte{upkeepPrefix}
	}
	end := UpkeepKey(max(unixMs, 1)+1, Key{})
	if bytes.Compare(cursor, end) >= 0 { // The clock went back.
		return nil
	}
	store.Scan(cursor, end, func(key, _ []byte) bool {
		var task Key
		c := history.Decoder(key[1+8:])
		c.Text(&task.Namespace)
		c.Text(&task.Name)
		if !take(int64(binary.BigEndian.Uint64(key[1:])), task) {
			next = bytes.Clone(key)
		}
		return next == nil
	})
	return next
}
