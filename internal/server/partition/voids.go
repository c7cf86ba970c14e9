package partition

import "time"

// voidsKeptFor is the least that a void is remembered. By then its rechecks are an hour apart.
const voidsKeptFor = time.Hour

// voids remembers when this replica applied the recent findings that voided claims. The log has
// their times by the wall clock of whoever led. If that was behind, a new leader who went by it
// would take a fresh watch for an old one, and skip the early rechecks, which matter most.
type voids struct {
	recent, older map[int64]time.Duration // by the time in the log
	turnAt        time.Duration
	news          bool
}

func (v *voids) note(now time.Duration, loggedMs int64) {
	if now >= v.turnAt {
		v.recent, v.older, v.turnAt = map[int64]time.Duration{}, v.recent, now+voidsKeptFor
	}
	v.recent[loggedMs], v.news = now, true
}

// takeNews reports whether a void has been noted since the last call.
func (v *voids) takeNews() (news bool) {
	news, v.news = v.news, false
	return news
}

// unixMs is the time now by the clock that logged a void, or else wallMs.
func (v *voids) unixMs(now time.Duration, loggedMs, wallMs int64) int64 {
	at, seen := v.recent[loggedMs]
	if !seen {
		at, seen = v.older[loggedMs]
	}
	if !seen {
		return wallMs
	}
	return loggedMs + (now - at).Milliseconds()
}
