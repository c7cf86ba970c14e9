package accounts

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts/calendar"
	"intentledger/internal/server/wire"
)

// Nodes may have different time zone data, and so disagree on when a day begins. The first leader to count money in a period
// therefore logs when it and the next begin, and later leaders go by that. A recount leaves those records behind, and no backup
// has them. So the starts of a period that has yet to end also go into the account's settings, which backups and standbys copy.

// periodAt returns the start of the period in which a moment lies, and leaves its bounds in the limit.
func (b *book) periodAt(l *limit, unixMs int64) int64 {
	if l.Period != v1.Period_PERIOD_UNSPECIFIED && (unixMs < l.startMs || unixMs >= l.endMs) {
		l.number, l.logged = calendar.NumberAt(l.SetAccountRequest, unixMs), false
		for unixMs < b.startOf(l, l.number) {
			l.number--
		}
		for unixMs >= b.startOf(l, l.number+1) {
			l.number++
		}
		l.startMs, l.endMs = b.startOf(l, l.number), b.startOf(l, l.number+1)
	}
	return l.startMs
}

func (b *book) startOf(l *limit, number int64) int64 {
	if fixed := b.table.Get(b.startKey(l.namespace, l.Name, number)); fixed != nil {
		return decodeInt(fixed)
	}
	if logged := b.table.Get(b.limitKey(familyStart, l, number)); logged != nil {
		return decodeInt(logged)
	}
	return calendar.Start(l.SetAccountRequest, number)
}

// logPeriod is part of an entry, and is for the period that was last looked up.
func (b *book) logPeriod(l *limit) {
	if l.logged || l.Period == v1.Period_PERIOD_UNSPECIFIED {
		return
	}
	var unfixed []*wire.PeriodStart
	for i, start := range [...]int64{l.startMs, l.endMs} {
		number := l.number + int64(i)
		if key := b.limitKey(familyStart, l, number); b.table.Get(key) == nil {
			b.table.Put(key, encodeInt(start))
		}
		if l.endMs > b.host.UnixMs() && b.table.Get(b.startKey(l.namespace, l.Name, number)) == nil {
			unfixed = append(unfixed, &wire.PeriodStart{Number: number, UnixMs: start})
		}
	}
	if l.logged = true; unfixed != nil {
		b.host.KeepStarts(l.namespace, l.Name, unfixed)
	}
}

// fixStarts is part of an entry.
func (b *book) fixStarts(namespace, account string, starts []*wire.PeriodStart) {
	for _, start := range starts {
		if key := b.startKey(namespace, account, start.Number); b.table.Get(key) == nil {
			b.table.Put(key, encodeInt(start.UnixMs))
		}
	}
	delete(b.limits, string(b.settingsKey(namespace, account)))
}
