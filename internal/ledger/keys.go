package ledger

import "encoding/binary"

// Every key of a task is
//
//	't' | namespace: text | name: text | family: byte | the rest
//
// with the types of codec.go. A number in a key is 8 bytes, big-endian, so that keys sort by
// it. Like facts, these layouts and the hashes in them never change.
//
//	family       the rest               value
//	'h' chunk    offset                 whole facts, from that offset on
//
// A tombstone has its record in place of the first chunk; see tombstone.go.
// A small task has nothing else. The others are written together, and describe the history
// up to the summary's end:
//
//	'z' summary                         see summary.code
//	's' step     its name               see step.code; for a step with no live attempt
//	'c' claim    token                  offset of its latest fact; for one that is not active
//	'i' slot     bucket, from, offset   see codeLength; for a COMMITTED claim, by its grant. See
//	                                    slot.go for buckets. from has its sign bit flipped.
//	'e' effects  seq of the last        list of offset, each less the one before
//	'm' marks    end of a summary       word32 for each mark that it added; see filter.go
type family byte

const (
	familyChunk   family = 'h'
	familySummary family = 'z'
	familyStep    family = 's'
	familyClaim   family = 'c'
	familySlot    family = 'i'
	familyEffects family = 'e'
	familyMarks   family = 'm'
)

// familyKey returns the start of a family's keys, with room to append three numbers.
func (t *Task) familyKey(f family) []byte {
	c := codec{buf: append(make([]byte, 0, len(t.key.Namespace)+len(t.key.Name)+32), 't')}
	c.alias(&t.key.Namespace)
	c.alias(&t.key.Name)
	return append(c.buf, byte(f))
}

func (t *Task) numberedKey(f family, n uint64) []byte {
	return binary.BigEndian.AppendUint64(t.familyKey(f), n)
}

func (t *Task) stepKey(name string) []byte { return append(t.familyKey(familyStep), name...) }

func (t *Task) claimKey(k token) []byte { return append(t.familyKey(familyClaim), k[:]...) }

const signBit = 1 << 63

func (t *Task) slotKey(e slotEntry) []byte {
	key := binary.BigEndian.AppendUint64(t.numberedKey(familySlot, e.bucket), uint64(e.from)^signBit)
	return binary.BigEndian.AppendUint64(key, uint64(e.at))
}

// codeLength handles a span's length, as a uint that is one more. That wraps round to a single
// byte for a slot with no span.
func codeLength(c *codec, length uint64) uint64 {
	length++
	c.uint(&length)
	return length - 1
}

// parseSlotKey reads the end of a key in the given bucket.
func parseSlotKey(bucket uint64, key []byte) slotEntry {
	return slotEntry{bucket: bucket, from: int64(keyNumber(key[:len(key)-8]) ^ signBit), at: offset(keyNumber(key))}
}

// keyNumber returns the number that a key ends with.
func keyNumber(key []byte) uint64 {
	if len(key) < 8 {
		panic(corrupt("a key is too short"))
	}
	return binary.BigEndian.Uint64(key[len(key)-8:])
}
