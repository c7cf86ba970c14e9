package directory

import (
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// MaxRetentions bounds the namespaces that have ever had a period. Each change of the directory repeats them all.
const MaxRetentions = 1000

// RetentionOf is nil for a namespace that never had a period.
func RetentionOf(d *wire.Directory, namespace string) *v1.StoredRetention {
	if i := slices.IndexFunc(d.GetRetentions(), func(r *v1.StoredRetention) bool { return r.Namespace == namespace }); i >= 0 {
		return d.Retentions[i]
	}
	return nil
}

// setRetention takes the version that the caller saw, so that a late copy of a request cannot bring a short period back.
func (d draft) setRetention(asked *v1.StoredRetention) *v1.Result {
	current := RetentionOf(d.Directory, asked.Namespace)
	before := current.GetRetention()
	switch {
	case before.EqualVT(asked.Retention):
		return nil
	case asked.Version != current.GetVersion():
		return conflict(fmt.Sprint("CONFLICT: the retention has changed since it was read, and is at version ", current.GetVersion()), current.GetVersion())
	case current != nil:
		current.Retention, current.Version = asked.Retention, current.Version+1
	case len(d.Retentions) >= MaxRetentions:
		return wire.Errorf(connect.CodeInvalidArgument, "retention: %d namespaces have one already, which is the limit", MaxRetentions)
	default:
		asked.Version = 1
		d.Retentions = append(d.Retentions, asked)
	}
	change := fmt.Sprintf("period_ms from %d to %d", before.GetPeriodMs(), asked.Retention.PeriodMs)
	for _, k := range asked.Retention.Spans {
		change += fmt.Sprintf(", spans of %q in %v", k.Kind, k.Unit)
	}
	d.audit(v1.AuditKind_AUDIT_KIND_RETENTION, asked.Namespace, asked.Namespace, change)
	return nil
}

// mergeRetention keeps the longer period if two histories disagree, since an erasure cannot be undone.
func (d draft) mergeRetention(other *v1.StoredRetention, newer bool) {
	switch own := RetentionOf(d.Directory, other.Namespace); {
	case own == nil:
		d.Retentions = append(d.Retentions, other.CloneVT())
	case newer:
		own.Retention, own.Version = other.Retention.CloneVT(), other.Version
	case keepsMore(other.Retention, own.Retention):
		own.Retention, own.Version = other.Retention.CloneVT(), max(own.Version, other.Version)+1
	}
}

func keepsMore(a, b *v1.Retention) bool {
	return b.PeriodMs != 0 && (a.PeriodMs == 0 || a.PeriodMs > b.PeriodMs)
}
