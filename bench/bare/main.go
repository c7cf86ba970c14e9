// Bare times three replicated syncs in a row with nothing else in them, which is the floor for
// one caller's effect. A client sends a record to a leader, which sends it to two followers. All
// three write and sync it, and the leader answers once two have.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	recordBytes = 512
	pageBytes   = 4 << 10
	effects     = 3000
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// serve answers each record once handle has returned, and returns a function that sends one.
func serve(handle func()) (call func()) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	client, server := must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
	go func() {
		for record := make([]byte, recordBytes); ; {
			must(io.ReadFull(server, record))
			handle()
			must(server.Write(record[:1]))
		}
	}()
	record := make([]byte, recordBytes)
	return func() {
		must(client.Write(record))
		must(io.ReadFull(client, record[:1]))
	}
}

// newLog returns a function that writes and syncs the next page of a file that is full size
// already, so that a sync changes no metadata.
func newLog() (appendPage func()) {
	temp := must(os.CreateTemp("", "bare"))
	f := must(vfs.Default.OpenReadWrite(temp.Name(), vfs.WriteCategoryUnspecified))
	check(os.Remove(temp.Name()))
	page, at := make([]byte, pageBytes), int64(0)
	for range 3 * effects {
		must(f.Write(page))
	}
	check(f.Sync())
	return func() {
		must(f.WriteAt(page, at))
		check(f.SyncData())
		at += pageBytes
	}
}

func main() {
	// A slow replica falls behind rather than hold the others up.
	var queues []chan chan<- struct{}
	for _, write := range []func(){newLog(), serve(newLog()), serve(newLog())} {
		queue := make(chan chan<- struct{}, 3*effects)
		queues = append(queues, queue)
		go func() {
			for synced := range queue {
				write()
				synced <- struct{}{}
			}
		}()
	}
	call := serve(func() {
		synced := make(chan struct{}, len(queues))
		for _, queue := range queues {
			queue <- synced
		}
		<-synced
		<-synced
	})
	took := make([]float64, effects)
	for i := range took {
		began := time.Now()
		for range 3 {
			call()
		}
		took[i] = time.Since(began).Seconds() * 1000
	}
	slices.Sort(took)
	fmt.Printf("three bare replicated syncs: p50 %.2f p99 %.2f ms\n", took[effects/2], took[effects*99/100])
}
