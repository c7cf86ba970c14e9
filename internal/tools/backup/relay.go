package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/standby"
)

// A Relay carries a cluster's writes to its standby. It reads as a backup does. It keeps no state: each partition
// of the standby records how far it has come. So a relay may be killed at any moment, and several may run at once.
type Relay struct {
	first   *copier // Its folder holds only what a scan has yet to load.
	standby *Standby
	links   []*link
	stores  storeGate
	// A scan has one page in flight, so a long link needs many. More catch-ups than first copies fit in the spool.
	catchUps *semaphore.Weighted
	inLine   atomic.Int64 // Links that wait for their turn to scan.

	catalog atomic.Pointer[catalogCopy] // The newest that the standby has.
	// sealing is closed once this relay has begun a switch. Clients then wait, so it rests no more.
	sealing chan struct{}
	copying sync.Mutex // Held while the catalog is copied.
}

func dialFirst(ctx context.Context, from Options) (*copier, *v1.ReadCatalogResponse, error) {
	cl, found, err := dial(ctx, from)
	first := &copier{cluster: cl}
	if err == nil {
		cl.forStandby, first.scans = true, scansFor(found.Routes)
		err = first.noteCatalog(found, time.Now())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the first cluster, at %s: %w", from.Client.Addr(), err)
	}
	return first, found, nil
}

func scansFor(routes *v1.GetRoutesResponse) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(min(scansPerNode*len(routes.Members), maxScans)))
}

// NewRelay connects to the first cluster.
func (s *Standby) NewRelay(ctx context.Context, from Options) (*Relay, error) {
	first, found, err := dialFirst(ctx, from)
	if err != nil {
		return nil, err
	}
	r, targets := &Relay{first: first, standby: s, sealing: make(chan struct{})}, partitionsOf(s.Routes)
	r.catchUps = semaphore.NewWeighted(maxScans)
	for _, p := range partitionsOf(found.Routes) {
		r.links = append(r.links, newLink(r, p, targets))
	}
	return r, s.checkFollows(first.id)
}

// Reached counts the first cluster's partitions that this relay has brought up to date. The standby
// has all that those and the directory acknowledged before the time.
func (r *Relay) Reached() (reached, of int, at time.Time) {
	if reached, of, at = r.tasksReached(); reached > 0 {
		at = r.withCatalog(at)
	}
	return reached, of, at
}

// withCatalog takes the time of some tasks' copy, and returns one before which the standby also has every key and setting.
func (r *Relay) withCatalog(at time.Time) time.Time {
	if copied := r.catalog.Load().time; copied.Before(at) {
		return copied
	}
	return at
}

func (r *Relay) tasksReached() (reached, of int, at time.Time) {
	at = time.Now()
	for _, s := range r.links {
		if p := s.loaded.Load(); p != nil && !p.Time.IsZero() && (s.feedsReached.Load() || !r.hasFeeds()) {
			if reached++; p.currentAt.Before(at) {
				at = p.currentAt
			}
		}
	}
	return reached, len(r.links), at
}

// Follow copies, through any outage, until ctx ends or the standby has taken over. It finishes a
// switch whose command has died after the move. What the logs no longer hold is sorted in a folder under spool.
func (r *Relay) Follow(ctx context.Context, spool string) (*v1.Arrival, error) {
	r.first.endless, r.standby.endless = true, true
	return r.run(ctx, spool, func(context.Context) error { return nil })
}

func (r *Relay) run(ctx context.Context, spool string, beside func(context.Context) error) (*v1.Arrival, error) {
	err := r.copyAll(ctx, spool, beside)
	switch code := connect.CodeOf(err); {
	case code == connect.CodeDataLoss:
		return nil, fmt.Errorf("the standby cannot follow any more, because one of the two clusters has lost writes. If the first has, and is not held, "+
			"start its nodes with --restored. Either promote the standby, or make a new one on empty data folders. The cause: %w", err)
	case code != connect.CodeFailedPrecondition && !errors.Is(err, errFinished): // The first, if another command had it take over.
		return nil, err
	}
	found, failure := r.standby.describe(ctx)
	if arrival := found.GetOrigin().GetArrival(); arrival != nil {
		return arrival, nil
	}
	return nil, errors.Join(err, failure)
}

func (r *Relay) copyAll(ctx context.Context, spool string, beside func(context.Context) error) (err error) {
	if r.first.folder, err = newSpool(spool); err != nil {
		return err
	}
	defer r.first.folder.removeSpool()
	if err := r.copyCatalog(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range r.links {
		group.Go(func() error { return s.follow(ctx) })
		group.Go(func() error { return s.followFeeds(ctx) })
	}
	group.Go(func() error { return every(ctx, saveEvery, func() error { return r.copyCatalog(ctx) }) })
	group.Go(func() error { return beside(ctx) })
	return group.Wait()
}

// copyCatalog returns errFinished once the ledger has moved, and the standby has been told.
func (r *Relay) copyCatalog(ctx context.Context) error {
	called := time.Now()
	r.copying.Lock()
	defer r.copying.Unlock()
	if last := r.catalog.Load(); last != nil && last.time.After(called) {
		return nil // Another link has done it meanwhile.
	}
	// The standby is asked first. So whoever has copied to it, the first cluster's answer must continue what it has.
	has, err := r.standby.describe(ctx)
	if err != nil {
		return err
	}
	if !standby.Follows(has.Origin) {
		return errFinished
	}
	r.first.catalog = catalogCopy{content: has.Catalog, version: has.Origin.CatalogVersion}
	if err := r.first.readCatalog(ctx); err != nil {
		return err
	}
	read := r.first.catalog
	if read.content != nil && read.version != has.Origin.CatalogVersion {
		if err := r.standby.copyCatalog(ctx, read); err != nil {
			return err
		}
	}
	if read.departure.GetState() == standby.Moved {
		return r.finish(ctx, read.departure)
	}
	r.catalog.Store(&read)
	return nil
}

// finish takes a departure that is MOVED.
func (r *Relay) finish(ctx context.Context, d *v1.Departure) error {
	if d.To.Cluster != r.standby.id {
		return fmt.Errorf("%s. Make a new standby of that one", standby.WhereTo(d.To))
	}
	if _, err := r.standby.takeOver(ctx, d.Number); err != nil {
		return fmt.Errorf("the ledger has left the first cluster, and the standby may not know that yet; run this again: %w", err)
	}
	return errFinished
}
