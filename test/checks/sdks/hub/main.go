// The hub is the world around the workers: seven providers with their own books, a queue that retries steps, an
// operator, and a recorder with one clock for the whole history. It imports nothing of the product. run.py starts it.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"sync"
	"time"
)

// M is a JSON object.
type M = map[string]any

func text(m M, key string) string {
	s, _ := m[key].(string)
	return s
}

func object(m M, key string) M {
	o, _ := m[key].(M)
	return o
}

func objects(m M, key string) (all []M) {
	list, _ := m[key].([]any)
	for _, o := range list {
		all = append(all, o.(M))
	}
	return all
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func between(least, most float64) time.Duration {
	return time.Duration((least + rand.Float64()*(most-least)) * float64(time.Second))
}

var (
	started  = time.Now()
	recorder struct {
		sync.Mutex
		out *bufio.Writer
	}
)

func now() float64 { return time.Since(started).Seconds() }

func record(event M) {
	recorder.Lock()
	defer recorder.Unlock()
	event["t"] = now()
	must(recorder.out.Write(append(must(json.Marshal(event)), '\n')))
}

func serve(addr string) {
	for path, handle := range map[string]func(M) (int, M){"/ev": event, "/job": job, "/call": call, "/check": check, "/cancel": cancel} {
		http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			var q M
			if json.NewDecoder(r.Body).Decode(&q) != nil {
				w.WriteHeader(http.StatusBadRequest)
				return
			}
			code, answer := handle(q)
			w.WriteHeader(code)
			_ = json.NewEncoder(w).Encode(answer)
		})
	}
	log.Fatal(http.ListenAndServe(addr, nil))
}

// main makes tasks until its standard input closes. It prints a line once the steps have ended, and exits after the last reads.
func main() {
	listen := flag.String("listen", "", "the hub's own address")
	out := flag.String("out", "record.jsonl", "the record")
	rate := flag.Float64("rate", 8, "contested tasks a second")
	sales := flag.Float64("sales", 2, "sales a second")
	mails := flag.Float64("mails", 6, "tasks of mails and tickets a second")
	seed := flag.Int64("seed", 1, "picks the tasks")
	flag.Parse()
	recorder.out = bufio.NewWriter(must(os.Create(*out)))
	connect()
	setProviders()
	go serve(*listen)
	go makeTasks(*rate, *seed, contestedTask)
	go makeTasks(*sales, *seed, saleTask)
	go makeTasks(*mails, *seed, mailTask)
	go person()
	for _, node := range nodes {
		go reader(node)
	}
	must(io.Copy(io.Discard, os.Stdin))

	stopping.Store(true)
	record(M{"k": "drain"})
	for end := now() + 150; active.Load() > 0 && now() < end; {
		time.Sleep(200 * time.Millisecond)
	}
	quiet.Store(true)
	record(M{"k": "drained", "active": active.Load()})
	fmt.Println("drained")
	record(M{"k": "left", "claims": awaitRechecks()})
	readAll()
	record(M{"k": "fin"})
	recorder.Lock()
	must(0, recorder.out.Flush())
}
