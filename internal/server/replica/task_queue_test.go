package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func requestFor(task string) *Request {
	return &Request{Task: ledger.Key{Name: task}, Command: &wire.Command{Namespace: "12345678"}} // 10 bytes
}

func popAll(queue *taskQueue) (tasks string) {
	for queue.ready() {
		tasks += queue.pop().Task.Name
	}
	return tasks
}

func TestTasksTakeTurns(t *testing.T) {
	var queue taskQueue
	for _, task := range "aaaabbc" {
		queue.push(requestFor(string(task)))
	}
	if got := popAll(&queue); got != "abcabaa" {
		t.Fatalf("the turns are %s", got)
	}
}

func TestAPausedTaskHoldsUpNoOther(t *testing.T) {
	var queue taskQueue
	slow := ledger.Key{Name: "a"}
	queue.pause(slow)
	for _, task := range "aabc" {
		queue.push(requestFor(string(task)))
	}
	if got := popAll(&queue); got != "bc" || queue.count != 2 || !queue.has(slow) {
		t.Fatalf("the turns are %s, and %d are left", got, queue.count)
	}
	queue.resume(slow)
	if got := popAll(&queue); got != "aa" || queue.has(slow) {
		t.Fatalf("the turns are then %s", got)
	}
}

func TestPeekForetellsPopAndEachTaskKeepsItsOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue taskQueue
	pushed, paused := map[ledger.Key][]*Request{}, map[ledger.Key]bool{}
	for range 20_000 {
		q := requestFor(string(rune('a' + random.IntN(6))))
		switch choice := random.IntN(10); {
		case choice < 7:
			queue.push(q)
			pushed[q.Task] = append(pushed[q.Task], q)
		case choice < 8 && paused[q.Task]:
			queue.resume(q.Task)
			paused[q.Task] = false
		case choice < 8:
			queue.pause(q.Task)
			paused[q.Task] = true
		default:
			most := 1 + random.IntN(8)
			foretold := queue.peek(most * q.Command.SizeVT())
			var popped []*Request
			for len(popped) < most && queue.ready() {
				next := queue.pop()
				if next != pushed[next.Task][0] {
					t.Fatalf("a request of %s overtook another", next.Task.Name)
				}
				popped, pushed[next.Task] = append(popped, next), pushed[next.Task][1:]
			}
			if !slices.Equal(foretold, popped) {
				t.Fatalf("peek gave %v, and pop %v", foretold, popped)
			}
		}
	}
}
