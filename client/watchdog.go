package client

import (
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const (
	// heartbeat is the longest that a node leaves a stream silent while it owes answers.
	heartbeat = 100 * time.Millisecond
	// The watchdog looks once a heartbeat, and once a watchTick while a link is in doubt.
	watchTick = 20 * time.Millisecond
	// asideFor is how long a silent link is kept, in case its node is only slow.
	asideFor = 3 * time.Second
	// A node that another has reported as silent gets only this fraction of the usual limit.
	// It gets no new operations once it has been silent for the second fraction.
	reportedShare, presumedLostShare = 8, 64
	// A stream's results name the leaders, and every dial fetches the routes. So only unary
	// clients fetch them by the clock. Others do when a result names a member that they do not know.
	refreshEvery      = 10 * time.Second
	earlyRefreshEvery = time.Second
)

var processStart = time.Now()

// uptime is a monotonic time that fits in an atomic integer.
func uptime() int64 { return int64(time.Since(processStart)) }

// watch leaves the links that have gone silent, and refreshes the routes.
//
// A look adds no more to a link's silence than the watchdog meant to sleep, so a pause of this
// process, however long, counts as one sleep. Each look also goes to the back of the run queue,
// where the goroutines that read the network wait, so on a saturated CPU it slows as they do. See also awaitReaders.
func (c *cluster) watch() {
	timer, unary := time.NewTimer(heartbeat), c.dialer.transport != Stream
	defer timer.Stop()
	for pause, refreshed := watchTick, time.Now(); ; {
		began := time.Now()
		timer.Reset(pause)
		select {
		case <-timer.C:
		case <-c.reports:
		case <-c.open.Done():
			return
		}
		runtime.Gosched()
		links, slept := c.links(), min(time.Since(began), pause)
		if pause = heartbeat; unary {
			pause = watchTick // Unary calls have no heartbeat, and must ask for one in time.
		}
		for _, l := range links {
			if l.judge(slept) {
				pause = watchTick
			}
		}
		age := time.Since(refreshed)
		if len(links) > 0 && (unary && age >= refreshEvery || age >= earlyRefreshEvery && c.table.Load().stale.Swap(false)) {
			links[rand.N(len(links))].probeSoon()
			refreshed = time.Now()
		}
		if !slices.ContainsFunc(links, func(l *link) bool { return l.owed.Load() > 0 || l.aside.Load() }) {
			select { // An idle client needs no looks.
			case <-c.owing:
			case <-c.open.Done():
			}
		}
	}
}

// nudge leaves a signal in a channel with room for one, unless one is there.
func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// heard notes a sign of life, with the node's word that it may then be quiet for a while.
func (l *link) heard(quiet time.Duration) {
	l.silentFrom.Store(uptime() + int64(quiet))
	l.asked.Store(false)
}

// ask notes an operation that is about to be sent. It ends any quiet time.
func (l *link) ask() {
	first := l.owed.Add(1) == 1
	if first {
		nudge(l.node.cluster.owing)
	}
	if !l.asked.Load() {
		l.asked.Store(true)
		l.used.Store(true)
		if now := uptime(); first || l.silentFrom.Load() > now {
			l.silentFrom.Store(now)
		}
	}
}

// code runs the encoding or decoding of a message. If that is large, the time is not counted as silence: the
// node has yet to be asked, or what it sends goes unread.
func (l *link) code(size int, work func()) {
	if size > frameBytes {
		l.coding.Add(1)
		defer l.coding.Add(-1)
	}
	work()
}

// judge reports whether the link needs watching closely. Time with nothing owed neither counts nor
// clears the count, so a dead node is noticed even if every caller gives up sooner than the limit.
func (l *link) judge(slept time.Duration) (inDoubt bool) {
	c, owes, aside, before := l.node.cluster, l.owed.Load() > 0, l.aside.Load(), l.silent
	if (owes || aside) && l.coding.Load() == 0 {
		l.silent += slept
	}
	limit, reported := c.allow(c.dialer.silence), l.reported.Load()
	if reported && len(c.linksInUse()) > 1 {
		limit /= reportedShare
	}
	if l.boundSilence(); !aside && (before < heartbeat && l.silent >= heartbeat || before < limit && l.silent >= limit) {
		awaitReaders()
		l.boundSilence()
	}
	switch {
	case aside && l.silent >= limit+asideFor:
		l.fail(l.silence())
	case aside || !owes || l.ctx.Err() != nil:
	case l.silent >= limit:
		l.leave()
	case l.silent >= heartbeat:
		if !l.namesLeader || l.passedCalls.Load() > 0 {
			l.probeSoon()
		}
		if l.silent >= limit/2 {
			c.hurry()
		}
		return true
	default:
		return reported || l.passedCalls.Load() > 0
	}
	return false
}

// boundSilence forgets the silence from before the last sign of life.
func (l *link) boundSilence() {
	l.silent = max(0, min(l.silent, time.Duration(uptime()-max(l.silentFrom.Load(), l.excusedUntil.Load()))))
}

// awaitReaders returns once the bytes that have already reached this process have been read, by sending one more through
// a pipe. Go looks at only 128 sockets in 10 ms while all its cores are busy, so with 6,000 an answer may lie unread for
// half a second. To leave a sound node over that, and resend all that waits there, would keep the cores busy for good.
func awaitReaders() {
	r, w, err := os.Pipe()
	if err != nil {
		return
	}
	defer r.Close()
	defer w.Close()
	raw, _ := r.SyscallConn() // It fails only for a nil file.
	written := false
	_ = raw.Read(func(uintptr) (done bool) {
		if done, written = written, true; !done {
			_, err = w.Write([]byte{0})
		}
		return done || err != nil
	})
	runtime.Gosched()
}

func (l *link) inUse() bool { return l.ctx.Err() == nil && !l.aside.Load() }

// presumedLost is true while new operations would most likely only wait for the link to be left.
func (l *link) presumedLost() bool {
	return l.reported.Load() && l.owed.Load() > 0 && uptime()-l.silentFrom.Load() > int64(l.node.cluster.dialer.silence/presumedLostShare)
}

// leave sends a silent link's operations elsewhere. Its connection is kept, since a fleet that
// redials would finish a slow node off, and is used again once the node answers the operations that
// were recalled. The last link is closed, though: its address may be a load balancer's, and lead to
// another node next time.
func (l *link) leave() {
	c := l.node.cluster
	c.setAside(l, true)
	if len(c.linksInUse()) == 0 || !l.carrier.recall() {
		l.fail(l.silence())
	}
}

// reportSilent takes a node's word that others have fallen silent. Each is sent an empty renewal,
// so that its silence counts from now, and not from when a caller next has to wait for it.
func (c *cluster) reportSilent(reporter *node, addrs []string) {
	for _, l := range c.links() {
		if slices.Contains(addrs, l.node.addr) && !l.dropIfFar(reporter) && !l.reported.Swap(true) {
			go func() { _, _ = l.exchange(l.ctx, &v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{}}}, 0) }()
			nudge(c.reports)
		}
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
