package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/standby"
	"intentledger/internal/tools/apiclient"
)

// ErrCalledOff means that a switch has not happened, and that the first cluster has the ledger as before.
var ErrCalledOff = errors.New("the switch was called off, and the first cluster serves again")

// Switch catches up as Follow does, and then moves the ledger to the standby. It goes on with a switch that is under way.
// The first cluster calls the switch off if its clients have waited for longer than pause.
func (r *Relay) Switch(ctx context.Context, spool string, pause time.Duration) (*v1.Arrival, error) {
	return r.run(ctx, spool, func(ctx context.Context) error {
		d, err := r.seal(ctx, pause)
		if err != nil {
			return err
		}
		if d.State == standby.Sealing {
			if d, err = r.decide(ctx, d); err != nil {
				return err
			}
		}
		if d.State != standby.Moved {
			return fmt.Errorf("%w. The standby did not get the last writes in time, so see intentledger status at both", ErrCalledOff)
		}
		return r.finish(ctx, d)
	})
}

func until(ctx context.Context, done func() bool) (err error) {
	for err == nil && !done() {
		err = sleep(ctx, askForSealEvery)
	}
	return err
}

// seal begins the switch, when nothing is in the way that would make clients wait in vain.
func (r *Relay) seal(ctx context.Context, pause time.Duration) (*v1.Departure, error) {
	if err := r.awaitClose(ctx); err != nil {
		return nil, err
	}
	status, err := call(ctx, r.first.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.StatusResponse, error) {
		return client.Admin.Status(ctx, &v1.StatusRequest{})
	})
	if err != nil {
		return nil, err
	}
	if status.Held {
		return nil, errors.New("the first cluster is held; reconcile, and run intentledger release-hold there first")
	}
	found, err := r.standby.describe(ctx)
	if err == nil {
		err = errors.Join(r.copyCatalog(ctx), r.awaitClose(ctx))
	}
	if err != nil {
		return nil, err
	}
	d, err := r.first.depart(ctx, &v1.DepartRequest{
		State: standby.Sealing, Number: r.catalog.Load().departure.GetNumber(), To: successorOf(found.Routes), PauseMs: uint32(pause.Milliseconds()),
	})
	if close(r.sealing); err == nil && d.GetTo().GetCluster() != r.standby.id {
		err = fmt.Errorf("a switch to another standby, cluster %s, has come first", d.GetTo().GetCluster())
	}
	return d, err
}

// decide asks for the move once the standby has every partition up to its seal, and the last providers and keys.
func (r *Relay) decide(ctx context.Context, d *v1.Departure) (*v1.Departure, error) {
	if err := r.copyCatalog(ctx); err != nil {
		return nil, err
	}
	var whole bool
	err := until(ctx, func() bool {
		whole = !slices.ContainsFunc(r.links, func(s *link) bool {
			return s.loaded.Load().sealedFor != d.Number || r.hasFeeds() && s.feedsSealedFor.Load() != d.Number
		})
		return whole || !r.catalog.Load().departure.EqualVT(d)
	})
	if !whole {
		return r.catalog.Load().departure, err
	}
	return r.first.depart(ctx, &v1.DepartRequest{State: standby.Moved, Number: d.Number, To: d.To})
}
