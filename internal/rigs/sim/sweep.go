package sim

import (
	"bytes"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Sweep runs count seeds from first on, on every core, and yields their results in the order
// of the seeds.
func Sweep(first, count uint64, o Options) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		var next atomic.Uint64
		var workers sync.WaitGroup
		results := make(chan Result)
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
					if seed := first + i; enables(seed, o.OnlyWith) {
						results <- Run(seed, o)
					} else {
						results <- Result{Seed: seed}
					}
				}
			})
		}
		go func() {
			workers.Wait()
			close(results)
		}()
		early, due, wanted := map[uint64]Result{}, first, true
		for r := range results {
			early[r.Seed] = r
			for r, ok := early[due]; ok && wanted; r, ok = early[due] {
				delete(early, due)
				passedOver := r.Counts == nil
				if due, wanted = due+1, passedOver || yield(r); !wanted {
					next.Store(count)
				}
			}
		}
	}
}

func enables(seed uint64, faultName string) bool {
	return faultName == "" || slices.ContainsFunc(newWorld(seed, Options{}).faults, func(f fault) bool { return f.name == faultName })
}

// Explain replays a seed that failed. It returns the end of its trace, which is the failure,
// and the command that prints all of it.
func Explain(seed uint64, o Options, lines int) string {
	var trace bytes.Buffer
	o.Trace = &trace
	Run(seed, o)
	command := fmt.Sprint("go run ./cmd/simulate -trace -seed ", seed)
	if o.Length != 0 {
		command += fmt.Sprint(" -length ", o.Length)
	}
	return fmt.Sprintf("%sTo repeat it: %s\n", tail(trace.String(), lines), command)
}

// tail returns a trace's failure, and some lines before it.
func tail(trace string, lines int) string {
	story, failure, _ := strings.Cut(trace, "FAILED")
	all := strings.SplitAfter(story, "\n")
	return strings.Join(all[max(0, len(all)-lines):], "") + "FAILED" + failure
}
