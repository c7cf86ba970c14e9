package rules

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
)

// An answer is small, medium or large, by these limits on its bytes. A small one needs no room, since its request has some.
const smallAnswer, mediumAnswer, largeAnswer = 32 << 10, 1 << 20, 16 << 20

// MaxAnswer is the most bytes that an answer may have, where there is a Room.
const MaxAnswer = largeAnswer

var errAnswerTooLarge = errors.New("the answer is over 16 MiB")

// Room bounds the bytes of the answers that are in memory. An answer waits for room, since to refuse it would put its call in doubt.
// Medium and large answers have separate pools, so one that outgrows the first never waits for another that is waiting too.
type Room struct{ medium, large *semaphore.Weighted }

// NewRoom has space for 128 answers of 1 MiB, and beside them for 8 of 16 MiB.
func NewRoom() *Room {
	return &Room{semaphore.NewWeighted(128 << 20), semaphore.NewWeighted(128 << 20)}
}

// Meter returns a reader of one answer. length is what its sender has stated, or -1. A nil Room sets no bound.
func (r *Room) Meter(ctx context.Context, body io.Reader, length int64) *Metered {
	return &Metered{room: r, ctx: ctx, body: body, length: length}
}

// Metered takes room for an answer before it reads it. The caller must Release it.
type Metered struct {
	room         *Room
	ctx          context.Context
	body         io.Reader
	length, read int64

	mu       sync.Mutex
	pool     *semaphore.Weighted
	held     int64
	released bool
}

func (m *Metered) Read(into []byte) (int, error) {
	n, err := m.body.Read(into[:min(len(into), smallAnswer)])
	m.read += int64(n)
	if full := m.makeRoom(max(m.read, m.length)); full != nil {
		return 0, full
	}
	if errors.Is(err, io.EOF) {
		m.keepOnly(m.read)
	}
	return n, err
}

// ReadAll reads an answer of a stated length without copying it.
func (m *Metered) ReadAll() ([]byte, error) {
	if err := m.makeRoom(m.length); err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(m.length, 0), largeAnswer)+bytes.MinRead))
	_, err := buffer.ReadFrom(m)
	return buffer.Bytes(), err
}

// makeRoom takes all that an answer of this class may need, unless its length is stated.
func (m *Metered) makeRoom(size int64) error {
	if m.room == nil || size <= smallAnswer {
		return nil
	}
	if size > largeAnswer {
		return errAnswerTooLarge
	}
	pool, wanted := m.room.medium, int64(mediumAnswer)
	if size > mediumAnswer {
		pool, wanted = m.room.large, largeAnswer
	}
	if m.length >= size {
		wanted = m.length
	}
	m.mu.Lock()
	hasRoom := size <= m.held || m.released
	m.mu.Unlock()
	if hasRoom {
		return nil
	}
	if err := pool.Acquire(m.ctx, wanted); err != nil {
		return errors.New("there was no room for the answer in time, beside other large ones")
	}
	m.keepOnly(0)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.released {
		pool.Release(wanted)
	} else {
		m.pool, m.held = pool, wanted
	}
	return nil
}

func (m *Metered) keepOnly(size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held > size {
		m.pool.Release(m.held - size)
		m.held = size
	}
}

// Restart is for a stream whose messages so far have been passed on. The next one counts as an answer of its own.
func (m *Metered) Restart() {
	m.read, m.length = 0, -1
	m.keepOnly(0)
}

// HoldsRoom is false for a small answer.
func (m *Metered) HoldsRoom() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held > 0
}

// Release gives the room back. It may be called from any goroutine.
func (m *Metered) Release() {
	m.mu.Lock()
	m.released = true
	m.mu.Unlock()
	m.keepOnly(0)
}
