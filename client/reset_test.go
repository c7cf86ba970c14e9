package client_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/cable"
)

func TestAfterAResetAWorkerResumesItsSessionAtTheSameNode(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, whoAmI, "r0", "r1", "r2")
	routes := nodes[0].routes.Load()
	routes.Crowded = true
	var resumed atomic.Int64
	var wire cable.Cable
	o := client.Options{Silence: time.Minute, Dial: wire.Dial}
	for i, n := range nodes {
		door := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.addr}))
		door.TLS = &tls.Config{VerifyConnection: func(s tls.ConnectionState) error {
			if s.DidResume {
				resumed.Add(1)
			}
			return nil
		}}
		door.StartTLS()
		t.Cleanup(door.Close)
		routes.Members[i] = &v1.Member{Id: uint64(i + 1), Addr: door.Listener.Addr().String()}
		o.Addrs, o.TLS = append(o.Addrs, routes.Members[i].Addr), door.Client().Transport.(*http.Transport).TLSClientConfig
	}
	c := connectTo(t, o)
	home := servedAt(t, c, "trip")
	time.Sleep(time.Second) // A link that breaks sooner is taken for a bad node's.
	wire.Interrupt()
	equal(t, "the home afterwards", servedAt(t, c, "trip"), home)
	equal(t, "resumed sessions", resumed.Load(), 1)
}

func TestAWorkerWhoseStreamTheNodeEndsDialsAnotherFirst(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, whoAmI, "r0", "r1", "r2")
	nodes[0].routes.Load().Crowded = true
	c := connectTo(t, client.Options{Silence: time.Minute, Addrs: []string{nodes[0].addr, nodes[1].addr, nodes[2].addr}})
	home := nodes[servedAt(t, c, "trip")]
	time.Sleep(time.Second)
	home.sick.Store(true)
	servedAt(t, c, "trip")
	equal(t, "streams to the sick node", home.streams.Load(), 1)
}

func TestAWorkerDoesNotSoonDialANodeThatSentItAway(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, whoAmI, "r0", "r1", "r2")
	c, sick, task := connectTo(t, client.Options{Silence: time.Minute, Addrs: addrsOf(nodes)}), nodes[0], taskIn(nodes, 0)
	for i := range nodes {
		eventually(t, "it uses each leader", func() bool { return servedAt(t, c, taskIn(nodes, i)) == i })
	}
	time.Sleep(time.Second)
	before := sick.streams.Load()
	sick.sick.Store(true)
	servedAt(t, c, task)
	sick.sick.Store(false)
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
		servedAt(t, c, task)
	}
	equal(t, "streams to the sick node", sick.streams.Load(), before)
}
