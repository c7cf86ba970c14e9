// Package tl is a throwaway timeline: fixed records in a shared mapping, which outlasts a kill.
package tl

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"runtime/trace"
	"os/signal"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	Origin = iota + 1
	Effect
	Request
	Pass
	Lane
	Collect
	Handshake
	Load
	Late
	Other
)

type record struct{ kind, a int32; at, took, b int64 }

var records []record
var next atomic.Int64

func init() {
	dir := os.Getenv("TAIL_SHM")
	if dir == "" {
		return
	}
	name, size := filepath.Base(os.Args[0]), 128<<20
	if name != "wayfarer" {
		if len(os.Args) < 2 || os.Args[1] != "node" {
			return
		}
		size = 48 << 20
		for i, a := range os.Args {
			if a == "--name" {
				name = os.Args[i+1]
			}
		}
	}
	_ = os.WriteFile(dir+"/"+name+".pid", []byte(fmt.Sprint(os.Getpid(), " ", time.Now().UnixNano())), 0o644)
	f, _ := os.Create(dir + "/" + name + ".tl")
	_ = f.Truncate(int64(size))
	m, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	if err != nil {
		panic(err)
	}
	for i := 0; i < size; i += 4096 {
		m[i] = 0
	}
	records = unsafe.Slice((*record)(unsafe.Pointer(&m[0])), size/32)
	c := make(chan os.Signal, 1)
	signal.Notify(c, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for n := 0; ; n++ {
			s := <-c
			if s == syscall.SIGUSR1 {
				f, _ := os.Create(fmt.Sprint(dir, "/", name, ".", n, ".trace"))
				_ = trace.Start(f)
				time.Sleep(time.Duration(Env("TRACE_MS", 2000)) * time.Millisecond)
				trace.Stop()
				f.Close()
			} else {
				f, _ := os.Create(fmt.Sprint(dir, "/", name, ".", n, ".heap"))
				runtime.GC()
				_ = pprof.Lookup("heap").WriteTo(f, 0)
				f.Close()
			}
		}
	}()
	if r := Env("MEMRATE", 0); r > 0 && name != "wayfarer" {
		runtime.MemProfileRate = r
	}
}

func Env(name string, def int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return def
}

func Add(kind, a int, at time.Time, took time.Duration, b int64) {
	if kind == Origin {
_ = os.WriteFile(os.Getenv("TAIL_SHM")+"/go", nil, 0o644)
}
	if i := next.Add(1) - 1; i < int64(len(records)) {
		records[i] = record{int32(kind), int32(a), at.UnixNano(), int64(took), b}
	}
}
