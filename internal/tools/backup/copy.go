package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	// A backup that follows lacks about twice saveEvery at most, and the time to write it.
	readLogEvery = 200 * time.Millisecond
	saveEvery    = 500 * time.Millisecond
	// maxUnsavedBytes bounds the changes that wait in memory while the folder's disk is slow.
	maxUnsavedBytes = 32 << 20
	// So many partitions are scanned at once, for each node and in all.
	scansPerNode, maxScans = 2, 16
)

// A copier brings a folder up to date. Each partition has a goroutine that reads its log, and
// that scans its tasks first if the log does not show that it extends what the folder has.
type copier struct {
	*cluster
	folder *Folder
	scans  *semaphore.Weighted

	mu sync.Mutex
	// partitions says how far the folder would be with the changes and the files below.
	partitions []Partition
	unsaved    logBuffer
	catalog    catalogCopy

	// Manifests must be written in the order in which their contents were taken. After one save has
	// failed none may follow, since it would claim the changes that the first one dropped.
	saving  sync.Mutex
	saveErr error
}

// Copy adds to the folder all that the cluster has acknowledged. With follow it goes on doing so,
// through any outage, until ctx ends. However it ends, the folder is no older than before.
func (f *Folder) Copy(ctx context.Context, o Options, follow bool) error {
	began := time.Now()
	cl, catalog, err := dial(ctx, o)
	if err != nil {
		return err
	}
	if err := f.claim(catalog.Routes, catalog.Level); err != nil {
		return err
	}
	if cl.endless = follow; follow {
		f.store.outlastOutages()
	}
	c := &copier{cluster: cl, folder: f, partitions: slices.Clone(f.Manifest().Partitions)}
	c.scans = scansFor(catalog.Routes)
	if c.catalog.content, err = f.readCatalog(); err != nil {
		return err
	}
	c.catalog.version = f.Manifest().CatalogVersion
	err = c.noteCatalog(catalog, began)
	if err == nil {
		err = c.run(ctx, follow)
	}
	if connect.CodeOf(err) == connect.CodeDataLoss {
		return c.reportLoss(ctx, err, catalog.Routes.Generation)
	}
	if err != nil {
		return err
	}
	if err := f.erase(ctx); err != nil {
		return err
	}
	if err := f.mergeDue(ctx); err != nil {
		return err
	}
	c.announce(ctx)
	return f.store.purge(true)
}

func partitionsOf(routes *v1.GetRoutesResponse) (partitions []Partition) {
	for i, tasks := range rangesOf(routes.Routes) {
		partitions = append(partitions, Partition{ID: routes.Routes[i].Partition, Range: tasks})
	}
	return partitions
}

// claim gives an empty folder to a cluster, and refuses any other than the folder's own.
func (f *Folder) claim(routes *v1.GetRoutesResponse, level uint32) error {
	partitions := partitionsOf(routes)
	switch m := f.Manifest(); {
	case m.Cluster == "":
		return f.update(func(m *Manifest) {
			*m = Manifest{Cluster: routes.Cluster, Level: level, Partitions: partitions}
		})
	case m.Cluster != routes.Cluster:
		return fmt.Errorf("%s holds a backup of another cluster: %s, not %s. A restored cluster counts as a new one. Back up to a new folder",
			f.store, m.Cluster, routes.Cluster)
	case !slices.EqualFunc(m.Partitions, partitions, func(a, b Partition) bool { return a.ID == b.ID && a.Range == b.Range }):
		return fmt.Errorf("the cluster's partitions are not those of the backup in %s. Back up to a new folder", f.store)
	}
	return nil
}

// errFinished ends the goroutines of a backup that does not follow, and of a relay.
var errFinished = errors.New("the copying is finished")

func (c *copier) run(ctx context.Context, follow bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, p := range c.partitions {
		group.Go(func() error { return c.copyPartition(ctx, i, p) })
	}
	group.Go(func() error { return every(ctx, saveEvery, func() error { return c.readCatalog(ctx) }) })

	// To add to a damaged backup would give a false sense of safety. The check runs beside the
	// copying, so that a backup that follows misses little after a restart.
	group.Go(func() error {
		if err := c.folder.recheck(ctx); err != nil {
			return err
		}
		c.Progress.Checked.Store(true)
		return c.folder.tidy(ctx, follow)
	})
	group.Go(func() error {
		return every(ctx, saveEvery, func() error {
			if !follow && c.whole() {
				return errFinished
			}
			return c.save()
		})
	})
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return err
	}
	return c.save()
}

