package accounts

import (
	"encoding/binary"

	"intentledger/internal/server/accounts/records"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/storage"
)

// A partition has these records, with the types of package history. No backup has them: all follow from tasks.
//
//	"p"                                      the latest recount: uint, and whether this partition has reported to it: bool
//	"as" | namespace: text | account         its settings, a v1.SetAccountRequest
//	"ab" | namespace: text | account: text | number of a period: int       its start, as the settings have it: int
//	"at" | line                              told: int, unless that is 0
//	"ah" | line                              held: int, while that differs from told
//	"ac" | recount: 8 bytes, big-endian |    the counts, which a recount leaves behind:
//	    'n'                                    how many partitions have reported: uint
//	    'p' | partition: uint                  a source
//	    'r' | line                             a row
//	    'm' | namespace: text | account: text | start of a period: int     a total
//	    'b' | namespace: text | account: text | number of a period: int    its start: int
//	    'u' | namespace: text | account        what is counted for a limit that nobody has set
//	    'o' | namespace: text | account        1, if the limit has been passed
//	    'l' | namespace: text | account: text | [from: int]                a page of slots
//	    'x' | line                             1, if its slot overlapped another task's
//	    'z' | partition: 4 bytes, big-endian | line                        a raise that is owed to that partition
//
// A line is namespace: text | place | task.
const (
	StateKey       = "p" // It heads the providers' settings, so a replica that starts reads it in the same scan.
	settingsPrefix = "as"
	startPrefix    = "ab"
	toldPrefix     = "at"
	heldPrefix     = "ah"
	countsPrefix   = "ac"
)

type family byte

const (
	familyReports  family = 'n'
	familySource   family = 'p'
	familyRow      family = 'r'
	familyTotal    family = 'm'
	familyStart    family = 'b'
	familyUnsorted family = 'u'
	familyOver     family = 'o'
	familySlots    family = 'l'
	familyOverlap  family = 'x'
	familyRaise    family = 'z'
)

// present is the value of a record whose key says all.
var present = []byte{1}

type codec = history.Codec

// Kept is what every replica has of accounts.
type Kept struct {
	table *records.Table
	store records.Store
	state
	mails   uint64 // Those that this replica has sent, in any leadership.
	scratch codec  // For one key at a time.
}

type state struct {
	used     bool // The record exists.
	recount  uint64
	reported bool
}

// Forget drops all that differs from the store. If that has StateKey, Load must follow before any entry.
func (k *Kept) Forget(store records.Store) {
	k.table, k.store = records.New(store), store
	k.Load(nil)
}

// Load takes the record at StateKey.
func (k *Kept) Load(record []byte) {
	k.state = state{used: record != nil, reported: true}
	decode(record, k.code)
}

func (s *state) code(c *codec) {
	c.Uint(&s.recount)
	c.Bool(&s.reported)
}

func (k *Kept) setState(recount uint64, reported bool) {
	k.state = state{true, recount, reported}
	k.table.Put([]byte(StateKey), encode(k.code))
}

// Fold takes the records of an entry that another leader has judged.
func (k *Kept) Fold(list []facts.Record, mayRepeat bool) {
	k.table.Fold(list, mayRepeat)
	for _, r := range list {
		if r.Key == StateKey {
			k.Load(r.Value)
		}
	}
}

// Save adds to a checkpoint.
func (k *Kept) Save(b *storage.Batch) {
	if k.recount > 0 && !k.table.IsSaved(StateKey) {
		b.Purge(storage.KeyRange{Lo: []byte(countsPrefix), Hi: binary.BigEndian.AppendUint64([]byte(countsPrefix), k.recount)})
	}
	k.table.Save(b)
}

// Saved says that the store shows the last Save.
func (k *Kept) Saved() { k.table.Saved() }

// key returns one that is valid until the next key is made.
func (k *Kept) key(prefix, rest string) []byte {
	k.scratch.Buf = append(append(k.scratch.Buf[:0], prefix...), rest...)
	return k.scratch.Buf
}

// beginCount begins the key of a count.
func (k *Kept) beginCount(f family) *codec {
	k.scratch.Buf = append(binary.BigEndian.AppendUint64(k.key(countsPrefix, ""), k.recount), byte(f))
	return &k.scratch
}

func (k *Kept) countKey(f family, rest string) []byte { return endKey(k.beginCount(f), rest) }

func (k *Kept) namedKey(f family, namespace, account string) []byte {
	k.beginCount(f).Alias(&namespace)
	return endKey(&k.scratch, account)
}

func (k *Kept) settingsKey(namespace, account string) []byte {
	k.key(settingsPrefix, "")
	k.scratch.Alias(&namespace)
	return endKey(&k.scratch, account)
}

func (k *Kept) startKey(namespace, account string, number int64) []byte {
	k.key(startPrefix, "")
	k.scratch.Alias(&namespace)
	k.scratch.Alias(&account)
	k.scratch.Int(&number)
	return k.scratch.Buf
}

func endKey(c *codec, rest string) []byte {
	c.Buf = append(c.Buf, rest...)
	return c.Buf
}

// A lineName is a line, decoded.
type lineName struct {
	task ledger.Key
	ledger.Place
}

func (n lineName) appendTo(buffer []byte) []byte {
	c := codec{Buf: buffer}
	c.Alias(&n.task.Namespace)
	n.Alias(&c)
	return append(c.Buf, n.task.Name...)
}

// parseLine shares the line's memory.
func parseLine(line string) (n lineName) {
	c := history.Decoder(facts.Record{Key: line}.KeyBytes())
	c.Alias(&n.task.Namespace)
	n.Alias(&c)
	n.task.Name = line[len(line)-len(c.Buf):]
	return n
}

// ParseLine is for the holder of an AccountMail.
func ParseLine(line []byte) (ledger.Key, ledger.Place) {
	n := parseLine(string(line))
	return n.task, n.Place
}

func encode(code func(*codec)) []byte {
	c := codec{Buf: make([]byte, 0, 16)}
	code(&c)
	return c.Buf
}

// decode does nothing for a record that is absent.
func decode(record []byte, code func(*codec)) {
	if len(record) > 0 {
		c := history.Decoder(record)
		code(&c)
	}
}

func encodeInt(n int64) []byte { return binary.AppendVarint(nil, n) }

func decodeInt(record []byte) int64 {
	n, _ := binary.Varint(record)
	return n
}
