package ledger

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/ledger/history"
)

// Every key of a task is
//
//	'T' | routing hash: 8 bytes | namespace: text | name: text | family: byte | the rest
//
// with the types of package history. A number in a key is 8 bytes, big-endian, so that keys sort by
// it. Like facts, these layouts and the hashes in them never change. The routing hash is the one that
// picks the task's partition, so any range of partitions' hashes is one range of keys.
//
//	family       the rest               value
//	'h' chunk    offset                 whole facts, from that offset on
//	'd' heads    offset                 a large chunk's facts without payloads. It may be absent; see heads.go
//
// A tombstone has its record in place of the first chunk; see tombstone.go.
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
//	'i' slot     bucket, from, offset   see codeLength; for a COMMITTED claim, by its grant. See
//	                                    slot.go for buckets. from has its sign bit flipped.
//	'e' effects  seq of the last        list of offset, each less the one before
//	'm' marks    end of a summary       word32 for each mark that it added; see filter.go
type family byte

const (
	familyChunk   family = 'h'
	familyHeads   family = 'd'
	familySummary family = 'z'
	familyStep    family = 's'
	familyClaim   family = 'c'
	familySlot    family = 'i'
	familyEffects family = 'e'
	familyMarks   family = 'm'

	familyResidentStep family = 'v'
	familyPage         family = 'p'
	familyActive       family = 'a'
	familyNode         family = 'n'
	familyChange       family = 'x'
)

// TaskTag begins the keys of all tasks.
const TaskTag = 'T'

func routingHash(name string) uint64 { return xxhash.Sum64String(name) }

// TaskPrefix returns what all keys of a task start with, with room for a family and three numbers.
func TaskPrefix(task Key) []byte {
	c := codec{Buf: append(make([]byte, 0, len(task.Namespace)+len(task.Name)+40), TaskTag)}
	c.Buf = binary.BigEndian.AppendUint64(c.Buf, routingHash(task.Name))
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

func (t *factLog) familyKey(f family) []byte { return append(TaskPrefix(t.key), byte(f)) }

func (t *factLog) numberedKey(f family, n uint64) []byte {
	return binary.BigEndian.AppendUint64(t.familyKey(f), n)
}

func (t *factLog) stepKey(f family, name string) []byte { return append(t.familyKey(f), name...) }

func (t *factLog) pageKey(step string, number int) []byte {
	c := codec{Buf: t.familyKey(familyPage)}
	c.Alias(&step)
	return binary.BigEndian.AppendUint64(c.Buf, uint64(number))
}

func (t *factLog) claimKey(k token) []byte { return append(t.familyKey(familyClaim), k[:]...) }

const signBit = 1 << 63

func (t *factLog) slotKey(e slotEntry) []byte {
	key := binary.BigEndian.AppendUint64(t.numberedKey(familySlot, e.bucket), uint64(e.from)^signBit)
	return binary.BigEndian.AppendUint64(key, uint64(e.at))
}

// codeLength handles a span's length, as a uint that is one more. That wraps round to a single
// byte for a slot with no span.
func codeLength(c *codec, length uint64) uint64 {
	length++
	c.Uint(&length)
	return length - 1
}

// parseSlotKey reads the end of a key in the given bucket.
func parseSlotKey(bucket uint64, key []byte) slotEntry {
	return slotEntry{bucket: bucket, from: int64(keyNumber(key[:len(key)-8]) ^ signBit), at: offset(keyNumber(key))}
}

// keyNumber returns the number that a key ends with.
func keyNumber(key []byte) uint64 {
	if len(key) < 8 {
		panic(history.Corrupt("a key is too short"))
	}
	return binary.BigEndian.Uint64(key[len(key)-8:])
}
