package partition

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

type termStamp struct{ term, stamp uint64 }

// stamp is a random number for this leader's term, and never 0. A term's number can come again after
// disks were put back, and its stamp cannot. A leader loses nothing in its term, so backups and restores
// know by the stamp that they are still dealing with the same history.
func (p *Partition) stamp() uint64 {
	if p.stamped.term != p.lead.term {
		p.stamped = termStamp{p.lead.term, p.replica.Random() | 1}
	}
	return p.stamped.stamp
}

func (p *Partition) readBackup(q *call.Request) {
	if q.Command.GetBackup().GetPreview() != nil {
		p.lead.previewRetention(q)
		return
	}
	if ends := q.Command.GetBackup().GetEvents(); ends != nil {
		p.lead.exportEvents(q, ends)
		return
	}
	stamp := p.stamp()
	answer := func(reply *wire.BackupReply, err error) {
		if err != nil {
			q.Answer(&wire.Reply{Result: p.backupFailure(err)})
			return
		}
		reply.Stamp = stamp
		// A node that forwards the call notes the leader in the result.
		q.Answer(&wire.Reply{Result: &v1.Result{}, Backup: reply})
	}
	request := q.Command.GetBackup()
	if loss := request.GetLoss(); loss != nil {
		p.holdForLoss(q, loss, answer)
		return
	}
	if log := request.GetLog(); log != nil {
		read := p.replica.ReadLog
		if log.ForStandby {
			read = p.readLogForStandby
		}
		unixMs, served := earliestUnixMs(p.host), wire.Encode(p.lead.timeServed())
		held := p.lead.tasks.Env.Held
		read(log.After, func(page *v1.ReadLogResponse, err error) {
			if page.GetCurrent() {
				page.UnixMs, page.Served, page.Held = unixMs, served, held
			}
			answer(&wire.BackupReply{Log: page}, err)
		})
		return
	}
	err := p.replica.CheckReached(request.GetTasks().GetMinIndex())
	if err != nil {
		answer(nil, err)
		return
	}
	p.replica.SaveThrough(request.GetTasks().GetMinIndex())
	if wanted := request.GetTasks().GetByTime(); wanted != nil && wanted.Cursor == nil {
		// What is stored later shares a write with newer changes, and so the next backup would be sent it again.
		p.replica.SaveThrough(p.replica.Applied().Index)
		p.replica.CheckpointSoon()
	}
	var page *v1.ReadTasksResponse
	began, after := p.host.Now(), cmp.Or(request.GetTasks().GetContinues(), request.GetTasks().GetByTime().GetAfter())
	recovered := after != nil && p.replica.RecoveredSince(after.Term)
	p.replica.ReadStore(func(store *storage.GroupState) { page, err = readStoredTasks(store, request.GetTasks(), recovered) }, func() {
		if err == nil {
			page.RestUs = new(uint64(p.replica.Pacer().Book(pace.Backup, p.host.Now()-began).Microseconds()))
		}
		answer(&wire.BackupReply{Tasks: page}, err)
	})
}

// holdForLoss answers once the hold is committed. Its cause follows from the backup's position, so a backup that is
// started again and again holds the partition only once.
func (p *Partition) holdForLoss(q *call.Request, loss *v1.ReportLossRequest, answer func(*wire.BackupReply, error)) {
	cause := xxhash.Sum64String(fmt.Sprint("backup ", loss.Copied.GetIndex(), loss.Copied.GetTerm(), loss.Copied.GetChecksum()))
	known := p.Honours(cause) || p.replica.RecoveredSince(loss.Copied.GetTerm())
	if known || loss.OnlyAsk {
		answer(&wire.BackupReply{LossKnown: known}, nil)
		return
	}
	if !slices.Contains(p.replica.OwedHolds(), cause) {
		p.host.Logger().Warn("a backup has writes that the cluster lacks; a partition is held until intentledger release-hold", "group", p.replica.Group())
		p.replica.OweHold(cause)
	}
	p.replica.Read(q)
}

func (p *Partition) backupFailure(err error) *v1.Result {
	code := connect.CodeUnavailable
	if errors.Is(err, replica.ErrNotExtended) {
		code = connect.CodeDataLoss
	}
	return wire.Errorf(code, "partition %d: %v", p.replica.Group(), err)
}

func readStoredTasks(store *storage.GroupState, request *v1.ReadTasksRequest, recovered bool) (page *v1.ReadTasksResponse, err error) {
	mark := store.Mark()
	switch {
	case len(store.Holes()) > 0:
		return nil, errors.New("its leader is mending damage")
	case mark.Index == 0 || mark.Index < request.MinIndex: // The first, if the replica has been erased meanwhile.
		return nil, errors.New("its leader has yet to store what the backup has")
	}
	switch wanted := request.ByTime; {
	case request.Continues != nil:
		page, err = &v1.ReadTasksResponse{}, checkContinues(store, request.Continues, recovered)
	case wanted == nil:
		page, err = readTaskPage(store, request, taskPageBytes)
	case recovered || !replica.Continues(store, wanted.After): // Only a comparison can show that nothing was lost.
		page = &v1.ReadTasksResponse{}
	default:
		page = &v1.ReadTasksResponse{ByTime: readChunkPage(store, wanted)}
	}
	if err != nil {
		return nil, err
	}
	page.Stored = &v1.LogPosition{Index: mark.Index, Term: mark.Term}
	return page, nil
}

// readChunkPage returns nil if the store does not have those chunks in the order of time.
func readChunkPage(store *storage.GroupState, wanted *v1.ChunksWanted) *v1.ChunkPage {
	page, err := store.ReadChunks(wanted.After.GetIndex(), wanted.Cursor, taskPageBytes)
	if errors.Is(err, storage.ErrNotByTime) {
		return nil
	} else if err != nil {
		panic(err) // As any other read of the store does.
	}
	if page.ByTime && page.Left == 0 { // What is written from now on comes by the log.
		page.Next = nil
	}
	store.Report(pace.Backup, int64(len(page.Records)), page.Left)
	return &v1.ChunkPage{Records: page.Records, Next: page.Next, BytesLeft: uint64(page.Left), Foreign: page.Foreign}
}
