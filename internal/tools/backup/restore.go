package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/apiclient"
)

const (
	// So many ranges of tasks are loaded at once, for each node and in all.
	loadsPerNode, maxLoads = 4, 32
	catalogPart            = 100
)

// ErrInUse means that a cluster exists already, and is not waiting for this backup.
var ErrInUse = errors.New("the cluster is in use")

// Restored describes the cluster that a restore has filled.
type Restored struct {
	Routes   *v1.GetRoutesResponse
	Resumed  bool // An earlier restore had created it.
	Warnings []string
}

type restorer struct {
	*cluster
	folder *Folder
	result Restored
	stores storeGate
}

// Restore creates a cluster of the given shape, loads the backup into it, and leaves it held. It
// goes on with a cluster that an interrupted restore of this very backup left. Call Check first.
// It suspends every key but the confirmed ones.
func (f *Folder) Restore(ctx context.Context, o Options, shape *v1.InitRequest, confirmed []string) (Restored, error) {
	r := &restorer{folder: f}
	catalog, err := f.readCatalog()
	if err != nil {
		return r.result, err
	}
	suspended, err := suspendKeys(catalog, confirmed, o.Client.Key())
	if err != nil {
		return r.result, err
	}
	level, hasSuspended := max(f.Manifest().Level, release.LowestServed), suspended > 0 && o.Client.Key() != ""
	if err := r.create(ctx, o, shape, level); err != nil {
		return r.result, err
	}
	if hasSuspended {
		r.warn("%d of the backup's API keys are suspended, since it cannot show a revocation after its time. "+
			"Revoke those that you do not trust, and then run intentledger key confirm --all", suspended)
	}
	// The key in use is a first key, which the old cluster may have revoked. It must work to the end.
	ownKey := &v1.Catalog{}
	if i := slices.IndexFunc(catalog.Keys, isKey(o.Client.Key())); i >= 0 && catalog.Keys[i].Key.Revoked {
		ownKey.Keys = append(ownKey.Keys, catalog.Keys[i])
		catalog.Keys = slices.Delete(catalog.Keys, i, i+1)
	}
	unfinished, err := r.unfinished(ctx)
	if err != nil {
		return r.result, err
	}
	if len(unfinished) == 0 {
		err := fmt.Errorf("%w: it has been restored from this backup already", ErrInUse)
		return r.result, errors.Join(err, r.loadCatalog(ctx, ownKey))
	}
	if err := r.loadCatalog(ctx, catalog); err != nil {
		return r.result, err
	}
	for len(unfinished) > 0 {
		if unfinished, err = r.fill(ctx, unfinished, catalog); err != nil {
			return r.result, err
		}
	}
	if len(ownKey.Keys) > 0 {
		r.warn("the key %q had been revoked, and now is again; go on with an operator's key that you have confirmed", ownKey.Keys[0].Key.Name)
	}
	return r.result, r.loadCatalog(ctx, ownKey)
}

// fill loads partitions and finishes them. It returns those that are unfinished all the same.
//
// One leader must take all of a partition's loads, and its finish. The next may lack some of them, as after
// a vouch. So that one is sent everything again, and passes over what it has.
func (r *restorer) fill(ctx context.Context, partitions []Partition, catalog *v1.Catalog) ([]Partition, error) {
	var loads []*partitionLoad
	for _, p := range partitions {
		loads = append(loads, &partitionLoad{Partition: p})
	}
	// No partition is finished before all are loaded, so that half a ledger answers no reads.
	for left := slices.Clone(loads); len(left) > 0; {
		if err := r.loadTasks(ctx, left); err != nil {
			return nil, err
		}
		left = slices.DeleteFunc(left, func(l *partitionLoad) bool { return !l.leaderChanged.Load() })
	}
	if err := r.loadCatalog(ctx, catalog); err != nil { // The directory may have lost writes meanwhile.
		return nil, err
	}
	for _, l := range loads {
		_, err := r.send(ctx, &v1.RestoreTasksRequest{Partition: l.ID, Stamp: l.stamp, Finish: true, Served: r.servedTo(l.Range)})
		if err := r.noteNewLeader(l, err); err != nil {
			return nil, err
		}
	}
	return r.unfinished(ctx)
}

