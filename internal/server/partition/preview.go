package partition

import (
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/retention"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A preview is a request for a page of what a retention period would erase. It waits until the store shows the log up to an index.
type preview struct {
	*call.Request
	index uint64
}

func (l *leadership) previewRetention(q *call.Request) {
	index := l.id // An earlier leader may have given the first page.
	if q.Command.GetBackup().GetPreview().FromHash <= l.host.Routes()[l.replica.Group()-1].FirstHash {
		index = l.replica.Applied().Index
		l.replica.CheckpointSoon()
	}
	l.tryPreview(preview{q, index})
}

func (l *leadership) tryPreview(q preview) {
	var page *v1.PreviewRetentionResponse
	namespace, request, seen := strings.Clone(q.Command.Namespace), q.Command.GetBackup().GetPreview().CloneVT(), l.timeServed()
	l.readStoreFrom(q.index, func(store *storage.GroupState) { page = retention.Preview(store, namespace, request, seen) }, func() {
		switch {
		case page != nil:
			q.Answer(&wire.Reply{Result: &v1.Result{}, Backup: &wire.BackupReply{Preview: page}})
		case l.lead != l:
			q.Bounce()
		case l.replica.Damaged():
			q.Answer(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "partition %d: its leader is mending damage", l.replica.Group())})
		default:
			l.previews = append(l.previews, q)
		}
	})
}

// resumePreviews hands over those that wait.
func (l *leadership) resumePreviews(resume func(preview)) {
	waiting := l.previews
	l.previews = nil
	for _, q := range waiting {
		resume(q)
	}
}
