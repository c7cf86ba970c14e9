package frontend

import (
	"context"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

func (v reviewService) ListCalls(ctx context.Context, r *v1.ListCallsRequest) (*v1.ListCallsResponse, error) {
	if refused := requests.PrepareListCalls(r); refused != nil {
		return nil, connectError(refused)
	}
	from, ok := wire.ParseCallsCursor(r.Cursor)
	if !ok {
		return nil, connect.NewError(connect.CodeInvalidArgument, "cursor: it is not from a page of ListCalls")
	}
	if err := checkPartition(v.s.host.Directory(), r.Partition); err != nil {
		return nil, err
	}
	page := &wire.Backup{Partition: r.Partition, Kind: &wire.Backup_Calls{Calls: &wire.CallsQuery{Request: r, From: from}}}
	reply, err := v.s.command(ctx, &wire.Command{Namespace: requestOf(ctx).who.ledgerNamespace(), Kind: &wire.Command_Backup{Backup: page}})
	return reply.GetBackup().GetCalls(), err
}

func (v reviewService) NoteUnplaced(ctx context.Context, r *v1.NoteUnplacedRequest) (*v1.NoteUnplacedResponse, error) {
	if refused := requests.PrepareNoteUnplaced(r); refused != nil {
		return nil, connectError(refused)
	}
	lines := &v1.UnplacedLines{Namespace: requestOf(ctx).who.ledgerNamespace(), Provider: r.Provider, Statement: r.Statement, Lines: r.Lines}
	_, err := v.s.command(ctx, wire.ForReview(lines.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: r.Provider}, Unplaced: lines}))
	return &v1.NoteUnplacedResponse{}, err
}
