package main

import (
	"math/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type task struct {
	name   string
	ranked bool
	steps  []*step
	// describe says what a try of the step is to do.
	describe func(step string) M
}

type step struct {
	task          *task
	name          string
	try, refusals int
	over, queued  bool
	then          []*step // These start once it is over.
}

// A step of a sale is set aside after this many refusals that no fault explains, and the checker judges that.
const mostRefusals = 25

var (
	queue = struct {
		sync.Mutex
		tasks []*task
		steps map[[2]string]*step
	}{steps: map[[2]string]*step{}}
	jobs            = make(chan *step, 1<<20)
	active          atomic.Int64 // Steps that are not over.
	stopping, quiet atomic.Bool
)

func makeTasks(rate float64, seed int64, makeOne func(dice *rand.Rand, n int)) {
	dice := rand.New(rand.NewSource(seed))
	for n := 0; !stopping.Load(); time.Sleep(time.Duration(float64(time.Second) / rate)) {
		if active.Load() <= 3000 {
			n++
			makeOne(dice, n)
		}
	}
}

func (t *task) add(names ...string) {
	queue.Lock()
	defer queue.Unlock()
	for _, name := range names {
		s := &step{task: t, name: name}
		t.steps = append(t.steps, s)
		queue.steps[[2]string{t.name, name}] = s
		active.Add(1)
	}
	queue.tasks = append(queue.tasks, t)
}

// deliver queues the step after a while, if it is then due.
func (s *step) deliver(after time.Duration, due func() bool) {
	time.AfterFunc(after, func() {
		queue.Lock()
		defer queue.Unlock()
		if !s.queued && due() {
			s.queued = true
			jobs <- s
		}
	})
}

func (s *step) start() { s.retry(0, 0) }

func (s *step) retry(after time.Duration, try int) {
	s.deliver(after, func() bool { return !s.over && s.try == try })
}

func (s *step) redeliver(after time.Duration) {
	s.deliver(after, func() bool { return !quiet.Load() })
}

func job(M) (int, M) {
	select {
	case s := <-jobs:
		queue.Lock()
		defer queue.Unlock()
		s.queued = false
		s.try++
		s.retry(between(3, 14), s.try) // The queue gives up on a slow try, which goes on.
		j := s.task.describe(s.name)
		j["task"], j["step"], j["try"], j["seed"] = s.task.name, s.name, s.try, rand.Int31()
		j["takeover"], j["rank"] = s.try > 1 && rand.Intn(2) == 0, 0
		if s.task.ranked {
			j["rank"] = s.try
		}
		return 200, j
	case <-time.After(time.Second):
		return 404, nil
	}
}

func event(q M) (int, M) {
	record(q)
	if text(q, "k") == "end" {
		queue.Lock()
		defer queue.Unlock()
		queue.steps[[2]string{text(q, "task"), text(q, "step")}].ended(text(q, "err"), int(q["try"].(float64)), q["sale"] == true)
	}
	return 200, M{}
}

func (s *step) ended(failure string, try int, ofASale bool) {
	if s.over {
		return
	}
	if ofASale && slices.Contains([]string{"conflict", "differs", "drift", "unmet", "needsunmet", "unfounded", "stale"}, failure) {
		s.refusals++
	}
	if failure != "" && failure != "taskclosed" && failure != "undone" && s.refusals < mostRefusals {
		s.retry(between(.1, 1), try)
		return
	}
	s.over = true
	active.Add(-1)
	for _, next := range s.then {
		next.start()
	}
	if rand.Float64() < .1 {
		s.redeliver(between(1, 60))
	}
}
