package storage

import (
	"cmp"
	"errors"
	"fmt"
)

// A LastingWitness outlasts a reboot, and is not restored along with the disk. It takes the place of the Witness in memory.
//
// It is told of a frame after the log has synced that, and before the node may act on it. So a log has lost nothing if it
// ends in the stamped frame, or in the next. Were both written at once, a log that lacks the stamped frame could be
// either cut short or rolled back. journal/lasting-witness.md has the other options.
type LastingWitness interface {
	// Load reads the medium, and no cache. A witness that is new, damaged or copied has the zero Stamp.
	Load() (Stamp, error)
	// ReadAhead may begin the read of the next Load.
	ReadAhead()
	// Store follows a Load, and returns once the stamp is durable.
	Store(Stamp) error
}

// A Stamp names a frame of a log, and so all the frames up to it.
type Stamp struct {
	Log, Sum        uint64
	Segment, Offset uint32
}

func (s Stamp) before(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Segment, other.Segment), cmp.Compare(s.Offset, other.Offset)) < 0
}

// ErrWitnessMoved ends a process that has gone back in time, as in a snapshot of its machine with the memory.
var ErrWitnessMoved = errors.New("it no longer says what this process last wrote: another start of the node has used it, or it was changed")

// lasting is a LastingWitness, and what it should say.
type lasting struct {
	LastingWitness
	stamp Stamp
}

func (l *Log) loadLasting(w LastingWitness) error {
	if w == nil {
		return nil
	}
	stamp, err := w.Load()
	if err != nil {
		return fmt.Errorf("read the witness: %w", err)
	}
	l.lasting = &lasting{w, stamp}
	return nil
}

// prepare lets the read for the next advance overlap the log's write. Both do nothing if l is nil.
func (l *lasting) prepare() {
	if l != nil {
		l.ReadAhead()
	}
}

func (l *lasting) advance(to Stamp) error {
	if l == nil {
		return nil
	}
	found, err := l.Load()
	if err == nil && found != l.stamp {
		err = ErrWitnessMoved
	}
	if err == nil {
		l.stamp, err = to, l.Store(to)
	}
	if err != nil {
		return fmt.Errorf("tell the witness: %w", err)
	}
	return nil
}

// stamp names the log's last frame.
func (wr *writer) stamp() Stamp {
	return Stamp{Log: wr.logID, Sum: wr.sum, Segment: wr.lastAt.segment, Offset: wr.lastAt.offset}
}

// witnessOfEnd is what recovery knows of the last frame that was synced.
func (l *Log) witnessOfEnd() *Witness {
	inMemory := l.writer.witness
	if l.lasting == nil || inMemory.synced.Load() != 0 || inMemory.writing.Load() != 0 {
		return inMemory
	}
	w := &Witness{}
	w.confirm(l.lasting.stamp.Sum)
	return w
}

// SwitchWitness must follow Mount. It asks the lasting witness, if there is one, and leaves the log to that one alone.
//
// The witness in memory stays empty. A later start that lacks the lasting one must then take a new start number
// from all its peers, so the stamp that it leaves behind is of use to no old copy.
func (l *Log) SwitchWitness() error {
	if l.lasting == nil {
		return nil
	}
	wr, told := &l.writer, l.lasting.stamp
	wr.logID = l.id
	end := wr.stamp()
	isOurs := told.Log == l.id
	named := isOurs && (told.Sum == end.Sum || told.Sum == l.sumBeforeEnd)
	l.contradicted = l.contradicted || isOurs && !named && !told.before(end)
	l.witnessed = !l.contradicted && (l.witnessed || named && !l.incomplete && !l.copied)

	wr.witness.CopyFrom(&Witness{})
	wr.afterWitness()
	wr.witness, wr.afterWitness, wr.lasting = &Witness{}, func() {}, l.lasting
	switch {
	case l.witnessed: // The node may now act on the last frame.
		return wr.lasting.advance(end)
	case l.contradicted: // For the next start, if this one ends before its first write.
		end.Sum = ^end.Sum
		return wr.lasting.advance(end)
	}
	return nil
}
