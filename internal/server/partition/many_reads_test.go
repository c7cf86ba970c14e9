package partition

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestReadsOfManyTasksHoldUpNoWrite(t *testing.T) {
	g := newGroup(t)
	crowd := g.sendMany(3000, func(i int) any { return &v1.ListEffectsRequest{Task: fmt.Sprint(i)} })
	g.await(crowd[0])
	if passes := g.until("it is answered", g.send(g.beginning("written", "s", time.Minute)).answered); passes > fewPasses {
		t.Errorf("a write waits %d passes", passes)
	}
	if crowd[len(crowd)-1].answered() {
		t.Error("there was no backlog left for the write to compete with")
	}
	g.await(crowd...)
	g.demandShortPasses()
}

// readBesideAWrite sends both in one pass, to a leader whose commits are prompt.
func (g *group) readBesideAWrite() *asked {
	g.run(time.Second)
	g.begin("earlier", "s", time.Minute)
	g.send(g.beginning("written", "s", time.Minute))
	return g.send(&v1.ListEffectsRequest{Task: "earlier"})
}

func TestAReadBesideAWriteNeedsNoHeartbeats(t *testing.T) {
	g := newGroup(t)
	g.await(g.readBesideAWrite())
	if sent := g.leader().readBeats; sent != 0 {
		t.Errorf("%d were sent", sent)
	}
	g.do(&v1.ListEffectsRequest{Task: "earlier"})
	if g.leader().readBeats == 0 {
		t.Error("a lone read had none either")
	}
}

func TestAReadThatAnEntryConfirmsIsBouncedIfThatEndsTheService(t *testing.T) {
	g := newGroup(t)
	read := g.readBesideAWrite()
	g.leader().replica.OweHold(1)
	g.until("the read is bounced", func() bool { return read.bounced })
}
