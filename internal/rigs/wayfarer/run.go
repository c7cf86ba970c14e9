// Package wayfarer runs a workload against a cluster, and audits the run.
package wayfarer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/firm"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// Config says where and how to run a workload.
type Config struct {
	Firm      firm.Options
	Transport client.Transport
	// Addrs are the nodes of a running cluster. With none, the run starts its own.
	Addrs []string
	// Cluster describes that one. Its Dir is the folder in which the run makes its own.
	Cluster  nodes.Options
	NodeCPUs int  // 0 for no pinning
	Keep     bool // leave the nodes' data and logs
	// RandomFaults, if not 0, is the mean time between seeded faults.
	RandomFaults time.Duration
	// OwnsCollector lets the run decide when this process collects garbage.
	OwnsCollector bool
	Progress      io.Writer `json:"-"`
	// Processes is how many share the workers, or AsManyAsNeeded. With more than one, the program must know AssistCommand.
	Processes int
	// Shard is this generator's part, if several share the run. They all start at StartAt.
	Shard   report.Shard
	StartAt time.Time
	// connected, if set, is called once the workers have connected, and returns StartAt.
	connected func() (time.Time, error)
}

// AsManyAsNeeded has the run count its Processes.
const AsManyAsNeeded = -1

const (
	connectTimeout = 30 * time.Second
	// filesPerWorker allows for a connection to each of three nodes, and as many of a dead worker's.
	filesPerWorker = 8
	// The generator has kept to its arrival times if 99% of trips start within maxLateness.
	maxLateness = 100 * time.Millisecond
)

type run struct {
	Config
	w         *workload.Workload
	firm      *firm.Firm
	cluster   *nodes.Cluster // nil unless it is the run's own
	prober    *prober
	collector *collector // nil unless OwnsCollector

	assistants []*assistant

	report    report.Report
	nodeCores float64 // in use, between warm-up and the end

	mu     sync.Mutex
	failed []error
}

// Run returns an error if there is no run to report on. The report says whether it passed.
func Run(ctx context.Context, w *workload.Workload, c Config) (*report.Report, error) {
	processes, err := c.countProcesses(ctx, w)
	if err != nil {
		return nil, err
	}
	if processes > 1 {
		c.Shard = report.Shard{Of: processes}
	}
	r := &run{Config: c, w: shareOf(w, c.Shard), report: report.Report{
		Shard: c.Shard, Seed: w.Seed, Unprotected: c.Firm.Unprotected, WarmupS: w.Warmup.Seconds(), DurationS: w.Duration.Seconds(),
		Failures: []string{}, Notes: []string{}, Violations: []string{},
	}}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if err := r.checkEvents(); err != nil {
		return nil, err
	}
	nodes.GrowFileTable(r.w.Workers * filesPerWorker)
	if c.OwnsCollector {
		r.collector = newCollector(r.w, r.processesHere(processes))
	}
	options, prefix := client.Options{Addrs: c.Addrs}, ""
	if r.ownsNodes() {
		stop, err := r.startNodes(ctx)
		if err != nil {
			return nil, err
		}
		defer stop()
		options = r.cluster.ClientOptions()
	} else if len(c.Addrs) > 0 {
		prefix = strings.ToLower(rand.Text()[:10]) + "."
		r.note("this run's tasks and providers are named %s*; the nodes' CPU and memory are not measured", prefix)
	}
	if len(c.Firm.Relays) > 0 { // The workers would take the environment's CA to mean that a relay speaks TLS.
		options.CAFile, options.Key = cmp.Or(options.CAFile, os.Getenv("INTENTLEDGER_CA")), cmp.Or(options.Key, os.Getenv("INTENTLEDGER_KEY"))
		_ = os.Unsetenv("INTENTLEDGER_CA")
	}
	if processes > 1 {
		defer r.stopAssistants()
		if err := r.startAssistants(ctx, w, options); err != nil {
			return nil, err
		}
		r.connected = r.agreeOnStart
	}
	r.firm = firm.New(r.w, c.Firm, prefix, abort)
	defer r.firm.Close()
	if !c.Firm.Unprotected {
		if err := r.connect(ctx, options); err != nil {
			return nil, err
		}
	}
	if r.prober != nil {
		defer r.prober.close()
	}
	if r.collector != nil {
		r.collector.prepare(r.StartAt)
	}
	if err := r.awaitStart(ctx); err != nil {
		return nil, err
	}
	r.play(ctx)
	if ctx.Err() != nil {
		return nil, errors.Join(context.Cause(ctx), r.failures())
	}
	if processes > 1 {
		return r.mergeAssistants(r.conclude())
	}
	return r.conclude(), nil
}

