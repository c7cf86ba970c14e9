package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

const (
	// A small store takes under half of this, which leaves room for a busy machine.
	within = 30 * time.Second

	secret = "passport-X4417729"
	kept   = "itinerary-to-keep"
)

// The huge task gets an index, whose keys bring its steps' names into Pebble's tables.
var secretTasks = map[string][]byte{
	"small": []byte(secret),
	"large": bytes.Repeat([]byte(secret), 100),
	"huge":  bytes.Repeat([]byte(secret), 3000),
}

// startWithSecrets returns a cluster that has the secret in the log, tables and history files of every
// node, beside a task that must stay.
func startWithSecrets(t *testing.T) *cluster {
	t.Parallel()
	c := start(t, within, localcluster.Options{Partitions: 4})
	for task, payload := range secretTasks {
		for step := range 1 + len(payload)/1000 {
			name := fmt.Sprint("night-", step)
			if step%8 == 2 {
				name += secret
			}
			_, err := c.book(t.Context(), task, name, payload)
			c.must(err)
		}
	}
	_, err := c.book(t.Context(), "kept", "night", bytes.Repeat([]byte(kept), 100))
	c.must(err)
	for _, n := range c.Nodes {
		c.until(time.Minute, func() string {
			// A stop writes out the state as far as the last checkpoint.
			c.must(errors.Join(n.Terminate(), n.Start(), c.WaitServing(t.Context())))
			files, _ := c.search(n, secret)
			for _, suffix := range []string{".log", ".sst", ".blob"} {
				if !slices.ContainsFunc(files, func(name string) bool { return strings.HasSuffix(name, suffix) }) {
					time.Sleep(2 * time.Second)
					return fmt.Sprintf("%s has the secret in no %s file, but in %v", n.Name, suffix, files)
				}
			}
			return ""
		})
	}
	return c
}

func (c *cluster) tombstoneSecrets() {
	var group sync.WaitGroup
	for task := range secretTasks {
		group.Go(func() {
			if err := c.tombstone(c.tb.Context(), task); err != nil {
				c.tb.Error(err)
			}
		})
	}
	group.Wait()
}

func (c *cluster) requireErased(nodes ...*localcluster.Node) {
	c.tb.Helper()
	began := time.Now()
	c.until(within, func() string {
		for _, n := range nodes {
			if files, _ := c.search(n, secret); len(files) > 0 {
				return fmt.Sprintf("%s has the secret in %v", n.Name, files)
			}
		}
		return ""
	})
	c.tb.Logf("erased after %v", time.Since(began).Round(100*time.Millisecond))
}

// requireRestKept restarts all nodes, so that the answers come from their files.
func (c *cluster) requireRestKept() {
	ctx := c.tb.Context()
	for _, n := range c.Nodes {
		c.must(errors.Join(n.Kill(), n.Start()))
	}
	c.must(c.WaitServing(ctx))
	result, err := c.book(ctx, "kept", "night", nil)
	if err != nil || !bytes.Equal(result, bytes.Repeat([]byte(kept), 100)) {
		c.tb.Errorf("the task that was kept has the result %.40q, %v", result, err)
	}
	for task := range secretTasks {
		if _, err := c.book(ctx, task, "night-0", nil); !errors.Is(err, client.ErrTaskClosed) {
			c.tb.Errorf("a late retry of %s got %v", task, err)
		}
	}
	c.requireErased(c.Nodes...)
}

func TestAnIdleClusterErasesAndFreesTheSpace(t *testing.T) {
	c := startWithSecrets(t)
	for _, n := range c.Nodes {
		if _, size := c.search(n, secret); size < 10<<20 || c.logged(n, roundBegan) > 0 {
			t.Fatalf("before any tombstone, %s has %d bytes and began %d rounds", n.Name, size, c.logged(n, roundBegan))
		}
	}
	c.tombstoneSecrets()
	c.requireErased(c.Nodes...)
	for _, n := range c.Nodes {
		c.untilLogged(within, n, roundEnded)
		if _, size := c.search(n, secret); size > 1<<20 {
			t.Errorf("%s still has %d bytes", n.Name, size)
		}
	}
	c.requireRestKept()
}

func TestALoadedClusterErasesWhileOtherTasksShrink(t *testing.T) {
	c := startWithSecrets(t)
	ctx, stop := context.WithCancel(t.Context())
	var agents sync.WaitGroup
	var booked atomic.Int64
	for range 8 {
		agents.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				n := booked.Add(1)
				task := fmt.Sprint("trip-", n)
				_, err := c.book(ctx, task, "night", bytes.Repeat([]byte("other"), 1000))
				if err == nil && n%4 == 0 {
					_, err = c.sdk.CloseTask(ctx, task, client.Closing{Retention: time.Millisecond})
				}
				if err != nil && ctx.Err() == nil {
					t.Errorf("%s: %v", task, err)
				}
			}
		})
	}
	defer agents.Wait()
	defer stop()
	// So the secrets shrink during a round that does not cover them.
	c.untilLogged(within, c.Nodes[0], roundBegan)
	c.tombstoneSecrets()
	c.requireErased(c.Nodes...)
	stop()
	agents.Wait()
	t.Logf("%d tasks were booked meanwhile", booked.Load())
	c.requireRestKept()
}

func TestErasureGoesOnAcrossKills(t *testing.T) {
	c := startWithSecrets(t)
	c.tombstoneSecrets()
	c.must(errors.Join(c.Nodes[0].Kill(), c.Nodes[0].Start()))
	c.untilLogged(within, c.Nodes[1], roundBegan)
	for _, n := range c.Nodes[1:] {
		c.must(errors.Join(n.Kill(), n.Start()))
	}
	c.requireErased(c.Nodes...)
	c.requireRestKept()
}

func TestANodeThatLearnsOfTombstonesBySnapshotErasesToo(t *testing.T) {
	c := startWithSecrets(t)
	absent, present := c.Nodes[2], c.Nodes[:2]
	c.must(absent.Kill())
	c.tombstoneSecrets()
	// Once these are erased, their logs no longer hold what the absent node lacks.
	c.requireErased(present...)
	c.must(absent.Start())
	c.requireErased(absent)
	if c.logged(absent, "installed a snapshot") == 0 {
		t.Error("the node caught up without a snapshot")
	}
	c.requireRestKept()
}
