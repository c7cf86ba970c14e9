package server

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/wire"
)

type adminService struct{ s *Server }

func (a adminService) Init(ctx context.Context, r *v1.InitRequest) (*v1.InitResponse, error) {
	who := requestOf(ctx).who
	if err := who.needOperator(ClusterNamespace); err != nil {
		return nil, err
	}
	reply, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_Init{Init: r}})
	if err == nil {
		a.s.log.Info("created the cluster", "by", who.key.Name)
	}
	return reply.GetInit(), err
}

// Status is open to every key, like GetRoutes, but names no other namespace's providers.
func (a adminService) Status(ctx context.Context, r *v1.StatusRequest) (*v1.StatusResponse, error) {
	reply, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_Status{Status: r}})
	if err != nil {
		return nil, err
	}
	who, status := requestOf(ctx).who, reply.Status
	status.Providers = slices.DeleteFunc(status.Providers, func(p *v1.ProviderStatus) bool { return !who.sees(p.Namespace) })
	return status, nil
}

func (a adminService) Vouch(ctx context.Context, r *v1.VouchRequest) (*v1.VouchResponse, error) {
	who := requestOf(ctx).who
	if err := who.needOperator(ClusterNamespace); err != nil {
		return nil, err
	}
	if r.Node == "" || len(r.Node) > MaxNodeNameBytes {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "node: must be a node's name, of 1 to %d bytes", MaxNodeNameBytes)
	}
	reply, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_Vouch{Vouch: r}})
	if err == nil && r.AcceptDataLoss {
		a.s.log.Warn("vouched for a node, accepting the loss of data", "for", r.Node, "by", who.key.Name)
	}
	return reply.GetVouch(), err
}
