package accounts

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
)

// A late webhook can take yesterday over its limit. So an account is troubled by any period that is over, until the end of the
// period after the one in which that came about.

// An overrun names a period that has gone over its limit.
type overrun struct{ startMs, noticedMs int64 }

// overruns are the value of an account's record in familyOver, after a first byte. Up to 0.7.0 that byte was all.
type overruns []overrun

func (list *overruns) code(c *codec) {
	if c.Byte(new(uint8(1))); c.Reading && len(c.Buf) == 0 {
		return
	}
	for i := range history.List(c, (*[]overrun)(list)) {
		c.Int(&(*list)[i].startMs)
		c.Int(&(*list)[i].noticedMs)
	}
}

// overrunsOf returns those that still trouble an account.
func (b *book) overrunsOf(l *limit) (list overruns) {
	decode(b.table.Get(b.namedKey(familyOver, l.namespace, l.Name)), list.code)
	since := b.periodAt(l, b.periodAt(l, b.host.UnixMs())-1)
	return slices.DeleteFunc(list, func(o overrun) bool { return o.noticedMs < since || !b.isOver(l, o.startMs) })
}

func (b *book) isOver(l *limit, unixMs int64) bool { return b.total(l, unixMs).all.Shown() > l.Limit }

// listIfOver looks at the period of a time, and at the present one.
func (b *book) listIfOver(l *limit, unixMs int64) {
	list, now := b.overrunsOf(l), b.host.UnixMs()
	for _, start := range [...]int64{b.periodAt(l, unixMs), b.periodAt(l, now)} {
		if b.isOver(l, start) && !slices.ContainsFunc(list, func(o overrun) bool { return o.startMs == start }) {
			list = append(list, overrun{start, now})
		}
	}
	var listed []byte
	if len(list) > 0 {
		listed = encode(list.code)
	}
	b.table.Put(b.namedKey(familyOver, l.namespace, l.Name), listed)
}

// showTroubled shows an account in the present period if that is over, or else in the one that last went over. It is nil if none is.
func (b *book) showTroubled(l *limit) *v1.Account {
	if now := b.host.UnixMs(); b.isOver(l, now) {
		return b.show(l, now)
	}
	if list := b.overrunsOf(l); len(list) > 0 {
		return b.show(l, list[len(list)-1].startMs)
	}
	return nil
}
