package wayfarer

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"

	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
)

const ticksPerSecond = 10

// reading is the meters at one moment.
type reading struct {
	at         time.Duration
	nodes, own nodes.Usage
	machine    nodes.MachineTime
}

// readings keeps a recent reading at hand until ctx ends. Reading 300 processes on a busy machine can take
// longer than a tick, so it is done aside, and for at most a tenth of the time.
func readings(ctx context.Context, read func() reading) (latest func() reading) {
	var kept atomic.Pointer[reading]
	kept.Store(new(read()))
	go func() {
		for ctx.Err() == nil {
			began := time.Now()
			kept.Store(new(read()))
			time.Sleep(max(time.Second/ticksPerSecond, 9*time.Since(began)))
		}
	}()
	return func() reading { return *kept.Load() }
}

func (r *run) read() reading {
	now := reading{at: r.firm.Now(), own: nodes.UsageOf(os.Getpid()), machine: nodes.ReadMachineTime()}
	if r.cluster != nil {
		now.nodes = r.cluster.Usage()
	}
	return now
}

// sample writes the series and the means, and shows progress, until ctx ends.
func (r *run) sample(ctx context.Context) {
	out, w := &r.report, r.w
	every := max(1, min(5, int(w.Duration/(10*time.Second))))
	latest := readings(ctx, r.read)
	var first, last reading // of the measured time
	before := latest()      // at the end of the last second
	var cores, steal float64
	var liveSum, ticks, counted int64
	for tick, running := 0, true; running; tick++ {
		due := time.Duration(tick) * time.Second / ticksPerSecond
		running = r.sleepUntil(ctx, due)
		now := latest()
		if !running {
			now = r.read()
		}
		commits, live, orphans := r.firm.Gauges()
		out.NodeRSSMiBMax, out.Generator.RSSMiBMax = max(out.NodeRSSMiBMax, now.nodes.PeakRSS), now.own.PeakRSS
		if due >= w.Warmup && due <= w.Duration {
			if last = now; ticks == 0 {
				first = now
			}
			liveSum, ticks = liveSum+live, ticks+1
		}
		if running && (tick == 0 || tick%ticksPerSecond != 0) {
			continue
		}
		if seconds := (now.at - before.at).Seconds(); seconds > 0 {
			cores, steal = math.Round(100*(now.nodes.CPU-before.nodes.CPU)/seconds)/100, now.machine.StealPercentSince(before.machine)
		}
		at := len(out.Series) + 1
		out.Series = append(out.Series, report.Second{
			AtS: at, Commits: commits - counted, LiveAttempts: live, Orphans: orphans, NodeRSSMiB: now.nodes.RSS,
			NodeCores: cores, StealPercent: steal,
		})
		if running && at%every == 0 {
			fmt.Fprintf(r.Progress, "%4d s %7d commits/s %7d live %5d orphans   ledger wait %v\n",
				at, commits-counted, live, orphans, r.firm.Meter.Recent(at-every, at))
		}
		counted, before = commits, now
	}
	out.LiveAttemptsMean = float64(liveSum) / float64(max(ticks, 1))
	out.Generator.StealPercent = last.machine.StealPercentSince(first.machine)
	if seconds := (last.at - first.at).Seconds(); seconds > 0 {
		r.nodeCores, out.Generator.Cores = (last.nodes.CPU-first.nodes.CPU)/seconds, (last.own.CPU-first.own.CPU)/seconds
	}
}
