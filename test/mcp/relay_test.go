package mcp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func onlyDeclaredTools(w *world) {
	var calls atomic.Int32
	w.Server.AddTool(&mcp.Tool{Name: "hinted", InputSchema: object{"type": "object"}, Annotations: &mcp.ToolAnnotations{ReadOnlyHint: true}},
		func(context.Context, *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
			calls.Add(1)
			return &mcp.CallToolResult{}, nil
		})
	a := w.start()
	list, err := a.ListTools(w.Context(), nil)
	if err != nil {
		w.Fatal(err)
	}
	var names []string
	for _, t := range list.Tools {
		names = append(names, t.Name)
		schema, _ := json.Marshal(t.InputSchema)
		if t.Name == "harbour_book" && (strings.Contains(string(schema), "reference") || !strings.Contains(string(schema), "in_addition_to")) {
			w.Errorf("the schema shown is %s", schema)
		}
	}
	if got := strings.Join(names, " "); got != "harbour_book harbour_cancel search_hotels summit_reserve" {
		w.Errorf("the tools shown are %s", got)
	}
	a.expect(tool("search_hotels"), `ok: .*Quayside`)
	a.expect(tool("hinted"), `error: Not done: "hinted" is not available`)

	w.set("trust_read_only_hints", "true")
	a = w.start()
	a.expect(tool("hinted"), `ok`)
	a.expect(tool("harbour_find", object{"reference": "x"}), `error: Not done`)
	if calls.Load() != 1 {
		w.Errorf("the hinted tool ran %d times", calls.Load())
	}
}

func passThrough(w *world) {
	w.Server.AddResource(&mcp.Resource{Name: "policy", URI: "file:///policy"}, func(context.Context, *mcp.ReadResourceRequest) (*mcp.ReadResourceResult, error) {
		return &mcp.ReadResourceResult{Contents: []*mcp.ResourceContents{{Text: "economy only"}}}, nil
	})
	w.Server.AddPrompt(&mcp.Prompt{Name: "plan"}, func(_ context.Context, req *mcp.GetPromptRequest) (*mcp.GetPromptResult, error) {
		if req.Params.Arguments["city"] == "" {
			return nil, &jsonrpc.Error{Code: 4242, Message: "which city?"}
		}
		return &mcp.GetPromptResult{Description: req.Params.Arguments["city"]}, nil
	})
	for _, w.protocol = range []string{"", "2025-06-18"} {
		a, ctx := w.start(), w.Context()
		if list, err := a.ListResources(ctx, nil); err != nil || len(list.Resources) != 1 {
			w.Errorf("resources: %v, %v", list, err)
		}
		if read, err := a.ReadResource(ctx, &mcp.ReadResourceParams{URI: "file:///policy"}); err != nil || read.Contents[0].Text != "economy only" {
			w.Errorf("resource: %v, %v", read, err)
		}
		if prompt, err := a.GetPrompt(ctx, &mcp.GetPromptParams{Name: "plan", Arguments: map[string]string{"city": "Oslo"}}); err != nil || prompt.Description != "Oslo" {
			w.Errorf("prompt: %v, %v", prompt, err)
		}
		_, err := a.GetPrompt(ctx, &mcp.GetPromptParams{Name: "plan"})
		if wire, ok := errors.AsType[*jsonrpc.Error](err); !ok || wire.Code != 4242 || wire.Message != "which city?" {
			w.Errorf("the upstream's error became %v", err)
		}
	}
}

func notifications(w *world) {
	heard := make(chan string, 8)
	w.client = &mcp.ClientOptions{
		ToolListChangedHandler:      func(context.Context, *mcp.ToolListChangedRequest) { heard <- "tools" },
		ProgressNotificationHandler: func(_ context.Context, req *mcp.ProgressNotificationClientRequest) { heard <- req.Params.Message },
	}
	expect := func(want string) {
		select {
		case got := <-heard:
			if got != want {
				w.Errorf("the agent heard %q, want %q", got, want)
			}
		case <-time.After(20 * time.Second):
			w.Errorf("the agent never heard %q", want)
		}
	}
	w.Server.AddTool(&mcp.Tool{Name: "search_hotels", InputSchema: object{"type": "object"}}, func(ctx context.Context, req *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		defer expect("halfway")
		return nil, req.Session.NotifyProgress(ctx, &mcp.ProgressNotificationParams{ProgressToken: req.Params.GetProgressToken(), Message: "halfway"})
	})
	a, search := w.start(), tool("search_hotels")
	search.SetProgressToken("p")
	a.expect(search, `ok`)
	w.Server.RemoveTools("harbour_find")
	expect("tools")
}

