package partition

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Deadlines and retention periods count only the time in which the task's partition served: it had a leader that could
// commit, was neither held, sealed nor a standby, took its workers' keys, and got answers from the accounts that it asked.
// The leader logs a record of that time, so the record is replicated,
// copied and lost together with the tasks. Time that no leader has logged counts for nothing.

const (
	// A busy partition adds the record to an entry this often.
	recordEvery = time.Second
	// An idle one makes an entry for it at least this often. That much goes uncounted if its leader changes.
	longestUnrecorded = time.Minute
	// A partition whose entry has waited this long for its commit does not serve.
	longestCommit = 2 * time.Second
	// A worker whose claim could not be judged is back within this time, with the SDKs' pauses.
	asksAgainWithin = 10 * time.Second
)

// The key of the record ends with the partition's number, since a salvage reads records apart from their partitions.
const servedPrefix = "hours"

func servedKey(partition uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(servedPrefix), partition)
}

// ParseServedKey reports whether a key of a store is that of a partition's record of the time served.
func ParseServedKey(key []byte) (partition uint32, ok bool) {
	number, ok := bytes.CutPrefix(key, []byte(servedPrefix))
	if !ok || len(number) != 4 {
		return 0, false
	}
	return binary.BigEndian.Uint32(number), true
}

// servedTime is the partition's record, as judged.
type servedTime struct {
	served        *wire.SeenTime // Nil until the first entry of level 6, or until a copy's tasks are whole.
	servedUnsaved bool
}

// service is what a leader has yet to add to the record.
type service struct {
	countedUntil time.Duration
	stallsAt     time.Duration // Unless a record that is on its way has been committed by then. 0 if none is.

	directory        *wire.Directory // The copy that the next two are of.
	suspendedUntilMs int64
	expiriesMs       []int64
	shutOut          bool
	// Until then a worker may be waiting for an account in another partition, which has not answered.
	unansweredUntil time.Duration
}

func (p *Partition) loadServed(record []byte) {
	p.servedTime = servedTime{}
	if err := p.foldServed(record); err != nil {
		panic(fmt.Errorf("the time served: %w: %w", storage.ErrDamaged, err))
	}
	p.servedUnsaved = false
}

func (p *Partition) saveServed(b *storage.Batch) {
	if p.servedUnsaved {
		b.Put(servedKey(p.replica.Group()), wire.Encode(p.served))
		p.servedUnsaved = false
	}
}

func (p *Partition) foldServed(record []byte) error {
	if record == nil {
		return nil
	}
	p.servedTime = servedTime{served: &wire.SeenTime{}, servedUnsaved: true}
	return p.served.UnmarshalVT(record)
}

func (l *leadership) serves() bool {
	return !l.dormant && !l.tasks.Env.Held && !l.holdChanging() && !l.service.shutOut
}

// watchShutOut stops the count while workers may wait for the ledger to trust their keys or its clocks, or to reach an account.
func (l *leadership) watchShutOut() {
	s := &l.service
	if d := l.host.Directory(); d != s.directory {
		s.directory, s.suspendedUntilMs, s.expiriesMs = d, directory.StopsWorkersUntil(d), directory.WorkersExpiries(d)
	}
	if s.shutOut {
		s.countedUntil = l.host.Now()
	}
	doubt := l.host.ClockDoubt()
	s.shutOut = l.host.Now() < s.unansweredUntil || l.host.UnixMs() < s.suspendedUntilMs || l.host.DistrustsKeys() || doubt != clock.Doubt{} && (!doubt.Lasting || l.doubtsAnExpiry())
}

// doubtsAnExpiry reports that a key is refused because it has expired by one clock, though not by the one that periods go by.
func (l *leadership) doubtsAnExpiry() bool {
	expiries := l.service.expiriesMs
	next, _ := slices.BinarySearch(expiries, earliestUnixMs(l.host)+1)
	return next < len(expiries) && expiries[next] <= latestUnixMs(l.host)
}

// uncounted is how long the partition has served since its record.
func (l *leadership) uncounted() time.Duration {
	if !l.serves() {
		return 0
	}
	until := l.host.Now()
	if l.service.stallsAt != 0 {
		until = min(until, l.service.stallsAt)
	}
	return max(until-l.service.countedUntil, 0)
}

// servedUntil returns the record as it would be logged at a time. The first is made from what the node has seen pass.
func (l *leadership) servedUntil(unixMs int64) *wire.SeenTime {
	if l.served != nil {
		return clock.Serve(l.served, unixMs, l.uncounted())
	}
	seen := clock.Common(l.host.SeenTime())
	if l.holds.hold.State == v1.HoldState_HOLD_STATE_HELD {
		heldAtMs := int64(l.holds.hold.Floor / 1000)
		seen = clock.Serve(seen, heldAtMs, 0)
	}
	return clock.Serve(seen, unixMs, 0)
}

// timeServed is what deadlines and retention periods go by.
func (l *leadership) timeServed() *wire.SeenTime { return l.servedUntil(earliestUnixMs(l.host)) }

// recordService begins an entry. If the clock has stepped, the record shows that no later than the first stamp does.
func (l *leadership) recordService(j *judgement) {
	moved := time.Duration(j.unixMs-l.served.GetNowMs()) * time.Millisecond
	due := l.served == nil || moved <= -recordEvery || l.serves() && max(moved, l.uncounted()) >= recordEvery
	if due && !l.restoring() && !follows(l.holds.hold) {
		l.logServed(j, l.servedUntil(j.unixMs))
	}
}

// inheritService is part of the entry that makes a copy's tasks whole. Nobody has served them since their record ends.
func (l *leadership) inheritService(j *judgement, records ...[]byte) {
	l.logServed(j, clock.Serve(clock.CommonOfEncoded(records...), j.unixMs, 0))
}

func (l *leadership) logServed(j *judgement, served *wire.SeenTime) {
	served.Version, served.SpellingsReservedAt = l.served.GetVersion()+1, l.spellingsReservedAt()
	l.servedTime, j.entry.Served = servedTime{served, true}, wire.Encode(served)
	if l.service.countedUntil = l.host.Now(); l.service.stallsAt == 0 {
		l.service.stallsAt = l.host.Now() + longestCommit
	}
}

// committed follows the commit of an entry that has the record.
func (s *service) committed(now time.Duration) {
	if s.stallsAt != 0 && now > s.stallsAt {
		s.countedUntil = now
	}
	s.stallsAt = 0
}

// tickService has an idle partition log its record, and often if anything waits for time to pass.
func (l *leadership) tickService() {
	l.watchShutOut()
	every := longestUnrecorded
	if l.sweep.listsAny {
		every = sweepEvery
	} else if walks := l.sweep.idle.walks; len(walks) > 0 {
		every = walks[0].pause()
	}
	if l.uncounted() >= every && l.service.stallsAt == 0 {
		l.judgeSomething()
	}
}
