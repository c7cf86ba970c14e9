package format1

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/storage"
)

// The keys of a task's records are
//
//	format 1  't' |                             namespace: text | name: text | family | rest
//	format 2  'T' | XXH64 of name, big-endian | namespace: text | name: text | family | rest
//
// The chunks of its history are one family. Only a big task has others, which are its summary and
// its archive. All of those can be worked out again from the history.
const familyChunk = 'h'

var (
	oldKeys = storage.KeyRange{Lo: []byte{'t'}, Hi: []byte{'t' + 1}}
	newKeys = storage.KeyRange{Lo: []byte{'T'}, Hi: []byte{'T' + 1}}
)

// An oldKey is a parsed key of format 1. It shares the key's memory.
type oldKey struct {
	whole  []byte
	task   []byte // The part before the family.
	name   []byte
	family byte
}

func parseOldKey(key []byte) (k oldKey, ok bool) {
	r := reader{rest: key}
	r.byte()
	r.bytes() // The namespace.
	k.whole, k.name = key, r.bytes()
	k.task = key[:len(key)-len(r.rest)]
	k.family = r.byte()
	return k, r.err == nil
}

func (k oldKey) rewritten() []byte {
	hash := binary.BigEndian.AppendUint64(nil, xxhash.Sum64(k.name))
	return slices.Concat(newKeys.Lo, hash, k.whole[1:])
}

// families returns the keys of a task from one family up to, but without, another.
func families(task []byte, first, end byte) storage.KeyRange {
	return storage.KeyRange{Lo: slices.Concat(task, []byte{first}), Hi: slices.Concat(task, []byte{end})}
}

// rewrittenRange returns a range of format 2 that covers all that an old range may have held. Unless
// that is within one task, nothing tells which tasks it held, and their hashes could be anywhere.
func rewrittenRange(old storage.KeyRange) storage.KeyRange {
	lo, loParses := parseOldKey(old.Lo)
	hi, hiParses := parseOldKey(old.Hi)
	if loParses && hiParses && bytes.Equal(lo.task, hi.task) {
		return storage.KeyRange{Lo: lo.rewritten(), Hi: hi.rewritten()}
	}
	return newKeys
}
