package frontend

import (
	"context"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/standby"
)

// maxHealthBytes bounds a request that strangers may send. It holds only a service's name.
const maxHealthBytes = 1 << 10

func (s *Server) ready(w http.ResponseWriter, r *http.Request) {
	switch d := s.host.Directory(); {
	case d.GetDeparture().GetState() == standby.Moved:
		w.Header().Set(standby.IdleHeader, standby.IdleOnceMoved)
	case standby.Follows(d.GetOrigin()):
		w.Header().Set(standby.IdleHeader, standby.IdleAsStandby)
	}
	s.metrics.Ready(w, r)
}

// mountHealth serves gRPC's standard health check, which answers as /readyz does. It needs no key,
// since Kubernetes' probes can send none. There is no Watch, which would let strangers hold streams.
func (s *Server) mountHealth(mux *http.ServeMux, services *connect.Server) {
	check := connect.Method{
		Spec: connect.Spec{
			StreamType: connect.StreamTypeUnary,
			Schema:     health.File_grpc_health_v1_health_proto.Services().ByName("Health").Methods().ByName("Check"),
			Procedure:  health.Health_Check_FullMethodName,
		},
		Handler: s.checkHealth,
	}
	services.Register(check) // For reflection to list it.

	keyless := connect.NewServer()
	keyless.Register(check)
	connecthttp.Mount(mux, keyless, connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(maxHealthBytes))
}

func (s *Server) checkHealth(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
	var asked health.HealthCheckRequest
	if err := stream.Receive(&asked); err != nil {
		return err
	}
	if !isOurService(asked.Service) {
		return connect.NewError(connect.CodeNotFound, "no such service; leave the name empty")
	}
	status := health.HealthCheckResponse_SERVING
	if s.metrics.Unready(ctx) != nil {
		status = health.HealthCheckResponse_NOT_SERVING
	}
	return stream.Send(&health.HealthCheckResponse{Status: status})
}

// isOurService is true of the empty name too, which stands for the whole node.
func isOurService(name string) bool {
	switch name {
	case "", ledgerv1connect.LedgerName, ledgerv1connect.StreamName, ledgerv1connect.AdminName, ledgerv1connect.ReviewName, ledgerv1connect.BackupName:
		return true
	}
	return false
}
