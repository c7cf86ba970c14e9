package snapshot

import (
	"math"
	"testing"
	"time"
)

func TestAViewThatTheLogOutrunsPinsItNoLonger(t *testing.T) {
	p := newPair(t)
	p.offer(0)
	p.sender.Keep(follower, 10)
	if p.sender.Pinned() != 10 {
		t.Fatal("the view pins nothing")
	}
	if p.sender.Unpin(); p.sender.Pinned() != math.MaxUint64 {
		t.Fatalf("a pull that was given up pins the log at %d", p.sender.Pinned())
	}
	p.save(20, "second")
	p.receiver.Accept(p.offer(0))
	p.run()
	p.expectInstalled(20, "second")
}

// pullBesideWrites copies 20,000 MiB. It takes MiB in each 100 ms. The log has room for 200 MiB of the group's.
func (p *pair) pullBesideWrites(pulled, written int64) (ended bool, waits int) {
	p.offer(0)
	for left := 20_000 - pulled; left >= 0; left -= pulled {
		p.now += 100 * time.Millisecond
		p.sender.race.notePage(p.now, pulled<<20, left<<20)
		if p.sender.Outpaced() {
			waits++
		} else {
			p.sender.Logged(int(written << 20))
		}
		if p.sender.PinnedBytes() > 200<<20 {
			p.sender.Unpin()
			return false, waits
		}
	}
	return true, waits
}

func TestARebuildThatLackedOnlyRoomEndsAtItsNextTry(t *testing.T) {
	p := newPair(t)
	if ended, waits := p.pullBesideWrites(4, 1); ended || waits > 0 {
		t.Fatalf("at the first try, ended is %t, and writes waited %d times", ended, waits)
	}
	if ended, _ := p.pullBesideWrites(4, 1); !ended || p.sender.Outpaced() {
		t.Fatal("the second try did not end, or writes still wait")
	}
}

func TestWritesNeverWaitForALinkThatCouldNotCarryThem(t *testing.T) {
	p := newPair(t)
	for range 3 {
		if _, waits := p.pullBesideWrites(1, 4); waits > 0 {
			t.Fatalf("writes waited %d times", waits)
		}
	}
}

func TestWritesDoNotWaitForAFollowerThatHasStopped(t *testing.T) {
	p := newPair(t)
	p.pullBesideWrites(4, 1)
	p.offer(0)
	p.sender.race.notePage(p.now, 100<<20, 20_000<<20)
	if p.sender.Logged(50 << 20); !p.sender.Outpaced() {
		t.Fatal("writes do not wait for the pull")
	}
	if p.now += 2 * stalledAfter; p.sender.Outpaced() {
		t.Fatal("writes still wait")
	}
}
