package mcp

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/examples/mcp/hotels"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTheProxyCarriesOn(t *testing.T) {
	addrs := clustertest.Start(t, 1).Addrs()
	for name, scenario := range map[string]func(*world){
		"to answer a call whose upstream died":      upstreamDiesInACall,
		"to record a call whose host died":          hostDiesInACall,
		"after long arguments":                      longArguments,
		"after a long result over HTTP":             func(w *world) { giveHabit(w.Hotels, "talks"); longResult(w) },
		"after a long result from a command":        func(w *world) { w.runUpstreamThat("talks"); longResult(w) },
		"with a price that is a decimal's multiple": decimalMultiple,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(newWorld(t, addrs))
		})
	}
}

// longLine is past the MCP SDK's default limit on a message.
const longLine = 17 << 20

// around runs a function in place of each call of a tool.
func around(h *hotels.Hotels, tool string, f func(context.Context, *mcp.CallToolRequest, func() (mcp.Result, error)) (mcp.Result, error)) {
	h.Server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
			if call, ok := req.(*mcp.CallToolRequest); ok && call.Params.Name == tool {
				return f(ctx, call, func() (mcp.Result, error) { return next(context.WithoutCancel(ctx), method, req) })
			}
			return next(ctx, method, req)
		}
	})
}

// giveHabit changes an upstream by name, since it may be another process.
func giveHabit(h *hotels.Hotels, habit string) {
	switch habit {
	case "dies":
		h.AfterNextBooking(func() error { os.Exit(1); return nil })
	case "talks":
		around(h, "search_hotels", func(context.Context, *mcp.CallToolRequest, func() (mcp.Result, error)) (mcp.Result, error) {
			return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: strings.Repeat("x", longLine)}}}, nil
		})
	case "asks":
		around(h, "harbour_book", func(_ context.Context, call *mcp.CallToolRequest, book func() (mcp.Result, error)) (mcp.Result, error) {
			if can := call.ClientCapabilities(); can == nil || can.Elicitation == nil {
				return nil, fmt.Errorf("the client cannot be asked: %+v", can)
			}
			if call.Params.InputResponses["ok"] != nil && call.Params.RequestState == "asked" {
				return book()
			}
			return &mcp.CallToolResult{InputRequests: mcp.InputRequestMap{"ok": &mcp.ElicitParams{Message: "Book it?"}}, RequestState: "asked"}, nil
		})
	}
}

func (w *world) runUpstreamThat(habit string) {
	w.set("upstream", fmt.Sprintf(`{"command": [%q, "be-the-upstream", %q]}`, os.Args[0], habit))
}

func upstreamDiesInACall(w *world) {
	w.runUpstreamThat("dies")
	w.set("wait", `"4s"`)
	a := w.start()
	a.expect(harbour("Quayside"), unknown)
	_ = a.Wait()
	if _ = a.Close(); a.proxy.ProcessState.ExitCode() != 1 {
		w.Errorf("the proxy ended with %v", a.proxy.ProcessState)
	}
}

func hostDiesInACall(w *world) {
	w.set("providers.harbour.check", "")
	w.set("providers.harbour.late_call_bound", "")
	called, hostIsGone := make(chan struct{}), make(chan struct{})
	around(w.Hotels, "harbour_book", func(ctx context.Context, call *mcp.CallToolRequest, book func() (mcp.Result, error)) (mcp.Result, error) {
		close(called)
		<-hostIsGone
		for range 10 {
			_ = call.Session.NotifyProgress(ctx, &mcp.ProgressNotificationParams{ProgressToken: 1})
			time.Sleep(50 * time.Millisecond)
		}
		return book()
	})
	proxy := w.command()
	in, _ := proxy.StdinPipe()
	out, _ := proxy.StdoutPipe()
	w.must(proxy.Start())
	fmt.Fprintln(in, `{"jsonrpc": "2.0", "id": 0, "method": "initialize", "params": {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test"}}}`)
	w.must(json.NewDecoder(out).Decode(new(object)))
	fmt.Fprintln(in, `{"jsonrpc": "2.0", "method": "notifications/initialized"}`)
	w.must(json.NewEncoder(in).Encode(object{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": harbour("Quayside")}))
	<-called
	w.must(out.Close())
	close(hostIsGone)
	w.must(in.Close())
	if _ = proxy.Wait(); !proxy.ProcessState.Exited() {
		w.Fatalf("the proxy ended with %v", proxy.ProcessState)
	}
	w.start().expect(harbour("Quayside"), repeated)
}

func longArguments(w *world) {
	a := w.start()
	a.expect(harbour(strings.Repeat("x", longLine)), `error: Not done`)
	a.expect(harbour("Quayside"), `ok`)
}

func longResult(w *world) {
	a := w.start()
	if text := a.call(w.Context(), tool("search_hotels")); len(text) < longLine {
		w.Fatalf("the search answered %.200s", text)
	}
	a.expect(harbour("Quayside"), `ok`)
}

func decimalMultiple(w *world) {
	w.Server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
			result, err := next(ctx, method, req)
			if _, lists := result.(*mcp.ListToolsResult); !lists {
				return result, err
			}
			text, _ := json.Marshal(result)
			changed := new(mcp.ListToolsResult)
			return changed, json.Unmarshal([]byte(strings.ReplaceAll(string(text), `"type":"number"`, `"type":"number","multipleOf":0.02`)), changed)
		}
	})
	a := w.start()
	a.expect(harbour("Quayside", object{"price": 289.03}), `error: Not done: the arguments do not fit.*multipleOf`)
	a.expect(harbour("Quayside", object{"price": 289.02}), `ok`)
}

func TestAProxyThatStartsInAnOutageServesOnceItIsOver(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 1)
	w := newWorld(t, cluster.Addrs())
	w.set("wait", `"3s"`)
	w.must(cluster.Nodes[0].Kill())
	a := w.start()
	a.expect(tool("search_hotels"), `ok`)
	a.expect(harbour("Quayside"), `error: Not done: the ledger`)
	w.must(cluster.Nodes[0].Start())
	w.must(cluster.WaitServing(t.Context()))
	for deadline := time.Now().Add(time.Minute); len(w.Standing()) == 0 && time.Now().Before(deadline); {
		a.call(t.Context(), harbour("Quayside"))
	}
	w.holds("Quayside")
}
