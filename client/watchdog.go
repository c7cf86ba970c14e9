package client

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// heartbeat is the longest that a node leaves a stream silent while it owes answers.
	heartbeat = 100 * time.Millisecond
	watchTick = 20 * time.Millisecond
	// asideFor is how long a silent link is kept, in case its node is only slow.
	asideFor = 3 * time.Second
	// Results keep the leader hints fresh; the periodic refresh is for changes of membership.
	refreshEvery      = 10 * time.Second
	earlyRefreshEvery = time.Second
)

// watch leaves the links that have gone silent, and refreshes the routes.
//
// Silence is counted in ticks, not read off the clock. A pause of this process, however
// long, is one tick. Each tick also goes to the back of the run queue, where the
// goroutines that read the network wait, so on a saturated CPU it slows as they do.
func (c *cluster) watch() {
	limit := int(c.dialer.silence / watchTick)
	timer := time.NewTimer(watchTick)
	defer timer.Stop()
	var links []*link
	for refreshed := time.Now(); ; timer.Reset(watchTick) {
		select {
		case <-timer.C:
		case <-c.open.Done():
			return
		}
		runtime.Gosched()
		links = c.links(links[:0])
		for _, l := range links {
			l.judge(limit, links)
		}
		age := time.Since(refreshed)
		if len(links) > 0 && (age >= refreshEvery || age >= earlyRefreshEvery && c.table.Load().stale.Swap(false)) {
			links[rand.N(len(links))].probeSoon()
			refreshed = time.Now()
		}
		if !slices.ContainsFunc(links, func(l *link) bool { return l.owed.Load() > 0 || l.aside.Load() }) {
			c.doze(timer)
		}
	}
}

// doze spares an idle client its ticks. It returns once a link may owe an answer, or a refresh may be due.
func (c *cluster) doze(timer *time.Timer) {
	timer.Reset(earlyRefreshEvery)
	select {
	case <-timer.C:
	case <-c.owing:
	case <-c.open.Done():
	}
}

// nudge leaves a signal in a channel with room for one, unless one is there.
func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// judge runs once a tick. Ticks with nothing owed neither count nor clear the count, so a
// dead node is noticed even if every caller gives up sooner than the limit.
func (l *link) judge(limit int, all []*link) {
	if l.aside.Load() {
		l.judgeAside(limit)
		return
	}
	graced, quiet := spendTick(&l.grace), spendTick(&l.quiet)
	switch {
	case l.heard.Swap(false) || graced || quiet:
		l.silent = 0
	case l.owed.Load() > 0:
		l.silent++
	}
	if l.silent >= limit {
		l.leave(all)
	} else if !l.namesLeader && l.silent >= int(heartbeat/watchTick) {
		l.probeSoon() // Unary calls have no heartbeat, so ask for one.
	}
}

func spendTick(ticks *atomic.Int32) bool {
	return ticks.Load() > 0 && ticks.Add(-1) >= 0
}

func (l *link) inUse() bool { return l.ctx.Err() == nil && !l.aside.Load() }

// leave sends a silent link's operations elsewhere. Its connection is kept, since a fleet that
// redials would finish a slow node off. The last link is closed, though: its address may be a
// load balancer's, and lead to another node next time.
func (l *link) leave(all []*link) {
	l.aside.Store(true)
	if !slices.ContainsFunc(all, (*link).inUse) || !l.carrier.recall() {
		l.fail(l.silence())
	}
}

// judgeAside relies on the node to answer the operations that were recalled.
func (l *link) judgeAside(limit int) {
	l.silent++
	switch {
	case l.heard.Swap(false):
		l.silent = 0
		l.node.cluster.takeBack(l)
	case l.silent >= limit+int(asideFor/watchTick):
		l.fail(l.silence())
	}
}

// probeSoon probes in the background, unless a probe is out. Its failure means nothing by
// itself: silence and broken operations are what fail a link.
func (l *link) probeSoon() {
	if l.probing.CompareAndSwap(false, true) {
		go func() {
			defer l.probing.Store(false)
			_ = l.probe()
		}()
	}
}
