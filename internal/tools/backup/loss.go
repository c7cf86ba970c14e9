package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

// Disks that come back from block snapshots look like disks after a power cut, so the nodes serve on.
// A backup that has seen more is the only one who can tell, and so it has the ledger held.

// lossIn is the finding that the partition at a place in the manifest has lost writes.
type lossIn struct {
	at int
	error
}

func (l lossIn) Unwrap() error { return l.error }

// reportLoss holds the ledger, unless it has been held for this loss already. It returns the error that ends the backup.
func (c *copier) reportLoss(ctx context.Context, loss error, generation uint64) error {
	c.endless = false
	held := "It has had a hold for that loss."
	switch known, err := c.holdAll(ctx, loss, generation); {
	case err != nil:
		held = fmt.Sprintf("It could not all be held (%v), so stop the agents, and start the nodes with --restored.", err)
	case !known:
		held = "It is now held: reconcile with the providers, and run intentledger release-hold."
	}
	return fmt.Errorf("the cluster has lost writes that the backup in %s holds, as it does when disks are put back. %s "+
		"Keep that folder, since it may be their only record, and back up to a new one. The cause: %w", c.folder.store, held, loss)
}

// holdAll holds every partition that answers, since they share their disks and the backup may have seen only some of the loss.
func (c *copier) holdAll(ctx context.Context, loss error, generation uint64) (known bool, err error) {
	if isNew, err := c.findNewLoss(ctx, loss, generation); !isNew {
		return err == nil, err
	}
	var holding errgroup.Group
	for _, p := range c.folder.Manifest().Partitions {
		holding.Go(func() error {
			_, err := c.report(ctx, p, false)
			return err
		})
	}
	return false, holding.Wait()
}

// findNewLoss looks for a partition that has lost writes and has had no hold since. One that has had its hold speaks for no other,
// which may have been down then. It returns an error only if it has found none, and some partition did not answer.
func (c *copier) findNewLoss(ctx context.Context, loss error, generation uint64) (found bool, err error) {
	m := c.folder.Manifest()
	shown, inPartition := errors.AsType[lossIn](loss)
	inDirectory := !inPartition && generation <= m.CatalogVersion // Otherwise the directory has had a recovery since.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var isNew atomic.Bool
	var asking errgroup.Group
	for i, p := range m.Partitions {
		asking.Go(func() error {
			if known, err := c.report(ctx, p, true); known || err != nil {
				return err
			}
			if !inDirectory && (!inPartition || i != shown.at) {
				if err := c.checkExtends(ctx, p); connect.CodeOf(err) != connect.CodeDataLoss {
					return err
				}
			}
			isNew.Store(true)
			stop()
			return nil
		})
	}
	if err := asking.Wait(); !isNew.Load() {
		return false, err
	}
	return true, nil
}

// checkExtends fails with data_loss unless a partition has all that the backup has of it. It adds nothing to the backup.
func (c *copier) checkExtends(ctx context.Context, p Partition) error {
	if p.Index == 0 {
		return nil
	}
	// One page shows whether the log goes on from the backup's copy. If it no longer reaches back so far, only the tasks can.
	err := c.readLog(ctx, &p, func([]change) error { return errFinished })
	if errors.Is(err, errFinished) {
		return nil
	}
	for errors.Is(err, errNeedsScan) {
		var files []File
		if _, files, err = c.scanInTurn(ctx, p); err == nil {
			c.folder.discard(files)
		}
	}
	return err
}

func (c *copier) report(ctx context.Context, p Partition, onlyAsk bool) (known bool, err error) {
	request := &v1.ReportLossRequest{Cluster: c.id, Partition: p.ID, Copied: p.position(), OnlyAsk: onlyAsk}
	response, err := call(ctx, c.cluster, p.ID, func(ctx context.Context, client *apiclient.Client) (*v1.ReportLossResponse, error) {
		return client.Backup.ReportLoss(ctx, request)
	})
	return response.GetKnown(), err
}
