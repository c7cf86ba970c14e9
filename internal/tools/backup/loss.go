package backup

import (
	"context"
	"errors"
	"fmt"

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
		held = fmt.Sprintf("It could not be held (%v), so stop the agents, and start the nodes with --restored.", err)
	case !known:
		held = "It is now held: reconcile with the providers, and run intentledger release-hold."
	}
	return fmt.Errorf("the cluster has lost writes that the backup in %s holds, as it does when disks are put back. %s "+
		"Keep that folder, since it may be their only record, and back up to a new one. The cause: %w", c.folder.store, held, loss)
}

// holdAll holds every partition, since they share their disks and the backup has compared only some.
// The one that showed the loss comes last, so that a run which is cut short is taken up again.
func (c *copier) holdAll(ctx context.Context, loss error, generation uint64) (known bool, err error) {
	m := c.folder.Manifest()
	found, inPartition := errors.AsType[lossIn](loss)
	if !inPartition && generation > m.CatalogVersion {
		return true, nil // The directory has had a recovery since.
	}
	if known, err = c.report(ctx, m.Partitions[found.at], true); known || err != nil {
		return known, err
	}
	var others errgroup.Group
	for i, p := range m.Partitions {
		if i != found.at {
			others.Go(func() error {
				_, err := c.report(ctx, p, false)
				return err
			})
		}
	}
	if err := others.Wait(); err != nil {
		return false, err
	}
	_, err = c.report(ctx, m.Partitions[found.at], false)
	return false, err
}

func (c *copier) report(ctx context.Context, p Partition, onlyAsk bool) (known bool, err error) {
	request := &v1.ReportLossRequest{Cluster: c.id, Partition: p.ID, Copied: p.position(), OnlyAsk: onlyAsk}
	response, err := call(ctx, c.cluster, p.ID, func(ctx context.Context, client *apiclient.Client) (*v1.ReportLossResponse, error) {
		return client.Backup.ReportLoss(ctx, request)
	})
	return response.GetKnown(), err
}
