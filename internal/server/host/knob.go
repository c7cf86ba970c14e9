package host

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var knobNap, knobHold atomic.Bool

func init() {
	if os.Getenv("KNOB") == "" {
		return
	}
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			b, _ := os.ReadFile(os.Getenv("KNOB"))
			knobNap.Store(strings.Contains(string(b), "nap"))
			hold := strings.Contains(string(b), "hold")
			if knobHold.Swap(hold) != hold {
				if hold {
					runtime.GOMAXPROCS(cores + 2)
					go func() {
						for knobHold.Load() && runtime.GOMAXPROCS(0) > cores+1 {
							t := unix.NsecToTimespec(20e6)
							unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
						}
					}()
				} else {
					runtime.GOMAXPROCS(cores + 1)
				}
			}
		}
	}()
}
