package api

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

var (
	storedTasks   = flag.Int("tasks", 10_000, "BenchmarkReview stores this many tasks of one effect")
	bigEffects    = flag.Int("big", 10_000, "and one task of this many effects")
	waitingClaims = flag.Int("waiting", 5_000, "and leaves this many claims in doubt")
	partitions    = flag.Int("partitions", 12, "in this many partitions")
)

// effect claims in a step of its own, and commits, or else leaves the claim in doubt.
func effect(ctx context.Context, c *client.Client, task, step string, commit bool) error {
	payload := make([]byte, 128)
	began, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: task, Step: step, AttemptId: "a", LeaseMs: 600_000}}})
	if err != nil {
		return err
	}
	a := began.GetBegin().Attempt
	claimed, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
		Attempt: a, ClaimId: "c", Provider: "hotels", Intent: &v1.Intent{Kind: step}, Request: payload,
	}}})
	if err != nil {
		return err
	}
	end := &v1.Op{Request: &v1.Op_Release{Release: &v1.ReleaseRequest{Attempt: a}}}
	if commit {
		end.Request = &v1.Op_Commit{Commit: &v1.CommitRequest{Attempt: a, Token: claimed.GetClaim().Claim.Token, Receipt: payload, Finish: true}}
	}
	if _, err = c.Do(ctx, end); !commit && client.InTheWay(err) == nil && ctx.Err() == nil {
		return nil // A Release that was sent twice is FENCED.
	}
	return err
}

// fill runs do for 0 to n-1, many at once.
func fill(tb testing.TB, n int, do func(i int) error) {
	var g errgroup.Group
	var next atomic.Int64
	for range min(n, 2000) {
		g.Go(func() (err error) {
			for i := int(next.Add(1)); i <= n && err == nil; i = int(next.Add(1)) {
				err = do(i - 1)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		tb.Fatal(err)
	}
}

func sdkOf(tb testing.TB, c *localcluster.Cluster) *client.Client {
	sdk := must(client.New(client.Options{Addrs: c.Addrs()}))
	tb.Cleanup(sdk.Close)
	if err := sdk.SetProvider(tb.Context(), client.Provider{Name: "hotels"}); err != nil {
		tb.Fatal(err)
	}
	return sdk
}

// BenchmarkReview times what an operator opens, after a restart of every node has emptied the caches.
func BenchmarkReview(b *testing.B) {
	ctx := b.Context()
	c := clustertest.StartWith(b, localcluster.Options{Nodes: 3, Partitions: *partitions})
	sdk := sdkOf(b, c)
	fill(b, *storedTasks, func(i int) error { return effect(ctx, sdk, fmt.Sprint("trip-", i), "hotel", true) })
	fill(b, *bigEffects, func(i int) error { return effect(ctx, sdk, "big", fmt.Sprint("s", i), true) })
	fill(b, *waitingClaims, func(i int) error { return effect(ctx, sdk, fmt.Sprint("stuck-", i), "hotel", false) })
	for _, n := range c.Nodes {
		if err := n.Terminate(); err != nil {
			b.Fatal(err)
		}
		if err := n.Start(); err != nil {
			b.Fatal(err)
		}
		if err := c.WaitServing(ctx); err != nil {
			b.Fatal(err)
		}
	}
	review := must(apiclient.New(c.Nodes[0].Addr, c.Credentials)).Review
	timed := func(name string, open func() (items int), want int) {
		b.Run(name, func(b *testing.B) {
			var ms []float64
			for b.Loop() {
				began := time.Now()
				if got := open(); got != want {
					b.Fatalf("got %d items, want %d", got, want)
				}
				ms = append(ms, time.Since(began).Seconds()*1000)
			}
			slices.Sort(ms)
			b.ReportMetric(ms[len(ms)/2], "median-ms")
			b.ReportMetric(ms[len(ms)*99/100], "p99-ms")
			b.ReportMetric(ms[len(ms)-1], "worst-ms")
		})
	}
	timed("small history", func() int {
		return len(must(review.GetHistory(ctx, &v1.GetHistoryRequest{Task: fmt.Sprint("trip-", rand.N(*storedTasks))})).Events)
	}, 4)
	for _, newestFirst := range []bool{false, true} {
		request := &v1.GetHistoryRequest{Task: "big", NewestFirst: newestFirst}
		timed(fmt.Sprint("big history, newest first ", newestFirst), func() int {
			page := must(review.GetHistory(ctx, request))
			request.Cursor = page.NextCursor
			return min(len(page.Events), 1)
		}, 1)
	}
	for _, limit := range []int{100, 1000} {
		timed(fmt.Sprint("waiting, limit ", limit), func() int {
			return int(must(review.ListWaiting(ctx, &v1.ListWaitingRequest{Limit: uint32(limit)})).Total)
		}, *waitingClaims)
	}

	// The big task and a tenth of the others shrink, while reads at the big task's leader are timed.
	closing, began := client.Closing{Retention: time.Millisecond}, time.Now()
	shrunk := func(task string) bool { return must(sdk.CloseTask(ctx, task, closing)).ShrunkAtMs != 0 }
	fill(b, *storedTasks/10, func(i int) error {
		_, err := sdk.CloseTask(ctx, fmt.Sprint("trip-", i), closing)
		return err
	})
	closed := time.Since(began)
	for !shrunk(fmt.Sprint("trip-", *storedTasks/10-1)) {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Printf("%d tasks were closed in %v, and the last had shrunk after %v\n", *storedTasks/10, closed, time.Since(began))
	for !shrunk("big") {
		time.Sleep(100 * time.Millisecond)
	}
	timed("describe while purging, with a pause of 50 ms", func() int {
		time.Sleep(50 * time.Millisecond)
		return int(must(review.DescribeTask(ctx, &v1.DescribeTaskRequest{Task: "big"})).Effects)
	}, *bigEffects)
}
