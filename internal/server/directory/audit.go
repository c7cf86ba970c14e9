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

// The audit log is a list in the directory, so a change there and its record are one write.

// AskedFor words the record that goes before a change elsewhere. The change's own record takes its place.
func AskedFor(change string) string {
	const asked = "asked for, and perhaps made: "
	return asked + strings.TrimPrefix(change, asked)
}

// answers reports whether a record is that of the change which an earlier one had asked for.
func answers(r, earlier *v1.AuditRecord) bool {
	sameSubject := earlier.Kind == r.Kind && earlier.Namespace == r.Namespace && earlier.Subject == r.Subject
	return sameSubject && earlier.Actor == r.Actor && earlier.Change == AskedFor(r.Change)
}

// audit records a change that the present command has made. A restore has no actor, and brings its own records.
func (d draft) audit(kind v1.AuditKind, namespace, subject, change string) {
	if d.actor != "" && change != "" {
		d.addRecord(&v1.AuditRecord{AtMs: d.unixMs, Actor: d.actor, Namespace: namespace, Kind: kind, Subject: subject, Change: change})
	}
}

// addRecord gives a record an id above all others. A new one's is at least its time, so that it is also above those which a
// restore has lost, and which a reader may have copied. One from a backup keeps its id if it can.
func (d draft) addRecord(r *v1.AuditRecord) {
	if r.Id == 0 {
		r.Id = uint64(max(d.unixMs, 0))
	}
	for _, other := range d.Audit {
		r.Id = max(r.Id, other.Id+1)
	}
	r.Id = max(r.Id, 1)
	place := d.placeFor(r)
	if place == len(d.Audit) {
		d.Audit = append(d.Audit, r)
		return
	}
	gone := d.Audit[place]
	if d.Audit[place] = r; !answers(r, gone) {
		d.noteGap(gone)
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
	name := chores.Provider{Namespace: namespace, Name: asked.Name}
	var was *wire.Provider
	var before *v1.SetProviderRequest
	if place, known := d.ofProvider[name]; known {
		was, before = d.Providers[place], Heeded(d.Providers[place].Settings)
	}
	result := d.setProvider(namespace, asked)
	place, known := d.ofProvider[name]
	if !known || d.Providers[place] == was {
		return result
	}
	if was != nil {
		if refusal := d.refuseFlood(v1.AuditKind_AUDIT_KIND_PROVIDER, namespace); refusal != nil {
			d.Providers[place] = was
			return refusal
		}
	}
	d.audit(v1.AuditKind_AUDIT_KIND_PROVIDER, namespace, asked.Name, changeInWords(before, Heeded(d.Providers[place].Settings), "name", "version", "ordered_by"))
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
