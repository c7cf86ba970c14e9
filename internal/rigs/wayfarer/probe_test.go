package wayfarer

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"intentledger/internal/rigs/wayfarer/report"
)

const (
	partitions  = 1200
	rackOutage  = 200 * time.Millisecond
	worstOutage = 3 * time.Second
)

// rackLostAt probes a cluster in which a third of the partitions stop for a while, and one for longer.
func rackLostAt(struck time.Time) *prober {
	p := &prober{read: func(_ context.Context, task string) error {
		i, _ := strconv.Atoi(task)
		outage := time.Duration(0)
		if i == 600 {
			outage = worstOutage
		} else if i%3 == 0 {
			outage = rackOutage
		}
		if !time.Now().Before(struck) {
			time.Sleep(time.Until(struck.Add(outage)))
		}
		return nil
	}}
	for i := range partitions {
		p.tasks = append(p.tasks, strconv.Itoa(i))
	}
	return p
}

func TestProbesFindTheSlowestPartitionWithFewReads(t *testing.T) {
	const length = 20 * time.Second
	for name, start := range map[string]func(context.Context) (*prober, *report.Service){
		"announced": func(ctx context.Context) (*prober, *report.Service) {
			p := rackLostAt(time.Now())
			return p, p.watch(ctx, time.Now(), length)
		},
		// The round has just passed the slowest partition, and is not back before that serves again.
		"unannounced": func(ctx context.Context) (*prober, *report.Service) {
			p := rackLostAt(time.Now().Add(610 * probeGap))
			return p, p.watchUnannounced(ctx, length)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, seen := start(t.Context())
				p.running.Wait()
				want := report.In(time.Millisecond, worstOutage)
				if seen.ServingAgainMs > want || seen.ServingAgainMs < want-report.In(time.Millisecond, 3*probeGap) {
					t.Errorf("serving again after %v ms, want %v", seen.ServingAgainMs, want)
				}
				if struck := map[string]float64{"unannounced": (610 * probeGap).Seconds()}[name]; seen.LongestProbeS < struck || seen.LongestProbeS > struck+0.2 {
					t.Errorf("the longest probe was sent after %v s, want just after %v", seen.LongestProbeS, struck)
				}
				if most := int((length+probeAfter)/probeGap) + partitions; seen.Probes > most {
					t.Errorf("%d probes, want at most %d", seen.Probes, most)
				}
			})
		})
	}
}
