package requests

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"io"
	"net/http"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/common/certs"
	"intentledger/internal/server/rights"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

var basePort = flag.Int("base-port", 0, "of the nodes. The default is any that are free")

// A cluster is secured, so that it can have several tenants.
type cluster struct {
	*localcluster.Cluster
	t     *testing.T
	admin *apiclient.Client
	http  *http.Transport
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, nodes int, flags ...string) *cluster {
	c := &cluster{t: t, Cluster: clustertest.StartWith(t, localcluster.Options{Nodes: nodes, BasePort: *basePort, Partitions: 4, Secure: true, ExtraArgs: flags})}
	c.admin = must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	c.http = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(certs.LoadPool(c.Credentials.CAFile))}, MaxIdleConnsPerHost: 16}
	t.Cleanup(c.admin.Close)
	t.Cleanup(c.http.CloseIdleConnections)
	return c
}

// keys makes an operator's key, and an agent's that is limited to the provider "air".
func (c *cluster) keys(namespace string) (full, limited string) {
	create := func(r *v1.CreateKeyRequest) string { return must(c.admin.Admin.CreateKey(c.t.Context(), r)).Secret }
	scope := &v1.Scope{Rights: must(rights.Parse("claim,amend,cancel,chores,report:air"))}
	return create(&v1.CreateKeyRequest{Name: namespace + "-full", Namespace: namespace, Role: v1.Role_ROLE_OPERATOR}),
		create(&v1.CreateKeyRequest{Name: namespace + "-air", Namespace: namespace, Role: v1.Role_ROLE_AGENT, Scope: scope})
}

func (c *cluster) connect(key string, transport client.Transport) *client.Client {
	sdk := must(client.New(client.Options{Addrs: c.Addrs(), Key: key, CAFile: c.Credentials.CAFile, Transport: transport}))
	c.t.Cleanup(sdk.Close)
	return sdk
}

// post returns the status 0 if there was no whole answer.
func (c *cluster) post(ctx context.Context, node *localcluster.Node, key, method, encoding string, body []byte) (status int, answer []byte) {
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node.Addr+"/intentledger.v1."+method, bytes.NewReader(body)))
	request.Header = http.Header{"Content-Type": {"application/" + encoding}, "Authorization": {"Bearer " + key}}
	response, err := c.http.RoundTrip(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, answer
}

func (c *cluster) wantAllRunning() {
	for _, n := range c.Nodes {
		if !n.Running() {
			c.t.Errorf("%s has died", n.Name)
		}
	}
}
