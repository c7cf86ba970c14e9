package upkeep

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/storage"
)

// DefaultScrubEvery is how often a node reads all its files.
const DefaultScrubEvery = 24 * time.Hour

const (
	// A pass begins this long after a start, or goes on where the last process left it.
	scrubAfterStart = 2 * time.Second
	// One step holds the state's lane for a few milliseconds.
	scrubStepBytes = 512 << 10
	// A pass takes half of ScrubEvery, or less if that would be slower than this.
	leastScrubBytesPerSecond = 8 << 20
	// A crash costs the scrub at most this much work. A flush makes a small table, so it is rare.
	flushScrubEvery = 10 * time.Minute
)

// scrub reads the state and then the log, in paced steps, to find damage while other replicas
// still have good copies. A find in the state fails the step, so the host opens the folder again.
type scrub struct {
	record storage.ScrubRecord
	begun  bool // The record has been loaded.

	working     bool
	stepAt      time.Duration
	flushAt     time.Duration
	passBeganAt time.Duration
	phase       scrubPhase

	stateTotal, stateLeft int64
	logRead, unreported   int64
}

type scrubPhase int

const (
	scrubResting scrubPhase = iota
	scrubbingState
	scrubbingLog
)

func (u *Upkeep) tickScrub() {
	s := &u.scrub
	if !s.begun {
		*s = scrub{begun: true, record: u.Disk.State.ScrubRecord(), stepAt: u.now + scrubAfterStart, flushAt: u.now + flushScrubEvery}
	}
	if s.working || u.now < s.stepAt {
		return
	}
	if s.phase == scrubResting {
		s.phase, s.passBeganAt, s.logRead, s.stateLeft = scrubbingState, u.now, 0, s.stateTotal
	}
	s.working, s.stepAt = true, u.now
	if s.phase == scrubbingState {
		u.scrubState()
	} else {
		u.scrubLog()
	}
}

func (u *Upkeep) scrubState() {
	s, cursor := &u.scrub, u.scrub.record.Cursor
	var step storage.ScrubStep
	u.Disk.Work(func() (err error) {
		step, err = u.Disk.State.Scrub(cursor, scrubStepBytes)
		return err
	}, func() {
		s.record.Cursor, s.stateTotal, s.stateLeft = step.Cursor, step.Total, step.Left
		if step.Finished {
			s.phase = scrubbingLog
		}
		u.endScrubStep(step.Bytes, step.Mended, string(cursor) != string(step.Cursor))
	})
}

func (u *Upkeep) scrubLog() {
	s, step := &u.scrub, u.Disk.Log.Scrub(scrubStepBytes)
	u.Disk.Work(step.Run, func() {
		result, err := step.Done()
		if err != nil {
			u.Disk.EndNode(err)
			return
		}
		var finds []error
		if result.Damage != nil {
			finds = append(finds, result.Damage)
		}
		s.logRead += result.Bytes
		if result.Finished {
			s.phase, s.record.FinishedAtMs = scrubResting, u.unixMs
		}
		u.endScrubStep(result.Bytes, finds, result.Finished)
	})
}

func (u *Upkeep) endScrubStep(bytes int64, finds []error, advanced bool) {
	s := &u.scrub
	for _, damage := range finds {
		u.Log.Error("the scrub found damage", "error", damage)
	}
	s.record.Finds += uint64(len(finds))
	// A pass aims at half of its period, so the pacer may slow it by half.
	pause := scrubPause(bytes, s.stateTotal+u.Disk.Log.Size(), u.ScrubEvery)
	s.stepAt = u.now + min(max(pause, u.Disk.State.Pacer.Book(pace.Scrub, u.now-s.stepAt)), 2*pause)
	s.unreported += bytes
	if s.phase == scrubResting {
		s.stepAt = s.passBeganAt + u.ScrubEvery
	}
	if !advanced && len(finds) == 0 {
		s.working = false
		return
	}
	record, flush := s.record, len(finds) > 0 || u.now >= s.flushAt
	if flush {
		s.flushAt = u.now + flushScrubEvery
	}
	u.Disk.Work(func() error {
		if err := u.Disk.State.SaveScrubRecord(record); err != nil || !flush {
			return err
		}
		return u.Disk.State.Flush()
	}, func() { s.working = false })
}

func (u *Upkeep) reportScrub() {
	s, left := &u.scrub, int64(0)
	if s.phase != scrubResting {
		left = s.stateLeft + max(u.Disk.Log.Size()-s.logRead, 0)
	}
	u.Disk.State.Pacer.Report(pace.Scrub, 0, s.unreported, left)
	s.unreported = 0
}

// scrubPause is the rest that follows a step.
func scrubPause(read, total int64, every time.Duration) time.Duration {
	bytesPerSecond := max(float64(total)/(every/2).Seconds(), leastScrubBytesPerSecond)
	return time.Duration(float64(read) / bytesPerSecond * float64(time.Second))
}

// ScrubStatus says how far the scrub has come.
func (u *Upkeep) ScrubStatus() *v1.ScrubStatus {
	s := &u.scrub
	if !s.begun {
		s.record = u.Disk.State.ScrubRecord()
	}
	status := &v1.ScrubStatus{LastFinishedAtMs: s.record.FinishedAtMs, Finds: s.record.Finds}
	switch {
	case s.phase != scrubResting:
		read := s.stateTotal - s.stateLeft + s.logRead
		status.Progress = min(1, float64(read)/float64(max(1, s.stateTotal+u.Disk.Log.Size())))
	case s.passBeganAt > 0:
		status.Progress = 1
	}
	return status
}
