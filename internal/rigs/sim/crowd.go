package sim

import (
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Crowds overload the nodes from namespaces of their own, while the usual clients go on. The model
// judges their answers like any others, and the audit demands that all of them finish.

// firstCrowdedSeed leaves the lower seeds as they are, since tests and planted bugs count on those.
const firstCrowdedSeed = 5000

func hasCrowds(seed uint64) bool { return seed >= firstCrowdedSeed && seed%7 == 0 }

// crowdMark separates a crowd's namespace from the rest of its tasks' names.
const crowdMark = "@"

// namespaceOf names the namespace that a task is in.
func (w *world) namespaceOf(task string) string {
	if namespace, _, inCrowd := strings.Cut(task, crowdMark); inCrowd {
		return namespace
	}
	return w.namespace
}

// sendCrowds starts a crowd now and then, until the world is healed.
func (a *actor) sendCrowds() {
	for a.sleep(a.around(time.Second)); !a.healed; a.sleep(a.around(2 * time.Second)) {
		a.count("crowd: came")
		a.strainNode(pick(a.dice, a.machines...))
		prefix := pick(a.dice, "north", "south") + crowdMark + a.unique("t")
		tasks := pick(a.dice, 1, 5, 1000)
		for i := range pick(a.dice, 20, 60) {
			task, step := fmt.Sprint(prefix, "-", i%tasks), fmt.Sprint("s", i)
			a.busy++
			a.spawn("crowd", func(member *actor) {
				member.runInCrowd(task, step)
				member.busy--
			})
		}
	}
}

// strainNode makes a node slow, or short of memory, for a while.
func (a *actor) strainNode(m *machine) {
	usual := m.pieceOfWork
	switch a.IntN(3) {
	case 0:
		m.pieceOfWork = 5 * ms
	case 1:
		m.memoryShort = true
	case 2:
		m.memoryShort, m.growthPerS = true, 10_000
	}
	a.mendAfter(a.between(200*ms, 900*ms), func() { m.pieceOfWork, m.memoryShort, m.growthPerS = usual, false, 0 })
}

// runInCrowd finishes a step. It renews nothing, so it may need several attempts.
func (a *actor) runInCrowd(task, step string) {
	for lease := uint32(400); ; lease = min(2*lease, 10_000) {
		began := a.doInCrowd(&v1.BeginRequest{Task: task, Step: step, AttemptId: a.unique("a"), LeaseMs: lease, Takeover: true}).GetBegin()
		if began.GetDone() {
			return
		}
		if began.GetAttempt() == nil || a.chance(0.3) {
			a.sleep(a.between(0, 600*ms))
			continue
		}
		size := 10
		if a.chance(0.03) {
			size = 40 << 10
		}
		a.doInCrowd(&v1.DecideRequest{Attempt: began.Attempt, Decision: &v1.Decision{Key: "plan", Value: make([]byte, size)}})
		a.doInCrowd(&v1.GetTaskRequest{Task: task})
		if a.doInCrowd(&v1.FinishRequest{Attempt: began.Attempt}).GetFinish() != nil {
			return
		}
	}
}

// doInCrowd repeats a request until it has a definite answer. A request that ends an attempt must never be shed.
func (a *actor) doInCrowd(request any) *v1.Result {
	command := a.command(request)
	command.Namespace = a.namespaceOf(command.GetOp().Task())
	for {
		reply := a.try(a.anyServer(), command, 4*patience)
		if definite(reply) {
			return reply.Result
		}
		refusal := reply.GetResult().GetError()
		if connect.Code(refusal.GetCode()) == connect.CodeResourceExhausted {
			a.count("crowd: shed")
			if command.GetOp().GetFinish() != nil || refusal.GetRefusal().GetRetryAfterMs() == 0 {
				a.fail(checkProgress, "%v is shed with %v", command, refusal)
			}
		}
		a.sleep(a.around(100*ms) + time.Duration(refusal.GetRefusal().GetRetryAfterMs())*ms)
	}
}
