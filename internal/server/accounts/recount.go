package accounts

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"intentledger/internal/server/accounts/records"
	"intentledger/internal/server/wire"
)

// A partition that has lost writes may have an account that lacks some tasks, or tasks whose told is not what their
// accounts count. So the release of any hold starts a numbered recount, which spreads with its reports:
//
//  1. A partition that hears of it leaves all its counts and yeses behind, and sets every told to its held.
//  2. It reports each told to that line's account. No told changes meanwhile, since no statement leaves.
//  3. A book says no yes until every partition has reported.

// Recount is part of an entry. It does nothing if the partition has heard of that recount or a later one.
func (d *Desk) Recount(number uint64) {
	if number <= d.recount {
		return
	}
	d.setState(number, false)
	clear(d.book.rows)
	clear(d.book.limits)
	d.petitions.voidAll()
	for _, key := range slices.Sorted(maps.Keys(d.teller.lines)) {
		l := d.teller.lines[key]
		if l.rowOpen = false; l.held != l.told {
			d.teller.setTold(l)
			d.teller.logHeld(l)
		}
	}
}

func (b *book) recounting() bool {
	return b.host.Held() || b.recount > 0 && decodeInt(b.table.Get(b.countKey(familyReports, ""))) < int64(len(b.host.Routes()))
}

// takeReport passes over the lines that it has had. A new leader reports the same ones again, from the first.
func (b *book) takeReport(partition uint32, report *wire.RecountReport) {
	var from source
	if decode(b.table.Get(b.sourceKey(partition)), from.code); from.hasReported {
		return
	}
	for _, s := range report.Lines {
		if line := string(s.Line); line > from.reportedUpTo {
			b.recountLine(parseLine(line), count{}, count{all: s.Told})
			from.reportedUpTo = line
		}
	}
	if report.Last {
		from.hasReported, from.reportedUpTo = true, ""
		key := b.countKey(familyReports, "")
		b.table.Put(key, encodeInt(decodeInt(b.table.Get(key))+1))
	}
	b.table.Put(b.sourceKey(partition), encode(from.code))
}

// A reporter reads its partition's told from the store, a page at a time. Each page reaches all its accounts before the next is read.
type reporter struct {
	*Kept
	host Host
	report
}

// A report is how far a reporter has come with one recount.
type report struct {
	number  uint64
	next    []byte // The key at which the scan goes on. Nil after the last page.
	unsent  []addressed
	out     int // Mails, or the read.
	retryAt time.Duration
}

type addressed struct {
	to   uint32
	part *wire.RecountReport
}

const keysPerPage = 4096

func (r *reporter) isDone() bool {
	return r.number == r.recount && r.next == nil && r.out+len(r.unsent) == 0
}

func (r *reporter) endEntry() {
	if !r.reported && r.isDone() {
		r.setState(r.recount, true)
	}
}

func (r *reporter) tick(now time.Duration) {
	if r.reported || r.host.Held() {
		return
	}
	if r.number != r.recount {
		r.report = report{number: r.recount, next: []byte(toldPrefix)}
	}
	switch {
	case !r.table.IsSaved(StateKey): // Once it is, the recount is committed and the store has every told.
		r.host.WantCheckpoint()
	case r.isDone():
		r.host.WantEntry()
	case r.out+len(r.unsent) == 0:
		r.readPage()
	}
	for len(r.unsent) > 0 && r.out < mailsOut && now >= r.retryAt {
		r.send(r.unsent[0])
		r.unsent = r.unsent[1:]
	}
}

// then runs a step unless a later recount has begun, and goes on.
func (r *reporter) then(number uint64, step func()) {
	if r.number == number && r.recount == number {
		r.out--
		step()
		r.tick(r.host.Now())
	}
}

func (r *reporter) readPage() {
	var lines []*wire.Statement
	store, next, number := r.store, r.next, r.number
	r.out++
	r.host.Fetch(func() { lines, next = readTold(store, next) }, func() {
		r.then(number, func() { r.address(lines, next) })
	})
}

// readTold sums the lines of one place of a limit, under the last of them.
func readTold(store records.Store, from []byte) (lines []*wire.Statement, next []byte) {
	var last lineName
	keys := 0
	store.Scan(from, records.End(toldPrefix), func(key, value []byte) bool {
		if keys++; keys > keysPerPage {
			next = bytes.Clone(key)
			return false
		}
		line, told := key[len(toldPrefix):], decodeInt(value)
		name, end := parseLine(string(line)), len(lines)-1
		samePlace := end >= 0 && !name.IsSlot() && name.Place == last.Place && name.task.Namespace == last.task.Namespace
		if last = name; samePlace && lines[end].Told+told > 0 {
			lines[end].Line, lines[end].Told = append(lines[end].Line[:0], line...), lines[end].Told+told
		} else {
			lines = append(lines, &wire.Statement{Line: bytes.Clone(line), Told: told})
		}
		return true
	})
	return lines, next
}

func (r *reporter) address(lines []*wire.Statement, next []byte) {
	r.next = next
	byPartition := map[uint32][]*wire.Statement{}
	for _, s := range lines {
		to := partitionOf(r.host, parseLine(string(s.Line)).Account)
		byPartition[to] = append(byPartition[to], s)
	}
	for _, route := range r.host.Routes() {
		if theirs := byPartition[route.Partition]; len(theirs) > 0 || next == nil {
			r.unsent = append(r.unsent, addressed{route.Partition, &wire.RecountReport{Lines: theirs, Last: next == nil}})
		}
	}
}

func (r *reporter) send(a addressed) {
	number := r.number
	r.out++
	r.host.Send(a.to, &wire.AccountMail{From: r.host.Partition(), Recount: number, Report: a.part}, func(reply *wire.AccountMailReply) {
		r.then(number, func() {
			if reply == nil {
				r.unsent, r.retryAt = append(r.unsent, a), r.host.Now()+retryAfter
			}
		})
	})
}
