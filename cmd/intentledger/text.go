package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// plain makes users' text safe for a terminal and a table: whatever does not print as
// itself, such as an escape, a line break or a change of direction, is spelled out.
func plain(text string) string {
	var b strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if strconv.IsPrint(r) && (r != utf8.RuneError || size > 1) {
			b.WriteRune(r)
		} else {
			quoted := strconv.Quote(text[:size])
			b.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return b.String()
}

// excerpt is the start of a payload, in quotes, or just the size of one that is not text.
func excerpt(payload []byte, limit int) string {
	if !utf8.Valid(payload) {
		return fmt.Sprintf("(%d bytes)", len(payload))
	}
	if len(payload) <= limit {
		return strconv.Quote(string(payload))
	}
	return fmt.Sprintf("%q... (%d bytes)", payload[:limit], len(payload))
}

func clock(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

// word is an enum's value without the enum's name.
func word(value fmt.Stringer, prefix string) string {
	return strings.TrimPrefix(value.String(), prefix)
}

// A period is a flag for a time that is not negative. Unlike a time.Duration, it knows days.
type period time.Duration

const day = 24 * time.Hour

func periodOf(ms uint64) period { return period(time.Duration(ms) * time.Millisecond) }

// ms rounds up, so that a short period never becomes none.
func (p period) ms() uint64 {
	return (uint64(p) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
}

func (p period) String() string {
	switch d := time.Duration(p); {
	case d == 0:
		return "0"
	case d%day == 0:
		return fmt.Sprint(int64(d/day), "d")
	default:
		return d.String()
	}
}

func (p *period) Set(text string) error {
	d, err := time.ParseDuration(text)
	if days, ok := strings.CutSuffix(text, "d"); ok {
		var n uint64
		n, err = strconv.ParseUint(days, 10, 16)
		d = time.Duration(n) * day
	}
	if err != nil || d < 0 {
		return fmt.Errorf("want a time such as 500ms, 10m or 30d")
	}
	*p = period(d)
	return nil
}
