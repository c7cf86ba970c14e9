package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/common/certs"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A reloading cluster's nodes share one folder of certificates.
type reloading struct {
	*localcluster.Cluster
	t      *testing.T
	folder string
}

func (c reloading) put(file string, text []byte) {
	if err := os.WriteFile(filepath.Join(c.folder, file), text, 0o600); err != nil {
		c.t.Fatal(err)
	}
}

// await repeats try at each node until it passes there.
func (c reloading) await(try func(ctx context.Context, n *localcluster.Node) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	for _, n := range c.Nodes {
		err := apiclient.Retry(ctx, func() error {
			if err := try(ctx, n); err != nil {
				return connect.NewError(connect.CodeUnavailable, err.Error())
			}
			return nil
		})
		if err != nil {
			c.t.Fatalf("%s: %v", n.Name, err)
		}
	}
}

func (c reloading) awaitLog(text string) {
	c.t.Helper()
	c.await(func(_ context.Context, n *localcluster.Node) error {
		if !strings.Contains(string(must(os.ReadFile(n.LogFile))), text) {
			return fmt.Errorf("its log lacks %q", text)
		}
		return nil
	})
}

// awaitSeries scrapes over new connections, as a client that trusts only caFile.
func (c reloading) awaitSeries(caFile, name string, value int64) {
	c.t.Helper()
	trust := &tls.Config{RootCAs: must(certs.LoadPool(caFile))}
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}
	line := fmt.Sprintf("\nintentledger_%s %g\n", name, float64(value))
	c.await(func(ctx context.Context, n *localcluster.Node) error {
		req := must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+n.Addr+"/metrics", nil))
		req.Header.Set("Authorization", "Bearer "+c.Credentials.Key)
		res, err := transport.RoundTrip(req)
		if err != nil {
			return err
		}
		defer res.Body.Close()
		text, err := io.ReadAll(res.Body)
		if err == nil && !strings.Contains(string(text), line) {
			return fmt.Errorf("its metrics lack %q", line)
		}
		return err
	})
}

func TestCertificatesChangeUnderARunningCluster(t *testing.T) {
	t.Parallel()
	home, newHome := t.TempDir(), t.TempDir()
	cluster := clustertest.StartWith(t, localcluster.Options{Dir: home, Nodes: 3, Partitions: 2, Secure: true})
	c := reloading{cluster, t, certs.NodeDir(filepath.Join(home, "certs"), "127.0.0.1")}
	newFolder := must(must(certs.OpenAuthority(newHome)).IssueNode("127.0.0.1"))
	renewed := func(file string) []byte { return must(os.ReadFile(filepath.Join(newFolder, file))) }
	oldCA, newCA := c.Credentials.CAFile, filepath.Join(newHome, certs.CAFile)
	both := slices.Concat(must(os.ReadFile(oldCA)), renewed("ca.crt"))

	c.put("ca.crt", both[:len(both)-200])
	c.awaitLog("ca.crt: it does not end with a whole PEM certificate")
	c.awaitSeries(oldCA, "certificates_refused", 1)

	c.put("ca.crt", both)
	c.awaitLog("authorities=2")
	c.awaitSeries(oldCA, "certificates_refused", 0)

	c.put("node.key", renewed("node.key"))
	c.put("node.crt", renewed("node.crt"))
	nodeExpiry, authorityExpiry := must(certs.LoadNode(newFolder)).Expiry()
	c.awaitSeries(newCA, "certificate_expiry_timestamp_seconds", nodeExpiry.Unix())
	c.awaitSeries(newCA, "authority_expiry_timestamp_seconds", authorityExpiry.Unix())

	c.put("ca.crt", renewed("ca.crt"))
	c.awaitLog("authorities=1")

	// n0 has never restarted, and n1 will know only the new authority. They are a majority only if
	// n0 shows its new certificate and trusts the new authority, both when it dials and when it listens.
	// n2 stays until n1 is back, since n1 needs its word on a system that keeps no witness.
	c.Credentials.CAFile = newCA
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := errors.Join(c.Nodes[1].Kill(), c.Nodes[1].Start(), c.WaitServing(ctx)); err != nil {
		t.Fatal(err)
	}
	c.awaitSeries(newCA, "replicas_waiting", 0)
	if err := errors.Join(c.Nodes[2].Kill(), c.WaitServing(ctx)); err != nil {
		t.Fatal(err)
	}
}
