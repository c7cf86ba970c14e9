package node

import (
	"slices"
	"time"

	"intentledger/internal/server/shard"
)

// unlimited is the time limit of a question that needs every shard's answer.
const unlimited = 0

// A question to all shards that may end before all have answered.
type question struct {
	deadline time.Duration
	ended    bool
	then     func()
}

func (q *question) end() {
	if !q.ended {
		q.ended = true
		q.then()
	}
}

// askShards runs ask on each shard's loop, and gives then the answers, by shard, on the control
// loop. A shard that has not answered within the time limit has the zero value.
func askShards[T any](n *control, within time.Duration, ask func(s *shard.Shard, answer func(T)), then func([]T)) {
	answers := make([]T, len(n.set.Shards))
	q := &question{deadline: n.now + within, then: func() { then(answers) }}
	if within != unlimited {
		n.questions = append(n.questions, q)
	}
	missing := len(answers)
	for i, s := range n.set.Shards {
		take := func(answer T) {
			if q.ended {
				return
			}
			answers[i] = answer
			missing--
			if missing == 0 {
				q.end()
			}
		}
		s.Post(func() { ask(s, func(answer T) { n.Post(func() { take(answer) }) }) })
	}
}

// tellShards runs do on each shard's loop.
func (n *control) tellShards(do func(*shard.Shard)) {
	for _, s := range n.set.Shards {
		s.Post(func() { do(s) })
	}
}

func (n *control) tickQuestions() {
	for _, q := range n.questions {
		if n.now >= q.deadline {
			q.end()
		}
	}
	n.questions = slices.DeleteFunc(n.questions, func(q *question) bool { return q.ended })
}
