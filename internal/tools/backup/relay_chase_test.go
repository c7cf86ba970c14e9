package backup

import (
	"testing"
	"time"
)

func TestASwitchGivesUpOnlyOnAStandbyThatComesNoCloser(t *testing.T) {
	var c chase
	now := time.Now()
	for behind := time.Hour; behind > 0; behind -= time.Minute {
		if now = now.Add(50 * time.Second); c.note(now, behind) != nil {
			t.Fatalf("it gave up at %v, while the standby was catching up", behind)
		}
	}
	if c.note(now.Add(chaseFor/2), 2*time.Minute) != nil || c.note(now.Add(chaseFor), 2*time.Minute) == nil {
		t.Fatal("it did not give up after a minute with no gain")
	}
}

func TestManyPartitionsThatAreUpToDateMakeWayForScans(t *testing.T) {
	r := &Relay{links: make([]*link, 300)}
	calm := r.readEvery()
	if r.inLine.Add(1); calm != readLogEvery || r.readEvery() < 5*time.Second {
		t.Fatalf("a log is read every %v, and every %v while a scan waits", calm, r.readEvery())
	}
}
