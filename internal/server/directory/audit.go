package directory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// The audit log is a list in the directory, so a change and its record are one write. Every node holds the directory,
// so the log is bounded, in such a way that a flood of changes pushes out its own records first.
const (
	MaxAuditRecords = 10_000
	// MaxRecordsOfKind bounds those of one namespace's keys, of its providers, and of its limits.
	MaxRecordsOfKind    = 2_000
	MaxRecordsOfSubject = 100
)

// audit records a change that the present command has made. A restore has no actor, and brings its own records.
func (d draft) audit(kind v1.AuditKind, namespace, subject, change string) {
	if d.actor != "" && change != "" && d.Level >= wire.MoneyLevel {
		d.addRecord(&v1.AuditRecord{AtMs: d.unixMs, Actor: d.actor, Namespace: namespace, Kind: kind, Subject: subject, Change: change})
	}
}

// addRecord gives a record an id above all others. A new one's is at least its time, so that it is also above those which a
// restore has lost, and which a reader may have copied. One from a backup keeps its id if it can.
func (d draft) addRecord(r *v1.AuditRecord) {
	if r.Id == 0 && d.Level >= wire.StrictLevel {
		r.Id = uint64(max(d.unixMs, 0))
	}
	var all, ofKind, ofSubject recordGroup
	for place, other := range d.Audit {
		r.Id = max(r.Id, other.Id+1)
		all.add(place, other)
		if other.Kind != r.Kind || other.Namespace != r.Namespace {
			continue
		}
		ofKind.add(place, other)
		if other.Subject == r.Subject {
			ofSubject.add(place, other)
		}
	}
	r.Id = max(r.Id, 1)
	switch {
	case ofSubject.count >= MaxRecordsOfSubject:
		d.Audit[ofSubject.oldestPlace] = r
	case ofKind.count >= MaxRecordsOfKind:
		d.Audit[ofKind.oldestPlace] = r
	case all.count < MaxAuditRecords:
		d.Audit = append(d.Audit, r)
	default:
		d.Audit[all.oldestPlace] = r
	}
}

type recordGroup struct {
	count, oldestPlace int
	oldestID           uint64
}

func (g *recordGroup) add(place int, r *v1.AuditRecord) {
	if g.count++; g.count == 1 || r.Id < g.oldestID {
		g.oldestPlace, g.oldestID = place, r.Id
	}
}

// mergeAudit takes in the records of a backup, or of a history that was lost, oldest first.
func (d draft) mergeAudit(records []*v1.AuditRecord) {
	content := func(r *v1.AuditRecord) *v1.AuditRecord {
		r = r.CloneVT()
		r.Id = 0
		return r
	}
	known := map[int64][]*v1.AuditRecord{}
	for _, r := range d.Audit {
		known[r.AtMs] = append(known[r.AtMs], r)
	}
	for _, r := range records {
		if !slices.ContainsFunc(known[r.AtMs], func(other *v1.AuditRecord) bool { return content(other).EqualVT(content(r)) }) {
			d.addRecord(r.CloneVT())
		}
	}
}

// AuditLog returns a new list of the records, oldest first.
func AuditLog(d *wire.Directory) []*v1.AuditRecord {
	return slices.SortedFunc(slices.Values(d.GetAudit()), func(a, b *v1.AuditRecord) int { return cmp.Compare(a.Id, b.Id) })
}

// setProviderOnRecord is setProvider, which may change some settings even as it refuses the request.
func (d draft) setProviderOnRecord(namespace string, asked *v1.SetProviderRequest) *v1.Result {
	settings := func() *v1.SetProviderRequest {
		if place, known := d.ofProvider[chores.Provider{Namespace: namespace, Name: asked.Name}]; known {
			return Heeded(d.Providers[place].Settings)
		}
		return nil
	}
	before := settings()
	result := d.setProvider(namespace, asked)
	d.audit(v1.AuditKind_AUDIT_KIND_PROVIDER, namespace, asked.Name, changeInWords(before, settings(), "name", "version"))
	return result
}

// changeInWords is like "batch_size from 1 to 5", or "created with batch_size 5" if before is a nil pointer.
// It is empty if nothing has changed.
func changeInWords(before, after proto.Message, leftOut ...protoreflect.Name) string {
	was, is := before.ProtoReflect(), after.ProtoReflect()
	var changes []string
	for i := range is.Descriptor().Fields().Len() {
		field := is.Descriptor().Fields().Get(i)
		switch from, to := valueInWords(was, field), valueInWords(is, field); {
		case from == to || slices.Contains(leftOut, field.Name()):
		case was.IsValid():
			changes = append(changes, fmt.Sprintf("%s from %s to %s", field.Name(), from, to))
		default:
			changes = append(changes, fmt.Sprintf("%s %s", field.Name(), to))
		}
	}
	if !was.IsValid() && is.IsValid() {
		return strings.TrimSuffix("created with "+strings.Join(changes, ", "), " with ")
	}
	return strings.Join(changes, ", ")
}

func valueInWords(m protoreflect.Message, field protoreflect.FieldDescriptor) string {
	if field.HasPresence() && !m.Has(field) {
		return "none"
	}
	if !field.IsList() {
		return itemInWords(m.Get(field))
	}
	var items []string
	for list := m.Get(field).List(); len(items) < list.Len(); {
		items = append(items, itemInWords(list.Get(len(items))))
	}
	return "[" + strings.Join(items, ", ") + "]"
}

func itemInWords(value protoreflect.Value) string {
	m, isMessage := value.Interface().(protoreflect.Message)
	if !isMessage {
		return value.String()
	}
	var parts []string
	for i := range m.Descriptor().Fields().Len() {
		if field := m.Descriptor().Fields().Get(i); m.Has(field) {
			parts = append(parts, fmt.Sprintf("%s %s", field.Name(), valueInWords(m, field)))
		}
	}
	return "{" + strings.Join(parts, ", ") + "}"
}
