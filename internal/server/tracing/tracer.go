// Package tracing sends a node's OpenTelemetry spans to a collector. docs/tracing.md describes them.
//
// Only the node that a client has asked emits spans. The leader, which may be another, puts its phases into its reply.
// A loop only hands a finished operation to a queue, so a slow collector costs spans and never time.
package tracing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"intentledger/internal/common/release"
)

const (
	// queuedOperations wait for their spans to be made. Each has at most a few hundred bytes, and its phases.
	queuedOperations = 8192
	sendEvery        = time.Second
	complainEvery    = time.Minute
)

// A Tracer's methods may be called from any goroutine. A nil one traces nothing.
type Tracer struct {
	provider *sdktrace.TracerProvider
	spans    trace.Tracer
	ended    chan *Operation // A nil one ends the emitter.
	stopped  chan struct{}
	dropped  atomic.Uint64
}

// CollectorURL takes the address of a collector's OTLP/HTTP port, and adds the usual path if it has none.
func CollectorURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || u.RawQuery != "" {
		return nil, errors.New("want the URL of a collector's OTLP/HTTP port, such as http://HOST:4318; a secret goes in OTEL_EXPORTER_OTLP_HEADERS")
	}
	if strings.Trim(u.Path, "/") == "" {
		u.Path = "/v1/traces"
	}
	return u, nil
}

// Start returns nil if there is no collector. It does not wait for one to answer.
func Start(collector *url.URL, node string, log *slog.Logger) (*Tracer, error) {
	if collector == nil {
		return nil, nil
	}
	complain := &rate.Sometimes{Interval: complainEvery}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		complain.Do(func() { log.Warn("spans could not be sent, and are lost", "collector", collector.String(), "err", err) })
	}))
	exporter, err := otlptracehttp.New(context.Background(),
		otlptracehttp.WithEndpointURL(collector.String()), otlptracehttp.WithRetry(otlptracehttp.RetryConfig{}))
	if err != nil {
		return nil, err
	}
	self, err := resource.New(context.Background(), resource.WithAttributes(
		attribute.String("service.name", "intentledger"), attribute.String("service.instance.id", node), attribute.String("service.version", release.Version()),
	), resource.WithFromEnv())
	if err != nil {
		return nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	t := &Tracer{ended: make(chan *Operation, queuedOperations), stopped: make(chan struct{})}
	// The batcher blocks, so that an operation loses all its spans or none, and is counted.
	t.provider = sdktrace.NewTracerProvider(sdktrace.WithResource(self), sdktrace.WithIDGenerator(spanIDs{}), sdktrace.WithSampler(sdktrace.AlwaysSample()),
		sdktrace.WithBatcher(exporter, sdktrace.WithBatchTimeout(sendEvery), sdktrace.WithBlocking()))
	t.spans = t.provider.Tracer("intentledger")
	go t.emitAll(log)
	return t, nil
}

func (t *Tracer) emitAll(log *slog.Logger) {
	defer close(t.stopped)
	complain := rate.Sometimes{Interval: complainEvery}
	for o := <-t.ended; o != nil; o = <-t.ended {
		o.emit(t.spans)
		if t.dropped.Load() > 0 {
			complain.Do(func() {
				log.Warn("spans come faster than the collector takes them, so some are dropped; sample fewer traces", "operations", t.dropped.Swap(0))
			})
		}
	}
}

// Stop sends the spans that it has, until ctx ends.
func (t *Tracer) Stop(ctx context.Context) {
	if t == nil {
		return
	}
	select {
	case t.ended <- nil:
	case <-ctx.Done():
	}
	select {
	case <-t.stopped:
		_ = t.provider.Shutdown(ctx) // The handler of errors has logged what could not be sent.
	case <-ctx.Done():
	}
}
