package chores

import "time"

// Calls that hang, or stand in a provider's queue, report no failure and so begin no outage. But each keeps an attempt in
// memory, and a node that is short of that refuses all new tasks. So a provider is paused as in an outage if it has more
// such calls than its capacity, since a further one could only join its queue, or if their failing would make memory tight.
// Otherwise any number of calls may take any time.
const (
	// A call that has been under way for this long is part of its provider's pile. So is a claim in doubt.
	piledAfter = 5 * time.Second
	// No smaller pile is paused. Nor is any, unless there is one piled call for every attemptsPerPiled of the partition's live attempts.
	leastPile, attemptsPerPiled = 128, 4

	// A call that fails takes this much more on each of its nodes: its doubt, its chore, and the request that waits for that.
	failureBytes = 6 << 10

	weighPilesEvery = 500 * time.Millisecond
)

// WeighPiles takes the bytes that the partition may still use before memory is tight, and its live attempts.
func (t *Tracker) WeighPiles(now time.Duration, spareBytes, attempts int) {
	if now < t.weighPilesAt {
		return
	}
	t.weighPilesAt = now + weighPilesEvery
	for _, l := range t.piled {
		l.piled = false
	}
	t.piled = nil
	t.pauseOverCapacity(now)
	t.pauseIfMemoryIsTight(now, spareBytes, attempts)
}

// pauseOverCapacity goes by the partition's share of each capacity. Tasks spread evenly, so leastPile of them are a fair sample.
func (t *Tracker) pauseOverCapacity(now time.Duration) {
	for _, l := range t.linkOrder {
		if len(l.calls.startOf) < leastPile {
			continue
		}
		capacity := int(t.src.Settings(l.provider).GetCapacity())
		if capacity == 0 {
			continue
		}
		most := max(capacity/max(t.src.Partitions(), 1), leastPile)
		if l.calls.countSince(now-piledAfter) > most && l.calls.tasksWaitingSince(now-piledAfter) > most {
			t.pauseForPile(now, l)
		}
	}
}

func (t *Tracker) pauseIfMemoryIsTight(now time.Duration, spareBytes, attempts int) {
	inFlight := 0
	for _, l := range t.linkOrder {
		inFlight += len(l.calls.startOf)
	}
	if inFlight*failureBytes < spareBytes { // Mostly so, which saves a look at each call.
		return
	}
	piles, waiting, total, largest := make([]int, len(t.linkOrder)), 0, 0, 0
	for i, l := range t.linkOrder {
		tasks := l.calls.tasksWaitingSince(now - piledAfter)
		piles[i] = tasks + l.checks.Len()
		waiting, total = waiting+tasks, total+piles[i]
		if l.outage == nil { // A pile that has stopped growing must not shield one that grows.
			largest = max(largest, piles[i])
		}
	}
	if waiting*failureBytes < spareBytes {
		return
	}
	for i, l := range t.linkOrder {
		if !l.piled && piles[i] >= max(leastPile, largest/2) && total*attemptsPerPiled >= attempts {
			t.pauseForPile(now, l)
		}
	}
}

func (t *Tracker) pauseForPile(now time.Duration, l *link) {
	l.piled, t.piled = true, append(t.piled, l)
	if l.outage == nil {
		// No call counts as slow at first. Its provider may always take that long, and the pile bounds its calls anyway.
		o := t.beginOutage(now, l, longestPause)
		o.began -= allHeldFor // Each claim that is held is one more attempt in memory.
		o.credit = mostCredit // If its new calls are prompt, they go on as before.
	}
}

// countSince is a quick upper bound for tasksWaitingSince.
func (c *calls) countSince(at time.Duration) (n int) {
	for period, count := range c.beganIn {
		if period <= at {
			n += count
		}
	}
	return n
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
