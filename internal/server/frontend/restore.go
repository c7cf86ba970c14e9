package frontend

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// maxRestoredAtOnce bounds the providers and keys of one RestoreCatalog.
const maxRestoredAtOnce = 100

func (b backupService) RestoreTasks(ctx context.Context, r *v1.RestoreTasksRequest) (*v1.RestoreTasksResponse, error) {
	reply, err := b.load(ctx, r.Cluster, &wire.Restore{Partition: r.Partition, Finish: r.Finish, Stamp: r.Stamp, Served: r.Served}, r.Entry)
	if err != nil {
		return nil, err
	}
	return &v1.RestoreTasksResponse{
		ServedBy: reply.GetResult().GetServedBy(), UnsavedBytes: reply.Load.GetUnsavedBytes(), Stamp: reply.Backup.GetStamp(),
	}, nil
}

// load adds the changes of an encoded entry to a request, and carries that out.
func (b backupService) load(ctx context.Context, cluster string, restore *wire.Restore, encoded []byte) (*wire.Reply, error) {
	if err := b.enterPartition(ctx, cluster, restore.Partition); err != nil {
		return nil, err
	}
	var entry facts.Entry
	if len(encoded) > 0 {
		if err := entry.Decode(encoded); err != nil {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "entry: %v", err)
		}
	}
	for _, c := range entry.Changes {
		restore.Changes = append(restore.Changes, &wire.RestoredFacts{Namespace: c.Namespace, Task: c.Task, Offset: c.Offset, Facts: c.Facts})
	}
	return b.s.command(ctx, &wire.Command{Kind: &wire.Command_Restore{Restore: restore}})
}

func (b backupService) RestoreCatalog(ctx context.Context, r *v1.RestoreCatalogRequest) (*v1.RestoreCatalogResponse, error) {
	d, err := b.enter(ctx, r.Cluster)
	if err != nil {
		return nil, err
	}
	if d.RestoredFrom == "" {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "this cluster was not made to take a backup")
	}
	if err := checkCatalog(r.Catalog, maxRestoredAtOnce); err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "catalog: %v", err)
	}
	response := &v1.RestoreCatalogResponse{}
	var commands errgroup.Group // They share entries of the directory's log.
	for _, p := range r.Catalog.GetProviders() {
		commands.Go(func() error { return b.restoreProvider(ctx, p) })
	}
	for _, setting := range r.Catalog.GetFeeds() {
		commands.Go(func() error { return b.s.setFeed(ctx, setting, "") })
	}
	commands.Go(func() error { return b.s.audit(ctx, r.Catalog.GetAudit()...) })
	for _, retention := range r.Catalog.GetRetentions() {
		commands.Go(func() error { return b.restoreRetention(ctx, retention) })
	}
	for _, k := range r.Catalog.GetKeys() {
		if b.s.keys == nil { // As in allKeys.
			response.KeysSkipped++
			continue
		}
		commands.Go(func() error {
			_, err := b.s.command(ctx, &wire.Command{Kind: &wire.Command_PutKey{PutKey: &wire.StoredKey{Key: k.Key, Hash: k.Hash, Doubted: k.Key.Suspended}}})
			return err
		})
	}
	return response, commands.Wait()
}

// restoreProvider leaves the stricter of each setting, if a worker has set the provider meanwhile.
func (b backupService) restoreProvider(ctx context.Context, p *v1.CatalogProvider) error {
	// Both are the old cluster's. One could match by chance, and so allow a weakening. The other would have it refused whole.
	p.Settings.Version, p.Settings.IfVersion = 0, nil
	_, err := b.s.command(ctx, wire.ForOp(p.Namespace, wire.OpOf(p.Settings)))
	if connect.CodeOf(err) == connect.CodeFailedPrecondition { // CONFLICT
		err = nil
	}
	if err == nil && p.CanCancel != nil {
		_, err = b.s.command(ctx, &wire.Command{Kind: &wire.Command_WorkerSeen{WorkerSeen: directory.StoredProvider(p)}})
	}
	return err
}

func checkCatalog(c *v1.Catalog, limit int) error {
	if count := len(c.GetProviders()) + len(c.GetKeys()) + len(c.GetAudit()) + len(c.GetRetentions()) + len(c.GetFeeds()); count > limit {
		return fmt.Errorf("it has %d providers, keys and records; the limit is %d", count, limit)
	}
	for _, p := range c.GetProviders() {
		if p.Settings == nil || !plainName.MatchString(p.Namespace) {
			return errors.New("a provider needs a namespace and settings")
		}
		if bad := ledger.Prepare(wire.OpOf(p.Settings)); bad != nil {
			return fmt.Errorf("provider %.64q: %s", p.Settings.Name, bad.Message)
		}
	}
	for _, k := range c.GetKeys() {
		if !plainName.MatchString(k.Key.GetName()) || len(k.Hash) != len(apikey.Hash{}) {
			return errors.New("a key needs a name, and a hash of 32 bytes")
		}
	}
	return nil
}
