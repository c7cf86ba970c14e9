package mend

import (
	"bytes"
	"errors"

	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Read answers a request from a store that may have holes of its own. It reads about maxBytes, and
// at least one record.
func Read(state *storage.GroupState, request *wire.SalvageRequest, maxBytes int) (page *wire.Salvage, err error) {
	view := state.ExportOnLane()
	defer func() { err = errors.Join(err, view.Close()) }()

	note, err := view.HoleNote()
	if err != nil {
		return nil, err
	}
	if note == nil {
		return readPage(view, request, maxBytes)
	}
	if page, err = readPage(view.Overlooking(format1.TaskKeys()), request, maxBytes); err != nil {
		return nil, err
	}
	page.Migrated, page.MigrationLoss, page.Readable = page.Readable, note, ToWire(view.Readable(fromWire(page.Readable)))
	loss := format1.DecodeLoss(note)
	for _, piece := range page.Pieces {
		following := storage.OneKey(taskstore.ChunkKey(taskOf(piece), endOf(piece)))
		if loss.Touches(taskOf(piece)) && len(view.Readable([]storage.KeyRange{following})) == 0 {
			piece.Last = false
		}
	}
	return page, nil
}

func readPage(view *storage.Export, request *wire.SalvageRequest, maxBytes int) (*wire.Salvage, error) {
	mark := view.Mark()
	page := &wire.Salvage{Id: request.Id, Index: mark.Index, Term: mark.Term, Config: mark.Config}
	size := 0
	readable := view.Readable(fromWire(request.Keys))
	for _, keys := range readable {
		err := view.Scan(keys.Lo, keys.Hi, func(key, value []byte) bool {
			if size >= maxBytes {
				page.Next = bytes.Clone(key)
				return false
			}
			size += len(key) + len(value)
			addRecord(page, key, value)
			return true
		})
		if err != nil {
			return nil, err
		}
		if page.Next != nil {
			readable = before(readable, page.Next)
			break
		}
	}
	page.Readable = ToWire(readable)
	return page, markLastPieces(view, page.Pieces)
}

// addRecord leaves out the records of a task that follow from its history.
func addRecord(page *wire.Salvage, key, value []byte) {
	task, ofTask := taskstore.TaskAround(key)
	if !ofTask {
		page.Records = append(page.Records, &wire.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return
	}
	offset, ofHistory := taskstore.ChunkOffset(task, key)
	if ofHistory {
		piece := &wire.HistoryPiece{Namespace: task.Namespace, Task: task.Name, Offset: offset, Facts: bytes.Clone(value)}
		page.Pieces = append(page.Pieces, piece)
	}
}

// markLastPieces must use the view that the pieces came from. In a later one the task may have
// shrunk, and then any piece would pass for the last.
func markLastPieces(view *storage.Export, pieces []*wire.HistoryPiece) error {
	for i, piece := range pieces {
		continued := i+1 < len(pieces) && taskOf(pieces[i+1]) == taskOf(piece)
		if continued {
			continue
		}
		following, err := view.Get(taskstore.ChunkKey(taskOf(piece), endOf(piece)))
		if errors.Is(err, storage.ErrHole) {
			continue
		}
		if err != nil {
			return err
		}
		piece.Last = following == nil
	}
	return nil
}

func taskOf(piece *wire.HistoryPiece) ledger.Key {
	return ledger.Key{Namespace: piece.Namespace, Name: piece.Task}
}

func endOf(piece *wire.HistoryPiece) uint64 { return piece.Offset + uint64(len(piece.Facts)) }
