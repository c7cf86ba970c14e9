package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/apiclient"
)

// A Standby is a cluster that was made to follow another. It may have taken over since. docs/standby.md is the guide.
type Standby struct {
	*cluster
	Routes *v1.GetRoutesResponse
	Origin *v1.Origin
}

// DialStandby fails for a cluster that never was one.
func DialStandby(ctx context.Context, o Options) (*Standby, error) {
	cl, found, err := dial(ctx, o)
	if err != nil {
		return nil, err
	}
	if found.Origin == nil {
		return nil, fmt.Errorf("%w, and is not a standby; intentledger standby init makes one of this release's nodes, on empty data folders", ErrInUse)
	}
	return &Standby{cluster: cl, Routes: found.Routes, Origin: found.Origin}, nil
}

// CreateStandby takes the place of Init, and copies the providers and keys. It goes on with the standby that an interrupted call left.
func CreateStandby(ctx context.Context, from, o Options, shape *v1.InitRequest) (_ *Standby, warnings []string, _ error) {
	first, found, err := dialFirst(ctx, from)
	if err != nil {
		return nil, nil, err
	}
	if found.Departure.GetState() == standby.Moved {
		return nil, nil, errors.New(standby.WhereTo(found.Departure.To))
	}
	request := shape.CloneVT()
	request.Restore, request.Predecessors = "standby of "+first.id, append(found.Origin.GetPredecessors(), first.id)
	request.PredecessorPartitions = append(found.Origin.GetPredecessorPartitions(), uint32(len(found.Routes.Routes)))
	if _, warnings, err = initOnce(ctx, o, request); err != nil {
		if key := o.Client.Key(); key != "" && key == from.Client.Key() {
			err = fmt.Errorf("%w. New nodes take only their first key, so give that in --key-file, and the first cluster's in --from-key-file", err)
		}
		return nil, warnings, err
	}
	s, err := DialStandby(ctx, o)
	if err == nil {
		err = s.checkFollows(first.id)
	}
	if err == nil {
		err = s.copyCatalog(ctx, first.catalog)
	}
	return s, warnings, err
}

func (s *Standby) checkFollows(first string) error {
	if own := s.Origin.Predecessors[len(s.Origin.Predecessors)-1]; own != first {
		return fmt.Errorf("this is a standby of cluster %s, and --from leads to %s", own, first)
	}
	return nil
}

// copyCatalog first checks the level, since the standby must be able to read all that the first cluster writes.
func (s *Standby) copyCatalog(ctx context.Context, c catalogCopy) error {
	found, err := s.describe(ctx)
	if err != nil {
		return err
	}
	if found.Level < c.level {
		return fmt.Errorf("the first cluster is at level %d, and the standby at level %d; upgrade the standby", c.level, found.Level)
	}
	parts := []*v1.CopyCatalogRequest{{Cluster: s.id, Catalog: c.content, Version: c.version}}
	if found.Level >= wire.EvidenceLevel && c.version > found.Origin.GetCatalogVersion() && directory.CheckContinues(found.Catalog, c.content) == nil {
		parts = directory.CatalogParts(found.Catalog, parts[0])
	}
	for _, part := range parts {
		_, err = call(ctx, s.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.CopyCatalogResponse, error) {
			return client.Standby.CopyCatalog(ctx, part)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// describe reads the directory, and learns of its members.
func (c *cluster) describe(ctx context.Context) (*v1.ReadCatalogResponse, error) {
	found, err := call(ctx, c, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.ReadCatalogResponse, error) {
		return client.Backup.ReadCatalog(ctx, &v1.ReadCatalogRequest{Cluster: c.id})
	})
	if err == nil {
		c.learn(found.Routes.Members)
	}
	return found, err
}

func (s *Standby) copyTasks(ctx context.Context, request *v1.CopyTasksRequest) (*v1.CopyTasksResponse, error) {
	request.Cluster = s.id
	return call(ctx, s.cluster, request.Partition, func(ctx context.Context, client *apiclient.Client) (*v1.CopyTasksResponse, error) {
		return client.Standby.CopyTasks(ctx, request)
	})
}

func (s *Standby) takeOver(ctx context.Context, number uint64) (*v1.Arrival, error) {
	response, err := call(ctx, s.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.TakeOverResponse, error) {
		return client.Standby.TakeOver(ctx, &v1.TakeOverRequest{Cluster: s.id, Number: number, Forced: number == 0})
	})
	return response.GetArrival(), err
}

// AwaitOpening returns once no partition stands by any more.
func (s *Standby) AwaitOpening(ctx context.Context) (held bool, err error) {
	status, err := call(ctx, s.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.StatusResponse, error) {
		status, err := client.Admin.Status(ctx, &v1.StatusRequest{})
		closed := func(p *v1.PartitionStatus) bool { return p.Hold == v1.HoldState_HOLD_STATE_STANDBY }
		if err == nil && (!status.Serving || slices.ContainsFunc(status.Partitions, closed)) {
			return nil, errors.New("the standby has taken over, but not every partition serves yet; see intentledger status")
		}
		return status, err
	})
	return status.GetHeld(), err
}

