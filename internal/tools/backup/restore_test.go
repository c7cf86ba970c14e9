package backup

import (
	"context"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/tools/apiclient"
)

// A slowStore takes a megabyte of its backlog between two requests.
type slowStore struct {
	ledgerv1connect.BackupClient
	unsaved, most uint64
}

func (s *slowStore) RestoreTasks(_ context.Context, r *v1.RestoreTasksRequest) (*v1.RestoreTasksResponse, error) {
	s.unsaved = s.unsaved - min(s.unsaved, 1<<20) + uint64(len(r.Entry))
	s.most = max(s.most, s.unsaved)
	return &v1.RestoreTasksResponse{UnsavedBytes: s.unsaved}, nil
}

func TestARestoreWaitsForAStoreThatIsBehind(t *testing.T) {
	store, entry := &slowStore{}, make([]byte, 2<<20)
	r := &restorer{cluster: &cluster{patience: time.Minute, nodes: []*node{{client: &apiclient.Client{Backup: store}}}}}
	for range 100 {
		must(t, r.load(t.Context(), &partitionLoad{}, entry))
	}
	if store.most > maxUnsavedAtNode+uint64(len(entry)) {
		t.Fatalf("%d MiB waited in the node's memory", store.most>>20)
	}
}
