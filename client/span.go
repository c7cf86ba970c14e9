package client

import (
	"cmp"
	"slices"
	"time"
)

const secondsPerDay = 24 * 60 * 60

// Day returns the number of days from 1970-01-01 to the calendar date that t has in its
// own location. The time of day plays no part.
func Day(t time.Time) int64 {
	year, month, day := t.Date()
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay
}

// Date is the inverse of Day. It returns midnight UTC.
func Date(day int64) time.Time { return time.Unix(day*secondsPerDay, 0).UTC() }

// Nights returns the span of a stay. The day of check-out is free for the next one.
func Nights(checkIn, checkOut time.Time) *Span {
	return &Span{From: Day(checkIn), To: Day(checkOut)}
}

// Free returns, in order, the runs of want that none of the holders covers. The holders
// are usually InTheWay of an ErrConflict; one with no span covers everything.
func Free(want *Span, holders []*Claim) []*Span {
	held := make([]*Span, len(holders))
	for i, c := range holders {
		held[i] = cmp.Or(c.GetIntent().GetSpan(), want)
	}
	slices.SortFunc(held, func(a, b *Span) int { return cmp.Compare(a.GetFrom(), b.GetFrom()) })
	var free []*Span
	from := want.GetFrom()
	for _, h := range append(held, &Span{From: want.GetTo(), To: want.GetTo()}) {
		if to := min(h.GetFrom(), want.GetTo()); from < to {
			free = append(free, &Span{From: from, To: to})
		}
		from = max(from, h.GetTo())
	}
	return free
}