// Promote has the standby take over with what it has, and leaves it held. If it has taken over already, nothing changes, and its hold may be over.
func (s *Standby) Promote(ctx context.Context) (arrival *v1.Arrival, held bool, err error) {
	if arrival, err = s.takeOver(ctx, 0); err == nil {
		held, err = s.AwaitOpening(ctx)
	}
	return arrival, held, err
}

// Retire follows Promote. It seals the first cluster for good, which then sends its clients to the standby.
func (s *Standby) Retire(ctx context.Context, from Options) error {
	first, _, err := dialFirst(ctx, from)
	if err == nil {
		err = s.checkFollows(first.id)
	}
	if err != nil {
		return err
	}
	departure, err := first.depart(ctx, &v1.DepartRequest{State: standby.Moved, Forced: true, To: successorOf(s.Routes)})
	if err := cmp.Or(err, s.checkNoRival(departure)); err != nil {
		return err
	}
	return first.awaitSeals(ctx, departure)
}

// awaitSeals returns once every partition has committed a seal that nothing lifts. The directory's word is not
// enough, since nodes that have missed it serve without the directory.
func (c *cluster) awaitSeals(ctx context.Context, d *v1.Departure) error {
	isSealed := func(p *v1.PartitionStatus) bool { return standby.NextSeal(p.SealedFor, d) == p.SealedFor }
	var open error             // A later try may go to a node that is down, and say less.
	c.patience = writePatience // A status waits for the nodes that are down.
	_, err := call(ctx, c, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.StatusResponse, error) {
		status, err := client.Admin.Status(ctx, &v1.StatusRequest{})
		if err != nil || status.Cluster != c.id {
			return nil, cmp.Or(err, errors.New("the node has left the cluster"))
		}
		unsealed := slices.DeleteFunc(slices.Clone(status.Partitions), isSealed)
		if len(unsealed) == 0 {
			return status, nil
		}
		open = fmt.Errorf("%d of its %d partitions have not logged their seal", len(unsealed), len(status.Partitions))
		for _, n := range slices.DeleteFunc(status.Nodes, (*v1.NodeStatus).GetUp) {
			open = fmt.Errorf("%w; %s is down", open, n.Member.Addr)
		}
		return nil, open
	})
	if err != nil {
		return cmp.Or(open, err)
	}
	return nil
}

// LookForRival comes before Promote. It fails if a node answers, and does not show that it is of the first cluster and
// that this has chosen no other successor. It returns nil if none answers before ctx ends.
func (s *Standby) LookForRival(ctx context.Context, from Options) error {
	status, err := from.Client.Admin.Status(ctx, &v1.StatusRequest{}) // This needs no majority.
	if answer, ok := errors.AsType[*connect.Error](err); ok && answer.IsRemote() {
		return fmt.Errorf("the node at %s does not say whether another cluster has the ledger: %w", from.Client.Addr(), err)
	}
	if status.GetCluster() != "" {
		if err := cmp.Or(s.checkFollows(status.Cluster), s.checkNoRival(status.Departure)); err != nil {
			return err
		}
	}
	_, found, err := dial(ctx, from) // That node may be behind.
	switch {
	case found != nil:
		return cmp.Or(s.checkFollows(found.Routes.Cluster), s.checkNoRival(found.Departure))
	case refused(err) && connect.CodeOf(err) != connect.CodeDeadlineExceeded:
		return err
	}
	return nil
}

func (s *Standby) checkNoRival(d *v1.Departure) error {
	if leaves := d.GetState() == standby.Moved || d.GetState() == standby.Sealing; !leaves || d.To.Cluster == s.id {
		return nil
	}
	return fmt.Errorf("the ledger has moved, or is moving, to another standby: cluster %s, at %s. Only one of the two may serve",
		d.To.Cluster, strings.Join(d.To.Addrs[:min(len(d.To.Addrs), 3)], ","))
}

func successorOf(routes *v1.GetRoutesResponse) *v1.Successor {
	to := &v1.Successor{Cluster: routes.Cluster}
	for _, m := range routes.Members {
		to.Addrs = append(to.Addrs, m.Addr)
	}
	return to
}

func (c *cluster) depart(ctx context.Context, request *v1.DepartRequest) (*v1.Departure, error) {
	request.Cluster = c.id
	response, err := call(ctx, c, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.DepartResponse, error) {
		return client.Standby.Depart(ctx, request)
	})
	return response.GetDeparture(), err
}
