package taskstore

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/ledger/history"
)

// A Family is one kind of a task's records. Every key of a task is
//
//	'T' | routing hash: 8 bytes | namespace: text | name: text | family: byte | the rest
//
// with the types of package history. A number in a key is 8 bytes, big-endian, so that keys sort by
// it. Like facts, these layouts and the hashes in them never change. The routing hash is the one that
// picks the task's partition, so any range of partitions' hashes is one range of keys.
//
//	family       the rest               value
//	'h' chunk    offset                 whole facts, from that offset on
//	'd' heads    offset                 a large chunk's facts without payloads. It may be absent; see chunks.go
//
// A tombstone has its record in place of the first chunk; see package ledger, which also codes the values below.
// A small task has nothing else. The others are written together, and describe the history
// up to the summary's end:
//
//	'z' summary                         see summary.code
//	's' step     its name               see step.codeRecord; for a step that is read when it is asked for
//	'v' resident its name               see residentStep.code; for a step that is live or big
//	'p' page     its name: text, number see codeStepClaims; some claims of such a step
//	'a' active   offset of its grant    offset of its latest fact; for an active claim
//	'n' node     offset of its grant    see node.code; for a claim that needs, follows, or is needed or followed
//	'x' change   offset of its note     see change.code
//	'c' claim    token                  offset of its latest fact; for one that is not active
//	'i' slot     bucket, from, offset   see CodeLength; for a COMMITTED claim, by its grant. See
//	                                    ledger's slot.go for buckets. from has its sign bit flipped.
//	'e' effects  seq of the last        list of offset, each less the one before
//	'm' marks    end of a summary       word32 for each mark that it added; see filter.go
type Family byte

const (
	familyChunk   Family = 'h'
	familyHeads   Family = 'd'
	FamilySummary Family = 'z'
	FamilyStep    Family = 's'
	familyClaim   Family = 'c'
	familySlot    Family = 'i'
	FamilyEffects Family = 'e'
	FamilyMarks   Family = 'm'

	FamilyResidentStep Family = 'v'
	familyPage         Family = 'p'
	FamilyActive       Family = 'a'
	FamilyNode         Family = 'n'
	FamilyChange       Family = 'x'
)

// TaskTag begins the keys of all tasks.
const TaskTag = 'T'

// RoutingHash is the hash by which the store orders tasks.
func RoutingHash(name string) uint64 { return xxhash.Sum64String(name) }

// TaskPrefix returns what all keys of a task start with, with room for a family and three numbers.
func TaskPrefix(task Key) []byte {
	return appendTaskPrefix(make([]byte, 0, len(task.Namespace)+len(task.Name)+40), task)
}

func appendTaskPrefix(key []byte, task Key) []byte {
	c := history.Codec{Buf: append(key, TaskTag)}
	c.Buf = binary.BigEndian.AppendUint64(c.Buf, RoutingHash(task.Name))
	c.Alias(&task.Namespace)
	c.Alias(&task.Name)
	return c.Buf
}

// ParseTaskKey returns the task that a key belongs to, if it belongs to one.
func ParseTaskKey(key []byte) (task Key, ok bool) {
	const nameAt = 1 + 8
	if len(key) < nameAt || key[0] != TaskTag {
		return task, false
	}
	err := CatchCorruption(func() error {
		c := history.Decoder(key[nameAt:])
		c.Text(&task.Namespace)
		c.Text(&task.Name)
		return nil
	})
	return task, err == nil
}

// FamilyKey is what all of the task's keys in a family begin with.
func (task Key) FamilyKey(f Family) []byte { return append(TaskPrefix(task), byte(f)) }

// NumberedKey is for the families whose keys end in one number.
func (task Key) NumberedKey(f Family, n uint64) []byte {
	return binary.BigEndian.AppendUint64(task.FamilyKey(f), n)
}

// StepKey is for FamilyStep and FamilyResidentStep.
func (task Key) StepKey(f Family, name string) []byte { return append(task.FamilyKey(f), name...) }

// PageKey is that of a page of a big step's claims.
func (task Key) PageKey(step string, number int) []byte {
	c := history.Codec{Buf: task.FamilyKey(familyPage)}
	c.Alias(&step)
	return binary.BigEndian.AppendUint64(c.Buf, uint64(number))
}

// ClaimKey is that of a claim in the archive.
func (task Key) ClaimKey(k Token) []byte { return append(task.FamilyKey(familyClaim), k[:]...) }

const signBit = 1 << 63

// SlotKey sorts a bucket's committed claims by where their spans begin.
func (task Key) SlotKey(bucket uint64, from int64, grant history.Offset) []byte {
	key := binary.BigEndian.AppendUint64(task.NumberedKey(familySlot, bucket), uint64(from)^signBit)
	return binary.BigEndian.AppendUint64(key, uint64(grant))
}

// CodeLength handles a span's length, as a uint that is one more. That wraps round to a single
// byte for a slot with no span.
func CodeLength(c *history.Codec, length uint64) uint64 {
	length++
	c.Uint(&length)
	return length - 1
}

// ParseSlotKey reads what follows the bucket.
func ParseSlotKey(key []byte) (from int64, grant history.Offset) {
	return int64(KeyNumber(key[:len(key)-8]) ^ signBit), history.Offset(KeyNumber(key))
}

// KeyNumber returns the number that a key ends with.
func KeyNumber(key []byte) uint64 {
	if len(key) < 8 {
		panic(history.Corrupt("a key is too short"))
	}
	return binary.BigEndian.Uint64(key[len(key)-8:])
}

// TaskAround returns the task among whose keys a key lies. The key may be any bytes, such as the
// bound of a hole.
func TaskAround(key []byte) (task Key, ok bool) {
	task, ok = ParseTaskKey(key)
	return task, ok && bytes.HasPrefix(key, TaskPrefix(task))
}

// TaskBounds returns the range [lo, hi) of exactly the keys that start with the task's prefix.
func TaskBounds(task Key) (lo, hi []byte) {
	lo = TaskPrefix(task)
	hi = bytes.Clone(lo)
	for hi[len(hi)-1] == 0xff {
		hi = hi[:len(hi)-1]
	}
	hi[len(hi)-1]++
	return lo, hi
}

// ChunkKey returns the key of the chunk that starts at an offset, if one does.
func ChunkKey(task Key, at uint64) []byte {
	return task.NumberedKey(familyChunk, at)
}

// AppendChunkKey is ChunkKey for a caller that reuses its memory.
func AppendChunkKey(key []byte, task Key, at uint64) []byte {
	return binary.BigEndian.AppendUint64(append(appendTaskPrefix(key, task), byte(familyChunk)), at)
}

// ChunkOffset is the inverse of ChunkKey, for any key of the task.
func ChunkOffset(task Key, key []byte) (at uint64, isChunk bool) {
	at = KeyNumber(key)
	return at, bytes.Equal(key, ChunkKey(task, at))
}

// TombstoneTag begins a tombstone's record. No fact is of this kind.
const TombstoneTag = 0xff

// IsTombstone reports whether what was exported is a tombstone's record.
func IsTombstone(exported []byte) bool { return len(exported) > 0 && exported[0] == TombstoneTag }

// EraseArchive erases all of a task's records but its history.
func EraseArchive(w Writer, task Key) {
	w.Erase(task.FamilyKey(0), task.FamilyKey(familyHeads))
	w.Erase(task.FamilyKey(familyHeads+1), task.FamilyKey(familyChunk))
	w.Erase(task.FamilyKey(familyChunk+1), task.FamilyKey(0xff))
}
