// Command gateway times the same effects through the Go SDK and through the gateway, in turn, and checks the API's books.
// It starts three nodes, one gateway and a mock API. The mock is searched by token, so a first call takes two writes either way.
//
//	go build -o bin/ ./cmd/intentledger ./bench/gateway
//	bin/gateway --binary bin/intentledger --cpus 0,1,2,3,4,5,6,7 --rate 3000 --bytes 200
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"intentledger/client"
	"intentledger/client/sendonce"
	"intentledger/internal/tools/localcluster"
)

var (
	binary  = flag.String("binary", "intentledger", "the program")
	cpus    = flag.String("cpus", "", "at least 6 CPUs: two for the gateway, one for each node, and the rest for this program")
	rates   = flag.String("rate", "3000", "effects a second; several are separated by commas")
	sizes   = flag.String("bytes", "200", "of a request's body; one for each rate")
	fields  = flag.Bool("fields", false, "make a large body of many small fields, and not of one text")
	seconds = flag.Duration("for", 5*time.Second, "the length of one run")
	rounds  = flag.Int("rounds", 3, "runs of each way")
)

const file = `{"task": "{body.order}", "apis": {"desk": {"url": %q, "late_call_bound": "1m", "routes": {"POST /tickets": {
	"subject": "{body.case}", "token": "body.reference",
	"check": {"request": "GET /tickets?reference={token}", "exists": [{"path": "0"}], "absent": [{"equals": []}]}}}}}}`

// books counts the API's effects by their case.
type books struct {
	mu   sync.Mutex
	made map[string]int
}

func (b *books) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start := make([]byte, 160)
	n, _ := io.ReadFull(r.Body, start)
	_, _ = io.Copy(io.Discard, r.Body)
	_, rest, _ := bytes.Cut(start[:n], []byte(`"case":"`))
	name, _, _ := bytes.Cut(rest, []byte(`"`))
	b.mu.Lock()
	b.made[string(name)]++
	b.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusCreated)
	fmt.Fprintf(w, `{"id":"%s","status":"open"}`, name)
}

// A way makes one effect, and returns the API's answer.
type way func(order, name string, body []byte) ([]byte, error)

func post(through http.RoundTripper, url string, body []byte) ([]byte, error) {
	res, err := (&http.Client{Transport: through}).Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	answer, err := io.ReadAll(res.Body)
	if err == nil && res.StatusCode != http.StatusCreated {
		err = fmt.Errorf("HTTP %d: %s", res.StatusCode, answer)
	}
	return answer, err
}

func bySDK(ledger *client.Client, through http.RoundTripper, url string) way {
	return func(order, name string, body []byte) ([]byte, error) {
		return ledger.Perform(context.Background(), client.Step{Task: order, Name: name}, client.Effect{
			Intent: &client.Intent{Kind: "ticket", Subject: name}, Provider: "desk", Request: body, SendsToken: true,
			Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
				token, err := g.ReadToken()
				if err != nil {
					return nil, err
				}
				return post(through, url, slices.Concat([]byte(`{"reference":"`+token+`",`), body[1:]))
			},
		})
	}
}

func padding(size int) string {
	if !*fields {
		return `"text":"` + strings.Repeat("Damaged parcel. ", size/16) + `"`
	}
	const item = `{"sku":"A-1234","count":2,"cents":1999},`
	return `"items":[` + strings.Repeat(item, size/len(item)) + `{}]`
}

