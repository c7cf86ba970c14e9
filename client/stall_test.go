package client_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

const (
	stallEnv, spinEnv = "CLIENT_TEST_NODE", "CLIENT_TEST_SPIN"
	stallSilence      = 600 * time.Millisecond
)

// stalledClient is a process that reads twice. With spinEnv it saturates its one CPU
// before the second read, so that a turn of the run queue takes half the silence limit.
func stalledClient(addr string) {
	c, err := client.New(client.Options{Addrs: []string{addr}, Silence: stallSilence})
	if err == nil {
		_, err = c.GetTask(context.Background(), "first")
	}
	if os.Getenv(spinEnv) != "" {
		runtime.GOMAXPROCS(1)
		for range 15 {
			go func() {
				for time.Now().Year() > 0 {
					runtime.KeepAlive(c)
				}
			}()
		}
	}
	if err == nil {
		_, err = c.GetTask(context.Background(), "second")
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func TestTheClientsOwnStallIsNotTheNodesSilence(t *testing.T) {
	t.Parallel()
	for _, stall := range []string{"paused", "saturated"} {
		t.Run(stall, func(t *testing.T) {
			t.Parallel()
			started := make(chan *os.Process, 1)
			nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
				if op.Task() == "second" && stall == "paused" {
					select {
					case process := <-started:
						_ = process.Signal(syscall.SIGSTOP)
						time.Sleep(3 * stallSilence)
						_ = process.Signal(syscall.SIGCONT)
						time.Sleep(stallSilence / 4) // Nothing is waiting for it when it wakes.
					default:
					}
				}
				return whoAmI(node, ctx, op)
			}, "r0")
			nodes[0].noHeartbeat.Store(true)
			cmd := exec.CommandContext(within(t, 2*eventuallyWithin), os.Args[0])
			cmd.Env = append(os.Environ(), stallEnv+"="+nodes[0].addr)
			if stall == "saturated" {
				cmd.Env = append(cmd.Env, spinEnv+"=1")
			}
			cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
			must(t, cmd.Start())
			started <- cmd.Process
			must(t, cmd.Wait())
			equal(t, "operations received", nodes[0].ops.Load(), 2)
			equal(t, "streams opened", nodes[0].streams.Load(), 1)
		})
	}
}
