package accounts

import (
	"encoding/binary"
	"strings"
	"time"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/wire"
)

// A held partition may have forgotten what it told its accounts, so its statements could free what is still taken. But its tasks can
// come to hold more: an operator imports a charge of 900, whose card lies in a partition that serves. So it sends raises.
//
// A raise never lowers a count, and so needs no serial. If the card had counted that charge before the partition forgot it, it now
// counts it twice. The recount that ends every hold drops all raises.

// A raise is the record of a line whose account has yet to hear that it has risen.
type raise struct{ from, to int64 }

func (r *raise) code(c *codec) {
	c.Int(&r.from)
	c.Int(&r.to)
}

// A raiser sends those records, one mail at a time, and deletes the ones that were taken.
type raiser struct {
	*Kept
	teller *teller
	host   Host

	isIdle    bool   // There are no records.
	changedIn uint64 // The last entry to add one.
	next      uint32 // The first partition that has not failed in this round.
	out       bool
	retryAt   time.Duration
	taken     []facts.Record
	theirs    uint64 // The recount of the accounts that serve, if this partition has forgotten it.
}

// raisesRetryAfter is long, since after a restore of the whole cluster no partition takes any.
const raisesRetryAfter = time.Second

func (r *raiser) keyOf(partition uint32, line string) string {
	return string(binary.BigEndian.AppendUint32(r.countKey(familyRaise, ""), partition)) + line
}

func (r *raiser) moved(name lineName, before, after int64) {
	to := partitionOf(r.host, name.Account)
	if after <= before || to == r.host.Partition() {
		return
	}
	key, waiting := []byte(r.keyOf(to, string(name.appendTo(nil)))), raise{from: before}
	decode(r.table.Get(key), waiting.code)
	waiting.to = max(waiting.to, after)
	r.table.Put(key, encode(waiting.code))
	r.isIdle, r.changedIn = false, r.teller.judged+1
}

func (r *raiser) tick(now time.Duration) {
	if len(r.taken) > 0 {
		r.host.WantEntry()
	}
	// The hold itself must be committed, or no recount might follow.
	if r.isIdle || r.out || len(r.taken) > 0 || now < r.retryAt || r.changedIn > r.teller.landed {
		return
	}
	prefix := string(r.countKey(familyRaise, ""))
	page := r.table.Scan(prefix, r.keyOf(r.next, ""), linesPerMail)
	switch {
	case len(page) > 0:
		r.send(binary.BigEndian.Uint32(page[0].KeyBytes()[len(prefix):]), page)
	case r.next == 0:
		r.isIdle = true
	default:
		r.next, r.retryAt = 0, now+raisesRetryAfter
	}
}

// send takes the first records of a page, which are for one partition.
func (r *raiser) send(to uint32, page []facts.Record) {
	mail, prefix := &wire.AccountMail{From: r.host.Partition(), Recount: max(r.recount, r.theirs)}, r.keyOf(to, "")
	for _, record := range page {
		if line, isTheirs := strings.CutPrefix(record.Key, prefix); isTheirs {
			var waiting raise
			decode(record.Value, waiting.code)
			mail.Raises = append(mail.Raises, &wire.Statement{Line: []byte(line), Held: waiting.to, Told: waiting.from})
		}
	}
	r.out = true
	r.host.Send(to, mail, func(reply *wire.AccountMailReply) {
		switch r.out = false; {
		case reply != nil && !reply.Late:
			r.taken = page[:len(mail.Raises)]
		case reply.GetRecount() > mail.Recount:
			r.theirs = reply.Recount
		default:
			r.next = to + 1
		}
	})
}

// endEntry keeps a record that has risen again since it was sent.
func (r *raiser) endEntry() {
	for _, record := range r.taken {
		if string(r.table.Get(record.KeyBytes())) == string(record.Value) {
			r.table.Put([]byte(record.Key), nil)
		}
	}
	r.taken = nil
}

// takeRaises ignores those of an earlier recount, which may have come after their sender's report. A book that is being counted again
// grants nothing, and does not tell its number for the same reason.
func (b *book) takeRaises(mail *wire.AccountMail) *wire.AccountMailReply {
	if b.recounting() {
		return &wire.AccountMailReply{Late: true}
	}
	if mail.Recount != b.recount {
		return &wire.AccountMailReply{Late: true, Recount: b.recount}
	}
	for _, s := range mail.Raises {
		if r := b.rows[string(s.Line)]; r == nil || r.all < s.Held {
			b.take(s, false, nil)
		}
	}
	return &wire.AccountMailReply{}
}
