package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"intentledger/client"
)

const (
	// bystanderEnv makes this program the bystanders. It holds the nodes' addresses.
	bystanderEnv      = "STALLS_BYSTANDERS"
	bystanderGap      = time.Second / 200
	bystanderBytes    = 2000 // of each receipt; small answers would hide some stalls
	bystanderPatience = 30 * time.Second
	warmUp            = 300 * time.Millisecond
	calmFor           = time.Second
)

// waits are for a whole effect (Begin, Claim and Commit), counted from when it was due.
type waits struct {
	P99, Worst time.Duration
	CalmP99    time.Duration // Just before the case.
	OwnDelay   time.Duration // The latest that an effect was started. If it is high, the machine is too busy to judge.
	BySecond   []int64       // The worst, in ms, of the effects that were due in each second.
	Failed     int
	Failure    string
}

// bystanders is the parent's handle on their process. That writes a line when the case may begin, and
// its waits once its input is closed.
type bystanders struct {
	cmd    *exec.Cmd
	input  io.Closer
	output *bufio.Reader
}

func startBystanders(ctx context.Context, r *rig) (*bystanders, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self)
	if r.pin {
		var cpus []string
		for _, cpu := range r.bystanderCPUs {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
		cmd = exec.CommandContext(ctx, "taskset", "-c", strings.Join(cpus, ","), self)
	}
	cmd.Env = append(os.Environ(), bystanderEnv+"="+strings.Join(r.cluster.Addrs(), ","), fmt.Sprint("GOMAXPROCS=", bystanderCores),
		"INTENTLEDGER_KEY="+r.bystanderKey, "INTENTLEDGER_CA="+r.cluster.Credentials.CAFile)
	cmd.Stderr = os.Stderr
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	b := &bystanders{cmd, input, bufio.NewReader(output)}
	if _, err := b.output.ReadString('\n'); err != nil {
		return nil, fmt.Errorf("the bystanders did not start: %w", cmd.Wait())
	}
	return b, nil
}

func (b *bystanders) stop() (w waits, err error) {
	b.input.Close()
	decodeErr := json.NewDecoder(b.output).Decode(&w)
	if err := b.cmd.Wait(); err != nil {
		return w, fmt.Errorf("the bystanders: %w", err)
	}
	return w, decodeErr
}

// bystand is the bystanders' process.
func bystand() error {
	ledger, err := client.New(client.Options{Addrs: strings.Split(os.Getenv(bystanderEnv), ",")})
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(context.Background(), bystanderPatience)
	defer cancel()
	if err := ledger.SetProvider(ctx, client.Provider{Name: provider}); err != nil {
		return err
	}
	offer(ledger, "warm", time.After(warmUp))
	calm := offer(ledger, "calm", time.After(calmFor))
	fmt.Println("ready")

	closed := make(chan time.Time)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // However it ends, the case is over.
		close(closed)
	}()
	during := offer(ledger, "bystander", closed)
	during.CalmP99 = calm.P99
	return json.NewEncoder(os.Stdout).Encode(during)
}

// offer starts effects at a steady rate, whether or not the earlier ones have ended.
func offer(ledger *client.Client, prefix string, end <-chan time.Time) (w waits) {
	var (
		mu      sync.Mutex
		all     []time.Duration
		running sync.WaitGroup
	)
	receipt, began := randomBytes(bystanderBytes), time.Now()
	perform := func(task string, due time.Time) {
		delay := time.Since(due)
		ctx, cancel := context.WithTimeout(context.Background(), bystanderPatience)
		defer cancel()
		err := bookWith(ctx, ledger, client.Step{Task: task, Name: "book"}, func(context.Context, *client.Grant) ([]byte, error) {
			return receipt, nil
		})
		mu.Lock()
		defer mu.Unlock()
		all = append(all, time.Since(due))
		second := int(due.Sub(began) / time.Second)
		w.BySecond = append(w.BySecond, make([]int64, max(second+1-len(w.BySecond), 0))...)
		w.BySecond[second] = max(w.BySecond[second], time.Since(due).Milliseconds())
		w.OwnDelay = max(w.OwnDelay, delay)
		if err != nil {
			w.Failed++
			w.Failure = err.Error()
		}
	}
	for i := 0; ; i++ {
		due := began.Add(time.Duration(i) * bystanderGap)
		time.Sleep(time.Until(due))
		running.Go(func() { perform(name(prefix, i), due) })
		select {
		case <-end:
			running.Wait()
			slices.Sort(all)
			w.P99, w.Worst = all[len(all)*99/100], all[len(all)-1]
			return w
		default:
		}
	}
}
