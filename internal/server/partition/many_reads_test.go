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
