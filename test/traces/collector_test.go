package traces

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	export "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/proto"
)

// A span has its resource's attributes too. Their names lack the prefix "intentledger.".
type span struct {
	name, trace, id, parent string
	start, end              time.Time
	attributes              map[string]string
	links                   []string // The ids of spans.
}

// A collector takes OTLP over HTTP, on loopback.
type collector struct {
	url string
	t   *testing.T

	mu    sync.Mutex
	spans []span
	raw   []byte
}

func newCollector(t *testing.T) *collector {
	c, routes := &collector{t: t}, http.NewServeMux()
	routes.HandleFunc("POST /v1/traces", c.take)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	c.url = server.URL
	return c
}

func (c *collector) take(_ http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // Its node was killed.
	}
	var request export.ExportTraceServiceRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		c.t.Errorf("a node sent no OTLP: %v", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raw = append(c.raw, body...)
	for _, node := range request.ResourceSpans {
		for _, scope := range node.ScopeSpans {
			for _, s := range scope.Spans {
				taken := span{
					name: s.Name, trace: hex.EncodeToString(s.TraceId), id: hex.EncodeToString(s.SpanId), parent: hex.EncodeToString(s.ParentSpanId),
					start: time.Unix(0, int64(s.StartTimeUnixNano)), end: time.Unix(0, int64(s.EndTimeUnixNano)),
					attributes: attributesOf(slices.Concat(node.Resource.Attributes, s.Attributes)),
				}
				for _, link := range s.Links {
					taken.links = append(taken.links, hex.EncodeToString(link.SpanId))
				}
				c.spans = append(c.spans, taken)
			}
		}
	}
}

func attributesOf(pairs []*common.KeyValue) map[string]string {
	attributes := map[string]string{}
	for _, pair := range pairs {
		attributes[strings.TrimPrefix(pair.Key, "intentledger.")] = pair.Value.GetStringValue()
	}
	return attributes
}

func (c *collector) all(match func(span) bool) []span {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.spans), func(s span) bool { return !match(s) })
}

// named returns the first span of a name in a trace, once there is one.
func (c *collector) named(trace, name string) span {
	c.t.Helper()
	return c.await(name, func(s span) bool { return s.trace == trace && s.name == "intentledger."+name })
}

func (c *collector) parentOf(child span) span {
	c.t.Helper()
	return c.await("the parent of "+child.name, func(s span) bool { return s.trace == child.trace && s.id == child.parent })
}

func (c *collector) await(what string, match func(span) bool) span {
	c.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if found := c.all(match); len(found) > 0 {
			return found[0]
		}
	}
	c.t.Fatalf("no span is %s, among %v", what, c.all(func(span) bool { return true }))
	return span{}
}

func (c *collector) saw(text string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return strings.Contains(string(c.raw), text)
}