// whole reports whether the folder has passed its check, and every partition has been brought up to date, since the copier began.
func (c *copier) whole() bool {
	return c.Progress.Checked.Load() && c.Progress.Partitions.Load() == int64(len(c.partitions))
}

// copyPartition keeps the i-th partition up to date until ctx ends.
func (c *copier) copyPartition(ctx context.Context, i int, p Partition) error {
	countOnce := sync.OnceFunc(func() { c.Progress.Partitions.Add(1) })
	return every(ctx, readLogEvery, func() error {
		err := c.readLog(ctx, &p, func(changes []change) error { return c.add(i, p, changes, nil) })
		if errors.Is(err, errNeedsScan) {
			err = c.catchUp(ctx, i, &p)
		}
		if errors.Is(err, errNeedsScan) {
			return nil // The log ran away during the scan, or a new leader could not prove its past. The next turn scans again.
		}
		if connect.CodeOf(err) == connect.CodeDataLoss {
			return lossIn{i, err}
		}
		if err == nil {
			countOnce()
		}
		return err
	})
}

func (c *copier) catchUp(ctx context.Context, i int, p *Partition) error {
	reached, files, err := c.scanInTurn(ctx, *p)
	if err != nil {
		return err
	}
	*p = reached
	return c.add(i, reached, nil, files)
}

func (c *copier) scanInTurn(ctx context.Context, p Partition) (Partition, []File, error) {
	if err := c.scans.Acquire(ctx, 1); err != nil {
		return p, nil, err
	}
	defer c.scans.Release(1)
	return c.scan(ctx, p)
}

// add takes what brings the i-th partition to p.
func (c *copier) add(i int, p Partition, changes []change, files []File) error {
	c.mu.Lock()
	c.partitions[i] = p
	c.unsaved.add(changes)
	c.unsaved.files = append(c.unsaved.files, files...)
	full := c.unsaved.bytes > maxUnsavedBytes
	c.mu.Unlock()
	if full {
		return c.save()
	}
	return nil
}

// stamp is a time as a manifest has it.
func stamp(t time.Time) time.Time { return t.UTC().Truncate(time.Millisecond) }

// save makes all that has been added part of the backup.
func (c *copier) save() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	if c.saveErr == nil {
		c.saveErr = c.writeUnsaved()
	}
	return c.saveErr
}

func (c *copier) writeUnsaved() error {
	whole := c.whole()
	c.mu.Lock()
	unsaved, partitions, catalog := c.unsaved, slices.Clone(c.partitions), c.catalog
	c.unsaved = logBuffer{}
	c.mu.Unlock()

	if err := unsaved.spill(c.folder, allTasks); err != nil {
		return err
	}
	addTasks := func(m *Manifest) {
		m.Files, m.Partitions, m.Level = append(m.Files, unsaved.files...), partitions, max(m.Level, catalog.level)
		for _, p := range partitions { // A log may show a rise before the catalog does.
			m.Level = max(m.Level, p.level)
		}
	}
	// Operators watch the time, so it must stand still in a folder that cannot be restored. And the catalog
	// of a cluster that has lost writes must not replace the last one.
	if !whole {
		return c.folder.update(addTasks)
	}
	catalogFile, err := c.folder.writeCatalog(wire.Encode(catalog.content))
	if err != nil {
		return err
	}
	return c.folder.update(func(m *Manifest) {
		addTasks(m)
		m.Catalog, m.CatalogVersion, m.Time = catalogFile, catalog.version, partitions[0].timeWith(catalog)
		m.MayLackOlder = slices.ContainsFunc(partitions, func(p Partition) bool { return p.held })
		for _, p := range partitions {
			if at := p.timeWith(catalog); at.Before(m.Time) {
				m.Time = at
			}
		}
	})
}
