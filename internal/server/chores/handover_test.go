package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
)

// crash loses all that the partition's leader and the provider's owner knew.
func (w *world) crash() {
	w.newLeader(0)
	w.newOwner()
	w.queue.AwaitWorkers(w.now)
}

func TestAfterACrashOnlyChoresThatNoWorkerNamesGoOutAgain(t *testing.T) {
	for name, namedAfter := range map[string]time.Duration{"before the offer": 0, "after the offer": 1900 * ms} {
		t.Run(name, func(t *testing.T) {
			w := small(t, &v1.SetProviderRequest{})
			w.doubt(2)
			ofLive, ofDead := w.one(), w.one()
			w.crash()
			w.run(namedAfter)
			w.none("a worker may have either")
			w.working(ofLive)
			w.run(chores.AwaitWorkersFor - namedAfter)
			if got := w.one().Claim.Token; got != ofDead.Claim.Token {
				t.Errorf("%s goes out while its worker has it", got)
			}
			w.none("a worker has named the other")
		})
	}
}

func TestAfterACrashANewChoreGoesOutAtOnce(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.doubt(1)
	w.crash()
	w.run(50 * ms)
	c := w.grant(0, inDoubt)
	w.run(50 * ms)
	w.await(c) // which amends its offer
	if got := w.one().Claim.Token; got != c.Token {
		t.Errorf("got %s, want the new %s", got, c.Token)
	}
}