// servedTo returns the record of the time in which the old cluster served all of some tasks.
func (r *restorer) servedTo(tasks Range) []byte {
	var records [][]byte
	for _, from := range r.folder.Manifest().Partitions {
		if _, overlaps := tasks.overlap(from.Range); overlaps {
			records = append(records, from.Served)
		}
	}
	return wire.Encode(clock.CommonOfEncoded(records...))
}

// A partitionLoad is one try at sending a partition all its tasks.
type partitionLoad struct {
	Partition
	stamp         uint64 // Of the leader that must take them.
	leaderChanged atomic.Bool
}

// noteNewLeader returns err, unless that says only that the load must begin again.
func (r *restorer) noteNewLeader(l *partitionLoad, err error) error {
	if connect.CodeOf(err) != connect.CodeAborted {
		return err
	}
	l.leaderChanged.Store(true)
	r.Progress.Trouble.Store(&err)
	return nil
}

func (r *restorer) warn(format string, args ...any) {
	if warning := fmt.Sprintf(format, args...); !slices.Contains(r.result.Warnings, warning) {
		r.result.Warnings = append(r.result.Warnings, warning)
	}
}

// initOnce reports whether the cluster was there already.
func initOnce(ctx context.Context, o Options, request *v1.InitRequest) (existed bool, warnings []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	created, err := o.Client.Init(ctx, request)
	if connect.CodeOf(err) == connect.CodeAlreadyExists {
		return true, nil, nil
	}
	return false, created.GetWarnings(), err
}

func (r *restorer) create(ctx context.Context, o Options, shape *v1.InitRequest, level uint32) (err error) {
	m := r.folder.Manifest()
	request := shape.CloneVT()
	request.Restore = m.Name()
	if r.result.Resumed, r.result.Warnings, err = initOnce(ctx, o, request); err != nil {
		return err
	}
	cl, found, err := dial(ctx, o)
	switch {
	case err != nil && r.result.Resumed:
		return fmt.Errorf("%w: it has been created already, and cannot say whether for this backup: %w", ErrInUse, err)
	case err != nil:
		return err
	case found.RestoredFrom == "":
		return fmt.Errorf("%w: a restore takes the place of init, so start the nodes on empty data folders", ErrInUse)
	case found.RestoredFrom != m.Name():
		return fmt.Errorf("%w: it was made from the backup %s, and this is %s; start the nodes on empty data folders", ErrInUse, found.RestoredFrom, m.Name())
	case found.Level < level:
		return fmt.Errorf("this restore needs level %d, and the nodes know only level %d; start a later release on empty data folders", level, found.Level)
	}
	cl.patience = writePatience
	r.cluster, r.result.Routes = cl, found.Routes
	return nil
}

// unfinished lists the cluster's partitions that are still being restored.
func (r *restorer) unfinished(ctx context.Context) ([]Partition, error) {
	status, err := call(ctx, r.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.StatusResponse, error) {
		status, err := client.Admin.Status(ctx, &v1.StatusRequest{})
		if err == nil && (status.Cluster != r.id || !status.Serving) {
			return nil, errors.New("not every partition has a leader")
		}
		return status, err
	})
	if err != nil {
		return nil, err
	}
	var partitions []Partition
	for i, tasks := range rangesOf(r.result.Routes.Routes) {
		if p := status.Partitions[i]; p.Hold == v1.HoldState_HOLD_STATE_RESTORING {
			partitions = append(partitions, Partition{ID: p.Partition, Range: tasks})
		}
	}
	return partitions, nil
}

func (r *restorer) loadCatalog(ctx context.Context, catalog *v1.Catalog) error {
	var parts []*v1.Catalog
	for retentions := range slices.Chunk(catalog.Retentions, catalogPart) {
		parts = append(parts, &v1.Catalog{Retentions: retentions})
	}
	for providers := range slices.Chunk(catalog.Providers, catalogPart) {
		parts = append(parts, &v1.Catalog{Providers: providers})
	}
	for keys := range slices.Chunk(catalog.Keys, catalogPart) {
		parts = append(parts, &v1.Catalog{Keys: keys})
	}
	for feeds := range slices.Chunk(catalog.Feeds, catalogPart) {
		parts = append(parts, &v1.Catalog{Feeds: feeds})
	}
	for records := range slices.Chunk(catalog.Audit, catalogPart) {
		parts = append(parts, &v1.Catalog{Audit: records})
	}
	var skipped uint32
	for _, part := range parts {
		response, err := r.sendCatalog(ctx, part)
		if connect.CodeOf(err) == connect.CodeAlreadyExists {
			err = r.loadKeysApart(ctx, part.Keys)
		}
		if err != nil {
			return fmt.Errorf("restore the providers and keys: %w", err)
		}
		skipped += response.GetKeysSkipped()
	}
	if skipped > 0 {
		r.warn("the backup's %d API keys were left out, because the nodes run without --certs", skipped)
	}
	return nil
}

