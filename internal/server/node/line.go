package node

import "time"

const (
	// The line moves at least this fast, in tasks a second, and speeds up by at least as much in a gauge.
	leastLineRate = 100
	lineBurst     = 5 * time.Millisecond
	// Fresh work alone, or a backlog of compactions, may keep a node from being calm. While the line
	// crawls or the node is half idle, writes may therefore take a step longer in each gauge, up to mostSlack.
	crawlRate = 500
	slackStep = 250 * time.Microsecond
	mostSlack = targetDelay / 2
)

// line paces the return of the tasks that were shed. Letting one in whenever the queue is short
// keeps the node at its limit, because a task brings its later writes along. So the rate follows
// the mean time that writes spend here: up while that is calm, and down when it is not.
type line struct {
	rate    int
	slack   time.Duration
	nextAt  time.Duration
	refused bool // since the last gauge

	weighedAt time.Duration
	waited    time.Duration // by all writes together, since the last gauge
}

// weigh takes the backlog that has stood since the last call.
func (l *line) weigh(now time.Duration, backlog int) {
	l.waited += time.Duration(backlog) * (now - l.weighedAt)
	l.weighedAt = now
}

// gauge takes the writes since the last gauge, and how many the node has shown that it can do.
func (l *line) gauge(landed, able int, calm time.Duration) {
	delay := l.waited / time.Duration(max(landed, 1))
	if l.refused && (l.rate < crawlRate || landed < able/2) && delay < calm+mostSlack {
		l.slack = min(l.slack+slackStep, mostSlack)
	} else if !l.refused || l.rate > 2*crawlRate {
		l.slack = max(l.slack-slackStep, 0)
	}
	switch {
	case delay > calm+l.slack:
		l.rate = l.rate * 7 / 8
	case l.refused:
		l.rate += max(l.rate/16, leastLineRate)
	}
	l.waited, l.refused = 0, false
}

func (l *line) admit(now time.Duration) bool {
	if now < l.nextAt {
		l.refused = true
		return false
	}
	l.nextAt = max(l.nextAt, now-lineBurst) + time.Second/time.Duration(max(l.rate, leastLineRate))
	return true
}
