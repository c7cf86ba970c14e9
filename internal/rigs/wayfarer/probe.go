package wayfarer

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
)

const (
	// All partitions together get one probe in each probeGap, and none more than one in minProbeGap.
	probeGap, minProbeGap = 4 * time.Millisecond, 50 * time.Millisecond
	// blindProbeGap is between the probes of each partition when the moment of an event is not known.
	blindProbeGap = 100 * time.Millisecond
	// probeAfter is how long probes go on after an event has ended: long enough to see a
	// returning node take its leaderships back.
	probeAfter = 10 * time.Second
)

// prober times linearizable reads of one empty task in each partition.
type prober struct {
	client *client.Client
	tasks  []string
	// A probe is waiting until its partition first answers.
	waiting, running sync.WaitGroup
}

// newProber takes a shard's share of the partitions, and connects to their leaders.
func newProber(ctx context.Context, o client.Options, shard report.Shard) (*prober, error) {
	routes, err := nodes.Routes(ctx, o)
	if err != nil {
		return nil, fmt.Errorf("list the partitions: %w", err)
	}
	p := new(prober)
	if p.client, err = client.New(o); err != nil {
		return nil, err
	}
	for n, found := 0, map[int]bool{}; len(found) < len(routes); n++ {
		name := "probe-" + strconv.Itoa(n)
		i := v1.FindRoute(routes, name)
		if !found[i] && i%max(shard.Of, 1) == shard.Index {
			p.tasks = append(p.tasks, name)
			p.running.Go(func() { _, _ = p.client.GetTask(ctx, name) }) // A failure shows in the probes.
		}
		found[i] = true
	}
	p.running.Wait()
	return p, nil
}

// watch probes after an event that began at began, has just struck, and lasts for length.
// The result is complete once p.running is.
func (p *prober) watch(ctx context.Context, began time.Time, length time.Duration) *report.Service {
	return p.watchAll(ctx, began, length, max(minProbeGap, probeGap*time.Duration(len(p.tasks))), false)
}

// watchForGaps is watch for an event that an operator carries out, now or a little later.
// It gives the longest time between two answers of one partition, which no outage exceeds.
func (p *prober) watchForGaps(ctx context.Context, length time.Duration) *report.Service {
	return p.watchAll(ctx, time.Now(), length, blindProbeGap, true)
}

func (p *prober) watchAll(ctx context.Context, began time.Time, length, gap time.Duration, blind bool) *report.Service {
	s := new(report.Service)
	var mu sync.Mutex
	for _, task := range p.tasks {
		p.running.Go(func() {
			serving, longest := p.probe(ctx, task, began, length+probeAfter, gap, blind)
			mu.Lock()
			defer mu.Unlock()
			s.ServingAgainMs = max(s.ServingAgainMs, report.In(time.Millisecond, serving))
			s.LongestProbeMs = max(s.LongestProbeMs, report.In(time.Millisecond, longest))
		})
	}
	return s
}

func (p *prober) probe(ctx context.Context, task string, began time.Time, length, gap time.Duration, blind bool) (serving, longest time.Duration) {
	for answered := began; serving == 0 || time.Since(began) < length; time.Sleep(gap) {
		sent := time.Now()
		_, err := p.client.GetTask(ctx, task)
		longest = max(longest, time.Since(sent))
		if serving == 0 || blind {
			if serving = max(serving, time.Since(answered)); err != nil {
				serving = report.Forever
			}
		}
		if answered = time.Now(); err != nil {
			break
		}
	}
	return serving, longest
}
