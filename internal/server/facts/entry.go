// Package facts is the format of a Raft entry. An entry holds what its leader decided, never what
// the leader was asked, so it means the same to replicas of every release.
//
//	0 | level: uint | [stamp] | item...
//
//	stamp 6 | 8 bytes, little-endian                                          the leader's, from level 2
//	item  1 | namespace: bytes | task: bytes | offset: uint | facts: bytes    a Change
//	      2 | record: bytes                                                   the group's own record
//	      3 | provider: bytes                                                 a wire.Provider, from level 2
//	      4 | as 1                                                            a Change that leaves its task Idle, from level 2
//	      5 | as 1                                                            one that leaves it Live, from level 2
//	      7 | new: byte | key: bytes | value: bytes                           a Record, from level 5
//	      9 | change: bytes                                                   a wire.FeedChange, from level 5
//	     10 | served: bytes                                                   a wire.SeenTime, from level 6
//
// A uint is a varint, and bytes are a uint length and then that many. An entry of format 1 is a
// protocol buffer, which never starts with 0.
package facts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	entryTag     = 0
	itemChange   = 1
	itemRecord   = 2
	itemProvider = 3
	itemIdle     = 4
	itemLive     = 5
	itemStamp    = 6
	itemPlain    = 7
	itemFeed     = 9
	itemServed   = 10
)

// A Listing says how the store must list a task after a change, so that a follower need not fold it.
type Listing uint8

// A task that is Idle or Live has no tombstone and needs no upkeep. Only a fold can tell about an Unlisted one.
const (
	Unlisted Listing = iota
	Idle
	Live
)

var changeItems = [...]byte{Unlisted: itemChange, Idle: itemIdle, Live: itemLive}

// A Change is what one task's history gains.
type Change struct {
	Namespace, Task string
	Offset          uint64 // Where the history ended before.
	// Facts are whole facts, or else the record of the tombstone that the task becomes.
	Facts   []byte
	Listing Listing
}

// A Record is the new value of a key that belongs to no task. An empty value deletes the key.
type Record struct {
	Key   string
	Value []byte
	New   bool // The key was absent before the entry.
}

// KeyBytes must not be written to.
func (r Record) KeyBytes() []byte { return unsafe.Slice(unsafe.StringData(r.Key), len(r.Key)) }

// Entry is the decoded form.
type Entry struct {
	Level uint32 // The cluster's, when the entry was judged.
	// Stamp is a random number that the leader drew for its term, or 0. With it, no other history of
	// the partition has the same bytes at the same index and term, even if disks were put back.
	Stamp   uint64
	Changes []Change
	// Record is a partition's new wire.Hold, or the directory's wire.Delta. It is nil in most entries.
	Record []byte
	// Feeds has an encoded wire.FeedChange for each batch of events, and each change of a feed.
	Feeds [][]byte
	// Providers has an encoded wire.Provider for each change of settings that a partition takes over.
	Providers [][]byte
	Accounts  []Record
	// Served is the partition's new record of the time that it has served. It is nil in most entries.
	Served []byte
}

// IsFormat1 reports whether an entry holds commands, which only package format1 can read.
func IsFormat1(data []byte) bool { return len(data) > 0 && data[0] != entryTag }

// Encode returns the entry's bytes, which share no memory with it.
func (e *Entry) Encode() []byte { return e.appendTo(nil) }

// An Encoder reuses one buffer, which so stays in the processor's cache. It is for entries that are copied at once.
type Encoder struct{ buffer []byte }

// Encode returns bytes that are valid until its next call.
func (c *Encoder) Encode(e *Entry) []byte {
	const mostKeptBytes = 256 << 10
	data := e.appendTo(c.buffer[:0])
	if cap(data) <= mostKeptBytes {
		c.buffer = data
	}
	return data
}

