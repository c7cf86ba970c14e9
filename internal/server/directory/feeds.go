package directory

import (
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// MaxFeeds bounds the feeds and indexes that there have ever been. Each change of the directory repeats them all.
const MaxFeeds = 1000

// FeedOf is nil for a namespace that never had one.
func FeedOf(d *wire.Directory, namespace string) *v1.StoredFeed {
	if i := slices.IndexFunc(d.GetFeeds(), func(f *v1.StoredFeed) bool { return f.Namespace == namespace }); i >= 0 {
		return d.Feeds[i]
	}
	return nil
}

// setFeed gives the setting the directory's next version, which rises even across a recovery.
func (d draft) setFeed(asked *v1.StoredFeed) *v1.Result {
	current := FeedOf(d.Directory, asked.Namespace)
	switch {
	case current.GetKeepMs() == asked.KeepMs:
		return nil
	case current == nil && len(d.Feeds) >= MaxFeeds:
		return wire.Errorf(connect.CodeInvalidArgument, "keep_ms: the cluster has %d feeds and indexes already, which is the limit", MaxFeeds)
	}
	if indexed := wire.IndexedNamespace(asked.Namespace); indexed != "" {
		d.audit(v1.AuditKind_AUDIT_KIND_FEED, indexed, "index", fmt.Sprintf("on from %v to %v", asked.KeepMs == 0, asked.KeepMs != 0))
	} else {
		d.audit(v1.AuditKind_AUDIT_KIND_FEED, asked.Namespace, asked.Namespace, fmt.Sprintf("keep_ms from %d to %d", current.GetKeepMs(), asked.KeepMs))
	}
	asked.Version = d.Version + 1
	d.mergeFeed(asked)
	return nil
}

// mergeFeed keeps the later of two settings.
func (d draft) mergeFeed(other *v1.StoredFeed) {
	if own := FeedOf(d.Directory, other.Namespace); own == nil {
		d.Feeds = append(d.Feeds, other.CloneVT())
	} else if other.Version >= own.Version {
		own.KeepMs, own.Version = other.KeepMs, other.Version
	}
}

// renewFeeds follows a recovery. A partition may have a setting from the history that was lost, and must give that up.
func (d draft) renewFeeds() {
	for _, f := range d.Feeds {
		f.Version = d.Generation
	}
}
