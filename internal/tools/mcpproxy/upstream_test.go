package mcpproxy

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/examples/mcp/hotels"
	"intentledger/internal/tools/rules"
)

func TestACallOnAnEndedSessionHasNotRun(t *testing.T) {
	server := httptest.NewServer(hotels.New().Handler())
	defer server.Close()
	config := newConfig()
	config.Upstream.URL = rules.Template{{Text: server.URL}}
	p, err := Connect(context.Background(), config, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	p.Close()
	if a := p.send(t.Context(), &mcp.CallToolParams{Name: "harbour_book"}, false); a.NeverRan() == nil {
		t.Errorf("it may have run: %v", a.err)
	}
}
