//go:build browser

package console

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A real Prometheus scrapes a secured cluster with a key of the metrics role, as docs/monitoring.md says.
func TestTheDashboardShowsWorkAndALostNode(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.StartWith(t, localcluster.Options{Secure: true}), t.Context()
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	key := must(api.Admin.CreateKey(ctx, &v1.CreateKeyRequest{Name: "prometheus", Role: v1.Role_ROLE_METRICS, Namespace: "*"}))
	board := dashboard{t: t, prometheus: startPrometheus(t, c, key.Secret), queries: readQueries()}

	claim(t, api, "lost", "hotels", 1000)
	tasks := 0
	board.meanwhile = func() {
		tasks++
		attempt := &v1.Attempt{Task: fmt.Sprint("trip-", tasks), Step: "s", Epoch: 1}
		must(api.Ledger.Commit(ctx, &v1.CommitRequest{Attempt: attempt, Token: claim(t, api, attempt.Task, "hotels", 600_000), Finish: true}))
		if _, err := api.Ledger.Begin(ctx, &v1.BeginRequest{}); err == nil {
			t.Fatal("a step with no name began")
		}
	}
	for title := range board.queries {
		board.await(title, func(sum float64) bool { return !math.IsNaN(sum) })
	}
	for title, want := range map[string]float64{"Nodes down": 0, "Partitions with no leader": 0, "Partitions led": 12, "Claims that wait": 1, "Duplicates": 0} {
		board.await(title, func(sum float64) bool { return sum == want })
	}
	for _, title := range []string{"Operations a second", "Refusals and errors a second", "Wait of a Commit", "Longest wait at each provider", "Sync of the log, p99"} {
		board.await(title, func(sum float64) bool { return sum > 0 })
	}

	board.meanwhile = func() {}
	for _, node := range c.Nodes[1:] {
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
	}
	board.await("Nodes down", func(sum float64) bool { return sum == 2 })
	board.await("Partitions with no leader", func(sum float64) bool { return sum == 12 })
}

type dashboard struct {
	t          *testing.T
	prometheus string              // Its address.
	queries    map[string][]string // By the panel's title.
	meanwhile  func()
}

// await waits until each of a panel's queries has series, whose sum holds.
func (d *dashboard) await(title string, holds func(sum float64) bool) {
	d.t.Helper()
	if len(d.queries[title]) == 0 {
		d.t.Fatalf("there is no panel %q", title)
	}
	for _, query := range d.queries[title] {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			sum, err := d.sum(query)
			if err == nil && holds(sum) {
				break
			}
			if time.Now().After(deadline) {
				d.t.Fatalf("%s: %s gives %v, %v", title, query, sum, err)
			}
			d.meanwhile()
		}
	}
}

func (d *dashboard) sum(query string) (sum float64, err error) {
	response, err := http.PostForm("http://"+d.prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Data.Result) == 0 {
		return 0, fmt.Errorf("no series: %q, %w", answer.Error, err)
	}
	for _, series := range answer.Data.Result {
		sum += must(strconv.ParseFloat(series.Value[1].(string), 64))
	}
	return sum, nil
}

// readQueries fills the variables in, as Grafana would.
func readQueries() map[string][]string {
	var file struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	text := strings.NewReplacer("$job", "intentledger", "$__rate_interval", "10s").Replace(string(must(os.ReadFile("../../deploy/dashboard.json"))))
	if err := json.Unmarshal([]byte(text), &file); err != nil {
		panic(err)
	}
	queries := map[string][]string{}
	for _, panel := range file.Panels {
		for _, target := range panel.Targets {
			queries[panel.Title] = append(queries[panel.Title], target.Expr)
		}
	}
	return queries
}

func startPrometheus(t *testing.T, c *localcluster.Cluster, key string) (addr string) {
	dir := t.TempDir()
	config := fmt.Sprintf(`
scrape_configs:
  - job_name: intentledger
    scrape_interval: 1s
    scheme: https
    tls_config: { ca_file: %q }
    authorization: { credentials: %q }
    static_configs:
      - targets: %s
`, c.Credentials.CAFile, key, must(json.Marshal(c.Addrs())))
	file := filepath.Join(dir, "prometheus.yml")
	if err := os.WriteFile(file, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	addr = free.Addr().String()
	free.Close()
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", file, "--storage.tsdb.path", dir, "--web.listen-address", addr, "--log.level", "warn")
	server.Stderr = t.Output()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	return addr
}
