package frontend

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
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
	status.Providers = oneForEachProvider(status.Providers)
	return status, nil
}

// oneForEachProvider adds up what the partitions have said. Each has its own outages.
func oneForEachProvider(parts []*v1.ProviderStatus) (all []*v1.ProviderStatus) {
	byName := map[[2]string]*v1.ProviderStatus{}
	for _, p := range parts {
		name := [2]string{p.Namespace, p.Name}
		sum := byName[name]
		if sum == nil {
			byName[name], all = p, append(all, p)
			continue
		}
		sum.Queued, sum.BatchesOut, sum.Limit = sum.Queued+p.Queued, sum.BatchesOut+p.BatchesOut, sum.Limit+p.Limit
		sum.OutageMs = max(sum.OutageMs, p.OutageMs)
	}
	return all
}

// onNode carries out an operator's command about the named node.
func (a adminService) onNode(ctx context.Context, node string, cmd *wire.Command) (*wire.Reply, error) {
	if err := requestOf(ctx).who.needOperator(ClusterNamespace); err != nil {
		return nil, err
	}
	if node == "" || len(node) > MaxNodeNameBytes {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "node: must be a node's name, of 1 to %d bytes", MaxNodeNameBytes)
	}
	return a.s.command(ctx, cmd)
}

func (a adminService) Vouch(ctx context.Context, r *v1.VouchRequest) (*v1.VouchResponse, error) {
	reply, err := a.onNode(ctx, r.Node, &wire.Command{Kind: &wire.Command_Vouch{Vouch: r}, KeyId: requestOf(ctx).who.hash.ID()})
	if err == nil && r.AcceptDataLoss {
		a.s.log.Warn("vouched for a node, accepting the loss of data", "for", r.Node, "by", requestOf(ctx).who.key.Name)
	}
	return reply.GetVouch(), err
}

func (a adminService) ReleaseHold(ctx context.Context, r *v1.ReleaseHoldRequest) (*v1.ReleaseHoldResponse, error) {
	who := requestOf(ctx).who
	if err := who.needOperator(ClusterNamespace); err != nil {
		return nil, err
	}
	reply, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_ReleaseHold{ReleaseHold: r}})
	if err == nil && r.AcceptDataLoss {
		a.s.log.Warn("released the hold, accepting the loss of data", "by", who.key.Name)
	}
	return reply.GetReleaseHold(), err
}

func (a adminService) Drain(ctx context.Context, r *v1.DrainRequest) (*v1.DrainResponse, error) {
	if _, err := a.onNode(ctx, r.Node, &wire.Command{Kind: &wire.Command_Drain{Drain: r}}); err != nil {
		return nil, err
	}
	a.s.log.Info("set whether a node drains", "node", r.Node, "drains", !r.Undo, "by", requestOf(ctx).who.key.Name)
	return &v1.DrainResponse{}, nil
}

func (a adminService) Remove(ctx context.Context, r *v1.RemoveRequest) (*v1.RemoveResponse, error) {
	if _, err := a.onNode(ctx, r.Node, &wire.Command{Kind: &wire.Command_Remove{Remove: r}}); err != nil {
		return nil, err
	}
	a.s.log.Info("removed a node", "node", r.Node, "by", requestOf(ctx).who.key.Name)
	return &v1.RemoveResponse{}, nil
}

func (a adminService) SetLeadingSites(ctx context.Context, r *v1.SetLeadingSitesRequest) (*v1.SetLeadingSitesResponse, error) {
	who := requestOf(ctx).who
	if err := who.needOperator(ClusterNamespace); err != nil {
		return nil, err
	}
	if _, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_SetLeadingSites{SetLeadingSites: r}}); err != nil {
		return nil, err
	}
	a.s.log.Info("named the sites that lead", "sites", r.Sites, "by", who.key.Name)
	return &v1.SetLeadingSitesResponse{}, nil
}
