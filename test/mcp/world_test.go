package mcp

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/examples/mcp/hotels"
	"intentledger/internal/tools/localcluster/clustertest"
)

// TestMain lets this program be an upstream on standard input and output.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "be-the-upstream") {
		if os.Getenv("INTENTLEDGER_KEY") != "" {
			panic("the upstream was given the ledger's key")
		}
		upstream := hotels.New()
		giveHabit(upstream, os.Args[len(os.Args)-1])
		_ = upstream.Server.Run(context.Background(), &mcp.StdioTransport{})
		return
	}
	os.Unsetenv("INTENTLEDGER_CA")
	os.Unsetenv("INTENTLEDGER_KEY")
	m.Run()
}

type object = map[string]any

// world is one trip, with providers of its own.
type world struct {
	testing.TB
	*hotels.Hotels
	addrs     []string
	url, trip string
	cache     string
	config    object
	client    *mcp.ClientOptions
	protocol  string // The agent's; by default the newest.
	// The proxy gets these as well.
	flags, env []string
}

// newWorld starts from the configuration that the guide shows. Providers get names of their
// own, so that worlds on one cluster do not take each other's chores.
func newWorld(t testing.TB, addrs []string) *world {
	guide, err := os.ReadFile("../../docs/mcp.md")
	if err != nil {
		t.Fatal(err)
	}
	w := &world{TB: t, Hotels: hotels.New(), addrs: addrs, trip: rand.Text()}
	config := regexp.MustCompile("(?s)```json\n(\\{\\s*\"upstream\".*?)```").FindSubmatch(guide)[1]
	if err := json.Unmarshal(config, &w.config); err != nil {
		t.Fatal(err)
	}
	w.config["lease"], w.cache = "2s", t.TempDir()
	upstream := httptest.NewServer(w.Handler())
	t.Cleanup(upstream.Close)
	w.url = upstream.URL
	return w
}

// set puts JSON at a dotted path of the configuration, or with "" removes what is there.
func (w *world) set(path, value string) {
	parent, names := w.config, strings.Split(path, ".")
	for _, name := range names[:len(names)-1] {
		parent = parent[name].(object)
	}
	last := names[len(names)-1]
	delete(parent, last)
	if value != "" {
		if err := json.Unmarshal([]byte(`{"`+last+`":`+value+`}`), &parent); err != nil {
			w.Fatal(err)
		}
	}
}

func (w *world) command(flags ...string) *exec.Cmd {
	config, _ := json.Marshal(w.config)
	for _, provider := range []string{"harbour", "summit", "cards", "bank"} {
		config = bytes.ReplaceAll(config, []byte(`"`+provider+`"`), []byte(`"`+provider+w.trip+`"`))
	}
	file := filepath.Join(w.TempDir(), "config.json")
	if err := os.WriteFile(file, config, 0o600); err != nil {
		w.Fatal(err)
	}
	args := slices.Concat([]string{"mcp", "--config", file, "--addr", strings.Join(w.addrs, ",")}, w.flags, flags)
	cmd := exec.Command(clustertest.Binary(w, "intentledger"), args...)
	cmd.Env = append(os.Environ(), "HOTELS_URL="+w.url, "TRIP_ID="+w.trip, "XDG_CACHE_HOME="+w.cache, "GORACE=atexit_sleep_ms=0")
	cmd.Env = append(cmd.Env, w.env...)
	return cmd
}

// agent is a session with a proxy process of its own.
type agent struct {
	testing.TB
	*mcp.ClientSession
	proxy *exec.Cmd
}

func (w *world) start() *agent {
	cmd, log := w.command(), new(bytes.Buffer)
	cmd.Stderr = log
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, w.client).
		Connect(w.Context(), &mcp.CommandTransport{Command: cmd, MaxLineLength: -1}, &mcp.ClientSessionOptions{ProtocolVersion: w.protocol})
	if err != nil {
		w.Fatalf("%v\n%s", err, log)
	}
	w.Cleanup(func() {
		session.Close()
		if w.Failed() || strings.Contains(log.String(), "DATA RACE") || strings.Contains(log.String(), "panic") || strings.Contains(log.String(), "ilk_") {
			w.Errorf("the proxy logged:\n%s", log)
		}
	})
	return &agent{w.TB, session, cmd}
}

// call returns the answer's text, after "ok: ", "error: " or "broken: ".
func (a *agent) call(ctx context.Context, call *mcp.CallToolParams) string {
	result, err := a.CallTool(ctx, call)
	if err != nil {
		return "broken: " + err.Error()
	}
	return textOf(result)
}

func textOf(result *mcp.CallToolResult) string {
	text := map[bool]string{false: "ok: ", true: "error: "}[result.IsError]
	for _, content := range result.Content {
		text += content.(*mcp.TextContent).Text + "\n"
	}
	return text
}

// expect returns the pattern's last group.
func (a *agent) expect(call *mcp.CallToolParams, pattern string) string {
	a.Helper()
	text := a.call(a.Context(), call)
	groups := regexp.MustCompile("(?s)^" + pattern).FindStringSubmatch(text)
	if groups == nil {
		a.Fatalf("%s answered %q, want %q", call.Name, text, pattern)
	}
	return groups[len(groups)-1]
}

func (w *world) holds(hotels ...string) {
	w.Helper()
	var held []string
	for _, b := range w.Standing() {
		held = append(held, b.Hotel)
	}
	if !slices.Equal(held, hotels) {
		w.Fatalf("the providers hold %q, want %q", held, hotels)
	}
}

func tool(name string, layers ...object) *mcp.CallToolParams {
	args := object{}
	for _, layer := range layers {
		maps.Copy(args, layer)
	}
	return &mcp.CallToolParams{Name: name, Arguments: args}
}

func harbour(hotel string, changes ...object) *mcp.CallToolParams {
	return tool("harbour_book", append([]object{{"hotel": hotel, "guest": "ann", "check_in": "2027-03-03", "check_out": "2027-03-06", "price": 420.5}}, changes...)...)
}

func summit(hotel string, changes ...object) *mcp.CallToolParams {
	return tool("summit_reserve", append([]object{{"hotel": hotel, "traveller": "ANN", "first_night": "2027-03-03", "last_night": "2027-03-05", "cents": 39000}}, changes...)...)
}

// addEntries merges more tools and providers into the configuration.
func (w *world) addEntries(text []byte) {
	var more map[string]object
	w.must(json.Unmarshal(text, &more))
	for key, entries := range more {
		maps.Copy(w.config[key].(object), entries)
	}
}
