package wire

import (
	"iter"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
)

// AppendFeedEvent adds an event to an encoded FeedBatch.
func AppendFeedEvent(batch []byte, e *v1.FeedEvent) []byte {
	size := e.SizeVT()
	return Append(protowire.AppendVarint(protowire.AppendTag(batch, 1, protowire.BytesType), uint64(size)), e, size)
}

// FeedEvents yields those of an encoded FeedBatch. Each is valid until the next.
func FeedEvents(batch []byte) iter.Seq[*v1.FeedEvent] {
	return func(yield func(*v1.FeedEvent) bool) {
		var e v1.FeedEvent
		for rest := batch; len(rest) > 0; e = (v1.FeedEvent{}) {
			number, body, after := nextField(rest)
			if rest = after; number == 1 && e.UnmarshalVTUnsafe(body) == nil && !yield(&e) {
				return
			}
		}
	}
}

// No namespace has a colon.
const indexPrefix = "index:"

// IndexName is that of the feed which holds a namespace's index.
func IndexName(namespace string) string { return indexPrefix + namespace }

// IndexedNamespace is the inverse, and is empty for any other name.
func IndexedNamespace(name string) string {
	if namespace, isIndex := strings.CutPrefix(name, indexPrefix); isIndex {
		return namespace
	}
	return ""
}
