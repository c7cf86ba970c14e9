package traces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/errgroup"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// An app is a client and a cluster that send their spans to one collector.
type app struct {
	*collector
	*client.Client
	cluster *localcluster.Cluster
	tracers *sdktrace.TracerProvider
}

func startCluster(t *testing.T, nodes int, collector string) *localcluster.Cluster {
	return clustertest.StartWith(t, localcluster.Options{Nodes: nodes, ExtraArgs: []string{"--traces-to", collector}})
}

func connect(t *testing.T, o client.Options) *client.Client {
	ledger, err := client.New(o)
	must(t, err)
	t.Cleanup(ledger.Close)
	must(t, ledger.SetProvider(t.Context(), client.Provider{Name: "payments"}))
	return ledger
}

func newApp(t *testing.T, nodes int, transport client.Transport) *app {
	a := &app{collector: newCollector(t)}
	a.cluster = startCluster(t, nodes, a.url)
	a.Client = connect(t, client.Options{Addrs: a.cluster.Addrs(), Transport: transport})
	exporter, err := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpointURL(a.url+"/v1/traces"))
	must(t, err)
	a.tracers = sdktrace.NewTracerProvider(sdktrace.WithSyncer(exporter))
	return a
}

// request begins a trace.
func (a *app) request() (ctx context.Context, id string) {
	ctx, root := a.tracers.Tracer("app").Start(a.t.Context(), "request")
	return ctx, root.SpanContext().TraceID().String()
}

const secret = "ada@example.com"

func pay(ctx context.Context, ledger *client.Client, task string) error {
	_, err := ledger.Run(ctx, client.Step{Task: task, Name: "refund"}, func(ctx context.Context, attempt *client.Attempt) ([]byte, error) {
		_, err := attempt.Perform(ctx, client.Effect{
			Intent: &client.Intent{Kind: "refund", Subject: secret}, Provider: "payments", Request: []byte(secret),
			Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte(secret), nil },
		})
		return []byte(secret), err
	})
	return err
}

func (s span) want(t *testing.T, pairs ...string) {
	t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if s.attributes[pair[0]] != pair[1] {
			t.Errorf("%s has %v, and not %s=%s", s.name, s.attributes, pair[0], pair[1])
		}
	}
}

func TestANodesSpansLieUnderTheCallersAndHoldNoPayload(t *testing.T) {
	for name, transport := range map[string]client.Transport{"stream": client.Stream, "unary": client.UnaryJSON} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newApp(t, 1, transport)
			ctx, id := a.request()
			must(t, pay(ctx, a.Client, "order-1"))
			for method, caller := range map[string]string{"Begin": "begin", "Claim": "perform", "Commit": "perform", "Finish": "finish"} {
				served := a.named(id, "node."+method)
				served.want(t, "task", "order-1", "step", "refund", "namespace", "default", "outcome", "ok", "service.instance.id", "n0")
				if parent := a.parentOf(served); parent.name != "intentledger."+caller || served.start.Before(parent.start) || served.end.After(parent.end) {
					t.Errorf("%v is under %v", served, parent)
				}
				a.await("the replication of "+method, func(s span) bool { return s.parent == served.id && s.name == "intentledger.node.replicate" })
			}
			if a.saw(secret) {
				t.Error("a span holds a subject or a payload")
			}
		})
	}
}

// This one sets the global tracer provider, so it runs alone.
func TestAWaitNamesItsClaimAndProviderAndLeadsToTheCheck(t *testing.T) {
	a := newApp(t, 3, client.Stream)
	otel.SetTracerProvider(a.tracers)
	answer := make(chan struct{})
	desk := client.Provider{Name: "desk", ChoreTimeout: time.Minute, Check: func(ctx context.Context, _ *client.Claim) (client.Finding, error) {
		_, call := a.tracers.Tracer("app").Start(ctx, "intentledger.test-http")
		defer call.End()
		select {
		case <-answer:
		case <-ctx.Done():
		}
		return client.Finding{Outcome: client.Barred}, nil
	}}
	must(t, a.SetProvider(t.Context(), desk))
	go func() { _ = a.Serve(t.Context(), desk) }()

	ctx, crashed := a.request()
	var token string
	_, err := a.Run(ctx, client.Step{Task: "order-1", Name: "ticket", Patience: time.Millisecond}, func(ctx context.Context, attempt *client.Attempt) ([]byte, error) {
		_, err := attempt.Perform(ctx, client.Effect{Intent: &client.Intent{Kind: "ticket"}, Provider: "desk", Request: []byte("help"),
			Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
				token, _ = g.ReadToken()
				return nil, errors.New("no answer")
			}})
		return nil, err
	})
	if !errors.Is(err, client.ErrUnresolved) {
		t.Fatal(err)
	}

	// A refund waits at each node. Two of them must forward it.
	waited, traces := make(chan string), make([]string, len(a.cluster.Nodes))
	for i, n := range a.cluster.Nodes {
		traces[i] = fmt.Sprintf("%032x", i+1)
		step := fmt.Sprint("refund-", i)
		post(t, n.Addr, "Begin", "", fmt.Sprintf(`{"task": "order-1", "step": %q, "attemptId": "a", "leaseMs": 60000}`, step))
		go func() {
			waited <- post(t, n.Addr, "Claim", "00-"+traces[i]+"-00000000000000aa-01", fmt.Sprintf(`{"attempt": {"task": "order-1", "step": %q, "epoch": 1},
				"claimId": "c", "provider": "payments", "intent": {"kind": %[1]q}, "waitMs": 30000}`, step))
		}()
	}
	const checkTakes = time.Second
	time.Sleep(checkTakes)
	close(answer)
	for range traces {
		if said := <-waited; !strings.Contains(said, `"granted"`) {
			t.Errorf("a refund was told %s", said)
		}
	}

	check, forwarded := a.named(crashed, "chore.check"), 0
	check.want(t, "token", token, "provider", "desk", "task", "order-1", "outcome", "barred")
	claim := a.parentOf(check)
	claim.want(t, "token", token, "service.name", "intentledger")
	if a.named(crashed, "test-http").parent != check.id || a.parentOf(a.parentOf(claim)).name != "intentledger.perform" {
		t.Errorf("the check is not between its own calls and the claim's: %v", a.all(func(s span) bool { return s.trace == crashed }))
	}
	for _, id := range traces {
		wait := a.named(id, "node.wait")
		wait.want(t, "token", token, "provider", "desk", "kind", "ticket", "claim_step", "ticket", "claim_state", "in_doubt", "reason", "unresolved")
		served := a.parentOf(wait)
		served.want(t, "provider", "payments", "outcome", "ok")
		if !slices.Equal(wait.links, []string{claim.id}) || wait.start.After(check.end) || wait.end.Before(check.end) || wait.end.After(served.end) {
			t.Errorf("the wait is %v, for the check %v", wait, check)
		}
		if served.attributes["forwarded_to"] != "" {
			forwarded++
		}
	}
	if forwarded == 0 {
		t.Error("no node forwarded its refund")
	}
}

