package chores

import "time"

// A partition may have claims at 10,000 providers, and in most ticks nearly none of them has anything due. So a Flush
// looks only at the links that are awake. A link wakes when anything happens to it, and otherwise by its alarm.

// A link is not told of a new late-call bound, so it rests for at most restPerLink for each of its Tracker's links, up to longestRest.
const restPerLink, longestRest = time.Millisecond, time.Second

// wakefulness holds a Tracker's links by when they are next looked at.
type wakefulness struct {
	awake   []*link
	resting agenda[*link]
}

// stir has the next Flush look at the link.
func (l *link) stir() {
	if !l.awake {
		l.awake = true
		l.among.resting.clear(&l.rest)
		l.among.awake = append(l.among.awake, l)
	}
}

// fallAsleep reports whether the link has nothing due, and if so sets its alarm.
func (l *link) fallAsleep(now time.Duration, links int) bool {
	if l.outage != nil || l.toReplan > 0 {
		return false
	}
	until := min(now+min(time.Duration(links)*restPerLink, longestRest), l.dormant.alarms.next())
	switch {
	case l.sending: // Its answer stirs it.
	case l.resendAt > now:
		until = min(until, l.resendAt)
	default:
		until = min(until, l.reportAt)
	}
	if until <= now {
		return false
	}
	l.awake = false
	l.among.resting.set(&l.rest, until, l)
	return true
}
