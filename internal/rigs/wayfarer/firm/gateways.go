package firm

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/workload"
)

// gateways are the processes through which the stubs reach the providers, if the workload has any.
type gateways struct {
	argv      []string
	file      string
	providers *httptest.Server
	agents    *http.Client
	visits    sync.Map // By X-Request-Id, the *visit of each request that is out.

	mu        sync.Mutex
	processes []*exec.Cmd // Nil for one that is down.
	urls      []string    // That of one which is down stays, so that stubs run into it.
}

type fields = map[string]any

// gatewayFile makes each provider an API, with a route for stays and one for other items.
func (f *Firm) gatewayFile(url string) fields {
	apis := fields{}
	for i, p := range f.providers {
		api, check := fields{"url": fmt.Sprint(url, "/", i)}, fields{"key_lifetime": "24h"}
		search := func(miss string) fields {
			return fields{"request": "GET /effects/{token}", "exists": []fields{{"path": "receipt"}}, miss: []fields{{"status": http.StatusNotFound}}}
		}
		switch p.Kind {
		case workload.Fencing:
			check = search("barred")
		case workload.Lookup:
			if check = search("absent"); f.lateCallBound(i) > 0 {
				api["late_call_bound"] = f.lateCallBound(i).String()
			}
		}
		if !f.HideCapacity {
			api["capacity"] = p.Capacity
		}
		route := func(own fields) fields {
			own["provider"], own["step"], own["amount"], own["decimals"] = f.names[i], "{body.step}", "{body.amount}", 0
			own["token"], own["check"] = "header.Idempotency-Key", check
			own["cancel"] = fields{"request": "POST /cancel", "body": fields{"receipt": "{result.receipt}"}, "cancelled": []fields{{"status": http.StatusOK}}}
			return own
		}
		api["routes"] = fields{
			"POST /stays": route(fields{"kind": "lodging", "subject": "guest", "from": "{body.from}", "until": "{body.until}"}),
			"POST /items": route(fields{"kind": "item", "subject": "{body.item}"}),
		}
		apis[fmt.Sprint("p", i)] = api
	}
	return fields{"task": "{body.trip}", "lease": f.w.Lease.String(), "apis": apis}
}

func (f *Firm) startGateways(o client.Options) error {
	if f.w.Gateways == 0 {
		return nil
	}
	if o.TLS != nil || o.CAFile != "" {
		return errors.New("gateways cannot go with --tls")
	}
	binary, err := nodes.FindBinary()
	if err != nil {
		return err
	}
	file, err := os.CreateTemp("", "wayfarer-*.json")
	if err != nil {
		return err
	}
	f.gateways = &gateways{
		argv: []string{binary, "gateway", "--config", file.Name(), "--listen", "127.0.0.1:0", "--addr", strings.Join(o.Addrs, ",")}, file: file.Name(),
		providers: httptest.NewServer(f.providerAPIs()), agents: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 14}},
		processes: make([]*exec.Cmd, f.w.Gateways), urls: make([]string, f.w.Gateways),
	}
	if err := errors.Join(json.NewEncoder(file).Encode(f.gatewayFile(f.gateways.providers.URL)), file.Close()); err != nil {
		return err
	}
	return f.RestartGateways([]int{0}, 1)
}

// RestartGateways starts those that are down in some racks. Gateway i is in rack i mod racks.
func (f *Firm) RestartGateways(in []int, racks int) error {
	g := f.gateways
	for i := range f.w.Gateways {
		if g == nil || !slices.Contains(in, i%racks) || g.processes[i] != nil {
			continue
		}
		process := exec.Command(g.argv[0], g.argv[1:]...)
		out, err := process.StdoutPipe()
		if err == nil {
			err = process.Start()
		}
		if err != nil {
			return err
		}
		greeting, err := bufio.NewReader(out).ReadString('\n')
		g.mu.Lock()
		g.processes[i], g.urls[i] = process, strings.TrimSpace(greeting[strings.LastIndex(greeting, " ")+1:])
		g.mu.Unlock()
		if err != nil {
			why, _ := exec.Command(g.argv[0], append(g.argv[1:], "--check")...).CombinedOutput()
			return fmt.Errorf("a gateway did not start: %s", why)
		}
	}
	return nil
}

// KillGateways kills those in some racks.
func (f *Firm) KillGateways(in []int, racks int) {
	g := f.gateways
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, process := range g.processes {
		if process != nil && slices.Contains(in, i%racks) {
			_ = process.Process.Kill() // It may have ended.
			go process.Wait()          //nolint:errcheck // It was killed.
			g.processes[i] = nil
		}
	}
}

func (f *Firm) stopGateways() {
	if g := f.gateways; g != nil {
		f.KillGateways([]int{0}, 1)
		g.providers.Close()
		_ = os.Remove(g.file)
	}
}

func (g *gateways) url(n int) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.urls[n%len(g.urls)]
}
