package accounts

import (
	"maps"
	"math"
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// A book keeps the accounts whose names belong to its partition.
type book struct {
	*Kept
	host     Host
	rows     map[string]*row   // By line.
	limits   map[string]*limit // By their settings' keys. Any may be dropped.
	remindAt time.Duration
}

// A row is what an account counts for a line that is changing.
type row struct {
	count
	since time.Duration // Of its last statement or reminder.
}

type count struct {
	all   int64
	asked int64 // The part that is not granted yet.
}

func (n *count) code(c *codec) {
	c.Int(&n.all)
	c.Int(&n.asked)
}

// plus stops at the highest int64. Neither number is negative.
func plus(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

// A source is what a book knows of one partition's mail.
type source struct {
	leadership, number uint64 // The highest serial.
	reportedUpTo       string // The last line of its report so far.
	hasReported        bool
}

func (s *source) code(c *codec) {
	c.Uint(&s.leadership)
	c.Uint(&s.number)
	c.Alias(&s.reportedUpTo)
	c.Bool(&s.hasReported)
}

func (b *book) sourceKey(partition uint32) []byte {
	b.beginCount(familySource).Uint(new(uint64(partition)))
	return b.scratch.Buf
}

func (b *book) loadRows() {
	prefix := string(b.countKey(familyRow, ""))
	for _, record := range b.table.Scan(prefix, "", math.MaxInt) {
		r := &row{since: b.host.Now()}
		decode(record.Value, r.code)
		b.rows[record.Key[len(prefix):]] = r
	}
}

func (b *book) takeStatements(mail *wire.AccountMail, reply *wire.AccountMailReply) {
	var from source
	decode(b.table.Get(b.sourceKey(mail.From)), from.code)
	if reply.Late = mail.Leadership < from.leadership || mail.Leadership == from.leadership && mail.Number <= from.number; reply.Late {
		return
	}
	from.leadership, from.number = mail.Leadership, mail.Number
	b.table.Put(b.sourceKey(mail.From), encode(from.code))
	reply.Open = make([]bool, len(mail.Statements))
	asks, recounting := 0, b.recounting()
	for i, s := range mail.Statements {
		reply.Open[i] = b.take(s, recounting, func(ask int, no *wire.AccountNo) {
			no.Ask, reply.Refused = uint32(asks+ask), append(reply.Refused, no)
		})
		asks += len(s.Asks)
	}
}

// take applies rules 3 and 4.
func (b *book) take(s *wire.Statement, recounting bool, refuse func(ask int, no *wire.AccountNo)) (open bool) {
	line := string(s.Line)
	name, r := parseLine(line), b.rows[line]
	counted := count{all: s.Told}
	if r != nil {
		counted = r.count
	}
	counted = b.recountLine(name, counted, count{plus(s.Held, s.Kept), s.Kept})
	for i, ask := range s.Asks {
		ask = b.lessWhatIsFreed(name, ask)
		no := b.objection(name, ask)
		if recounting {
			no = &wire.AccountNo{Because: wire.NoBecause_NO_BECAUSE_RECOUNTING}
		}
		if no != nil {
			refuse(i, no)
		} else {
			counted = b.recountLine(name, counted, count{plus(counted.all, ask.Amount), plus(counted.asked, ask.Amount)})
		}
	}
	switch open = counted.asked > 0 || s.Held != s.Told; {
	case open && r == nil:
		b.rows[line] = &row{counted, b.host.Now()}
		b.table.Add(b.countKey(familyRow, line), encode(b.rows[line].code))
	case open:
		*r = row{counted, b.host.Now()}
		b.table.Put(b.countKey(familyRow, line), encode(r.code))
	case r != nil:
		delete(b.rows, line)
		b.table.Put(b.countKey(familyRow, line), nil)
	}
	return open
}

// recountLine has an account count something else for a line, which it returns.
func (b *book) recountLine(name lineName, before, after count) count {
	switch {
	case !name.IsSlot() && before != after:
		b.addToLimit(name.task.Namespace, name.Place, totalOf(after.all-before.all, after.asked-before.asked))
	case name.IsSlot() && (before.all > 0) != (after.all > 0):
		b.setSlot(name, after)
	}
	return after
}

// objection is nil if an ask fits.
func (b *book) objection(name lineName, ask *wire.AccountAsk) *wire.AccountNo {
	if !name.IsSlot() {
		return b.objectionOfLimit(name, ask)
	}
	if other, taken := b.otherHolder(name); taken {
		return &wire.AccountNo{Because: wire.NoBecause_NO_BECAUSE_TAKEN, Holder: other.show()}
	}
	return nil
}

// A row that has had no statement for remindAfter is most likely the ask of a leader that has gone.
const remindAfter, remindEvery = time.Second, 250 * time.Millisecond

func (b *book) remind(now time.Duration) {
	if now < b.remindAt || len(b.rows) == 0 {
		return
	}
	b.remindAt = now + remindEvery
	old := map[uint32][][]byte{}
	for line, r := range b.rows {
		if now-r.since >= remindAfter {
			to := partitionOf(b.host, parseLine(line).task.Name)
			r.since, old[to] = now, append(old[to], []byte(line))
		}
	}
	for _, to := range slices.Sorted(maps.Keys(old)) {
		slices.SortFunc(old[to], slices.Compare)
		for lines := range slices.Chunk(old[to], linesPerMail) {
			b.host.Send(to, &wire.AccountMail{From: b.host.Partition(), Recount: b.recount, Reminders: lines}, func(*wire.AccountMailReply) {})
		}
	}
}
