package api

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestHealthNeedsNoKeyAndFollowsReadiness(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Secure: true})
	conn := must(grpc.NewClient(c.Nodes[0].Addr, grpc.WithTransportCredentials(must(credentials.NewClientTLSFromFile(c.Credentials.CAFile, "")))))
	defer conn.Close()
	node := health.NewHealthClient(conn)
	await := func(service string, want health.HealthCheckResponse_ServingStatus) {
		t.Helper()
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
			answer, err := node.Check(t.Context(), &health.HealthCheckRequest{Service: service})
			if answer.GetStatus() == want {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("%q got %v and %v, want %v", service, answer, err, want)
			}
		}
	}

	await("", health.HealthCheckResponse_SERVING)
	await("intentledger.v1.Ledger", health.HealthCheckResponse_SERVING)
	if _, err := node.Check(t.Context(), &health.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("another service got %v", err)
	}
	for _, peer := range c.Nodes[1:] {
		if err := peer.Kill(); err != nil {
			t.Fatal(err)
		}
	}
	await("", health.HealthCheckResponse_NOT_SERVING)
}
