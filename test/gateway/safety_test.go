package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func endingWith(t *testing.T, event <-chan struct{}) context.Context {
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		<-event
		stop()
	}()
	return ctx
}

func TestOnlyListedRequestsReachTheAPI(t *testing.T) {
	w := newWorld(t, `"pass": ["GET /...", "POST /search"], "routes": {"POST /tickets": {"subject": "{body.case}"}}`)
	for line, want := range map[string]string{
		"POST /tickets/": "403", "POST /Tickets": "403", "POST //tickets": "403", "PUT /tickets": "403", "POST /tickets;v=1": "403", "HEAD /tickets": "403",
		"GET /../other": "400", "GET /a/%2e%2e/%2E%2E/other": "400", "GET /a%2f..%2fb": "400", "POST /search/../tickets": "400", "POST /search?_method=DELETE": "400",
	} {
		w.expect(line, ``, want+` refused`)
	}
	w.expect("GET /tickets", ``, `400 refused`, "X-HTTP-Method-Override", "POST")
	w.expect("GET /tickets", ``, `403 refused .*web pages`, "Origin", "http://example.com")
	w.expect("GET /tickets", ``, `403 refused .*loopback`, "Host", "example.com")
	if sent := w.requests(); len(sent) > 0 {
		t.Fatalf("the API got %v", sent[0])
	}
	w.expect("GET /tickets?a=%2F", ``, `200  \[\]`, "Connection", "Upgrade", "Upgrade", "websocket")
	w.expect("POST /search", `{}`, `201  `)
	w.expect("POST /%74ickets", `{"case": 1}`, `201 done`)
	w.expect("POST /tickets", `{"case": 1}`, `201 repeated`)
	if read := w.requests()[0]; read.RequestURI != "/tickets?a=%2F" || read.Header.Get("Upgrade") != "" || read.Header.Get("Intentledger-Task") != "" {
		t.Errorf("the API got %s with %v", read.RequestURI, read.Header)
	}
}

func TestNoRedirectIsFollowed(t *testing.T) {
	var reached atomic.Bool
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer elsewhere.Close()
	w := newWorld(t, `"pass": ["GET /...", "POST /search"], `+tickets(""))
	redirect := func(to http.ResponseWriter, _ func() object) {
		to.Header().Set("Location", elsewhere.URL)
		to.WriteHeader(http.StatusTemporaryRedirect)
	}
	w.onNext(redirect)
	w.expect("POST /tickets", `{"case": 1}`, `502 refused`)
	w.onNext(redirect)
	if w.expect("POST /search", `{}`, `307`); reached.Load() {
		t.Error("the gateway called a host that is not in its file")
	}
}

func TestCredentialsReachTheAPIAndNeitherTheLedgerNorTheLog(t *testing.T) {
	w := newWorld(t, `"credentials": {"header.Authorization": "Bearer {env.API_KEY}", "query.api_key": "{env.API_KEY}"},
		"store_headers": ["x-tenant"], "pass_headers": ["X-Session-*"], `+tickets(""))
	w.expect("POST /tickets", `{"case": 1}`, `400 refused .*these headers: Cookie, X-Account\.`, "X-Account", "7", "Cookie", "agent-secret")
	headers := []string{"Authorization", "agent-secret", "X-Session-Id", "agent-secret", "X-Tenant", "north"}
	w.onNext(failAfterActing)
	w.expect("POST /tickets?api_key=agent-secret", `{"case": 1}`, `200 done`, headers...)
	w.expect("POST /tickets", `{"case": 1}`, `409 refused`, "X-Tenant", "south")
	w.expect("POST /tickets", `{"case": 2}`, `201 done`, headers...)
	for _, sent := range w.requests() {
		if sent.Header.Get("Authorization") != "Bearer file-secret" || fmt.Sprint(sent.URL.Query()["api_key"]) != "[file-secret]" || sent.Header.Get("X-Tenant") != "north" {
			t.Errorf("the API got %s %s with %v", sent.Method, sent.URL, sent.Header)
		}
	}
	history, err := connect(t, clusterAddrs(t)).History(t.Context(), &v1.GetHistoryRequest{Task: w.name})
	w.Close()
	failures := w.expect("POST /tickets", `{"case": 3}`, `502.*`) + w.expect("GET /tickets", ``, `502.*`)
	if all := fmt.Sprint(history, w.gateway.log, failures); err != nil || !strings.Contains(all, "north") || strings.Contains(all, "secret") {
		t.Errorf("%v: %s", err, all)
	}
}

