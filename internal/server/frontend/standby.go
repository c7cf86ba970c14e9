package frontend

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

const (
	lookForMoveEvery = 100 * time.Millisecond
	longestPause     = 10 * time.Minute
)

// endStreamsOnceMoved has every client dial again, and so learn where the ledger is. An idle one would otherwise
// hear of that only with its next request, when this cluster may be gone.
func (s *Server) endStreamsOnceMoved(ctx context.Context) {
	for ticks := time.Tick(lookForMoveEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if d := s.host.Directory().GetDeparture(); d.GetState() == standby.Moved {
			for _, x := range s.supervisor.shuffled() {
				x.end(connect.NewError(connect.CodeUnavailable, standby.WhereTo(d.To)))
			}
		}
	}
}

// servedOnceMoved are the methods that tell where the ledger has gone, or look after the nodes. No key can be revoked
// here any more, so none of them shows a task or a setting.
var servedOnceMoved = []string{
	ledgerv1connect.StreamExchangeProcedure, ledgerv1connect.StreamGetRoutesProcedure, ledgerv1connect.BackupReadCatalogProcedure,
	ledgerv1connect.StandbyDepartProcedure, ledgerv1connect.StandbyTakeOverProcedure,
	ledgerv1connect.StandbyCopyCatalogProcedure, ledgerv1connect.StandbyCopyTasksProcedure, // Their refusal ends a late relay.
	ledgerv1connect.AdminInitProcedure, ledgerv1connect.AdminStatusProcedure, ledgerv1connect.AdminVouchProcedure,
	ledgerv1connect.AdminReleaseHoldProcedure, ledgerv1connect.AdminDrainProcedure, ledgerv1connect.AdminRemoveProcedure,
}

// refuseWhileIdle stands before the unary methods. Partitions refuse by themselves, but a call
// that asks several would list them as unreached, and not say why.
func (s *Server) refuseWhileIdle(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		d := s.host.Directory()
		if why := standby.WhyIdle(d); why != "" {
			service, _, _ := strings.Cut(spec.Procedure[1:], "/")
			gone := d.Departure.GetState() == standby.Moved && !slices.Contains(servedOnceMoved, spec.Procedure)
			if gone || service == ledgerv1connect.LedgerName || service == ledgerv1connect.ReviewName {
				return connect.NewError(connect.CodeUnavailable, why)
			}
		}
		return next(ctx, spec, stream)
	}
}

type standbyService struct{ backupService }

func (b standbyService) CopyCatalog(ctx context.Context, r *v1.CopyCatalogRequest) (*v1.CopyCatalogResponse, error) {
	if _, err := b.enter(ctx, r.Cluster); err != nil {
		return nil, err
	}
	const largest = directory.MaxProviders + directory.MaxKeys + directory.LongestAuditLog + directory.MaxFeeds + directory.MaxRetentions
	if err := checkCatalog(r.Catalog, largest); err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "catalog: %v", err)
	}
	if b.s.keys == nil && len(r.Catalog.GetKeys()) > 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, "catalog: has API keys, so the standby's nodes need --certs too")
	}
	_, err := b.s.command(ctx, &wire.Command{Kind: &wire.Command_CopyCatalog{CopyCatalog: r}})
	return &v1.CopyCatalogResponse{}, err
}

func (b standbyService) CopyTasks(ctx context.Context, r *v1.CopyTasksRequest) (*v1.CopyTasksResponse, error) {
	restore := &wire.Restore{Partition: r.Partition, Copy: &v1.CopyTasksRequest{Reached: r.Reached, AfterIndex: r.AfterIndex}}
	if len(r.Events) > 0 {
		restore.Events = &wire.ArchivePages{}
		if err := restore.Events.UnmarshalVT(r.Events); err != nil {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "events: %v", err)
		}
	}
	reply, err := b.load(ctx, r.Cluster, restore, r.Entry)
	if err != nil {
		return nil, err
	}
	return &v1.CopyTasksResponse{
		ServedBy: reply.Result.GetServedBy(), UnsavedBytes: reply.Load.GetUnsavedBytes(),
		Copies: reply.Backup.GetCopies(), EventsEnd: wire.Encode(reply.Backup.GetEvents()),
	}, nil
}

func (b standbyService) ReadEvents(ctx context.Context, r *v1.ReadEventsRequest) (*v1.ReadEventsResponse, error) {
	ends := &wire.ArchivePages{}
	if err := ends.UnmarshalVT(r.After); err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "after: %v", err)
	}
	reply, err := b.ask(ctx, r.Cluster, &wire.Backup{Partition: r.Partition, Kind: &wire.Backup_Events{Events: ends}})
	if err != nil {
		return nil, err
	}
	pages := reply.Backup.Events
	return &v1.ReadEventsResponse{Events: wire.Encode(pages), Current: !pages.More, SealedFor: pages.SealedFor}, nil
}

func (b standbyService) Depart(ctx context.Context, r *v1.DepartRequest) (*v1.DepartResponse, error) {
	if _, err := b.enter(ctx, r.Cluster); err != nil {
		return nil, err
	}
	if err := checkDeparture(r); err != nil {
		return nil, err
	}
	reply, err := b.s.command(ctx, &wire.Command{Kind: &wire.Command_Depart{Depart: r}})
	if err != nil {
		return nil, err
	}
	b.s.log.Info("asked for a step of a switch", "step", r.State, "to", r.To.Cluster, "forced", r.Forced, "by", requestOf(ctx).who.key.Name)
	return &v1.DepartResponse{Departure: reply.Directory.Departure}, nil
}

func checkDeparture(r *v1.DepartRequest) error {
	malformed := func(addr string) bool {
		_, _, err := netaddr.Split(addr)
		return err != nil
	}
	switch addrs := r.To.GetAddrs(); {
	case r.State < standby.Sealing || r.State > standby.Moved || r.Forced && r.State != standby.Moved:
		return connect.NewError(connect.CodeInvalidArgument, "state: must be SEALING, CALLED_OFF or MOVED, and only the last can be forced")
	case r.To.GetCluster() == "" || len(addrs) == 0 || len(addrs) > directory.MaxMembers || slices.ContainsFunc(addrs, malformed):
		return connect.NewError(connect.CodeInvalidArgument, "to: needs the standby's id, and its members' addresses as HOST:PORT")
	case r.State == standby.Sealing && (r.PauseMs == 0 || int64(r.PauseMs) > longestPause.Milliseconds()):
		return connect.Errorf(connect.CodeInvalidArgument, "pause_ms: must be 1 to %d", longestPause.Milliseconds())
	}
	return nil
}

func (b standbyService) TakeOver(ctx context.Context, r *v1.TakeOverRequest) (*v1.TakeOverResponse, error) {
	if _, err := b.enter(ctx, r.Cluster); err != nil {
		return nil, err
	}
	if r.Forced == (r.Number != 0) {
		return nil, connect.NewError(connect.CodeInvalidArgument, "give either number or forced")
	}
	actor := requestOf(ctx).who.key.Name
	reply, err := b.s.command(ctx, &wire.Command{Kind: &wire.Command_Arrive{Arrive: &v1.Arrival{Number: r.Number}}, Actor: actor})
	if err != nil {
		return nil, err
	}
	b.s.log.Info("took the ledger over", "forced", r.Forced, "by", actor)
	return &v1.TakeOverResponse{Arrival: reply.Directory.Origin.Arrival}, nil
}
