package chores

import "time"

// Calls that hang, or stand in a provider's queue, report no failure and so begin no outage. But each keeps an attempt in
// memory, and a node that is short of that refuses all new tasks. So when memory gets tight, the providers whose waiting
// calls hold it are paused as in an outage. While there is memory, any number of calls may take any time.
const (
	// A call that has been under way for this long is part of its provider's pile. So is a claim in doubt.
	piledAfter = 5 * time.Second
	// No smaller pile is paused. Nor is any, unless there is one piled call for every attemptsPerPiled of the partition's live attempts.
	leastPile, attemptsPerPiled = 128, 4

	weighPilesEvery = 500 * time.Millisecond
)

// WeighPiles takes whether one of the partition's nodes is getting short of memory, and the partition's live attempts.
func (t *Tracker) WeighPiles(now time.Duration, memoryIsTight bool, attempts int) {
	if now < t.weighPilesAt {
		return
	}
	t.weighPilesAt = now + weighPilesEvery
	for _, l := range t.piled {
		l.piled = false
	}
	if t.piled = nil; !memoryIsTight {
		return
	}
	piles, total, largest := make([]int, len(t.linkOrder)), 0, 0
	for i, l := range t.linkOrder {
		piles[i] = l.calls.tasksWaitingSince(now-piledAfter) + l.checks.Len()
		total, largest = total+piles[i], max(largest, piles[i])
	}
	for i, l := range t.linkOrder {
		if piles[i] >= max(leastPile, largest/2) && total*attemptsPerPiled >= attempts {
			t.pauseForPile(now, l)
		}
	}
}

func (t *Tracker) pauseForPile(now time.Duration, l *link) {
	l.piled, t.piled = true, append(t.piled, l)
	if l.outage == nil {
		o := t.beginOutage(now, l, min(time.Duration(l.calls.usual.mean()*float64(time.Second)), piledAfter))
		o.began -= allHeldFor // Each claim that is held is one more attempt in memory.
		o.credit = mostCredit // If its new calls are prompt, they go on as before.
	}
}

// tasksWaitingSince counts tasks and not calls. A step may claim 50,000 calls before it commits one, and must not be kept from the last.
func (c *calls) tasksWaitingSince(at time.Duration) int {
	if len(c.startOf) == 0 {
		return 0
	}
	tasks := map[uint32]bool{}
	for _, start := range c.startOf {
		if start.at <= at {
			tasks[start.task] = true
		}
	}
	return len(tasks)
}
