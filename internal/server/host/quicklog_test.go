package host

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"intentledger/internal/server/aio"
)

// timedQueue takes so long to start a write, and so much longer to end it.
type timedQueue struct {
	start, end       time.Duration
	refusal, failure error
	endsAt           time.Time
}

func (q *timedQueue) Start(aio.Write) error {
	time.Sleep(q.start)
	q.endsAt = time.Now().Add(q.end)
	return q.refusal
}

func (q *timedQueue) Ended() (bool, error) { return !time.Now().Before(q.endsAt), q.failure }
func (q *timedQueue) Close()               {}

func TestTheLaneTakesTheWritesOfADiskThatHoldsTheirStartsUp(t *testing.T) {
	const enough = 3 * mostLateStarts
	for name, c := range map[string]struct {
		queue timedQueue
		takes int
	}{
		"healthy":     {timedQueue{end: time.Millisecond}, enough},
		"synchronous": {timedQueue{start: time.Millisecond}, mostLateStarts},
		"frozen":      {timedQueue{start: time.Second, end: time.Millisecond}, 1},
		"refusing":    {timedQueue{refusal: syscall.EINVAL}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, ended := &quickLog{queue: &c.queue}, 0
			for ended < enough && l.takesWrites() && l.start(aio.Write{}, func(error) { ended++ }) == nil {
				time.Sleep(time.Millisecond)
				l.poll()
				l.poll()
			}
			if ended != c.takes || l.takesWrites() != (c.takes == enough) {
				t.Errorf("%s: it ended %d writes, and should have ended %d", name, ended, c.takes)
			}
			if time.Sleep(restFor + time.Second); !l.takesWrites() {
				t.Errorf("%s: it never tries again", name)
			}
		})
	}
}

func TestClosingWaitsForTheWriteThatIsOutAndReportsItsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &quickLog{queue: &timedQueue{end: time.Second, failure: syscall.EIO}}
		var failure error
		if err := l.start(aio.Write{}, func(err error) { failure = err }); err != nil || failure != nil {
			t.Fatal(err, failure)
		}
		if l.close(); !errors.Is(failure, syscall.EIO) {
			t.Errorf("the write ended with %v", failure)
		}
	})
}
