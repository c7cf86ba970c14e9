package gateway

import (
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// These tests are about one call's trouble staying its own.

func TestCallsShareNoConnectionAtAServerThatOffersHTTP2(t *testing.T) {
	t.Parallel()
	api := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) }))
	api.EnableHTTP2 = true
	api.StartTLS()
	t.Cleanup(api.Close)
	authority := saved(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: api.Certificate().Raw})))
	w := &world{T: t, name: rand.Text()}
	file := saved(t, fmt.Sprintf(`{"apis": {%q: {"url": %q, "routes": {"POST /send": {"subject": "mail"}}}}}`, w.name, api.URL))
	w.gateway = startGateway(t, clusterAddrs(t), file, []string{"SSL_CERT_FILE=" + authority})
	w.expect("POST /send", `{"to": "ann"}`, `200 done HTTP/1.1`)
}

// office is an MCP server of revision 2025-06-18, whose tool send sends a mail, behind a gateway.
type office struct {
	*testing.T
	name    string
	gateway *process
	schema  atomic.Value // The tool's, as text.
	mails   sync.Map     // How each mail's call is served, by its name.
	// serve, if set, takes the calls in their place, and also those of /rest/NAME.
	serve func(name, ref string) string
}

// A mailCall answers a call of the tool. result is the JSON-RPC response of a success.
type mailCall func(w http.ResponseWriter, result string)

func asJSON(w http.ResponseWriter, result string) {
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprint(w, result)
}

func asEvent(w http.ResponseWriter, result string) {
	w.Header().Set("Content-Type", "text/event-stream")
	fmt.Fprintf(w, "data: %s\n\n", result)
}

func withStatus(status int) mailCall {
	return func(w http.ResponseWriter, _ string) { http.Error(w, "no", status) }
}

func (o *office) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var message struct {
		ID     json.RawMessage
		Method string
		Ref    string
		Params struct {
			Name      string
			Arguments struct{ Mail, Ref string }
		}
	}
	_ = json.NewDecoder(r.Body).Decode(&message) // A GET has none.
	response := func(member string) string { return fmt.Sprintf(`{"jsonrpc": "2.0", "id": %s, %s}`, message.ID, member) }
	switch {
	case r.Method != http.MethodPost:
		w.WriteHeader(http.StatusMethodNotAllowed)
	case strings.HasPrefix(r.URL.Path, "/rest/"):
		fmt.Fprint(w, o.serve(path.Base(r.URL.Path), message.Ref))
	case message.ID == nil:
		w.WriteHeader(http.StatusAccepted)
	case message.Method == "initialize":
		w.Header().Set("Mcp-Session-Id", rand.Text())
		asJSON(w, response(`"result": {"protocolVersion": "2025-06-18", "capabilities": {"tools": {}}, "serverInfo": {"name": "office", "version": "1"}}`))
	case message.Method == "tools/list":
		asJSON(w, response(fmt.Sprintf(`"result": {"tools": [{"name": "send", "inputSchema": %s}, {"name": "find", "inputSchema": %[1]s}]}`, o.schema.Load())))
	case message.Method == "tools/call" && o.serve != nil:
		asJSON(w, response(fmt.Sprintf(`"result": {"content": [{"type": "text", "text": %q}]}`, o.serve(message.Params.Name, message.Params.Arguments.Ref))))
	case message.Method == "tools/call":
		serve, _ := o.mails.LoadOrStore(message.Params.Arguments.Mail, mailCall(asJSON))
		serve.(mailCall)(w, response(`"result": {"content": [{"type": "text", "text": "sent"}]}`))
	default:
		asJSON(w, response(`"error": {"code": -32601, "message": "no such method"}`))
	}
}

