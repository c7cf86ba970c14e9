package conformance

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// load is callers that each run one-effect steps, in tasks of their own, until stopped.
type load struct {
	op       string
	stop     atomic.Bool
	running  sync.WaitGroup
	finished []atomic.Int64 // Steps, by caller.
}

func (s *scenario) loadTask(caller int, n int64) string {
	return fmt.Sprint(s.task, "-", caller, "-", n)
}

func (s *scenario) startLoad(callers int, op string) {
	l, p := &load{op: op, finished: make([]atomic.Int64, callers)}, s.driver("main")
	s.load = l
	s.t.Cleanup(func() { l.stop.Store(true); l.running.Wait() })
	for caller := range callers {
		l.running.Go(func() {
			for n := &l.finished[caller]; !l.stop.Load(); n.Add(1) {
				task := s.loadTask(caller, n.Load())
				if reply := replyTo(p.send(op, s.complete(fields{"task": task}))); reply["error"] != nil {
					s.t.Errorf("the step of %s: %v", task, reply)
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
}

func (s *scenario) progress() string {
	for caller := range s.load.finished {
		n := &s.load.finished[caller]
		goal := n.Load() + 2
		if problem := eventually(func() string { return fields{"done": n.Load() >= goal}.mismatch(fields{"done": true}) }); problem != "" {
			return fmt.Sprintf("caller %d is stuck", caller)
		}
	}
	return ""
}

// audit requires each step to have one commit, whose token went to the provider and acted.
func (s *scenario) audit() string {
	s.load.stop.Store(true)
	s.load.running.Wait()
	s.world.mu.Lock()
	defer s.world.mu.Unlock()
	steps := 0
	for caller := range s.load.finished {
		for n := range s.load.finished[caller].Load() {
			effects, err := s.ledger.Effects(s.t.Context(), s.loadTask(caller, n), 0)
			if err != nil || len(effects) != 1 || s.world.find(effects[0].Claim.Token) == nil {
				return fmt.Sprintf("%s has the effects %v (%v)", s.loadTask(caller, n), effects, err)
			}
			steps++
		}
	}
	s.t.Logf("audited %d steps", steps)
	works := steps
	if s.load.op == "one_call" {
		works = 0
	}
	return fields{"calls": s.world.counts["call"], "works": s.world.counts["work"]}.mismatch(fields{"calls": steps, "works": works})
}
