package directory

import (
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Every node holds the directory, so the audit log is bounded, in such a way that a flood of changes pushes out its own
// records first. A record of a key or a provider stays for a day all the same, and a flood is refused instead.
// Accounts have no bound in number, so theirs stay for a day only within MaxRecordsOfKind. If one goes sooner, the log says so.
const (
	MaxAuditRecords = 10_000
	// MaxRecordsOfKind bounds those of one namespace's keys, of its providers, and of its limits.
	MaxRecordsOfKind    = 2_000
	MaxRecordsOfSubject = 100

	leastAuditMs = 24 * 3_600_000
	// LongestAuditLog is reached if all happens in one day: each creation, suspension and revocation, and every flood.
	LongestAuditLog = MaxProviders + 3*MaxKeys + 4*MaxAuditRecords + maxGaps + 1
	// So many namespaces may have a gap on record. Any others share one, in the namespace "*".
	maxGaps = 1_000
	// A longer record counts as several towards a flood.
	recordBytes = 256
)

func (d draft) isRecent(r *v1.AuditRecord) bool {
	return max(d.unixMs-r.AtMs, r.AtMs-d.unixMs) < leastAuditMs
}

// placeFor returns the place of the record that a new one pushes out, or else the log's length.
func (d draft) placeFor(r *v1.AuditRecord) int {
	isLimit := r.Kind == v1.AuditKind_AUDIT_KIND_LIMIT
	ofSubject, ofKind := recordGroup{room: MaxRecordsOfSubject}, recordGroup{room: MaxRecordsOfKind}
	allLimits, all := recordGroup{room: MaxAuditRecords}, recordGroup{room: MaxAuditRecords}
	for place, other := range d.Audit {
		isOld := !d.isRecent(other)
		if isGap(other) && !isOld {
			continue
		}
		all.add(place, other, isOld)
		if isLimit && other.Kind == r.Kind {
			allLimits.add(place, other, true)
		}
		if other.Kind != r.Kind || other.Namespace != r.Namespace {
			continue
		}
		if ofKind.add(place, other, isOld || isLimit); other.Subject != r.Subject {
			continue
		}
		if ofSubject.add(place, other, isOld); answers(r, other) {
			return place
		}
	}
	for _, g := range []recordGroup{ofSubject, ofKind, allLimits, all} {
		if g.room <= 0 && g.oldest != nil {
			return g.oldestPlace
		}
	}
	return len(d.Audit)
}

const gapInWords = "records of limits are missing up to here, since later ones have pushed them out; " +
	"intentledger account show has an account's latest changes"

func isGap(r *v1.AuditRecord) bool { return r.Subject == "" && r.Change == gapInWords }

// IsGapOfAll reports whether a record says that those of any namespace may be missing.
func IsGapOfAll(r *v1.AuditRecord) bool { return isGap(r) && r.Namespace == "*" }

// noteGap follows the loss of a record. A namespace has one gap, with the id and the time of the last record that went too soon.
// So a reader who asks for the records after an id is shown the gap just if it has missed one.
func (d draft) noteGap(lost *v1.AuditRecord) {
	if d.Level < wire.StatedLevel || !d.isRecent(lost) {
		return
	}
	places := map[string]int{}
	for place, r := range d.Audit {
		if isGap(r) {
			places[r.Namespace] = place
		}
	}
	gap := &v1.AuditRecord{Id: lost.Id, AtMs: lost.AtMs, Namespace: lost.Namespace, Kind: lost.Kind, Change: gapInWords}
	if _, has := places[gap.Namespace]; !has && len(places) >= maxGaps {
		gap.Namespace = "*"
	}
	if place, has := places[gap.Namespace]; has {
		d.Audit[place] = gap
	} else {
		d.Audit = append(d.Audit, gap)
	}
}

// mayHavePushedOut is false if a log has room for a record that it lacks. A part that was full stays so, or else a larger one is.
func mayHavePushedOut(log []*v1.AuditRecord, r *v1.AuditRecord) bool {
	var ofKind, ofSubject int
	for _, other := range log {
		if other.Kind != r.Kind || other.Namespace != r.Namespace {
			continue
		}
		if ofKind++; other.Subject == r.Subject {
			ofSubject++
		}
	}
	return r.Change == AskedFor(r.Change) || ofSubject >= MaxRecordsOfSubject || ofKind >= MaxRecordsOfKind || len(log) >= MaxAuditRecords
}

type recordGroup struct {
	room, oldestPlace int
	oldest            *v1.AuditRecord // Of those that may go.
}

func (g *recordGroup) add(place int, r *v1.AuditRecord, mayGo bool) {
	if g.room--; mayGo && (g.oldest == nil || r.Id < g.oldest.Id) {
		g.oldestPlace, g.oldest = place, r
	}
}

// refuseFlood is for a change that can be repeated without end: a provider's new settings, a narrowing or a confirmation.
func (d draft) refuseFlood(kind v1.AuditKind, namespace string) *v1.Result {
	var inNamespace, inAll int
	for _, r := range d.Audit {
		if r.Kind != kind || !d.isRecent(r) || !isRepeatable(r) {
			continue
		}
		weight := 1 + r.SizeVT()/recordBytes
		if inAll += weight; r.Namespace == namespace {
			inNamespace += weight
		}
	}
	if d.actor == "" || inNamespace < MaxRecordsOfKind && inAll < MaxAuditRecords {
		return nil
	}
	return wire.Errorf(connect.CodeResourceExhausted, "the audit log keeps each such change for a day, and has no room for another: a namespace may make %d "+
		"in a day, and a cluster %d; see intentledger audit for who keeps making them", MaxRecordsOfKind, MaxAuditRecords)
}

func isRepeatable(r *v1.AuditRecord) bool {
	return !strings.HasPrefix(r.Change, "created") && !strings.HasPrefix(r.Change, "suspended") && r.Change != "revoked"
}
