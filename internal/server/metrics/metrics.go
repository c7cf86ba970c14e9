// Package metrics shows a node's vitals to Prometheus, and to load balancers.
package metrics

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/tally"
)

const prefix = "intentledger_"

// Metrics are one node's. Its methods may be called from any goroutine.
type Metrics struct {
	sampler sampler
	names   providerNames
	process *prometheus.Registry
	refused *prometheus.CounterVec
	backup  prometheus.Gauge

	mu         sync.Mutex
	turnedAway tally.Operations
}

// New returns the metrics of a node. ask has the node's loop call done with its vitals.
func New(ask func(done func(*tally.Vitals))) *Metrics {
	m := &Metrics{
		sampler: sampler{ask: ask},
		process: prometheus.NewRegistry(),
		refused: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "requests_refused_total", Help: "HTTP requests refused on their headers alone, as for a bad key.",
		}, []string{"code"}),
		backup: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "backup_timestamp_seconds", Help: "The time of the backup that last reported to this node, or 0.",
		}),
	}
	// The runtime's series have no prefix, so that stock dashboards find them.
	m.process.MustRegister(m.refused, m.backup, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// TurnedAway counts an operation that was refused before it reached the loop.
func (m *Metrics) TurnedAway(op *v1.Op, refused *v1.Error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.turnedAway.Add(op, refused)
}

// Refused counts an HTTP request whose body was never read.
func (m *Metrics) Refused(code connect.Code) { m.refused.WithLabelValues(code.String()).Inc() }

// BackedUp notes that a backup has every write from before a time.
func (m *Metrics) BackedUp(before time.Time) { m.backup.Set(float64(before.UnixMilli()) / 1000) }

// Scrape answers a scraper in the namespace viewer. It names only providers whose namespace
// the scraper sees.
func (m *Metrics) Scrape(w http.ResponseWriter, r *http.Request, viewer string, sees func(namespace string) bool) {
	v, err := m.sampler.sample(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	s := &scrape{Vitals: v, backlogs: m.names.fold(viewer, sees, v.Providers)}
	m.mu.Lock()
	s.turnedAway = m.turnedAway
	m.mu.Unlock()
	node := prometheus.NewRegistry()
	node.MustRegister(s)
	promhttp.HandlerFor(prometheus.Gatherers{m.process, node}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// Ready says whether clients should be sent to this node. With the parameter "whole" it also says
// whether the node's replicas are, so that another node may be stopped.
func (m *Metrics) Ready(w http.ResponseWriter, r *http.Request) {
	if why := m.unready(r.Context(), r.URL.Query().Has("whole")); why != nil {
		http.Error(w, why.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n")
}

// Unready says why clients should not be sent to this node, or is nil. Strangers may ask, so it names nothing.
//
// One partition's trouble does not count against a node: that may be the same at every node,
// and taking them all out of service would stop the other partitions too.
func (m *Metrics) Unready(ctx context.Context) error { return m.unready(ctx, false) }

func (m *Metrics) unready(ctx context.Context, mustBeWhole bool) error {
	v, err := m.sampler.sample(ctx)
	switch {
	case err != nil:
		return err
	case !v.Member:
		return errors.New("this node is in no cluster")
	case v.DiskStalled:
		return errors.New("a write to this node's disk hangs")
	case v.SlowsForwards:
		return errors.New("this node is short of CPU, or has a bad network")
	case v.ShardStuck:
		return errors.New("one of this node's shards is stuck")
	case v.Held > 0 && v.Leaderless == v.Held:
		return errors.New("none of this node's partitions knows a leader")
	case v.Stranded:
		return errors.New("this node holds no partition, and reaches none")
	case v.Rebuilding: // Whoever waits for this node to be ready would go on to replace the next.
		return errors.New("this node has lost its data, and is being rebuilt")
	case v.TakesNoKey:
		return errors.New("this node has not read the directory since it started, so it takes no key")
	case v.Recovering && mustBeWhole:
		return errors.New("one of this node's replicas is not whole; intentledger status says what it waits for")
	}
	return nil
}