// newOffice takes further keys of the file and of its tool, each with its comma.
func newOffice(t *testing.T, fileKeys, toolKeys string, env ...string) *office {
	t.Parallel()
	o := &office{T: t, name: rand.Text()}
	o.schema.Store(`{"type": "object", "properties": {"mail": {}, "text": {}}}`)
	server := httptest.NewServer(o)
	t.Cleanup(server.Close)
	// Go exempts only localhost, so spelled, from a proxy.
	file := fmt.Sprintf(`{%s "mcp": {"office": {"upstream": {"url": %q}, "task": "{env.JOB}-{args.mail}", "providers": {%q: {"if_unknown": "assume_done"}},
		"tools": {"send": {%s "provider": %[3]q, "kind": "mail", "done": [{"text": "^sent"}]}}}}}`, fileKeys, strings.Replace(server.URL, "127.0.0.1", "LOCALHOST", 1), o.name, toolKeys)
	o.gateway = startGateway(t, clusterAddrs(t), saved(t, file), append(env, "JOB="+o.name))
	o.awaitSession()
	return o
}

func (o *office) awaitSession() {
	o.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(o.send(rand.Text(), ""), `"sent"`); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatal("the gateway does not reach the server")
		}
	}
}

func (o *office) send(mail, text string) string {
	message := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "send", "arguments": {"mail": %q, "text": %q}}}`, mail, text)
	req, _ := http.NewRequestWithContext(o.Context(), http.MethodPost, o.gateway.url+"/office", strings.NewReader(message))
	req.Header = http.Header{"X-Mail": {mail}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	return exchange(plainClient, req).text
}

func (o *office) expect(mail, text, pattern string) {
	o.Helper()
	if got := o.send(mail, text); !regexp.MustCompile(pattern).MatchString(got) {
		o.Errorf("the mail %q\ngot  %.600s\nwant %s", mail, got, pattern)
	}
}

// hold starts a call, whose answer the server keeps back until finish is called. That expects a success.
func (o *office) hold(mail string, begin, answer mailCall) (finish func()) {
	arrived, mayGo := make(chan struct{}), make(chan struct{})
	o.mails.Store(mail, mailCall(func(w http.ResponseWriter, result string) {
		begin(w, result)
		close(arrived)
		<-mayGo
		answer(w, result)
	}))
	var call sync.WaitGroup
	call.Go(func() { o.expect(mail, "", `"text":"sent"}]`) })
	<-arrived
	return func() { close(mayGo); call.Wait() }
}

func TestOneCallsTroubleCostsNoOtherItsAnswer(t *testing.T) {
	openStream := func(w http.ResponseWriter, _ string) {
		asEvent(w, "")
		w.(http.Flusher).Flush()
	}
	for name, c := range map[string]struct {
		serve mailCall
		want  string
	}{
		"too large":       {withStatus(413), `Not done: .*413`},
		"moved":           {withStatus(307), `Not done: .*307`},
		"session expired": {withStatus(404), `Not done: .*expired`},
		"server error":    {withStatus(501), `nobody knows`},
		"a page":          {func(w http.ResponseWriter, _ string) { fmt.Fprint(w, "<html>") }, `nobody knows`},
		"half an answer":  {func(w http.ResponseWriter, result string) { asJSON(w, result[:20]) }, `nobody knows`},
		"half an event":   {func(w http.ResponseWriter, result string) { asEvent(w, result[:20]) }, `nobody knows`},
		"too long":        {func(w http.ResponseWriter, result string) { asEvent(w, strings.Repeat(" ", 17<<20)+result) }, `nobody knows`},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t, "", "")
			defer o.hold("whole", func(http.ResponseWriter, string) {}, asJSON)()
			defer o.hold("streamed", openStream, asEvent)()
			o.mails.Store("troubled", c.serve)
			o.expect("troubled", "", c.want)
			if name == "session expired" {
				o.awaitSession()
			}
			o.expect("later", "", `"sent"`)
		})
	}
}

func TestMCPCallsGoThroughNoProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the proxy got a request") }))
	t.Cleanup(proxy.Close)
	newOffice(t, "", "", "HTTP_PROXY="+proxy.URL).expect("one", "", `"sent"`)
}

func TestAnMCPRefusalIsNeverAssumed(t *testing.T) {
	o := newOffice(t, "", "")
	for _, status := range []int{301, 403} {
		o.mails.Store(fmt.Sprint(status), withStatus(status))
		o.expect(fmt.Sprint(status), "", `Outcome unknown`)
	}
}

func TestNoMCPMessageEndsTheGateway(t *testing.T) {
	o := newOffice(t, "", "")
	o.mails.Store("deep", mailCall(func(w http.ResponseWriter, result string) {
		asJSON(w, strings.Replace(result, "sent", strings.Repeat("[", 3_000_000), 1))
	}))
	o.expect("deep", "", `nobody knows`)
	for i, loop := range []string{`"$ref": "#"`, `"$ref": "#/$defs/a", "$defs": {"a": {"allOf": [{"$ref": "#/$defs/a"}]}}`, `"$anchor": "a", "not": {"$ref": "#a"}`} {
		o.schema.Store(`{"type": "object", ` + loop + `}`)
		o.expect(fmt.Sprint(i), "", `"sent"`)
	}
	o.schema.Store(`{"type": "object", "properties": {"mail": {}, "text": {"$ref": "#"}}}`) // This one descends, so it is used.
	o.expect("checked", "", `do not fit the tool's schema`)
}

