package backup

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/server/standby"
	"intentledger/internal/tools/localcluster"
)

func TestAStandbyOpensThoughNoCommandTellsItOfTheMove(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		o := localcluster.Options{Nodes: 1, Partitions: 2, Secure: secure}
		first := newSite(t, o)
		if o.Dir = t.TempDir(); secure {
			must(t, os.CopyFS(filepath.Join(o.Dir, "certs"), os.DirFS(filepath.Dir(first.creds.CAFile))))
		}
		booked, second := first.mustBook("trip", 10), standbyOf(first, o, "--partitions", "1", "--replicas", "1")
		follow := second.standby("follow", first)
		second.awaitCopy()
		sealing := first.depart(second, standby.Sealing, 5*time.Minute)
		until(t, "the standby has the seals", func() bool {
			return standby.Copies(read(t, second.api.Standby.CopyTasks, &v1.CopyTasksRequest{Partition: 1}).Copies).SealedFor(sealing.Number)
		})
		follow.kill()

		if secure {
			second.ignoresFalseNews(first, sealing)
		}
		first.depart(second, standby.Moved, 0)
		until(t, "the standby has taken over", func() bool { return second.status().Origin.Arrival.GetNumber() == sealing.Number })
		second.wantBookings([]booking{booked, first.mustBook("later", 10)})
	}
}

func (s *site) ignoresFalseNews(first *site, d *v1.Departure) {
	nodeOf := func(authority string) []tls.Certificate {
		opened, err := certs.OpenAuthority(authority)
		must(s.t, err)
		dir, err := opened.IssueNode("localhost")
		must(s.t, err)
		node, err := certs.LoadNode(dir)
		must(s.t, err)
		return node.PeerTLS().Certificates
	}
	trusted, err := certs.LoadPool(s.creds.CAFile)
	must(s.t, err)
	own, asNode, from := nodeOf(filepath.Dir(s.creds.CAFile)), []string{"intentledger-node"}, first.status().Cluster
	for name, news := range map[string]struct {
		config   *tls.Config
		from, to string
	}{
		"a client":              {&tls.Config{}, from, d.To.Cluster},
		"no certificate":        {&tls.Config{NextProtos: asNode}, from, d.To.Cluster},
		"another authority":     {&tls.Config{NextProtos: asNode, Certificates: nodeOf(s.t.TempDir())}, from, d.To.Cluster},
		"another first cluster": {&tls.Config{NextProtos: asNode, Certificates: own}, "other", d.To.Cluster},
		"another standby":       {&tls.Config{NextProtos: asNode, Certificates: own}, from, "other"},
	} {
		news.config.RootCAs = trusted
		client := http.Client{Transport: &http.Transport{TLSClientConfig: news.config, DisableKeepAlives: true}}
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, fmt.Sprintf("https://%s/moved?from=%s&to=%s&number=%d", s.Nodes[0].Addr, news.from, news.to, d.Number), nil)
		must(s.t, err)
		if response, err := client.Do(request); err == nil {
			must(s.t, response.Body.Close())
		}
		if s.status().Origin.Arrival != nil {
			s.t.Fatalf("%s: the standby has taken over", name)
		}
	}
}