func TestOffLoopbackTheGatewayNeedsTLSAndAKey(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{body.to}"}}`)
	const key = "0123456789abcdefghijklmn"
	binary, dir := clustertest.Binary(t, "intentledger"), t.TempDir()
	if out, err := exec.Command(binary, "certs", "--dir", dir, "127.0.0.1").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	node := certs.NodeDir(dir, "127.0.0.1")
	withTLS := []string{"--tls-cert", filepath.Join(node, "node.crt"), "--tls-key", filepath.Join(node, "node.key")}
	withKey := []string{"--agent-keys", saved(t, "another-key-of-enough-length\n"+key+"\n")}
	for _, flags := range [][]string{nil, withTLS, withKey} {
		out, err := exec.Command(binary, append([]string{"gateway", "--config", w.file, "--listen", ":0", "--check"}, flags...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "is not loopback") {
			t.Errorf("with %v: %v, %s", flags, err, out)
		}
	}

	secured := w.start(append(withTLS, withKey...)...)
	roots, err := certs.LoadPool(filepath.Join(dir, certs.CAFile))
	if err != nil {
		t.Fatal(err)
	}
	trusting := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	for _, c := range [][3]string{
		{"Accept", "*/*", "401"}, {"Intentledger-Key", key + "x", "401"}, {"Authorization", "Bearer ", "401"},
		{"Authorization", "Bearer " + key, "201 done"}, {"Intentledger-Key", key, "201 repeated"}, {"X-Api-Key", key, "201 repeated"},
	} {
		req, _ := http.NewRequest(http.MethodPost, secured.url+"/"+w.name+"/send", strings.NewReader(`{"to": "ann"}`))
		req.Header.Set("Intentledger-Task", w.name)
		req.Header.Set(c[0], c[1])
		if got := exchange(trusting, req); !strings.HasPrefix(got.text, c[2]) {
			t.Errorf("with %s: %s", c[:2], got.text)
		}
	}
	if sent := w.requests(); len(sent) != 1 || strings.Contains(fmt.Sprint(sent[0].Header), key) {
		t.Errorf("the API got %v", sent)
	}
}

func TestTheKeyThatTheGuideNamesIsEnough(t *testing.T) {
	w := newWorld(t, tickets(""))
	cluster := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true})
	operator := []string{"INTENTLEDGER_ADDR=" + cluster.Addrs()[0], "INTENTLEDGER_CA=" + cluster.Credentials.CAFile, "INTENTLEDGER_KEY=" + cluster.Credentials.Key}
	operate := func(args ...string) string {
		command := exec.Command(clustertest.Binary(t, "intentledger"), args...)
		command.Env = operator
		out, err := command.Output()
		if err != nil {
			t.Fatalf("%v: %v", args, err)
		}
		return string(out)
	}
	operate("provider", "set", w.name, "--late-call-bound", "300ms")
	key := saved(t, operate("key", "create", "gateway", "--role", "agent", "--namespace", "default", "--allow", "claim,amend,cancel,chores:"+w.name))
	w.gateway = startGateway(t, cluster.Addrs(), w.file, nil, "--ca", cluster.Credentials.CAFile, "--key-file", key)
	w.onNext(failAfterActing)
	id := w.expect("POST /tickets", `{"case": 1}`, `200 done .*"id":"(\d+)"`)
	w.expect("POST /tickets", `{"case": 1}`, `200 repeated .*"id":"`+id)
	w.expect("DELETE /tickets/"+id, ``, `204 done`)
	w.expectRows(0)
}
