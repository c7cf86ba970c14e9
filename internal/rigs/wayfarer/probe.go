package wayfarer

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
)

const (
	// Partitions are read in turn: one in each probeGap, and none more often than every minRound.
	probeGap, minRound = 4 * time.Millisecond, 50 * time.Millisecond
	// A read that takes slowProbe shows that an event has struck whose moment is not known.
	slowProbe = 100 * time.Millisecond
	// probeAfter is how long probes go on after an event has ended: long enough to see a
	// returning node take its leaderships back.
	probeAfter = 10 * time.Second
)

// prober times linearizable reads of one empty task in each partition.
type prober struct {
	read    func(ctx context.Context, task string) error
	close   func()
	tasks   []string
	running sync.WaitGroup
}

// newProber connects to the partitions' leaders.
func newProber(ctx context.Context, o client.Options) (*prober, error) {
	routes, err := nodes.Routes(ctx, o)
	if err != nil {
		return nil, fmt.Errorf("list the partitions: %w", err)
	}
	ledger, err := client.New(o)
	if err != nil {
		return nil, err
	}
	p := &prober{close: ledger.Close, read: func(ctx context.Context, task string) error {
		_, err := ledger.GetTask(ctx, task)
		return err
	}}
	for n, found := 0, map[int]bool{}; len(found) < len(routes); n++ {
		name := "probe-" + strconv.Itoa(n)
		i := v1.FindRoute(routes, name)
		if !found[i] {
			p.tasks = append(p.tasks, name)
			p.running.Go(func() { _ = p.read(ctx, name) }) // A failure shows in the probes.
		}
		found[i] = true
	}
	p.running.Wait()
	return p, nil
}

// A watch is the probes of one event. Its service is complete once the prober's running is.
type watch struct {
	*prober
	ctx   context.Context
	began time.Time

	mu      sync.Mutex
	service report.Service
}

// watch probes after an event that began at began, has just struck, and lasts for length.
func (p *prober) watch(ctx context.Context, began time.Time, length time.Duration) *report.Service {
	w := &watch{prober: p, ctx: ctx, began: began}
	p.running.Go(func() { w.sweep(began) })
	p.running.Go(func() { w.goRound(length, func(task string) { w.probe(task) }) })
	return &w.service
}

// watchUnannounced is watch for an event that an operator carries out, now or a little later. It takes
// the first read that is slow for the moment of the event.
func (p *prober) watchUnannounced(ctx context.Context, length time.Duration) *report.Service {
	w := &watch{prober: p, ctx: ctx, began: time.Now()}
	var sweeping atomic.Bool
	probe := func(task string) {
		sent := time.Now()
		answered := make(chan struct{})
		p.running.Go(func() {
			defer close(answered)
			w.probe(task)
			w.noteOutage(time.Since(sent))
		})
		select {
		case <-answered:
		case <-time.After(slowProbe):
			if sweeping.CompareAndSwap(false, true) {
				w.sweep(sent)
				sweeping.Store(false)
			}
			<-answered
		}
	}
	p.running.Go(func() { w.goRound(length, probe) })
	return &w.service
}

// goRound passes over a partition whose last read has not been answered.
func (w *watch) goRound(length time.Duration, probe func(task string)) {
	busy := make([]atomic.Bool, len(w.tasks))
	turns := time.NewTicker(max(probeGap, minRound/time.Duration(len(w.tasks))))
	defer turns.Stop()
	end := time.Now().Add(length + probeAfter)
	for i := 0; time.Now().Before(end) && w.ctx.Err() == nil; i = (i + 1) % len(w.tasks) {
		if busy[i].CompareAndSwap(false, true) {
			w.running.Go(func() {
				defer busy[i].Store(false)
				probe(w.tasks[i])
			})
		}
		<-turns.C
	}
}

// sweep reads every partition at once, and notes how long after struck the last one answered.
func (w *watch) sweep(struck time.Time) {
	var reads sync.WaitGroup
	for _, task := range w.tasks {
		reads.Go(func() {
			if !w.probe(task) {
				w.noteOutage(report.Forever)
			}
			w.noteOutage(time.Since(struck))
		})
	}
	reads.Wait()
}

func (w *watch) probe(task string) (answered bool) {
	sent := time.Now()
	err := w.read(w.ctx, task)
	tookMs := report.In(time.Millisecond, time.Since(sent))
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.service.Probes++; tookMs > w.service.LongestProbeMs {
		w.service.LongestProbeMs, w.service.LongestProbeS = tookMs, report.In(time.Second, sent.Sub(w.began))
	}
	return err == nil
}

func (w *watch) noteOutage(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.service.ServingAgainMs = max(w.service.ServingAgainMs, report.In(time.Millisecond, d))
}
