package ledger

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/naming"
)

const signBit = 1 << 63

// A slot is a normalized intent. With no span it runs from the lowest int64 to the highest.
type slot struct {
	kind, subject string
	spanned       bool
	from, to      int64
}

func slotOf(in *v1.Intent) slot {
	if in.Span == nil {
		return slot{in.Kind, in.Subject, false, math.MinInt64, math.MaxInt64}
	}
	return slot{in.Kind, in.Subject, true, in.Span.From, in.Span.To}
}

func (s *slot) overlaps(o *slot) bool { return s.core().Overlaps(o.core()) }

func (s *slot) includes(o *slot) bool {
	return s.from <= o.from && o.to <= s.to && s.kind == o.kind && s.subject == o.subject
}

// heldSlot returns the slot by which the claim is indexed and compared.
func (c *claim) heldSlot() slot {
	held := c.slot
	if c.oldSpelling {
		held.kind, held.subject = naming.Normalize(c.kind), naming.Normalize(c.subject)
	}
	return held
}

// overlaps hides the stored slot's method, which would miss an old spelling.
func (c *claim) overlaps(s *slot) bool {
	held := c.heldSlot()
	return held.overlaps(s)
}

func (s *slot) length() uint64 { return uint64(s.to - s.from) }

// A topic is a kind and a subject, hashed.
type topic struct{ kind, subject uint64 }

// These stand in a topic for the empty subject, and for all subjects together.
const noSubject, allSubjects = 0, 1

func topicOf(s *slot) topic {
	t := topic{xxhash.Sum64String(s.kind), noSubject}
	if s.subject != "" {
		t.subject = xxhash.Sum64String(s.subject)
	}
	return t
}

// Holders of slots are indexed in the same way in memory and in the archive: by bucket, then
// by the start of the span. A bucket is a group and a span class.
//
// A claim with no subject is in its kind's bare group. Any other is in two: that of its kind
// and subject, and that of all its kind's subjects. Then the overlaps of any slot are in just
// two groups. Groups are hashes, so a hit is always checked against the claim.
//
// Spans of class n are at most 16^(n+1) long, and past class 0 longer than 16^n. So a span
// that reaches a point starts within a known distance before it, and at most 16 spans of one
// subject start there without reaching it. That makes an ordered index an interval index.
type slotEntry struct {
	bucket uint64
	from   int64
	at     offset
	to     int64 // In memory only.
}

const spanClasses = 16

func (s *slot) class() int { return (bits.Len64((s.length()-1)|1) - 1) / 4 }

// groups returns a topic's bare group, that of all its kind's subjects, and its subject's.
// With no subject, the last is the second.
func (t topic) groups() (bare, subjects, subject uint64) {
	if t.subject == noSubject {
		return t.kind, ^t.kind, ^t.kind
	}
	return t.kind, ^t.kind, 31*t.kind + t.subject
}

func bucket(group uint64, class int) uint64 { return group*spanClasses + uint64(class) }

func kindHash(kind string) uint32 { return uint32(xxhash.Sum64String(kind)) }

// entries appends the claim's one or two index entries.
func (c *claim) entries(list []slotEntry) []slotEntry {
	held := c.heldSlot()
	return held.indexEntries(c.at, list)
}

func (s *slot) indexEntries(at offset, list []slotEntry) []slotEntry {
	return topicOf(s).indexEntries(s, at, list)
}

// indexEntries uses only the slot's span.
func (t topic) indexEntries(s *slot, at offset, list []slotEntry) []slotEntry {
	entry := func(group uint64) slotEntry { return slotEntry{bucket(group, s.class()), s.from, at, s.to} }
	bare, subjects, subject := t.groups()
	if t.subject == noSubject {
		return append(list, entry(bare))
	}
	return append(list, entry(subjects), entry(subject))
}

func byPlace(a, b slotEntry) int {
	if a.bucket != b.bucket {
		return cmp.Compare(a.bucket, b.bucket)
	}
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.at, b.at))
}

// noteClass has searches cover the buckets of a slot that is about to be indexed.
func (t folder) noteClass(s *slot) {
	if s.subject == "" {
		t.bareClasses |= 1 << s.class()
	} else {
		t.subjectClasses |= 1 << s.class()
	}
}

// searches yields, for each bucket that may have overlaps of a slot, the entry from which to look.
func (t *taskState) searches(s *slot) iter.Seq[slotEntry] {
	return func(yield func(slotEntry) bool) {
		bare, _, subject := topicOf(s).groups()
		for _, g := range [...]struct {
			group   uint64
			classes uint16
		}{{bare, t.bareClasses}, {subject, t.subjectClasses}} {
			for classes := g.classes; classes != 0; classes &= classes - 1 {
				class := bits.TrailingZeros16(classes)
				reach := min(uint64(math.MaxUint64)>>(60-4*class), uint64(s.from)^signBit)
				if !yield(slotEntry{bucket: bucket(g.group, class), from: s.from - int64(reach)}) {
					return
				}
			}
		}
	}
}

// holders returns the first MaxRefusalClaims claims that hold a slot which overlaps s. The order is
// that of the search, so the result does not depend on what is resident.
func (t *taskState) holders(s *slot) []*claim { return t.firstHolders(s, limits.MaxRefusalClaims) }

// firstHolders is holders with another limit.
func (t *taskState) firstHolders(s *slot, limit int) []*claim {
	holders := t.holdersBut(s, limit, passesNone)
	if len(holders) == 0 && t.archive != nil {
		t.env.recalled.notArchived = *s
	}
	return holders
}

func passesNone(offset) bool { return false }

// holdersBut is firstHolders, less the claims that it is to pass. It does not read those.
func (t *taskState) holdersBut(s *slot, limit int, passes func(offset) bool) []*claim {
	var resident, archived []*claim
	for first := range t.searches(s) {
		resident = t.residentHolders(resident, s, first, limit, passes)
		archived = t.archivedHolders(archived, s, first, limit, passes)
	}
	return firstInSearchOrder(append(resident, archived...), limit)
}

// residentHolders is archivedHolders for the claims that are in memory.
func (t *taskState) residentHolders(holders []*claim, s *slot, first slotEntry, limit int, passes func(offset) bool) []*claim {
	for at := range t.slots.reaching(first, s.from, s.to) {
		if len(holders) == limit {
			break
		}
		if passes(at) {
			continue
		}
		if c := t.claimAt(at); c.overlaps(s) {
			holders = append(holders, c)
		}
	}
	return holders
}

func firstInSearchOrder(all []*claim, limit int) []*claim {
	hasSubject := func(c *claim) int { return count(c.heldSlot().subject != "") }
	slices.SortFunc(all, func(a, b *claim) int {
		return cmp.Or(hasSubject(a)-hasSubject(b), a.class()-b.class(), cmp.Compare(a.from, b.from), byAge(a, b))
	})
	return all[:min(len(all), limit)]
}

// effectsFilling returns the COMMITTED claims that hold exactly a slot. Unlike holders, it costs
// the same however many claims the slot overlaps.
func (t *taskState) effectsFilling(s *slot) []*claim {
	group, _, subject := topicOf(s).groups()
	if s.subject != "" {
		group = subject
	}
	first, start := slotEntry{bucket: bucket(group, s.class()), from: s.from}, *s
	start.to = s.from + 1
	resident := t.residentHolders(nil, &start, first, limits.MaxRefusalClaims, passesNone)
	archived := t.archivedHolders(nil, &start, first, limits.MaxRefusalClaims, passesNone)
	return effectsIn(s, firstInSearchOrder(append(resident, archived...), limits.MaxRefusalClaims))
}