func post(t *testing.T, addr, method, traceparent, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+addr+"/intentledger.v1.Ledger/"+method, strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Traceparent": {traceparent}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	said, _ := io.ReadAll(response.Body) // The caller looks for what it must hold.
	return string(said)
}

func TestOnlyASampledCallerGetsSpansAndABadHeaderRefusesNothing(t *testing.T) {
	t.Parallel()
	a := newApp(t, 1, client.Stream)
	id := strings.Repeat("ab", 16)
	for i, header := range []string{"", "garbage", "00-" + id + "-00000000000000aa-00", "00-" + id + "-0000000000000000-01"} {
		if said := post(t, a.cluster.Nodes[0].Addr, "Begin", header, fmt.Sprintf(`{"task": "t%d", "step": "s", "attemptId": "a"}`, i)); !strings.Contains(said, "epoch") {
			t.Errorf("with %q a Begin is told %s", header, said)
		}
	}
	must(t, pay(t.Context(), a.Client, "untraced"))
	post(t, a.cluster.Nodes[0].Addr, "Begin", "00-"+id+"-00000000000000aa-01", `{"task": "no step"}`)
	must(t, a.cluster.Nodes[0].Terminate()) // It sends what it has.
	spans := a.all(func(span) bool { return true })
	if len(spans) != 1 {
		t.Fatalf("the spans are %v", spans)
	}
	spans[0].want(t, "task", "no step", "outcome", "invalid_argument")
}

func TestACollectorThatHangsCostsOnlySpans(t *testing.T) {
	t.Parallel()
	hung := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(hung.Close)
	cluster := startCluster(t, 1, hung.URL)
	ledger := connect(t, client.Options{Addrs: cluster.Addrs()})
	sampled := trace.ContextWithSpanContext(t.Context(), trace.NewSpanContext(trace.SpanContextConfig{
		TraceID: trace.TraceID{1}, SpanID: trace.SpanID{1}, TraceFlags: trace.FlagsSampled,
	}))
	var steps errgroup.Group
	steps.SetLimit(64)
	for i := range 4000 { // More operations than the node's queues hold.
		steps.Go(func() error { return pay(sampled, ledger, fmt.Sprint("order-", i)) })
	}
	must(t, steps.Wait())
	must(t, cluster.Nodes[0].Terminate())
}

func TestAMistakenCollectorIsRefused(t *testing.T) {
	t.Parallel()
	for _, collector := range []string{"127.0.0.1:4318", "grpc://127.0.0.1:4317", "http://", "http://ada:secret@127.0.0.1:4318"} {
		said, err := exec.Command(clustertest.Binary(t, "intentledger"), "node", "--traces-to", collector).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "want the URL of a collector's OTLP/HTTP port") {
			t.Errorf("%s: %v: %s", collector, err, said)
		}
	}
}

func TestAClaimsWaitForItsAccountHasASpan(t *testing.T) {
	t.Parallel()
	a := newApp(t, 3, client.Stream)
	_, err := a.SetAccount(t.Context(), "card", client.AccountSettings{Limit: 500, Currency: "usd"})
	must(t, err)
	ctx, id := a.request()
	for i := range 25 { // A task that shares its leader with the account may not wait at all.
		_, err = a.Perform(ctx, client.Step{Task: fmt.Sprint("order-", i), Name: "pay"}, client.Effect{
			Intent: &client.Intent{Kind: "payment"}, Provider: "payments", Request: []byte("20"), Purpose: client.Charge, Amount: 20, Currency: "usd", Accounts: []string{"card"},
			Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte("paid"), nil },
		})
		must(t, err)
	}
	a.parentOf(a.named(id, "node.accounts")).want(t, "provider", "payments", "outcome", "ok")
}
