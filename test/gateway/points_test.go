package gateway

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// One mail is sent, and a fault strikes at one point between its Begin and its Commit. The agent then repeats it.
// It must arrive once. Only a death after its start was marked may lose it, and only if its provider cannot be asked.

// The keys of a route, and of an MCP provider, for each kind of provider. All calls carry their token as ref.
var providerKinds = map[string][2]string{
	"assumed":   {`"if_unknown": "assume_done"`, `"if_unknown": "assume_done"`},
	"unchecked": {`"if_unknown": "ask"`, `"if_unknown": "ask"`},
	"keyed":     {`"check": {"key_lifetime": "24h"}`, `"check": {"key_lifetime": "24h"}`},
	"lookup": {
		`"check": {"request": "POST /find", "body": {"ref": "{token}"}, "exists": [{"text": "^sent"}], "absent": [{"text": "^none"}]}`,
		`"check": {"tool": "find", "arguments": {"ref": "{token}"}, "exists": [{"text": "^sent"}], "absent": [{"text": "^none"}]}, "late_call_bound": "3s"`,
	},
	"fencing": {
		`"check": {"request": "POST /find", "body": {"ref": "{token}"}, "exists": [{"text": "^sent"}], "barred": [{"text": "^none"}]}`,
		`"check": {"tool": "find", "arguments": {"ref": "{token}"}, "exists": [{"text": "^sent"}], "barred": [{"text": "^none"}]}`,
	},
}

// A point is just before a request lands at the ledger, or just after. The call itself is one too.
type point struct {
	request string
	lands   bool
}

var points = []point{{"begin", false}, {"begin", true}, {"mark", false}, {"mark", true}, {"call", true}, {"commit", false}, {"commit", true}}

// post is a mail server that speaks REST and MCP, and the link between its gateway and the ledger.
type post struct {
	*testing.T
	kind, task, node string
	at               point
	fault            string
	gateway          *process
	answered, healed chan struct{} // Closed once the first request has ended, and once the fault has.
	struck           atomic.Bool

	mu     sync.Mutex
	sent   int
	byRef  map[string]string // What a search for a token finds.
	tokens [][]byte          // Those that the ledger has granted.
}

// serve does as the named tool or path does.
func (p *post) serve(name, ref string) string {
	p.mu.Lock()
	switch {
	case name == "find" && p.byRef[ref] == "" && p.kind == "fencing":
		p.byRef[ref] = "none"
	case name == "send" && (p.byRef[ref] == "" || p.kind != "keyed" && p.kind != "fencing"):
		p.byRef[ref], p.sent = "sent", p.sent+1
	}
	found := p.byRef[ref]
	p.mu.Unlock()
	if name == "send" {
		p.reach("call", func() {})
	}
	return map[bool]string{true: "sent", false: "none"}[found == "sent"]
}

// reach lets a request land, and strikes if this is the point. It reports whether the link is still there.
func (p *post) reach(request string, land func()) bool {
	if request != p.at.request || p.struck.Swap(true) {
		if p.fault == "cut" && p.struck.Load() && request != "call" && !isClosed(p.healed) {
			<-p.healed
			return false
		}
		land()
		return true
	}
	switch p.fault {
	case "pause":
		_ = p.gateway.Process.Signal(syscall.SIGSTOP)
	case "kill":
		p.gateway.kill()
	}
	if p.at.lands {
		land()
	}
	if p.fault == "cut" && request == "call" {
		go p.heal()
		return true
	}
	p.heal()
	if !p.at.lands && (p.fault == "pause" || p.fault == "fence") {
		land()
	}
	return p.fault != "cut" && p.fault != "kill"
}

// heal waits until the step has ended. A cut also lasts until the gateway has given up on the ledger.
func (p *post) heal() {
	defer close(p.healed)
	switch p.fault {
	case "cut":
		<-p.answered
	case "fence": // It fails if the step has yet to begin.
		out, err := exec.Command(clustertest.Binary(p, "intentledger"), "fence", p.task, "mail/1", "--addr", p.node, "--note", "test").CombinedOutput()
		if err != nil && p.at.request != "begin" {
			p.Errorf("the step was not ended: %s", out)
		}
	case "pause":
		time.Sleep(1500 * time.Millisecond)
		_ = p.gateway.Process.Signal(syscall.SIGCONT)
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

var encodedToken = regexp.MustCompile("\x14[A-Z2-7]{20}")

// requestIn tells a gateway's request by what it has: its effect's body, or its token.
func (p *post) requestIn(data []byte) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, token := range p.tokens {
		if bytes.Contains(data, token) {
			return map[bool]string{true: "mark", false: "commit"}[p.sent == 0]
		}
	}
	return map[bool]string{true: "begin"}[bytes.Contains(data, []byte("Dear Ann"))]
}

func (p *post) carry(from, to net.Conn, fromGateway bool) {
	defer to.Close()
	defer from.Close()
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		data, request := buffer[:n], ""
		if fromGateway {
			request = p.requestIn(data)
		} else {
			p.mu.Lock()
			p.tokens = append(p.tokens, encodedToken.FindAll(bytes.Clone(data), -1)...)
			p.mu.Unlock()
		}
		if err != nil || !p.reach(request, func() { _, _ = to.Write(data) }) {
			return
		}
	}
}