func headersAndURL(w *world) {
	var broken atomic.Value // A method.
	w.behind(func(res http.ResponseWriter, req *http.Request, upstream http.Handler) {
		if _, method := peek(req); method == broken.Load() || req.Header.Get("Authorization") != "Bearer "+w.trip {
			panic(http.ErrAbortHandler)
		}
		upstream.ServeHTTP(res, req)
	})
	w.url += "?key=secret"
	w.set("upstream.headers", `{"Authorization": "Bearer {env.TRIP_ID}"}`)
	w.set("wait", `"1s"`)
	a := w.start()
	for _, c := range [][2]string{{"tools/list", "error: Not done: .*had no effect"}, {"tools/call", unknown}} {
		broken.Store(c[0])
		if text := a.expect(harbour("Quayside"), c[1]+".*"); strings.Contains(text, "secret") {
			w.Error(text)
		}
	}
}

func upstreamEnds(w *world) {
	pidFile := filepath.Join(w.TempDir(), "pid")
	w.set("upstream", fmt.Sprintf(`{"command": ["sh", "-c", "echo $$ >\"$1\"; exec \"$0\" be-the-upstream", %q, %q]}`, os.Args[0], pidFile))
	a := w.start()
	text, _ := os.ReadFile(pidFile)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || syscall.Kill(pid, syscall.SIGKILL) != nil {
		w.Fatalf("the upstream's id is %q", text)
	}
	_ = a.Wait()
	if _ = a.Close(); a.proxy.ProcessState.ExitCode() != 1 {
		w.Errorf("the proxy ended with %v", a.proxy.ProcessState)
	}
}

func commandUpstream(w *world) {
	w.set("upstream", fmt.Sprintf(`{"command": [%q, "be-the-upstream"]}`, os.Args[0]))
	w.protocol = "2025-06-18"
	a := w.start()
	a.expect(harbour("Quayside"), `ok: .*"id":"B1"`)
	a.expect(summit("Alpine"), instead)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok`)
	a.expect(summit("Alpine"), `ok: .*"id":"B2"`)
	if err := a.Close(); err != nil {
		w.Errorf("the proxy ended with %v", err)
	}
}

func addrFromEnvironment(w *world) {
	w.env, w.addrs = []string{"INTENTLEDGER_ADDR=" + strings.Join(w.addrs, ",")}, nil
	w.start().expect(harbour("Quayside"), `ok`)
	w.holds("Quayside")
}

func misfit(w *world) {
	if out, err := w.command("--check").CombinedOutput(); err != nil {
		w.Fatalf("%v: %s", err, out)
	}
	w.set("read_only", `["search_hostels"]`)
	w.set("tools.harbour_book.subject", `"{args.geust}"`)
	w.set("tools.summit_reserve.token", `"key"`)
	w.set("providers.harbour.check.arguments", `{"ref": "{token}"}`)
	w.set("providers.harbour.cancel.arguments", `{"id": "{result.booking}"}`)
	out, err := w.command().CombinedOutput()
	for _, want := range []string{
		`read_only: the upstream has no tool "search_hostels"`,
		`tools.harbour_book.subject: harbour_book has no argument "geust"`,
		`tools.summit_reserve.token: summit_reserve has no argument "key"`,
		`.check.arguments: harbour_find has no argument "ref"`,
		`.check.arguments: harbour_find also needs "reference"`,
		`.cancel.arguments: the result of harbour_book has no field "booking"`,
	} {
		if err == nil || !strings.Contains(string(out), want) {
			w.Errorf("the proxy ended with %v, and did not say %q:\n%s", err, want, out)
		}
	}
}
