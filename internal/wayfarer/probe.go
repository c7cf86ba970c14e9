package wayfarer

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/client"
	"intentledger/internal/wayfarer/nodes"
	"intentledger/internal/wayfarer/report"
)

const (
	// All partitions together get one probe in each probeGap, and none more than one in minProbeGap.
	probeGap, minProbeGap = 4 * time.Millisecond, 50 * time.Millisecond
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

func newProber(ctx context.Context, cluster *nodes.Cluster, o client.Options) (*prober, error) {
	partitions, err := cluster.Partitions(ctx)
	if err != nil {
		return nil, fmt.Errorf("count the partitions: %w", err)
	}
	// A new cluster's partitions are equal ranges of the hash.
	p := &prober{tasks: make([]string, partitions)}
	for n, missing := 0, partitions; missing > 0; n++ {
		name := "probe-" + strconv.Itoa(n)
		if i := min(int(xxhash.Sum64String(name)/(math.MaxUint64/uint64(partitions))), partitions-1); p.tasks[i] == "" {
			p.tasks[i], missing = name, missing-1
		}
	}
	p.client, err = client.New(o)
	return p, err
}

// watch probes after an event that began at began, has just struck, and lasts for length.
// The result is complete once p.running is.
func (p *prober) watch(ctx context.Context, began time.Time, length time.Duration) *report.Service {
	s, gap := new(report.Service), max(minProbeGap, probeGap*time.Duration(len(p.tasks)))
	var mu sync.Mutex
	for _, task := range p.tasks {
		p.waiting.Add(1)
		p.running.Go(func() {
			serving, longest := p.probe(ctx, task, began, length+probeAfter, gap)
			mu.Lock()
			defer mu.Unlock()
			s.ServingAgainMs = max(s.ServingAgainMs, report.In(time.Millisecond, serving))
			s.LongestProbeMs = max(s.LongestProbeMs, report.In(time.Millisecond, longest))
		})
	}
	return s
}

func (p *prober) probe(ctx context.Context, task string, began time.Time, length, gap time.Duration) (serving, longest time.Duration) {
	answered := sync.OnceFunc(p.waiting.Done)
	defer answered()
	for serving = report.Forever; serving == report.Forever || time.Since(began) < length; time.Sleep(gap) {
		sent := time.Now()
		_, err := p.client.GetTask(ctx, task)
		if longest = max(longest, time.Since(sent)); err != nil {
			break
		}
		serving = min(serving, time.Since(began))
		answered()
	}
	return serving, longest
}
