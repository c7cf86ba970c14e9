package tasks

import (
	"testing"
	"unsafe"

	"intentledger/internal/server/ledger"
)

func (b *buffers) pageBytes() (n int) {
	for class := range b.classes {
		n += len(b.classes[class].pages) * buffersPerPage * bufferSizes[class]
	}
	return n
}

func TestAFewLiveTasksDoNotHoldThePagesOfASurge(t *testing.T) {
	const count, liveEvery = 1600, buffersPerPage
	p := newPair(t)
	for i := range count {
		p.step(numbered("trip", i), 0, 10+i%3*1000)
		if i%liveEvery == 0 {
			p.begin(numbered("trip", i), 1)
		}
	}
	c := p.follower
	c.checkpoint(func() {})
	atPeak := c.buffers.pageBytes()
	c.Evict(0, func(ledger.Key) bool { return false })
	if c.buffers.pageBytes() < atPeak*3/4 {
		t.Error("pages that were needed a moment ago are given up")
	}
	c.now += shrinkEvery
	c.Evict(0, nil)
	if left := c.buffers.pageBytes(); left > atPeak/4 {
		t.Errorf("%d of %d bytes are left, for a sixteenth of the tasks", left, atPeak)
	}
	for i := 0; i < count; i += liveEvery {
		task := numbered("trip", i)
		p.begin(task, 2)
		if c.lookUp(task).entry != nil || c.Digest(task) != p.leader.Digest(task) {
			t.Fatalf("%s has not come through its move", task.Name)
		}
	}
}

func TestANodeThatIsShortOfMemoryKeepsFewUnusedPages(t *testing.T) {
	const count, size = 3200, 1 << 10
	var b buffers
	var taken []buffer
	for i := range count {
		taken = append(taken, b.take(size, slotID(i+1)))
	}
	for i := 0; i < count; i += 5 { // As when a node takes over some of the partitions that it followed.
		b.free(taken[i])
	}
	b.shrink(true, func(slotID, buffer) {})
	if used := count * 4 / 5 * size; b.pageBytes() > used+used/16 {
		t.Errorf("%d bytes of pages hold %d", b.pageBytes(), used)
	}
}

func TestNoBufferMovesUnderASave(t *testing.T) {
	const count = 20 * buffersPerPage
	p, last := newPair(t), numbered("trip", count-1)
	for i := range count {
		p.step(numbered("trip", i), 0, 10)
	}
	c := p.follower
	c.checkpoint(func() {})
	p.begin(last, 1)
	c.short = true
	before := c.lookUp(last).buffer()
	c.checkpoint(func() {
		c.Evict(0, func(ledger.Key) bool { return false })
		if c.lookUp(last).buffer() != before {
			t.Error("a buffer has moved while a batch points into it")
		}
	})
	p.demandStored(last)
	if c.Evict(0, nil); c.lookUp(last).buffer() == before {
		t.Error("it has not moved afterwards")
	}
}

func TestASlotFillsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(slot{}); size > 64 {
		t.Errorf("it has %d bytes", size)
	}
}
