package partition

import (
	"testing"

	"intentledger/internal/server/retention"
)

func TestAWalkThatStartsAgainExpectsNoTasksWhereItHasBeen(t *testing.T) {
	var w idleWalk
	pass := func(due int, bornMs, behindMs int64) int64 {
		return w.tasksLeft(retention.Step{Due: make([]retention.Due, due), BornMs: bornMs, BehindMs: behindMs, Waits: behindMs == 0})
	}
	if pass(5, 1000, 9000); pass(5, 2000, 8000) != 80 {
		t.Error("it does not expect ten tasks for each second that it is behind")
	}
	pass(80, 10_000, 1)
	pass(0, 0, 0)
	pass(1, 1500, 9000)
	if left := pass(1, 1501, 9000); left != 0 {
		t.Errorf("two that it had passed over make it expect %d more", left)
	}
}
