package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

// anyTask has a claim in every task under every token, as imports can bring about.
type anyTask struct{ *world }

func (anyTask) Claim(task ledger.Key, token string) (*v1.Claim, bool) {
	return &v1.Claim{Task: task.Name, Token: token}, false
}

func TestTasksThatShareATokenTakeTurnsAtItsChores(t *testing.T) {
	for partitions := 1; partitions <= 3; partitions++ {
		w := newWorld(t, 1, partitions, &v1.SetProviderRequest{})
		for p := range partitions {
			w.trackers[p] = chores.NewTracker(uint32(p), w.term, anyTask{w})
		}
		partitionOf := map[string]int{"a": 0, "b": 1 % partitions, "c": 2 % partitions}
		move := func(task string, to v1.ClaimState) {
			view := ledger.ClaimView{Token: "SHARED", Provider: "air", State: to}
			w.trackers[partitionOf[task]].Moved(w.now, w.unixMs(), ledger.Key{Namespace: "ns", Name: task}, view)
		}
		move("a", inDoubt)
		move("b", cancelling)
		move("c", inDoubt)
		left := map[string]v1.ChoreKind{"a": check, "b": cancel, "c": check}
		for len(left) > 0 {
			w.run(2 * time.Second)
			chore := w.one()
			task := chore.Claim.Task
			if chore.Kind != left[task] {
				t.Fatalf("in %d partitions: got %v, but %v are left", partitions, chore, left)
			}
			w.run(time.Second)
			w.none("a token has one worker at a time")
			delete(left, task)
			move(task, compensated)
			finding := &v1.Finding{Task: task, Token: "SHARED", ChoreId: chore.Id, Outcome: cancelled}
			w.trackers[partitionOf[task]].Found(w.now, ledger.Key{Namespace: "ns", Name: task}, finding)
		}
	}
}