// run sends at fixed times, however slow the answers are. A tenth of the effects are for 50 busy orders, by Zipf's law.
func run(do way, api *books, rate, size int) (waits []time.Duration, took time.Duration) {
	prefix, pad, busy := rand.Text()[:8], padding(size), mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.2, 1, 49)
	waits, api.made = make([]time.Duration, int(float64(rate)*seconds.Seconds())), map[string]int{}
	var all sync.WaitGroup
	began := time.Now()
	for i := range waits {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		name := prefix + strconv.Itoa(i)
		order := name
		if i%10 == 0 {
			order = fmt.Sprint(prefix, "-busy-", busy.Uint64())
		}
		all.Go(func() {
			body := fmt.Appendf(nil, `{"order":%q,"case":%q,%s}`, order, name, pad)
			sent := time.Now()
			if answer, err := do(order, name, body); err != nil || !bytes.Contains(answer, []byte(`"`+name+`"`)) {
				log.Panicf("%s got %s, %v", name, answer, err)
			}
			waits[i] = time.Since(sent)
		})
	}
	all.Wait()
	for i := range waits {
		if made := api.made[prefix+strconv.Itoa(i)]; made != 1 {
			log.Panicf("case %d has %d effects", i, made)
		}
	}
	slices.Sort(waits)
	return waits, time.Since(began)
}

// cpuTime reads what a process has used so far.
func cpuTime(pid int) time.Duration {
	stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	return time.Duration(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) * 10 * time.Millisecond
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func numbers(list string) (all []int) {
	for text := range strings.SplitSeq(list, ",") {
		all = append(all, must(strconv.Atoi(text)))
	}
	return all
}

func main() {
	flag.Parse()
	cores := strings.Split(*cpus, ",")
	if len(cores) < 6 || len(numbers(*rates)) != len(numbers(*sizes)) {
		log.Fatal("give at least 6 --cpus, and one of --bytes for each --rate")
	}
	dir := must(os.MkdirTemp("", "gateway"))
	defer os.RemoveAll(dir)
	cluster := must(localcluster.Start(context.Background(), localcluster.Options{Dir: dir, Binary: *binary, CPUs: func(i int) []int { return numbers(cores[2+i]) }}))
	defer cluster.Stop()
	api := new(books)
	mock := httptest.NewServer(api)
	defer mock.Close()

	config := filepath.Join(dir, "apis.json")
	must(0, os.WriteFile(config, fmt.Appendf(nil, file, mock.URL), 0o600))
	gateway := exec.Command("taskset", "-c", strings.Join(cores[:2], ","), *binary, "gateway", "--config", config, "--listen", "127.0.0.1:0", "--addr", strings.Join(cluster.Addrs(), ","))
	gateway.Stderr = os.Stderr
	out := must(gateway.StdoutPipe())
	must(0, gateway.Start())
	defer gateway.Process.Kill() //nolint:errcheck // It may have ended.
	greeting := strings.Fields(must(bufio.NewReader(out).ReadString('\n')))
	must(exec.Command("taskset", "-apc", strings.Join(cores[5:], ","), strconv.Itoa(os.Getpid())).Output())

	ledger := must(client.New(client.Options{Addrs: cluster.Addrs()}))
	defer ledger.Close()
	through := sendonce.NewTransport(&http.Transport{MaxIdleConnsPerHost: 4096})
	ways := map[string]way{
		"sdk": bySDK(ledger, through, mock.URL+"/tickets"),
		"gateway": func(_, _ string, body []byte) ([]byte, error) {
			return post(through, greeting[len(greeting)-1]+"/desk/tickets", body)
		},
	}
	run(ways["gateway"], api, 100, 200) // By then the gateway has set its provider.
	for i, rate := range numbers(*rates) {
		size := numbers(*sizes)[i]
		for _, name := range slices.Repeat([]string{"sdk", "gateway"}, *rounds) {
			before := cpuTime(gateway.Process.Pid)
			waits, took := run(ways[name], api, rate, size)
			used := cpuTime(gateway.Process.Pid) - before
			fmt.Printf("%7d bytes %-7s %6.0f effects/s  median %6.2f ms  p99 %7.2f ms  gateway's CPU %5d µs an effect\n", size, name, float64(len(waits))/took.Seconds(),
				waits[len(waits)/2].Seconds()*1000, waits[len(waits)*99/100].Seconds()*1000, used.Microseconds()/int64(len(waits)))
		}
	}
}
