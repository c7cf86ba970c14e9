package backup

import (
	"context"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/apiclient"
)

func (r *Relay) hasFeeds() bool { return len(r.catalog.Load().content.GetFeeds()) > 0 }

// followFeeds carries the events that the source keeps to the first of its targets.
func (s *link) followFeeds(ctx context.Context) error {
	page := &v1.ReadEventsResponse{Events: wire.Encode(&wire.ArchivePages{Source: s.id})}
	for {
		began := time.Now()
		if !s.hasFeeds() {
			if err := s.rest(ctx, began, 0); err != nil {
				return err
			}
			continue
		}
		taken, err := s.standby.copyTasks(ctx, &v1.CopyTasksRequest{Partition: s.targets[0].id, Events: page.Events})
		if err != nil {
			return err
		}
		if s.feedsSealedFor.Store(page.SealedFor); page.Current {
			s.feedsReached.Store(true)
			if err := s.rest(ctx, began, page.SealedFor); err != nil {
				return err
			}
		}
		page, err = call(ctx, s.first.cluster, s.id, func(ctx context.Context, client *apiclient.Client) (*v1.ReadEventsResponse, error) {
			return client.Standby.ReadEvents(ctx, &v1.ReadEventsRequest{Cluster: s.first.id, Partition: s.id, After: taken.EventsEnd})
		})
		if err != nil {
			return err
		}
	}
}