// processesHere counts the run's processes on this machine. A shard that an operator has started has its machine to itself.
func (r *run) processesHere(started int) int {
	if isAssistant := r.connected != nil; isAssistant {
		return r.Shard.Of
	}
	return started
}

func (r *run) ownsNodes() bool { return len(r.Addrs) == 0 && !r.Firm.Unprotected }

func (r *run) startNodes(ctx context.Context) (stop func(), err error) {
	o := r.Cluster
	if o.Binary == "" {
		if o.Binary, err = nodes.FindBinary(); err != nil {
			return nil, err
		}
	}
	if o.Dir, err = os.MkdirTemp(o.Dir, "wayfarer-"); err != nil {
		return nil, err
	}
	tidy := func() { _ = os.RemoveAll(o.Dir) }
	if r.Keep {
		tidy = func() {}
		r.note("the nodes' data and logs are kept in %s", o.Dir)
	}
	if nodes.InMemory(o.Dir) {
		r.note("the nodes' data is in tmpfs, where fsync is free: give --dir for real figures")
	}
	if r.NodeCPUs > 0 {
		if o.CPUs, err = nodes.ReserveCPUs(o.Nodes, r.NodeCPUs); err != nil {
			r.note("nothing is pinned: %v", err)
		}
	}
	if r.cluster, err = nodes.Start(ctx, o, r.fail); err != nil {
		if os.Remove(o.Dir) != nil { // It is not empty.
			err = fmt.Errorf("%w\nthe nodes' logs are in %s", err, o.Dir)
		}
		return nil, errors.Join(fmt.Errorf("start the nodes: %w", err), r.failures())
	}
	fmt.Fprintf(r.Progress, "%d nodes serve at %s\n", o.Nodes, strings.Join(r.cluster.ClientOptions().Addrs, ","))
	return func() { r.cluster.Stop(); tidy() }, nil
}

func (r *run) connect(ctx context.Context, o client.Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	o.Transport = r.Transport
	if err := r.firm.Connect(ctx, o); err != nil {
		return fmt.Errorf("prepare the cluster at %s: %w", strings.Join(o.Addrs, ","), err)
	}
	hasNodeEvents := r.RandomFaults > 0 || r.has(workload.Action.OnNodes)
	if hasNodeEvents && r.Shard.Index == 0 { // One generator probes for all.
		r.prober, err = newProber(ctx, o)
	}
	return err
}

// play takes the run from its first trip to the audit's verdict.
func (r *run) play(ctx context.Context) {
	r.firm.Start()
	working, timeUp := context.WithTimeout(ctx, r.w.Duration+r.w.Drain)
	defer timeUp()
	var background, faults sync.WaitGroup
	background.Go(func() { r.sample(working) })
	if r.collector != nil {
		background.Go(func() { r.report.Generator.Collections = r.collector.run(working, r.firm.Now) })
	}
	faults.Go(func() { r.playEvents(ctx, working) })
	if r.RandomFaults > 0 {
		faults.Go(func() { r.playRandomFaults(working) })
	}
	r.sleepUntil(working, r.w.Duration)
	faults.Wait()
	r.firm.Drain(working)
	r.report.DrainedS = report.In(time.Second, r.firm.Now()-r.w.Duration)
	timeUp()
	background.Wait()
	if r.prober != nil {
		r.prober.running.Wait()
	}
	if ctx.Err() != nil {
		return
	}
	fmt.Fprintf(r.Progress, "auditing %d tasks\n", r.firm.Tasks())
	r.firm.Audit(ctx, &r.report)
}

func (r *run) conclude() *report.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	out := &r.report
	for _, err := range r.failed {
		out.Failures = append(out.Failures, err.Error())
	}
	if out.EffectsPerS > 0 {
		out.ServerCPUPer1000 = r.nodeCores / out.EffectsPerS * 1000
	}
	late := out.Generator.Lateness
	if out.Generator.KeptUp = late.P99 <= report.In(time.Millisecond, maxLateness); !out.Generator.KeptUp {
		out.Failures = append(out.Failures, fmt.Sprintf(
			"the generator did not keep to its arrival times (trips started late by %v), so the waits are not the ledger's alone", late))
	}
	out.Passed = len(out.Failures) == 0
	return out
}

// sleepUntil is false if ctx ended first.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - r.firm.Now()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// fail lets the run go on, so that the audit still has its say.
func (r *run) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed = append(r.failed, err)
	headline, _, _ := strings.Cut(err.Error(), ";")
	fmt.Fprintln(r.Progress, headline)
}

func (r *run) failures() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.failed...)
}

// note is for use before the run starts.
func (r *run) note(format string, args ...any) {
	r.report.Notes = append(r.report.Notes, fmt.Sprintf(format, args...))
	fmt.Fprintf(r.Progress, format+"\n", args...)
}
