package api

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestABoundOfZeroIsRefused(t *testing.T) {
	s := newShell(t)
	for _, zero := range []string{"0", "0s", "0ms"} {
		s.want(2, "would free a slot on the first ABSENT", "provider set hotels --addr 127.0.0.1:1 --late-call-bound %s", zero)
	}
}

func TestAShorterBoundIsNamed(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	s.want(0, "30m", "provider set hotels --addr %s --late-call-bound 30m --needs-token", k.addr)
	k.call("Ledger/SetProvider", `{"name":"hotels","lateCallBoundMs":1000}`).fails("failed_precondition", "version 1")
	s.want(0, "Shortened the late-call bound from 30m", "provider set hotels --addr %s --late-call-bound 1s", k.addr)
	k.ok("Review/ListProviders", `{}`).has("providers.0.lateCallBoundMs", "1000", "providers.0.needsToken", "true", "providers.0.version", "2")
	if _, _, stderr := s.try("provider set hotels --addr %s --late-call-bound 2s", k.addr); stderr != "" {
		t.Errorf("a longer bound was warned of: %s", stderr)
	}
}

func TestAReceiptIsCorrectedByOneWhoHasSeenIt(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt := k.begin("trip-9", "hotel", "first")
	token := k.claim(attempt, "room", 3, 6).get("claim.token")
	k.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	settle := "settle trip-9 " + token + " --addr " + k.addr + " --note rang --outcome "
	s.want(0, "FOUND", "%s exists --receipt HB-9912", settle)
	s.want(1, "use --correct", "%s exists --receipt HB-9921", settle)
	s.want(2, "needs --receipt or --amount", "%s exists --correct HB-9912", settle)
	s.want(2, "goes with --outcome exists", "%s barred --correct HB-9912 --receipt HB-9921", settle)
	s.want(0, "FOUND", "%s exists --correct HB-9912 --receipt HB-9921 --amount 7", settle)
	s.want(1, "the receipt on record is: HB-9921", "%s exists --correct HB-9912 --receipt HB-2199", settle)
	k.ok("Ledger/GetTask", `{"task":"trip-9"}`).has("open.0.receipt", "SEItOTkyMQ==", "open.0.amount", "7")
}

func TestClaimsNeverPassesForEmpty(t *testing.T) {
	s := newShell(t)
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true})
	root := callerOf(t, c, 0)
	claims := "claims --addr " + root.addr + " --ca " + c.Credentials.CAFile + " --key "
	s.want(0, "Listed 0 of 0 waiting claims.", "%s %s", claims, root.key)

	acme := root.newKey("acme-operator", "acme", "OPERATOR")
	reader := root.newKey("acme-reader", "acme", "READER")
	s.want(0, "Listed 0 of 0 waiting claims.", "%s %s", claims, reader.key)
	acme.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt := acme.begin("trip-9", "hotel", "first")
	acme.claim(attempt, "room", 3, 6)
	acme.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	s.want(0, "Listed 1 of 1 waiting claims.", "%s %s", claims, acme.key)
	s.want(1, `no provider named "hotles"`, "%s %s --provider hotles", claims, acme.key)
	s.want(1, "claims may wait in acme", "%s %s", claims, root.key)
	s.want(1, "claims may wait in acme", "%s %s --json", claims, root.key)
}

func TestClaimsSucceedsOnAClusterWithoutKeys(t *testing.T) {
	k := callerOf(t, clustertest.Start(t, 1), 0)
	newShell(t).want(0, "Listed 0 of 0 waiting claims.", "claims --addr %s", k.addr)
}

func TestSetKeepsAChangeThatLandsBetweenItsReadAndItsWrite(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	s.want(0, "hotels", "provider set hotels --addr %s --max-checks 1", k.addr)

	var rival sync.Once
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: k.addr})
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/SetProvider") {
			rival.Do(func() { s.try("provider set hotels --addr %s --capacity 5", k.addr) })
		}
		proxy.ServeHTTP(w, r)
	}))
	front.Config.Protocols = new(http.Protocols)
	front.Config.Protocols.SetHTTP1(true)
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	defer front.Close()

	s.want(0, "hotels", "provider set hotels --addr %s --max-checks 8", front.Listener.Addr())
	k.ok("Review/ListProviders", `{}`).has("providers.0.capacity", "5", "providers.0.maxChecks", "8")
}
