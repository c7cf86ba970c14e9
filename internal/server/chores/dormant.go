package chores

import (
	"encoding/binary"
	"math/bits"
	"time"

	"intentledger/internal/server/ledger"
)

// A watch sleeps for nearly all of its day, and a provider's trouble can leave a million. So between two rechecks it is
// no duty, but some 60 bytes in a bundle of those that are due at about the same time. Nothing finds it there. If its
// claim moves meanwhile, that is seen when its bundle is opened. journal/shelved-tasks.md has the reasons.
const (
	// A bundle is opened early, by up to one part in 2^earlyBits of the sleep, or by leastBundleSpan.
	earlyBits, leastBundleSpan = 6, 1 << 27 * time.Nanosecond
	// Each watch that wakes may cost a read of the store. None wakes while mostReadyRechecks wait for a worker.
	mostWokenAtOnce, mostReadyRechecks = 128, 1024
)

// dormant holds a link's bundles.
type dormant struct {
	bundles map[time.Duration]*bundle // by when they are opened
	alarms  agenda[*bundle]
}

type bundle struct {
	alarm   alarm[*bundle]
	watches []byte
}

// A dormantWatch is what a duty needs to carry on.
type dormantWatch struct {
	task, token                       string
	since, watchEnd, dueAt, grantedAt time.Duration
	mayBeOut, searchOnly              bool
}

func (w *dormantWatch) append(b []byte) []byte {
	for _, text := range []string{w.task, w.token} {
		b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
	}
	for _, n := range []time.Duration{w.since, w.watchEnd - w.since - watchFor, w.dueAt - w.since, w.grantedAt - w.since} {
		b = binary.AppendVarint(b, int64(n))
	}
	var flags byte
	if w.mayBeOut {
		flags |= 1
	}
	if w.searchOnly {
		flags |= 2
	}
	return append(b, flags)
}

// read returns the rest of b.
func (w *dormantWatch) read(b []byte) []byte {
	for _, text := range []*string{&w.task, &w.token} {
		size, n := binary.Uvarint(b)
		*text, b = string(b[n:][:size]), b[n:][size:]
	}
	for _, number := range []*time.Duration{&w.since, &w.watchEnd, &w.dueAt, &w.grantedAt} {
		value, n := binary.Varint(b)
		*number, b = time.Duration(value), b[n:]
	}
	w.watchEnd, w.dueAt, w.grantedAt = w.watchEnd+w.since+watchFor, w.dueAt+w.since, w.grantedAt+w.since
	w.mayBeOut, w.searchOnly = b[0]&1 != 0, b[0]&2 != 0
	return b[1:]
}

// rest is sleep, after which d may no longer be a duty.
func (t *Tracker) rest(now time.Duration, d *duty, until time.Duration) {
	span := max(time.Duration(1)<<bits.Len64(uint64(max(until-now, 0)>>(earlyBits+1))), leastBundleSpan)
	opensAt := until.Truncate(span)
	if d.job != jobWatch || d.misses > 0 || d.takenAs != "" || opensAt <= now {
		t.sleep(d, until)
		return
	}
	t.drop(d)
	all := &d.link.dormant
	b := all.bundles[opensAt]
	if b == nil {
		b = &bundle{}
		all.bundles[opensAt] = b
		all.alarms.set(&b.alarm, opensAt, b)
	}
	b.watches = (&dormantWatch{d.task.Name, d.token, d.since, d.watchEnd, until, d.grantedAt, d.mayBeOut, d.searchOnly}).append(b.watches)
}

// openBundles makes duties of some of a link's watches that are nearly due.
func (t *Tracker) openBundles(now time.Duration, l *link) {
	for range min(mostWokenAtOnce, mostReadyRechecks-l.ready[laneRecheck].Len()) {
		b, due := l.dormant.alarms.first(now)
		if !due || t.src.HasReadEnough() {
			return
		}
		var w dormantWatch
		if b.watches = w.read(b.watches); len(b.watches) == 0 {
			delete(l.dormant.bundles, b.alarm.at)
			l.dormant.alarms.clear(&b.alarm)
		}
		task := ledger.Key{Namespace: l.provider.Namespace, Name: w.task}
		if t.duties[claimKey{task, w.token}] == nil && t.src.Watched(task, w.token) {
			d := &duty{task: task, token: w.token, job: jobWatch, link: l, since: w.since, grantedAt: w.grantedAt, watchEnd: w.watchEnd}
			d.mayBeOut, d.searchOnly = w.mayBeOut, w.searchOnly
			t.add(d)
			t.sleep(d, w.dueAt)
		}
	}
}
