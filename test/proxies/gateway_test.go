//go:build proxies

package proxies

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

var (
	mails  = flag.Int("mails", 10_000, "how many go through the gateway to nginx")
	agents = flag.Int("agents", 400, "how many of them at once")
)

// nginx ends an HTTP/2 connection after 1,000 requests, and ignores those that are on their way by then.
// It also takes only 512 connections, which is too few for all agents at once.
func TestEveryMailReachesAnAPIBehindNginxOnce(t *testing.T) {
	arrived := make([]atomic.Int32, *mails)
	api := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var number int
		if _, err := fmt.Sscanf(string(must(io.ReadAll(r.Body))), `{"number": %d}`, &number); err == nil {
			arrived[number].Add(1)
		}
	}))
	defer api.Close()
	dir, binary := t.TempDir(), clustertest.Binary(t, "intentledger")
	must(exec.Command(binary, "certs", "--dir", dir, "127.0.0.1").Output())
	port := clustertest.FreePorts(t, 2)
	site, addr := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	startNginx(t, site, fmt.Sprintf(`server {
		listen %s ssl; http2 on; ssl_certificate %s.crt; ssl_certificate_key %[2]s.key;
		location / { proxy_pass %s; }
	}`, site, filepath.Join(dir, "nodes/127.0.0.1/node"), api.URL))
	file := writeFile(t, dir, "apis.json", fmt.Appendf(nil,
		`{"task": "{body.number}", "apis": {"mail": {"url": "https://%s", "routes": {"POST /send": {"subject": "mail", "if_unknown": "assume_done"}}}}}`, site))
	gateway := exec.Command(binary, "gateway", "--config", file, "--listen", addr, "--addr", strings.Join(clustertest.Start(t, 3).Addrs(), ","))
	gateway.Env = append(os.Environ(), "SSL_CERT_FILE="+filepath.Join(dir, "ca.crt"))
	start(t, gateway)
	awaitListener(t, addr)

	through := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *agents}}
	var all sync.WaitGroup
	for first := range *agents {
		all.Go(func() {
			for number := first; number < *mails; number += *agents {
				for outcome := "refused"; outcome == "refused"; { // It had no effect, and may be repeated.
					res, err := through.Post("http://"+addr+"/mail/send", "application/json", strings.NewReader(fmt.Sprintf(`{"number": %d}`, number)))
					if err != nil {
						t.Error(err)
						return
					}
					must(io.ReadAll(res.Body))
					outcome = res.Header.Get("Intentledger-Outcome")
					res.Body.Close()
				}
			}
		})
	}
	all.Wait()
	byCopies := map[int32]int{}
	for i := range arrived {
		byCopies[arrived[i].Load()]++
	}
	if byCopies[1] != *mails {
		t.Errorf("the mails, by how often each arrived: %v", byCopies)
	}
}
