package erasure

import (
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
)

var (
	stored      = flag.Int("stored", 100_000, "tasks of 12 KB to store first")
	perSecond   = flag.Int("per-second", 2000, "new tasks a second, each with one effect")
	benchWithin = flag.Duration("within", 4*time.Minute, "the nodes' --erase-within")
	firstCPU    = flag.Int("first-cpu", 0, "each node is pinned to two CPUs from this one on")
)

// latencies are those of new tasks, by when they were due.
type latencies struct {
	mu   sync.Mutex
	due  []time.Time
	took []time.Duration
}

func (l *latencies) report(b *testing.B, name string, from, to time.Time) {
	var took []time.Duration
	for i, due := range l.due {
		if due.After(from) && due.Before(to) {
			took = append(took, l.took[i])
		}
	}
	slices.Sort(took)
	for label, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999} {
		b.ReportMetric(took[int(share*float64(len(took)))].Seconds()*1e3, name+"-"+label+"-ms")
	}
}

// offer books new tasks at a steady rate until stop is called.
func (c *cluster) offer(l *latencies) (stop func()) {
	var stopped atomic.Bool
	var agents sync.WaitGroup
	agents.Go(func() {
		for i, due := 0, time.Now(); !stopped.Load(); i++ {
			due = due.Add(time.Second / time.Duration(*perSecond))
			time.Sleep(time.Until(due))
			due := due
			agents.Go(func() {
				if _, err := c.book(c.tb.Context(), fmt.Sprint("new-", i), "night", make([]byte, 200)); err != nil {
					c.tb.Error(err)
				}
				l.mu.Lock()
				defer l.mu.Unlock()
				l.due, l.took = append(l.due, due), append(l.took, time.Since(due))
			})
		}
	})
	return func() {
		stopped.Store(true)
		agents.Wait()
	}
}

func (c *cluster) inParallel(count int, do func(i int) error) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range 200 {
		group.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				if err := do(i); err != nil {
					c.tb.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
}

// BenchmarkRound tombstones one stored task in a hundred, which leaves garbage in every file. It
// times new tasks before, during and after the round of erasure. Run it with -benchtime 1x.
func BenchmarkRound(b *testing.B) {
	const window = 30 * time.Second
	ctx := b.Context()
	c := start(b, *benchWithin, localcluster.Options{CPUs: func(node int) []int {
		return []int{*firstCPU + 2*node, *firstCPU + 2*node + 1}
	}})
	c.inParallel(*stored, func(i int) error {
		payload := make([]byte, 4000)
		_, _ = rand.Read(payload)
		if i%100 == 0 {
			copy(payload, secret)
		}
		_, err := c.book(ctx, fmt.Sprint("trip-", i), "night", payload)
		return err
	})
	_, size := c.search(c.Nodes[0], secret)
	b.ReportMetric(float64(size)/1e9, "GB-before")
	c.inParallel(*stored/100, func(i int) error { return c.tombstone(ctx, fmt.Sprint("trip-", i*100)) })

	var l latencies
	time.Sleep(max(0, *benchWithin/2-2*window))
	stop := c.offer(&l)
	c.untilLogged(*benchWithin, c.Nodes[0], roundBegan)
	began := time.Now()
	for _, n := range c.Nodes {
		c.untilLogged(10**benchWithin, n, roundEnded)
	}
	ended := time.Now()
	time.Sleep(window)
	stop()

	l.report(b, "before", began.Add(-window), began)
	l.report(b, "during", began, ended)
	l.report(b, "after", ended, ended.Add(window))
	b.ReportMetric(ended.Sub(began).Seconds(), "round-s")
	c.requireErased(c.Nodes...)
	_, size = c.search(c.Nodes[0], secret)
	b.ReportMetric(float64(size)/1e9, "GB-after")
}