func (r *restorer) sendCatalog(ctx context.Context, part *v1.Catalog) (*v1.RestoreCatalogResponse, error) {
	return call(ctx, r.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.RestoreCatalogResponse, error) {
		return client.Backup.RestoreCatalog(ctx, &v1.RestoreCatalogRequest{Cluster: r.id, Catalog: part})
	})
}

// loadKeysApart renames each key whose name was given to another in the new cluster before the restore came to it.
// Both secrets may be in use, so both keys must work. The new name follows from the key, so a second run gives the same.
func (r *restorer) loadKeysApart(ctx context.Context, keys []*v1.CatalogKey) error {
	for _, key := range keys {
		_, err := r.sendCatalog(ctx, &v1.Catalog{Keys: []*v1.CatalogKey{key}})
		if connect.CodeOf(err) == connect.CodeAlreadyExists {
			renamed := key.CloneVT()
			renamed.Key.Name = fmt.Sprintf("%.45s.restored-%x", key.Key.Name, key.Hash[:4])
			r.warn("a key named %q was created during the restore, so the backup's key of that name is now %q", key.Key.Name, renamed.Key.Name)
			_, err = r.sendCatalog(ctx, &v1.Catalog{Keys: []*v1.CatalogKey{renamed}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadTasks cuts the tasks wherever a partition of the old cluster or of the new one ends, so that
// each range comes from few files and goes to one leader.
func (r *restorer) loadTasks(ctx context.Context, loads []*partitionLoad) error {
	type part struct {
		to    *partitionLoad
		tasks Range
	}
	var parts []part
	old := r.folder.Manifest().Partitions
	for _, to := range loads {
		leader, err := r.send(ctx, &v1.RestoreTasksRequest{Partition: to.ID})
		if err != nil {
			return err
		}
		to.stamp = leader.Stamp
		to.leaderChanged.Store(false)
		for _, from := range old {
			if tasks, overlaps := to.overlap(from.Range); overlaps {
				parts = append(parts, part{to, tasks})
			}
		}
	}
	// Neighbours share a leader. In order, they would keep one node busy at a time.
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(loadsPerNode*len(r.result.Routes.Members), maxLoads))
	for _, part := range parts {
		group.Go(func() error { return r.noteNewLeader(part.to, r.loadRange(ctx, part.to, part.tasks)) })
	}
	return group.Wait()
}

func (r *restorer) loadRange(ctx context.Context, to *partitionLoad, tasks Range) error {
	load := batcher{level: r.folder.Manifest().Level, send: func(entry []byte) error { return r.load(ctx, to, entry) }}
	err := r.folder.each(tasks, func(c change) error {
		r.Progress.count(c)
		return load.add(c)
	})
	if err != nil || load.size == 0 {
		return err
	}
	return load.send(load.take())
}

func (r *restorer) load(ctx context.Context, to *partitionLoad, entry []byte) error {
	return r.stores.load(ctx, func(onlyAsk bool) (unsaved, error) {
		if onlyAsk {
			return r.send(ctx, &v1.RestoreTasksRequest{Partition: to.ID})
		}
		return r.send(ctx, &v1.RestoreTasksRequest{Partition: to.ID, Stamp: to.stamp, Entry: entry})
	})
}

func (r *restorer) send(ctx context.Context, request *v1.RestoreTasksRequest) (*v1.RestoreTasksResponse, error) {
	request.Cluster = r.id
	return call(ctx, r.cluster, request.Partition, func(ctx context.Context, client *apiclient.Client) (*v1.RestoreTasksResponse, error) {
		return client.Backup.RestoreTasks(ctx, request)
	})
}
