package replica

import (
	"fmt"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/replica/refetch"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

type inlineHost struct{ Host }

func (inlineHost) Work(work func() error, done func()) {
	if err := work(); err != nil {
		panic(err)
	}
	done()
}

// whileCompacting calls check with the log's first index again and again, while another goroutine
// compacts the log a segment at a time.
func whileCompacting(t *testing.T, check func(r *Replica, first uint64)) {
	const entries = 2000
	disk, err := memdisk.New(1).Open(storage.Options{Retention: 1, SegmentSize: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := &Replica{host: inlineHost{}, log: disk.Log.Group(1), applied: storage.Point{Index: entries, Term: 1}}
	r.log.Reset(Origin)
	for index := Origin.Index + 1; index <= entries; index++ {
		r.log.Append([]*pb.Entry{{Index: &index, Term: &Origin.Term, Data: entryData(index)}})
		write := disk.Log.Seal()
		if err := write.Run(); err != nil {
			t.Fatal(err)
		}
		disk.Log.Done(write)
	}
	var compacted atomic.Bool
	go func() {
		for durable := range uint64(entries - 1) {
			disk.Log.Compact(func(uint32) uint64 { return durable })
		}
		compacted.Store(true)
	}()
	for last := false; !last && !t.Failed(); {
		last = compacted.Load()
		first, _ := r.log.FirstIndex()
		check(r, first)
	}
	if first, _ := r.log.FirstIndex(); !t.Failed() && first < entries-2 {
		t.Errorf("the log was compacted only up to %d", first)
	}
}

func entryData(index uint64) []byte {
	entry := facts.Entry{Record: fmt.Append(nil, index)}
	return entry.Encode()
}

func TestAnEntryThatIsCompactedMeanwhileIsNotReportedAbsent(t *testing.T) {
	whileCompacting(t, func(r *Replica, first uint64) {
		request := &wire.EntryRequest{Entries: []*wire.Position{{Index: first, Term: 1}}}
		if refetch.Answer(r.log, request, 0).Absent != nil {
			t.Errorf("a peer would be told that entry %d was never here", first)
		}
	})
}

func TestACompactionLeavesNoGapInAPageOfTheLog(t *testing.T) {
	whileCompacting(t, func(r *Replica, first uint64) {
		r.applied.Index = min(first+1, r.log.Last().Index) // A short page gives many tries.
		r.ReadLog(&v1.LogPosition{Index: first - 1, Term: 1}, func(page *v1.ReadLogResponse, err error) {
			startsThere := len(page.GetEntries()) > 0 && string(page.Entries[0]) == string(entryData(first))
			if err != nil || !page.Compacted && !startsThere {
				t.Errorf("the page from entry %d is %v, with the error %v", first, page, err)
			}
		})
	})
}
