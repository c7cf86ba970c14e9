package accounts

import (
	"math"
	"time"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// A teller tells accounts what its partition's tasks hold. It has only the lines that are changing. For any other,
// told equals held.
type teller struct {
	*Kept
	host       Host
	leadership uint64
	lines      map[string]*line
	routes     map[uint32]*route
	busy       []*route // Those that have lines queued.
	touched    []*line  // The next entry must look at them.
	// The leadership's entries are counted as they are judged, and as they are committed.
	judged, landed uint64
	uncommitted    []*line // Those that are due, and whose changes have yet to land.
}

type line struct {
	key        string
	route      *route
	held, told int64
	asks       []*ask
	changedIn  uint64 // The last entry to change held or told.
	due        urgency
	// rowOpen says that the account has a row, which no statement that has left could close.
	rowOpen    bool
	heldLogged bool // It has a record under heldPrefix.
	out        bool // A statement awaits its reply.
	queued     bool // It is in its route's queue, or among the uncommitted.
	touched    bool
}

// An urgency says how soon a line's next statement must leave.
type urgency uint8

const (
	notDue urgency = iota
	soon           // It only closes a row, and so may wait for other mail to the same partition.
	atOnce
)

const (
	soonWithin   = 50 * time.Millisecond
	retryAfter   = 100 * time.Millisecond
	linesPerMail = 256
	// mailsOut bounds what one partition can have waiting at another.
	mailsOut = 16
)

// A route is the way to one partition.
type route struct {
	to      uint32
	queue   []*line
	sendAt  time.Duration // While it is busy.
	retryAt time.Duration
	out     int
	busy    bool
	failing bool // It has failed, or been slow, since its last reply.
}

// line returns one that the teller then has. settled is its held and told, if the teller did not have it.
func (t *teller) line(name lineName, settled int64) *line {
	t.scratch.Buf = name.appendTo(t.scratch.Buf[:0])
	l := t.lines[string(t.scratch.Buf)]
	if l == nil {
		to := partitionOf(t.host, name.Account)
		if t.routes[to] == nil {
			t.routes[to] = &route{to: to}
		}
		l = &line{key: string(t.scratch.Buf), route: t.routes[to], held: settled, told: settled}
		t.lines[l.key] = l
	}
	return l
}

// storedLine is line for a task that may not be in memory.
func (t *teller) storedLine(key string) *line {
	return t.line(parseLine(key), decodeInt(t.table.Get(t.key(toldPrefix, key))))
}

func (t *teller) loadLines() {
	for _, record := range t.table.Scan(heldPrefix, "", math.MaxInt) {
		l := t.storedLine(record.Key[len(heldPrefix):])
		l.held, l.heldLogged = decodeInt(record.Value), true
		t.want(l, atOnce)
	}
}

func (t *teller) remind(lines [][]byte) {
	for _, key := range lines {
		t.want(t.storedLine(string(key)), atOnce)
	}
}

func (t *teller) moved(name lineName, before, after int64) {
	l := t.line(name, before)
	l.held, l.changedIn = after, t.judged+1
	t.touch(l)
	if len(l.asks) > 0 && after > before { // Most likely it is their grant, which the account counts already.
		t.want(l, soon)
	} else {
		t.want(l, atOnce)
	}
}

func (t *teller) touch(l *line) {
	if !l.touched {
		l.touched, t.touched = true, append(t.touched, l)
	}
}

func (t *teller) endEntry() {
	for _, l := range t.touched {
		l.touched = false
		// A hold ends in a recount, so no account goes by the old told.
		if l.held != l.told && (l.rowOpen || t.host.Held()) {
			t.setTold(l)
		}
		t.logHeld(l)
		if t.host.Held() && len(l.asks) == 0 {
			delete(t.lines, l.key) // A restore may bring millions.
		}
		t.dropIfSettled(l)
	}
	clear(t.touched)
	t.touched = t.touched[:0]
	t.judged++
	t.flush()
}

func (t *teller) setTold(l *line) {
	var record []byte
	if l.told, l.changedIn = l.held, t.judged+1; l.told != 0 {
		record = encodeInt(l.told)
	}
	t.table.Put(t.key(toldPrefix, l.key), record)
	t.want(l, soon)
}

func (t *teller) logHeld(l *line) {
	if l.held != l.told {
		t.table.Put(t.key(heldPrefix, l.key), encodeInt(l.held))
	} else if l.heldLogged {
		t.table.Put(t.key(heldPrefix, l.key), nil)
	}
	l.heldLogged = l.held != l.told
}

func (t *teller) dropIfSettled(l *line) {
	if l.due == notDue && !l.out && !l.touched && !l.rowOpen && l.held == l.told && len(l.asks) == 0 {
		delete(t.lines, l.key)
	}
}

// want has a statement of the line sent, once rule 1 allows that.
func (t *teller) want(l *line, due urgency) {
	if l.due = max(l.due, due); l.due == notDue || l.out || t.host.Held() {
		return
	}
	r := l.route
	switch {
	case l.queued:
	case l.changedIn > t.landed:
		l.queued, t.uncommitted = true, append(t.uncommitted, l)
		return
	default:
		l.queued, r.queue = true, append(r.queue, l)
	}
	if !r.busy {
		r.busy, r.sendAt, t.busy = true, t.host.Now()+soonWithin, append(t.busy, r)
	}
	if l.due == atOnce {
		r.sendAt = 0
	}
}

func (t *teller) committed() {
	t.landed++
	waiting := t.uncommitted
	t.uncommitted = waiting[:0] // It is filled again no faster than it is read.
	for _, l := range waiting {
		l.queued = false
		t.want(l, notDue)
	}
	clear(waiting[len(t.uncommitted):])
	t.flush()
}

func (t *teller) tick() {
	if len(t.touched) > 0 {
		t.host.WantEntry()
	}
	t.flush()
}

// flush sends nothing until the partition has reported to the latest recount.
func (t *teller) flush() {
	if len(t.busy) == 0 || !t.reported || t.host.Held() {
		return
	}
	now, stillBusy := t.host.Now(), t.busy[:0]
	for _, r := range t.busy {
		for len(r.queue) > 0 && now >= max(r.sendAt, r.retryAt) && r.out < mailsOut {
			t.send(r)
		}
		if r.busy = len(r.queue) > 0; r.busy {
			stillBusy = append(stillBusy, r)
		}
	}
	t.busy = stillBusy
}

// A parcel is mail that is out, and what it was made from.
type parcel struct {
	mail  wire.AccountMail
	lines []*line
	asks  []*ask
}

func (t *teller) send(r *route) {
	size := min(len(r.queue), linesPerMail)
	p, statements := &parcel{lines: make([]*line, 0, size)}, make([]wire.Statement, size)
	p.mail.Statements = make([]*wire.Statement, 0, size)
	for i, l := range r.queue[:size] {
		if l.changedIn > t.landed {
			t.uncommitted = append(t.uncommitted, l)
		} else {
			p.add(l, &statements[i])
		}
	}
	left := copy(r.queue, r.queue[size:])
	clear(r.queue[left:])
	if r.queue = r.queue[:left]; len(p.lines) == 0 {
		return
	}
	t.mails++
	r.out++
	p.mail.From, p.mail.Recount, p.mail.Leadership, p.mail.Number = t.host.Partition(), t.recount, t.leadership, t.mails
	t.host.Send(r.to, &p.mail, func(reply *wire.AccountMailReply) { t.hear(r, p, reply) })
}

func (p *parcel) add(l *line, s *wire.Statement) {
	s.Line, s.Held, s.Told = facts.Record{Key: l.key}.KeyBytes(), l.held, l.told
	for _, a := range l.asks {
		switch a.state {
		case granted:
			if len(a.FreedAmounts) == 0 { // Otherwise the account has counted less, and no grant will follow.
				s.Kept = plus(s.Kept, a.Amount)
			}
		case wanted:
			a.sentIn, s.Asks, p.asks = p, append(s.Asks, &a.AccountAsk), append(p.asks, a)
		}
	}
	l.due, l.queued, l.out, l.rowOpen = notDue, false, true, l.rowOpen && s.Kept > 0
	p.lines, p.mail.Statements = append(p.lines, l), append(p.mail.Statements, s)
}

// hear takes a nil reply if the mail has failed. It may have been taken all the same.
func (t *teller) hear(r *route, p *parcel, reply *wire.AccountMailReply) {
	r.out--
	t.host.Counts().Mails[outcomeOf(reply)]++
	if r.failing = reply == nil; r.failing {
		r.retryAt = t.host.Now() + retryAfter
	}
	heard := reply != nil && !reply.Late && p.mail.Recount == t.recount
	for i, l := range p.lines {
		if l.out = false; !heard {
			t.want(l, atOnce)
			continue
		}
		if l.rowOpen = reply.Open[i]; l.rowOpen && l.held != l.told {
			t.touch(l)
		}
	}
	if heard {
		answerAsks(p, reply.Refused)
		for _, l := range p.lines {
			t.want(l, notDue)
			t.dropIfSettled(l)
		}
	}
	t.flush()
}

func outcomeOf(reply *wire.AccountMailReply) int {
	switch {
	case reply == nil:
		return tally.MailFailed
	case reply.Late:
		return tally.MailLate
	}
	return tally.MailTaken
}
