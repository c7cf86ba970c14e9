package frontend

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

func (v reviewService) GetRetention(ctx context.Context, _ *v1.GetRetentionRequest) (*v1.GetRetentionResponse, error) {
	reply, err := v.s.command(ctx, readDirectory())
	if err != nil {
		return nil, err
	}
	stored := directory.RetentionOf(reply.Directory, requestOf(ctx).who.ledgerNamespace())
	return &v1.GetRetentionResponse{Retention: cmp.Or(stored.GetRetention(), &v1.Retention{}), Version: stored.GetVersion()}, nil
}

// SetRetention stops the disks from filling with tasks that nobody closes. There is no period by default, since an
// erasure cannot be undone. Set one once you know how long records must be kept. See journal/namespace-retention.md.
func (v reviewService) SetRetention(ctx context.Context, r *v1.SetRetentionRequest) (*v1.SetRetentionResponse, error) {
	who := requestOf(ctx).who
	if refused := requests.PrepareRetention(r.Retention); refused != nil {
		return nil, connectError(refused)
	}
	stored := &v1.StoredRetention{Namespace: who.ledgerNamespace(), Retention: r.Retention, Version: r.Version}
	if _, err := v.s.command(ctx, &wire.Command{Kind: &wire.Command_SetRetention{SetRetention: stored}, Actor: who.key.Name}); err != nil {
		return nil, err
	}
	v.s.log.Info("set a namespace's retention", "namespace", stored.Namespace, "period_ms", r.Retention.PeriodMs, "by", who.key.Name)
	return &v1.SetRetentionResponse{}, nil
}

func (v reviewService) PreviewRetention(ctx context.Context, r *v1.PreviewRetentionRequest) (*v1.PreviewRetentionResponse, error) {
	who := requestOf(ctx).who
	if refused := requests.PrepareRetention(r.Retention); refused != nil {
		return nil, connectError(refused)
	}
	if r.Retention.PeriodMs == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, "retention.period_ms: is 0, which closes no task")
	}
	if err := checkPartition(v.s.host.Directory(), r.Partition); err != nil {
		return nil, err
	}
	page := &wire.Backup{Partition: r.Partition, Kind: &wire.Backup_Preview{Preview: r}}
	reply, err := v.s.command(ctx, &wire.Command{Namespace: who.ledgerNamespace(), Kind: &wire.Command_Backup{Backup: page}})
	return reply.GetBackup().GetPreview(), err
}

// restoreRetention leaves a period that an operator has set meanwhile.
func (b backupService) restoreRetention(ctx context.Context, stored *v1.StoredRetention) error {
	if !plainName.MatchString(stored.Namespace) || requests.PrepareRetention(stored.Retention) != nil {
		return connect.NewError(connect.CodeInvalidArgument, "catalog: a retention needs a namespace and a valid period")
	}
	stored.Version = 0
	_, err := b.s.command(ctx, &wire.Command{Kind: &wire.Command_SetRetention{SetRetention: stored}})
	if connect.CodeOf(err) == connect.CodeFailedPrecondition { // CONFLICT
		return nil
	}
	return err
}
