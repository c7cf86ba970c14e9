// Package xp holds the switches of an experiment.
package xp

import (
	"os"
	"fmt"
	"sync"
	"time"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

var Knobs = new([26]atomic.Int64)

func init() {
	if f, err := os.OpenFile(os.Getenv("XP_FILE"), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		f.Truncate(4096)
		b, _ := syscall.Mmap(int(f.Fd()), 0, 4096, 3, syscall.MAP_SHARED)
		Knobs = (*[26]atomic.Int64)(unsafe.Pointer(&b[0]))
	} else {
		Set(os.Getenv("XP"))
	}
}

// Set takes a list like "a1,g2000".
func Set(s string) {
	var v [26]int64
	for _, k := range strings.Split(s, ",") {
		if len(k) > 1 {
			v[k[0]-'a'], _ = strconv.ParseInt(k[1:], 10, 64)
		}
	}
	for i := range v {
		Knobs[i].Store(v[i])
	}
}

func K(c byte) int64 { return Knobs[c-'a'].Load() }

var (tmu sync.Mutex; tr []byte; t0 = time.Now())
func T(what string, n int) {
	if d := time.Since(t0); d > 16*time.Second && K('t') > 0 {
		tmu.Lock(); defer tmu.Unlock()
		if d < 16200*time.Millisecond { tr = fmt.Appendf(tr, "%d %d %s%d\n", time.Now().UnixMicro()%1e8, os.Getpid(), what, n) } else if tr != nil { os.WriteFile(fmt.Sprint("/dev/shm/round/tr", os.Getpid()), tr, 0o600); tr = nil }
	}
}
