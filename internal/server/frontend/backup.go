package frontend

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// maxCopiedTasks bounds the tasks that one ReadTasks compares.
const maxCopiedTasks = 4096

type backupService struct{ s *Server }

// enter admits an operator of the whole cluster, if this is the cluster that the request names.
// A backup that follows must not mix in a new cluster that has taken over the old one's addresses.
func (b backupService) enter(ctx context.Context, cluster string) (*wire.Directory, error) {
	if err := requestOf(ctx).who.needOperator(ClusterNamespace); err != nil {
		return nil, err
	}
	d := b.s.host.Directory()
	if d == nil {
		return nil, errNoCluster
	}
	if cluster != "" && cluster != d.Cluster {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "this node belongs to another cluster: %s, not %.64s", d.Cluster, cluster)
	}
	return d, nil
}

func (b backupService) enterPartition(ctx context.Context, cluster string, partition uint32) error {
	d, err := b.enter(ctx, cluster)
	if err != nil {
		return err
	}
	return checkPartition(d, partition)
}

func checkPartition(d *wire.Directory, partition uint32) error {
	switch {
	case d == nil:
		return errNoCluster
	case partition == directory.Group || int(partition) >= len(d.Placements):
		return connect.Errorf(connect.CodeInvalidArgument, "partition: must be 1 to %d, not %d", len(d.Placements)-1, partition)
	}
	return nil
}

func (b backupService) ReadCatalog(ctx context.Context, r *v1.ReadCatalogRequest) (*v1.ReadCatalogResponse, error) {
	if _, err := b.enter(ctx, r.Cluster); err != nil {
		return nil, err
	}
	reply, err := b.s.command(ctx, readDirectory())
	if err != nil {
		return nil, err
	}
	// A node that is behind must not give the keys to one that has been revoked.
	if err := b.s.keys.check(requestOf(ctx).who); err != nil {
		return nil, err
	}
	if r.BackupUnixMs > 0 {
		b.s.metrics.BackedUp(time.UnixMilli(r.BackupUnixMs))
	}
	d := reply.Directory
	response := &v1.ReadCatalogResponse{Version: d.Version}
	if d.Version == r.KnownVersion {
		return response, nil
	}
	m := directory.NewMap(d)
	response.Routes = &v1.GetRoutesResponse{Cluster: d.Cluster, Members: m.Present(), Routes: m.Routes, Generation: d.Generation}
	response.Level, response.RestoredFrom, response.Catalog = d.Level, d.RestoredFrom, m.Catalog()
	response.Origin, response.Departure = d.Origin, d.Departure
	if d.Departure.GetState() == standby.Moved { // See servedOnceMoved.
		response.Catalog = nil
	}
	return response, nil
}

func (b backupService) ReadTasks(ctx context.Context, r *v1.ReadTasksRequest) (*v1.ReadTasksResponse, error) {
	if len(r.Copied) > maxCopiedTasks {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "copied: has %d tasks; the limit is %d", len(r.Copied), maxCopiedTasks)
	}
	reply, err := b.ask(ctx, r.Cluster, &wire.Backup{Partition: r.Partition, Kind: &wire.Backup_Tasks{Tasks: r}})
	if err != nil {
		return nil, err
	}
	page := reply.Backup.Tasks
	page.Stamp = reply.Backup.Stamp
	page.ServedBy, page.WritesPerS = reply.Result.GetServedBy(), reply.Load.GetWritesPerS()
	return page, nil
}

func (b backupService) ReadLog(ctx context.Context, r *v1.ReadLogRequest) (*v1.ReadLogResponse, error) {
	reply, err := b.ask(ctx, r.Cluster, &wire.Backup{Partition: r.Partition, Kind: &wire.Backup_Log{Log: r}})
	if err != nil {
		return nil, err
	}
	page := reply.Backup.Log
	page.Stamp = reply.Backup.Stamp
	page.ServedBy, page.WritesPerS = reply.Result.GetServedBy(), reply.Load.GetWritesPerS()
	return page, nil
}

func (b backupService) ReportLoss(ctx context.Context, r *v1.ReportLossRequest) (*v1.ReportLossResponse, error) {
	reply, err := b.ask(ctx, r.Cluster, &wire.Backup{Partition: r.Partition, Kind: &wire.Backup_Loss{Loss: r}})
	if err != nil {
		return nil, err
	}
	return &v1.ReportLossResponse{Known: reply.Backup.LossKnown}, nil
}

func (b backupService) ask(ctx context.Context, cluster string, request *wire.Backup) (*wire.Reply, error) {
	if err := b.enterPartition(ctx, cluster, request.Partition); err != nil {
		return nil, err
	}
	reply, err := b.s.command(ctx, &wire.Command{Kind: &wire.Command_Backup{Backup: request}})
	if err != nil {
		return nil, err
	}
	return reply, requestOf(ctx).holdResult(reply.Backup.SizeVT())
}
