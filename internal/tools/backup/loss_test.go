package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/tools/apiclient"
)

// In a lateComer, partition 1 has had its hold. Partition 2 was down then, and its log no longer reaches back to the backup's copy.
type lateComer struct {
	ledgerv1connect.BackupClient
	hasLost bool
	held    atomic.Bool
}

func (l *lateComer) ReportLoss(_ context.Context, r *v1.ReportLossRequest) (*v1.ReportLossResponse, error) {
	if r.Partition == 2 && !r.OnlyAsk {
		l.held.Store(true)
	}
	return &v1.ReportLossResponse{Known: r.Partition == 1}, nil
}

func (l *lateComer) ReadLog(_ context.Context, r *v1.ReadLogRequest) (*v1.ReadLogResponse, error) {
	return &v1.ReadLogResponse{Compacted: r.After.Index < 900, SamePast: true, Last: r.After, Current: true}, nil
}

func (l *lateComer) ReadTasks(_ context.Context, r *v1.ReadTasksRequest) (*v1.ReadTasksResponse, error) {
	if l.hasLost && r.ByTime == nil {
		return nil, connect.NewError(connect.CodeDataLoss, "a task is missing").WithRemote()
	}
	return &v1.ReadTasksResponse{Stored: &v1.LogPosition{Index: 900}}, nil
}

func TestAPartitionWhoseLogIsCompactedIsHeldIfItsTasksShowALoss(t *testing.T) {
	for _, hasLost := range []bool{true, false} {
		folder, err := Create(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Close()
		if err := folder.update(func(m *Manifest) { m.Partitions = []Partition{{ID: 1, Index: 7}, {ID: 2, Index: 7}} }); err != nil {
			t.Fatal(err)
		}
		nodes := &lateComer{hasLost: hasLost}
		options := Options{Client: &apiclient.Client{Backup: nodes}, Timeout: time.Minute, Progress: &Progress{}}
		c := &copier{cluster: newCluster(options, ""), folder: folder, scans: semaphore.NewWeighted(1)}

		known, err := c.holdAll(t.Context(), lossIn{0, errors.New("lost")}, 0)
		if err != nil || known == hasLost || nodes.held.Load() != hasLost {
			t.Errorf("with a loss: %t; it was held: %t; the loss was called known: %t (%v)", hasLost, nodes.held.Load(), known, err)
		}
	}
}
