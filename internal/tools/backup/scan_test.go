package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/tools/apiclient"
)

// A failover gives a page of tasks from its first leader, and all else from its second.
type failover struct {
	ledgerv1connect.BackupClient
	samePast bool
	stamp    uint64
}

func (f *failover) ReadTasks(context.Context, *v1.ReadTasksRequest) (*v1.ReadTasksResponse, error) {
	f.stamp = min(f.stamp+1, 2)
	return &v1.ReadTasksResponse{Stamp: f.stamp, Stored: &v1.LogPosition{Index: 7}}, nil
}

func (f *failover) ReadLog(_ context.Context, r *v1.ReadLogRequest) (*v1.ReadLogResponse, error) {
	return &v1.ReadLogResponse{Stamp: 2, SamePast: f.samePast, Last: r.After, Current: true}, nil
}

func TestAScanKeepsNoPageOfALeaderThatHasGone(t *testing.T) {
	readPage := func(samePast bool) (*v1.ReadTasksResponse, error) {
		nodes := []*node{{client: &apiclient.Client{Backup: &failover{samePast: samePast}}}}
		s := &scan{copier: &copier{cluster: &cluster{patience: time.Minute, nodes: nodes}}}
		page, _, err := s.readPage(t.Context(), &v1.ReadTasksRequest{})
		return page, err
	}
	if page, err := readPage(true); err != nil || page.Stamp != 2 {
		t.Errorf("with the same past, it kept %v (%v)", page, err)
	}
	if _, err := readPage(false); !errors.Is(err, errNeedsScan) {
		t.Errorf("with no proof of the past: %v", err)
	}
}
