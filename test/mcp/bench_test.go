package mcp

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

// BenchmarkAddedLatency makes the same tool call as a protected effect in two ways, by turns:
// wrapped in the Go SDK's shortest step, and through the proxy. Each is a new task.
func BenchmarkAddedLatency(b *testing.B) {
	addrs := clustertest.Start(b, 3).Addrs()
	const sentence = "A quiet room, please; \"late\" arrival by the 22:40 train.\n"
	for name, notes := range map[string]string{"small": sentence, "100KB": strings.Repeat(sentence, 100_000/len(sentence))} {
		b.Run(name, func(b *testing.B) {
			w, ctx := newWorld(b, addrs), b.Context()
			w.set("upstream", fmt.Sprintf(`{"command": [%q, "be-the-upstream"]}`, os.Args[0]))
			w.set("task", `"{env.TRIP_ID}/{args.guest}"`)
			w.set("tools.summit_reserve", "")
			w.set("tools.harbour_book.budget", "")
			w.set("tools.harbour_book.currency", `"eur"`)
			proxied := w.start()
			direct, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(ctx, &mcp.CommandTransport{Command: exec.Command(os.Args[0], "be-the-upstream")}, nil)
			if err != nil {
				b.Fatal(err)
			}
			defer direct.Close()
			ledger, err := client.New(client.Options{Addrs: addrs})
			if err != nil {
				b.Fatal(err)
			}
			defer ledger.Close()

			var sdk, proxy []time.Duration
			for i := 0; b.Loop(); i++ {
				call := harbour("Quayside", object{"guest": fmt.Sprint(i), "notes": notes})
				start := time.Now()
				text := proxied.call(ctx, call)
				proxy = append(proxy, time.Since(start))
				time.Sleep(2 * time.Millisecond) // Neither pays for the other's aftermath.

				start = time.Now()
				_, err := ledger.Run(ctx, client.Step{Task: fmt.Sprint(w.trip, "-", i), Name: "lodging"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
					return nil, performDirectly(ctx, a, direct, "harbour"+w.trip, call)
				})
				sdk = append(sdk, time.Since(start))
				time.Sleep(2 * time.Millisecond)
				if err != nil || !strings.HasPrefix(text, "ok") {
					b.Fatal(err, text)
				}
			}
			median := func(d []time.Duration) float64 { slices.Sort(d); return d[len(d)/2].Seconds() * 1000 }
			b.ReportMetric(median(sdk), "sdk-ms")
			b.ReportMetric(median(proxy), "proxy-ms")
			b.ReportMetric(median(proxy)-median(sdk), "added-ms")
		})
	}
}

func performDirectly(ctx context.Context, a *client.Attempt, upstream *mcp.ClientSession, provider string, call *mcp.CallToolParams) error {
	request, err := json.Marshal(call.Arguments)
	if err != nil {
		return err
	}
	_, err = a.Perform(ctx, client.Effect{
		Intent: &client.Intent{Kind: "lodging"}, Provider: provider, Request: request,
		Finish: func([]byte) []byte { return nil },
		Call: func(ctx context.Context, g *client.Grant) ([]byte, error) {
			token, err := g.ReadToken()
			if err != nil {
				return nil, err
			}
			result, err := upstream.CallTool(ctx, tool(call.Name, call.Arguments.(object), object{"reference": token}))
			if err != nil {
				return nil, err
			}
			return result.MarshalJSON()
		},
	})
	return err
}
