package leases

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/tasks"
)

// leader is a Table's clock and owner. It ends each attempt as soon as that has expired.
type leader struct {
	*Table
	now     time.Duration
	expired []Attempt
}

func newLeader() *leader {
	l := &leader{}
	l.Table = New(l, l)
	return l
}

func (l *leader) Now() time.Duration                   { return l.now }
func (l *leader) Uptime() time.Duration                { return l.now }
func (*leader) StillRunning(Attempt)                   {}
func (*leader) MayOverrun(Attempt, time.Duration) bool { return false }

func (l *leader) Expired(a Attempt) {
	l.expired = append(l.expired, a)
	l.End(a)
}

func (l *leader) pass(d time.Duration) {
	l.now += d
	for done := false; !done; {
		done = l.Check(l.now)
	}
}

func TestEndedLeasesAreReusedAndEachAttemptExpiresOnce(t *testing.T) {
	l, task := newLeader(), &tasks.Entry{}
	for epoch := range uint64(1000) {
		finished, silent, renewed := Attempt{task, "a", epoch}, Attempt{task, "b", epoch}, Attempt{task, "c", epoch}
		l.Start(finished, time.Second)
		l.Start(silent, time.Second)
		l.End(finished)
		l.Start(renewed, time.Second)
		l.pass(time.Second / 2)
		if l.Renew(finished) != Unknown || l.Renew(renewed) != Renewed {
			t.Fatalf("epoch %d: a renewal found the wrong lease", epoch)
		}
		for _, want := range []Attempt{silent, renewed} {
			l.expired = nil
			if l.pass(time.Second / 2); !slices.Equal(l.expired, []Attempt{want}) {
				t.Fatalf("%v expired, and not %v", l.expired, want)
			}
		}
	}
	if l.Live() != 0 || l.leases.last != 3 {
		t.Errorf("%d leases are live, and %d were made", l.Live(), l.leases.last)
	}
}

func TestAnEarlierLeadershipsNumberNamesNoLease(t *testing.T) {
	first, second := Attempt{&tasks.Entry{}, "a", 1}, Attempt{&tasks.Entry{}, "a", 1}
	newLeader().Start(first, time.Second)
	l := newLeader()
	l.Start(second, time.Second)
	if l.Renew(first) != Unknown {
		t.Error("an attempt renewed another task's lease")
	}
	l.Start(first, time.Second)
	if l.End(first); l.Renew(second) != Renewed {
		t.Error("an attempt ended another task's lease")
	}
}