// startLedger returns the address of the link to a node of its own.
func (p *post) startLedger() string {
	link, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { link.Close() })
	p.node = clustertest.StartWith(p, localcluster.Options{
		Nodes: 1, ExtraArgs: []string{"--advertise", link.Addr().String()}, PeerAddr: func(_ int, own string) string { return own },
	}).Addrs()[0]
	go func() {
		for near, err := link.Accept(); err == nil; near, err = link.Accept() {
			if far, err := net.Dial("tcp", p.node); err == nil {
				go p.carry(near, far, true)
				go p.carry(far, near, false)
			}
		}
	}()
	return link.Addr().String()
}

func (p *post) file(overMCP bool) string {
	o := &office{serve: p.serve}
	o.schema.Store(`{"type": "object", "properties": {"text": {}, "ref": {}}}`)
	server := httptest.NewServer(o)
	p.Cleanup(server.Close)
	const times, rule = `"lease": "1s", "wait": "500ms"`, `"kind": "mail", "subject": "ann", "step": "mail", "done": [{"text": "^sent"}]`
	if overMCP {
		return fmt.Sprintf(`{"task": %q, "mcp": {"post": {"upstream": {"url": %q}, %s, "providers": {"post": {%s}},
			"tools": {"send": {"provider": "post", "token": "ref", %s}}}}}`, p.task, server.URL, times, providerKinds[p.kind][1], rule)
	}
	bound := map[string]string{"lookup": `"late_call_bound": "3s",`}[p.kind]
	return fmt.Sprintf(`{"task": %q, %s, "apis": {"post": {"url": %q, %s "routes": {"POST /send": {"token": "body.ref", %s, %s}}}}}`,
		p.task, times, server.URL+"/rest", bound, rule, providerKinds[p.kind][0])
}

func (p *post) send(overMCP bool) string {
	path, body := "/post/send", `{"text": "Dear Ann"}`
	if overMCP {
		path, body = "/post", `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "send", "arguments": `+body+`}}`
	}
	req, _ := http.NewRequestWithContext(p.Context(), http.MethodPost, p.gateway.url+path, strings.NewReader(body))
	req.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	return exchange(plainClient, req).text
}

func (p *post) mails() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sent
}

var (
	toldSent     = regexp.MustCompile(`^200 (done|repeated) sent|"text":"sent"`)
	toldRepeated = regexp.MustCompile(`^200 repeated|already made`)
	toldNotDone  = regexp.MustCompile(`Not done`)
	toldDoubt    = regexp.MustCompile(`^200 assumed|nobody knows|is not settled yet`)
)

func (p *post) play(overMCP bool) {
	ledger, file := []string{p.startLedger()}, saved(p, p.file(overMCP))
	p.gateway = startGateway(p, ledger, file, nil)
	var first string
	for deadline := time.Now().Add(time.Minute); !p.struck.Load(); first = p.send(overMCP) {
		if time.Now().After(deadline) || toldSent.MatchString(first) {
			p.Fatalf("the point was never reached: %s", first)
		}
	}
	close(p.answered)
	if <-p.healed; p.fault == "kill" {
		p.gateway = startGateway(p, ledger, file, nil)
	}
	mayHaveGone := !toldNotDone.MatchString(first)
	cannotAsk := p.kind == "assumed" || p.kind == "unchecked"
	mayBeLost := cannotAsk && p.fault == "kill" && p.at == point{"mark", true}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		got := p.send(overMCP)
		if !mayHaveGone && toldRepeated.MatchString(got) {
			p.Fatalf("the mail was sent, though each request for it was refused: %s", first)
		}
		mayHaveGone = mayHaveGone || !toldNotDone.MatchString(got)
		if mails := p.mails(); mails > 1 || mails == 0 && toldSent.MatchString(got) || time.Now().After(deadline) {
			p.Fatalf("%d mails were sent. The agent was told %s\nand at last %s", mails, first, got)
		} else if toldSent.MatchString(got) || toldDoubt.MatchString(got) && (mayBeLost || cannotAsk && mails == 1) {
			return
		}
	}
}

func TestAFaultAtEachPointOfACall(t *testing.T) {
	t.Parallel()
	var all sync.WaitGroup
	turns := make(chan struct{}, 24) // They mostly wait.
	for kind := range providerKinds {
		for _, at := range points {
			if at.request == "mark" && (kind == "lookup" || kind == "fencing") { // Their checks need none.
				continue
			}
			for _, fault := range []string{"cut", "pause", "fence", "kill"} {
				for protocol, overMCP := range map[string]bool{"REST": false, "MCP": true} {
					turns <- struct{}{}
					all.Go(func() {
						defer func() { <-turns }()
						t.Run(fmt.Sprint(protocol, " ", kind, " ", fault, " ", at), func(t *testing.T) {
							p := &post{T: t, kind: kind, task: rand.Text(), at: at, fault: fault, byRef: map[string]string{}}
							p.answered, p.healed = make(chan struct{}), make(chan struct{})
							p.play(overMCP)
						})
					})
				}
			}
		}
	}
	all.Wait()
}
