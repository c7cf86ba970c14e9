package backup

import (
	"context"
	"errors"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
)

// errMustCompare means that a node cannot give its chunks by time, or cannot prove that they continue the backup.
var errMustCompare = errors.New("every task must be compared")

// readByTime takes what the store has gained since p, in the order in which the node wrote it. That costs the
// node only a sequential read of what is new. The sorting is done here.
func (s *scan) readByTime(ctx context.Context, p Partition) error {
	wanted := &v1.ChunksWanted{}
	if p.Index > 0 {
		wanted.After = p.position()
	}
	request := &v1.ReadTasksRequest{Cluster: s.id, Partition: p.ID, MinIndex: p.Index, ByTime: wanted}
	for {
		page, rest, err := s.readPage(ctx, request)
		switch {
		case err != nil:
			return err
		case page.ByTime == nil && wanted.Cursor == nil:
			return errMustCompare
		case page.ByTime == nil || page.ByTime.Foreign:
			return errNeedsScan
		}
		if err := storage.EachChunk(page.ByTime.Records, s.addChunk); err != nil {
			return err
		}
		s.Progress.noteLeft(p.ID, int64(page.ByTime.BytesLeft))
		if wanted.Cursor = page.ByTime.Next; len(wanted.Cursor) == 0 {
			return nil
		}
		if err := errors.Join(s.spillIfFull(), sleep(ctx, rest)); err != nil {
			return err
		}
	}
}

func (s *scan) addChunk(key, chunk []byte) error {
	task, ok := taskstore.ParseTaskKey(key)
	if !ok {
		return fmt.Errorf("a node has sent a chunk of no task, under key %x", key)
	}
	s.log.add([]change{hashed(facts.Change{Namespace: task.Namespace, Task: task.Name, Offset: storage.ChunkOffset(key), Facts: exported(chunk)})})
	s.Progress.Bytes.Add(int64(len(chunk)))
	return nil
}

// exported drops the last byte of a stored tombstone, which differs between replicas.
func exported(chunk []byte) []byte {
	if taskstore.IsTombstone(chunk) {
		return chunk[:len(chunk)-1]
	}
	return chunk
}