func (e *Entry) appendTo(data []byte) []byte {
	const overhead = 3 * binary.MaxVarintLen32 // Of an item, nearly always.
	size := 2*overhead + len(e.Record)
	for _, c := range e.Changes {
		size += overhead + len(c.Namespace) + len(c.Task) + len(c.Facts)
	}
	data = append(slices.Grow(data, size), entryTag)
	data = protowire.AppendVarint(data, uint64(e.Level))
	if e.Stamp != 0 {
		data = protowire.AppendFixed64(append(data, itemStamp), e.Stamp)
	}
	for _, c := range e.Changes {
		data = append(data, changeItems[c.Listing])
		data = protowire.AppendString(data, c.Namespace)
		data = protowire.AppendString(data, c.Task)
		data = protowire.AppendVarint(data, c.Offset)
		data = protowire.AppendBytes(data, c.Facts)
	}
	for _, change := range e.Feeds {
		data = protowire.AppendBytes(append(data, itemFeed), change)
	}
	if e.Record != nil {
		data = protowire.AppendBytes(append(data, itemRecord), e.Record)
	}
	if e.Served != nil {
		data = protowire.AppendBytes(append(data, itemServed), e.Served)
	}
	for _, provider := range e.Providers {
		data = protowire.AppendBytes(append(data, itemProvider), provider)
	}
	for _, r := range e.Accounts {
		data = protowire.AppendString(append(data, itemPlain, byte(protowire.EncodeBool(r.New))), r.Key)
		data = protowire.AppendBytes(data, r.Value)
	}
	return data
}

// LevelOf reads only the level. The rest of an entry of a later level may not be readable.
func LevelOf(data []byte) uint32 {
	level, _ := protowire.ConsumeVarint(data[1:])
	return uint32(level)
}

// HasStamp reports whether an entry has a Stamp, and reads no further.
func HasStamp(data []byte) bool { return StampOf(data) != 0 }

// StampOf returns an entry's Stamp, and reads no further.
func StampOf(data []byte) uint64 {
	if len(data) == 0 || IsFormat1(data) {
		return 0
	}
	r := reader{rest: data[1:]}
	r.uint() // The level.
	if r.uint() != itemStamp {
		return 0
	}
	return r.fixed64()
}

// Decode replaces e, and reuses its list. The result points into data, which must not change.
func (e *Entry) Decode(data []byte) error {
	if len(data) == 0 || IsFormat1(data) {
		return errors.New("the entry holds no facts")
	}
	r := reader{rest: data[1:]}
	*e = Entry{Level: uint32(r.uint()), Changes: e.Changes[:0], Accounts: e.Accounts[:0]}
	for len(r.rest) > 0 {
		switch item := r.uint(); item {
		case itemChange:
			e.Changes = append(e.Changes, r.change(Unlisted))
		case itemIdle:
			e.Changes = append(e.Changes, r.change(Idle))
		case itemLive:
			e.Changes = append(e.Changes, r.change(Live))
		case itemStamp:
			e.Stamp = r.fixed64()
		case itemFeed:
			e.Feeds = append(e.Feeds, r.bytes())
		case itemRecord:
			e.Record = r.bytes()
		case itemServed:
			e.Served = r.bytes()
		case itemProvider:
			e.Providers = append(e.Providers, r.bytes())
		case itemPlain:
			e.Accounts = append(e.Accounts, Record{New: r.uint() != 0, Key: r.text(), Value: r.bytes()})
		default:
			return fmt.Errorf("the entry has an item of the unknown kind %d", item)
		}
	}
	if r.short {
		return errors.New("the entry ends early")
	}
	return nil
}

// A reader returns zeros once its input has proved too short.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) change(listing Listing) Change {
	return Change{Namespace: r.text(), Task: r.text(), Offset: r.uint(), Facts: r.bytes(), Listing: listing}
}

func (r *reader) skip(size int) {
	if size < 0 {
		r.rest, r.short = nil, true
		return
	}
	r.rest = r.rest[size:]
}

func (r *reader) uint() uint64 {
	value, size := protowire.ConsumeVarint(r.rest)
	r.skip(size)
	return value
}

func (r *reader) fixed64() uint64 {
	value, size := protowire.ConsumeFixed64(r.rest)
	r.skip(size)
	return value
}

func (r *reader) bytes() []byte {
	value, size := protowire.ConsumeBytes(r.rest)
	r.skip(size)
	return value
}

func (r *reader) text() string {
	value := r.bytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}