func TestAToolMayReadItsTaskFromAHeader(t *testing.T) {
	o := newOffice(t, "", `"task": "{env.JOB}-{header.X-Mail}",`)
	o.expect("one", "Sorry", `"sent"`)
	o.expect("one", "Our apologies", `you already have this instead`)
}

func TestShutdownWaitsForAnMCPCallThatOutlastsAnyRESTCall(t *testing.T) {
	o := newOffice(t, `"wait": "1ms", "timeout": "1ms",`, "")
	defer o.hold("slow", func(http.ResponseWriter, string) {}, asJSON)()
	_ = o.gateway.Process.Signal(syscall.SIGTERM)
	time.Sleep(5 * time.Second) // A REST request would have had 4.
}

func TestCallsThatMayBeAssumedStayWithinTheCapacity(t *testing.T) {
	t.Parallel()
	const capacity, mails = 3, 30
	var underWay, overruns atomic.Int32
	api := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if underWay.Add(1) > capacity {
			overruns.Add(1)
		}
		time.Sleep(20 * time.Millisecond)
		underWay.Add(-1)
	}))
	t.Cleanup(api.Close)
	w := &world{T: t, name: rand.Text()}
	file := fmt.Sprintf(`{"wait": "1m", "apis": {%q: {"url": %q, "capacity": %d, %s}}}`, w.name, api.URL, capacity, fmt.Sprintf(assumedMail, ""))
	w.gateway = startGateway(t, clusterAddrs(t), saved(t, file), nil)
	var all sync.WaitGroup
	for n := range mails {
		all.Go(func() {
			if got := w.sendTo(w.gateway, "POST /send", fmt.Sprintf(`{"to": %d}`, n)).text; got != "200 done " {
				t.Errorf("a mail got %s", got)
			}
		})
	}
	if all.Wait(); overruns.Load() > 0 {
		t.Errorf("%d calls came while the API was full", overruns.Load())
	}
}

func TestAToolsLogsTakeNoRoomFromItsAnswer(t *testing.T) {
	o := newOffice(t, "", "")
	o.mails.Store("wordy", mailCall(func(w http.ResponseWriter, result string) {
		for range 20 {
			asEvent(w, `{"jsonrpc": "2.0", "method": "notifications/message", "params": {"level": "info", "data": "`+strings.Repeat("x", 1<<20)+`"}}`)
		}
		asEvent(w, result)
	}))
	o.expect("wordy", "", `"text":"sent"`)
}
