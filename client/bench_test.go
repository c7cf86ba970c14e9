package client_test

import (
	"context"
	"crypto/rand"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// benchClient uses the cluster at $BENCH_ADDRS, so that it can have CPUs of its own, or
// else starts one.
func benchClient(b *testing.B, o client.Options) *client.Client {
	if o.Addrs = strings.FieldsFunc(os.Getenv("BENCH_ADDRS"), func(r rune) bool { return r == ',' }); len(o.Addrs) == 0 {
		o.Addrs = clustertest.Start(b, 3).Addrs()
	}
	c := connectTo(b, o)
	must(b, c.SetProvider(b.Context(), client.Provider{Name: "bench", NeedsToken: true}))
	return c
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// spread calls do with 0 to n-1 from a number of goroutines.
func spread(b *testing.B, n, callers int, do func(i int) error) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(i); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}

// BenchmarkStep runs one-effect steps, of three writes each, in a closed loop.
func BenchmarkStep(b *testing.B) {
	payload := make([]byte, 256)
	for _, name := range []string{"stream/1", "stream/64", "stream/2048", "proto/1", "proto/256", "json/1", "json/256"} {
		transport, callers, _ := strings.Cut(name, "/")
		b.Run(name, func(b *testing.B) {
			c := benchClient(b, client.Options{Transport: map[string]client.Transport{"proto": client.UnaryProto, "json": client.UnaryJSON}[transport]})
			n, _ := strconv.Atoi(callers)
			effect := client.Effect{
				Intent: &client.Intent{Kind: "lodging"}, Provider: "bench", Request: payload,
				Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
					_, err := g.ReadToken()
					return payload, err
				},
				Finish: func([]byte) []byte { return nil },
			}
			run, cpu := rand.Text()[:8], cpuTime()
			b.ReportAllocs()
			b.ResetTimer()
			spread(b, b.N, n, func(i int) error {
				_, err := c.Run(context.Background(), client.Step{Task: run + strconv.Itoa(i), Name: "hotel"},
					func(ctx context.Context, a *client.Attempt) ([]byte, error) {
						a.Note("why", payload)
						_, err := a.Perform(ctx, effect)
						return nil, err
					})
				return err
			})
			b.ReportMetric(3*float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(3*b.N), "client-cpu-µs/write")
		})
	}
}

// BenchmarkRead reads empty tasks. They cost a node so little that the client is the limit.
func BenchmarkRead(b *testing.B) {
	c := benchClient(b, client.Options{})
	cpu := cpuTime()
	b.ReportAllocs()
	b.ResetTimer()
	spread(b, b.N, 2048, func(i int) error {
		_, err := c.GetTask(b.Context(), strconv.Itoa(i%1000))
		return err
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), "client-cpu-µs/read")
}

// BenchmarkLiveAttempts holds 200,000 leases for three terms, and fails if one is lost.
func BenchmarkLiveAttempts(b *testing.B) {
	const live, hold = 200_000, 15 * time.Second
	c := benchClient(b, client.Options{})
	for b.Loop() {
		run, attempts := rand.Text()[:8], make([]*client.Attempt, live)
		spread(b, live, 512, func(i int) (err error) {
			attempts[i], err = c.Begin(context.Background(), client.Step{Task: run + strconv.Itoa(i), Name: "think"})
			return err
		})
		cpu := cpuTime()
		time.Sleep(hold)
		b.ReportMetric(float64(cpuTime()-cpu)/float64(hold), "client-cores")
		var mem runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&mem)
		b.ReportMetric(float64(mem.HeapAlloc)/live, "heap-B/attempt")
		b.ReportMetric(float64(runtime.NumGoroutine()), "goroutines")
		spread(b, live, 512, func(i int) error { return attempts[i].Finish(context.Background(), nil) })
	}
}

// BenchmarkFailover pauses or kills a node under 3,000 attempts with the shortest supported
// lease. It reports how many were fenced, and the longest that a read of any task took.
func BenchmarkFailover(b *testing.B) {
	for name, fail := range map[string]func(*localcluster.Node) error{"killed": (*localcluster.Node).Kill, "silent": (*localcluster.Node).Pause} {
		b.Run(name, func(b *testing.B) {
			var fenced atomic.Int64
			var mu sync.Mutex
			var longest time.Duration
			for b.Loop() {
				cluster := clustertest.Start(b, 3)
				c := connectTo(b, client.Options{Addrs: cluster.Addrs(), Trace: func(_ context.Context, e client.TraceEvent) {
					if e.Op.GetGetTask() != nil {
						mu.Lock()
						defer mu.Unlock()
						longest = max(longest, e.End.Sub(e.Start))
					}
				}})
				attempts := make([]*client.Attempt, 3000)
				spread(b, len(attempts), 16, func(i int) (err error) {
					attempts[i], err = c.Begin(b.Context(), client.Step{Task: strconv.Itoa(i), Name: "think", Lease: shortLease})
					return err
				})
				time.AfterFunc(time.Second, func() { _ = fail(cluster.Nodes[0]) })
				spread(b, 64*250, 64, func(i int) error {
					time.Sleep(10 * time.Millisecond)
					_, err := c.GetTask(b.Context(), strconv.Itoa(i))
					return err
				})
				spread(b, len(attempts), 16, func(i int) error {
					if attempts[i].Finish(b.Context(), nil) != nil {
						fenced.Add(1)
					}
					return nil
				})
				c.Close()
				cluster.Stop()
			}
			b.ReportMetric(float64(fenced.Load()), "fenced")
			b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
		})
	}
}

// BenchmarkIdleClients measures what a fleet's clients cost while each only holds one attempt.
func BenchmarkIdleClients(b *testing.B) {
	const clients, hold = 500, 5 * time.Second
	addrs := clustertest.Start(b, 1).Addrs()
	for i := range clients {
		_, err := connectTo(b, client.Options{Addrs: addrs}).Begin(b.Context(), client.Step{Task: strconv.Itoa(i), Name: "think"})
		must(b, err)
	}
	for b.Loop() {
		cpu := cpuTime()
		time.Sleep(hold)
		b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/clients/hold.Seconds(), "cpu-µs/client/s")
	}
}
