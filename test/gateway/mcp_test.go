package gateway

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/examples/mcp/hotels"
)

// balancer sends each request to the next gateway, with the header that names the task.
type balancer struct {
	gateways []*process
	trip     string
	sent     atomic.Int64
}

func (b *balancer) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.URL.Host = strings.TrimPrefix(b.gateways[int(b.sent.Add(1))%len(b.gateways)].url, "http://")
	req.Header.Set("X-Trip", b.trip)
	return http.DefaultTransport.RoundTrip(req)
}

func TestMCPOverHTTPOnAnyGateway(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/mcp.md")
	if err != nil {
		t.Fatal(err)
	}
	proxyFile := regexp.MustCompile("(?s)```json\n(\\{\\s*\"upstream\".*?)```").FindSubmatch(guide)[1]
	var server atomic.Pointer[http.Handler]
	upstream := hotels.New()
	server.Store(new(upstream.Handler()))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*server.Load()).ServeHTTP(w, r) }))
	t.Cleanup(front.Close)
	file := saved(t, `{"mcp": {"hotels": `+strings.Replace(string(proxyFile), "{env.TRIP_ID}", "{header.X-Trip}", 1)+`}}`)
	start := func() *process { return startGateway(t, clusterAddrs(t), file, []string{"HOTELS_URL=" + front.URL}) }
	gateways := []*process{start(), start()}

	session := func(protocol string) func(tool string, args object, want string) string {
		transport := &mcp.StreamableClientTransport{Endpoint: gateways[0].url + "/hotels", HTTPClient: &http.Client{Transport: &balancer{gateways: gateways, trip: rand.Text()}}}
		agent, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, &mcp.ClientSessionOptions{ProtocolVersion: protocol})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { agent.Close() })
		if listed, err := agent.ListTools(t.Context(), nil); err != nil || len(listed.Tools) == 0 {
			t.Fatalf("the tools are %v, %v", listed, err)
		}
		return func(tool string, args object, want string) string {
			t.Helper()
			result, err := agent.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: args})
			if err != nil {
				t.Fatal(err)
			}
			text := ""
			for _, content := range result.Content {
				text += content.(*mcp.TextContent).Text
			}
			groups := regexp.MustCompile("(?s)" + want).FindStringSubmatch(text)
			if groups == nil {
				t.Fatalf("%s %v\ngot  %s\nwant %s", tool, args, text, want)
			}
			return groups[len(groups)-1]
		}
	}
	stay := func(guest, hotel string) object {
		return object{"guest": guest, "hotel": hotel, "check_in": "2030-05-03", "check_out": "2030-05-05", "price": 300}
	}
	for _, protocol := range []string{"", "2025-06-18"} {
		call := session(protocol)
		id := call("harbour_book", stay("ann", "Ritz"), `"id":"([^"]+)"`)
		call("harbour_book", stay("ann", "Ritz"), `already made`)
		call("harbour_book", stay("ann", "Savoy"), `^Not done: you already have this instead`)
		another := stay("bob", "Ritz")
		another["in_addition_to"] = call("harbour_book", another, `"in_addition_to": "(\w+)"`)
		call("harbour_book", another, `^{.*"confirmed"`)
		call("harbour_cancel", object{"id": id}, `(?i)cancelled`)
		change := stay("ann", "Savoy")
		change["despite"] = call("harbour_book", change, `"despite": "(\w+)"`)
		change["in_addition_to"] = call("harbour_book", change, `"in_addition_to": "(\w+)"`)
		call("harbour_book", change, `^{.*"confirmed"`)
	}
	if standing := upstream.Standing(); len(standing) != 4 {
		t.Errorf("two trips of two guests have %v", standing)
	}

	unnamed, _ := http.NewRequest(http.MethodPost, gateways[0].url+"/hotels", strings.NewReader(`{}`))
	if got := exchange(plainClient, unnamed); !strings.Contains(got.text, "header.X-Trip must be given") {
		t.Errorf("a request with no task got %s", got.text)
	}

	server.Store(new(upstream.Handler())) // It has forgotten its sessions.
	front.CloseClientConnections()
	for deadline := time.Now().Add(20 * time.Second); len(upstream.Standing()) == 4; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the gateway did not reach the server again")
		}
		book, _ := http.NewRequest(http.MethodPost, gateways[0].url+"/hotels", strings.NewReader(`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "harbour_book",
			"arguments": {"guest": "cat", "hotel": "Inn", "check_in": "2030-05-03", "check_out": "2030-05-05", "price": 300}}}`))
		book.Header = http.Header{"X-Trip": {rand.Text()}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
		exchange(plainClient, book)
	}
}
