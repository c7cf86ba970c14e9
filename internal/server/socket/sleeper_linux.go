package socket

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarmSlack is how much later than asked a sleep may end, if that spares setting the alarm again.
const alarmSlack = 50 * time.Microsecond

// A Sleeper lets one goroutine wait for sets, for a time, and for other goroutines.
//
// It has an epoll of its own, which holds the sets and an alarm, and it waits for that in Go's poller.
// A blocking system call would keep one of Go's processors from other goroutines for up to 10 ms. Go's
// own timers would not do, since they round a short sleep up to a millisecond.
type Sleeper struct {
	asleep atomic.Bool
	file   *os.File // Of the epoll. A deadline that has passed ends the sleep.

	napping atomic.Bool // It sleeps in a system call, which the bell ends.
	bell    int

	// The sleeping goroutine's own.
	epoll, alarm int
	poller       syscall.RawConn
	woken        func(uintptr) bool
	alarmAt      time.Time      // Zero once it has rung.
	armed        map[int32]bool // By a set's epoll, or the bell. Each reports once, and must then be armed again.
}

// NewSleeper returns a sleeper, which must be closed.
func NewSleeper() (s *Sleeper, err error) {
	s = &Sleeper{armed: map[int32]bool{}}
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if s.alarm, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(s.epoll))
	}
	s.bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err = errors.Join(
		os.NewSyscallError("eventfd", err),
		unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, s.alarm, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(s.alarm)}),
		unix.SetNonblock(s.epoll, true), // Go's poller takes only such files.
	)
	s.file, s.woken = os.NewFile(uintptr(s.epoll), "sleeper"), s.takeEvents
	s.poller, _ = s.file.SyscallConn() // It fails only on a nil file.
	if err = errors.Join(err, s.file.SetReadDeadline(time.Time{})); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Sleep returns after d, on a Wake, or when one of the sets has something to read. It may return
// sooner. It returns at once if hasWork does, which it calls after Wake has begun to have an effect.
func (s *Sleeper) Sleep(d time.Duration, hasWork func() bool, sets ...*Set) {
	_ = s.file.SetReadDeadline(time.Time{})
	s.asleep.Store(true)
	defer s.asleep.Store(false)
	if d <= 0 || hasWork() {
		return
	}
	for _, set := range sets {
		s.arm(set.epoll)
	}
	s.arm(s.bell)
	if at := time.Now().Add(d); s.alarmAt.IsZero() || s.alarmAt.Sub(at) > alarmSlack {
		s.alarmAt = at
		_ = unix.TimerfdSettime(s.alarm, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	}
	_ = s.poller.Read(s.woken)
}

// Nap is Sleep for a busy loop, and for a few milliseconds. It keeps its thread and one of Go's processors.
// That spares the scheduler two hand-offs, and the loop need not wait for a processor when it wakes.
func (s *Sleeper) Nap(d time.Duration, hasWork func() bool, sets ...*Set) {
	s.napping.Store(true)
	defer s.napping.Store(false)
	if d <= 0 || hasWork() {
		return
	}
	files := append(make([]unix.PollFd, 0, 3), unix.PollFd{Fd: int32(s.bell), Events: unix.POLLIN})
	for _, set := range sets {
		files = append(files, unix.PollFd{Fd: int32(set.epoll), Events: unix.POLLIN})
	}
	// The runtime's signal ends this call, so it holds up no collection.
	limit := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&files[0])), uintptr(len(files)), uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
	if files[0].Revents != 0 {
		s.useBell(unix.SYS_READ)
	}
}

// useBell rings it with a write, and silences it with a read. Neither waits.
func (s *Sleeper) useBell(call uintptr) {
	rings := uint64(1)
	_, _, _ = unix.RawSyscall(call, uintptr(s.bell), uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
}

// Bell is an eventfd. Whoever adds to it ends a sleep or a nap, or else the next one.
func (s *Sleeper) Bell() int { return s.bell }

// arm can fail only for want of memory. The set is then read when the alarm rings.
func (s *Sleeper) arm(file int) {
	fd, op := int32(file), unix.EPOLL_CTL_ADD
	armed, known := s.armed[fd]
	if known {
		op = unix.EPOLL_CTL_MOD
	}
	if !armed && unix.EpollCtl(s.epoll, op, file, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: fd}) == nil {
		s.armed[fd] = true
	}
}

func (s *Sleeper) takeEvents(uintptr) (some bool) {
	var space [4]unix.EpollEvent
	events := space[:readyEvents(s.epoll, space[:])]
	for _, e := range events {
		if int(e.Fd) == s.alarm {
			s.alarmAt = time.Time{}
		} else {
			s.armed[e.Fd] = false
		}
		if int(e.Fd) == s.bell {
			s.useBell(unix.SYS_READ)
		}
	}
	return len(events) > 0
}

// Wake ends a Sleep. Any goroutine may call it.
func (s *Sleeper) Wake() {
	if s.napping.Load() && s.napping.Swap(false) {
		_ = s.poller.Control(func(uintptr) { s.useBell(unix.SYS_WRITE) }) // Close waits for this.
	}
	if s.asleep.Load() && s.asleep.Swap(false) {
		_ = s.file.SetReadDeadline(time.Unix(1, 0))
	}
}

// Close is for when nobody sleeps.
func (s *Sleeper) Close() {
	_ = s.file.Close()
	_ = unix.Close(s.alarm)
	_ = unix.Close(s.bell)
}

// readyEvents never waits, and so need not tell Go's scheduler.
func readyEvents(epoll int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
