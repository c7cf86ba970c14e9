package wayfarer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
	"intentledger/internal/server/socket"
)

// A large fleet needs more open files than one process may have. The run then starts further processes of its own
// program, and gives each a shard. It keeps the first shard, the nodes and their events. The others are sent a job,
// say when their workers have connected, are sent the time to start, and answer with a report, all as JSON.

const (
	// AssistCommand is the argument with which the program must call Assist.
	AssistCommand = "assist"

	// With more of either, each collection of garbage would stall a process for too long. At 15,000 effects a second
	// that outlasted its leases. See journal/bugs/CP1-the-generator-stands-still-at-high-rates.md.
	mostWorkersInAProcess, mostEffectsPerSInAProcess = 4000, 6000
	// filesForOthers are kept for all but the workers.
	filesForOthers = 512
	// startAfter lets every process hear the time to start before it has come.
	startAfter = 500 * time.Millisecond
)

// processesFor sizes the generator. A worker has a home and a standby, and a connection to each leader that
// gets about a request a second from it. The sockets of dead workers may add half as many.
func processesFor(w *workload.Workload, nodeCount, files int) int {
	const requestsPerEffect = 6
	each, forRate := nodeCount, 1
	if w.ClosedTrips == 0 {
		each = min(nodeCount, 3+int(requestsPerEffect*w.EffectsPerS)/w.Workers)
		forRate = min(int(math.Ceil(w.EffectsPerS/mostEffectsPerSInAProcess)), w.Workers)
	}
	workers := min(max(2*(files-filesForOthers)/(3*each), 1), mostWorkersInAProcess)
	return max((w.Workers+workers-1)/workers, forRate)
}

// countProcesses returns how many share the run.
func (c Config) countProcesses(ctx context.Context, w *workload.Workload) (int, error) {
	nodeCount := c.Cluster.Nodes
	switch {
	case c.Processes > w.Workers:
		return 0, fmt.Errorf("%d processes need as many workers, and the workload has %d", c.Processes, w.Workers)
	case c.Processes != AsManyAsNeeded:
		return max(c.Processes, 1), nil
	case w.Workers == 1 || c.Shard.Of > 0 || c.Firm.Unprotected || c.Firm.History != nil:
		return 1, nil
	case len(c.Addrs) > 0:
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		routes, _ := nodes.Routes(ctx, client.Options{Addrs: c.Addrs}) // The first node may be down.
		holders := map[uint64]bool{}
		for _, route := range routes {
			for _, id := range route.Replicas {
				holders[id] = true
			}
		}
		nodeCount = max(len(holders), len(c.Addrs))
	}
	return processesFor(w, nodeCount, int(socket.MaxOpenFiles())), nil
}

// A job is one shard of a run.
type job struct {
	Workload *workload.Workload
	Config   Config
}

// An assistant is a process that runs a job.
type assistant struct {
	shard report.Shard
	in    *json.Encoder
	out   *json.Decoder
	stop  func()
}

// startAssistants starts a process for each shard but the first.
func (r *run) startAssistants(ctx context.Context, whole *workload.Workload, o client.Options) error {
	// Idle processors spin, so all the processes together get only twice as many as there are cores.
	cores := runtime.GOMAXPROCS(0)
	processors := min(cores, max(2, 2*cores/r.Shard.Of))
	runtime.GOMAXPROCS(processors)
	for index := 1; index < r.Shard.Of; index++ {
		a, err := startAssistant(ctx, o, processors)
		if err != nil {
			return fmt.Errorf("start another process of the generator: %w", err)
		}
		a.shard, r.assistants = report.Shard{Index: index, Of: r.Shard.Of}, append(r.assistants, a)
		c := Config{Firm: r.Firm, Transport: r.Transport, Addrs: o.Addrs, OwnsCollector: r.OwnsCollector, Shard: a.shard}
		if err := a.in.Encode(job{whole, c}); err != nil {
			return a.failed(err)
		}
	}
	return nil
}

func startAssistant(ctx context.Context, o client.Options, processors int) (*assistant, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.CommandContext(ctx, program, AssistCommand)
	process.Env, process.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", processors)), os.Stderr
	if o.CAFile != "" {
		process.Env = append(process.Env, "INTENTLEDGER_CA="+o.CAFile, "INTENTLEDGER_KEY="+o.Key)
	}
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	stop := func() {
		_ = process.Process.Kill() // It has usually ended by itself.
		_ = process.Wait()
	}
	return &assistant{in: json.NewEncoder(in), out: json.NewDecoder(out), stop: stop}, process.Start()
}

func (a *assistant) failed(err error) error {
	return fmt.Errorf("the generator's process %v has failed: %w", a.shard, err)
}

func (r *run) stopAssistants() {
	for _, a := range r.assistants {
		a.stop()
	}
}

// agreeOnStart waits until all workers have connected.
func (r *run) agreeOnStart() (time.Time, error) {
	for _, a := range r.assistants {
		if err := a.out.Decode(new(struct{})); err != nil {
			return time.Time{}, a.failed(err)
		}
	}
	start := r.StartAt
	if start.IsZero() {
		start = time.Now().Add(startAfter)
	}
	for _, a := range r.assistants {
		if err := a.in.Encode(start); err != nil {
			return time.Time{}, a.failed(err)
		}
	}
	return start, nil
}

// mergeAssistants returns the report of the whole run.
func (r *run) mergeAssistants(own *report.Report) (*report.Report, error) {
	shards := []*report.Report{own}
	for _, a := range r.assistants {
		shard := new(report.Report)
		if err := a.out.Decode(shard); err != nil {
			return nil, a.failed(err)
		}
		shards = append(shards, shard)
	}
	all, err := report.Merge(shards)
	if err == nil {
		all.Notes = append(all.Notes, own.Notes...)
	}
	return all, err
}

// Assist runs the job that another process's Run sends it. It stops if its input ends.
func Assist(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in, out := json.NewDecoder(input), json.NewEncoder(output)
	var j job
	if err := in.Decode(&j); err != nil {
		return fmt.Errorf("read the job that `wayfarer run` sends: %w", err)
	}
	if j.Workload == nil {
		return errors.New("the job has no workload")
	}
	j.Config.Progress = io.Discard
	j.Config.connected = func() (start time.Time, err error) {
		err = errors.Join(out.Encode(struct{}{}), in.Decode(&start))
		go func() {
			_, _ = io.Copy(io.Discard, input)
			stop()
		}()
		return start, err
	}
	shard, err := Run(ctx, j.Workload, j.Config)
	if err != nil {
		return err
	}
	return out.Encode(shard)
}
