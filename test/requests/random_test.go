package requests

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"intentledger/client"
	"intentledger/internal/rigs/anyrequest"
	"intentledger/internal/server/wire"
)

var (
	seed     = flag.Uint64("seed", 0, "of the random requests")
	requests = flag.Int("requests", 600, "for each of the callers of random requests")
)

// methods lists the API's unary ones. Those of the Ledger service come several times, and its busiest most often.
func methods() (all []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("intentledger.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				more := map[protoreflect.Name]int{"Ledger": 1, "Begin": 3, "Claim": 20, "Commit": 10, "Exchange": -1}
				all = append(all, slices.Repeat([]protoreflect.MethodDescriptor{method}, 1+more[service.Name()]+more[method.Name()])...)
			}
		}
		return true
	})
	slices.SortFunc(all, func(a, b protoreflect.MethodDescriptor) int {
		return strings.Compare(string(a.FullName()), string(b.FullName()))
	})
	return all
}

func empty(message protoreflect.MessageDescriptor) proto.Message {
	return must(protoregistry.GlobalTypes.FindMessageByName(message.FullName())).New().Interface()
}

// A caller sends random requests with one key.
type caller struct {
	*cluster
	*anyrequest.Source
	key    string
	stream *client.Client
}

// send returns nil unless the request succeeded. It abandons one that waits.
func (c caller) send(method protoreflect.MethodDescriptor) proto.Message {
	ctx, cancel := context.WithTimeout(c.t.Context(), 300*time.Millisecond)
	defer cancel()
	request, answer := empty(method.Input()), empty(method.Output())
	c.Fill(request)
	if op := wire.OpOf(request); op.Request != nil && c.IntN(2) == 0 {
		if result, err := c.stream.Do(ctx, op); err == nil {
			return result
		}
		return nil
	}
	encoding, encode, decode := "proto", proto.Marshal, proto.Unmarshal
	if c.IntN(2) == 0 {
		encoding, encode, decode = "json", protojson.Marshal, protojson.Unmarshal
	}
	body := must(encode(request))
	if len(body) > 0 && c.IntN(30) == 0 {
		body = body[:c.IntN(len(body))]
	}
	status, body := c.post(ctx, anyrequest.OneOf(c.Source, c.Nodes...), c.key, fmt.Sprint(method.Parent().Name(), "/", method.Name()), encoding, body)
	if status == http.StatusInternalServerError || status == http.StatusOK && decode(body, answer) != nil {
		c.t.Errorf("%s %.1000v is answered %d %.500q", method.Name(), request, status, body)
	}
	if status != http.StatusOK {
		return nil
	}
	return answer
}

func TestRandomRequestsKillNoNodeAndShowNoOtherNamespace(t *testing.T) {
	c, all := start(t, 3, "--memory", "1GiB"), methods()
	var callers sync.WaitGroup
	var served atomic.Int64
	next := *seed << 8
	for _, pair := range [][]string{{"travel", "clinic"}, {"clinic", "travel"}} {
		namespace, other := pair[0], pair[1]
		full, limited := c.keys(namespace)
		for _, name := range anyrequest.Providers {
			must(0, c.connect(full, client.Stream).SetProvider(t.Context(), client.Provider{Name: name}))
		}
		for i, key := range []string{full, full, full, limited} {
			next++
			caller := caller{c, anyrequest.New(next, fmt.Sprint(namespace, "-task-", i%3), namespace+"-payload"), key, c.connect(key, client.Stream)}
			callers.Go(func() {
				for n := 0; n < *requests && !t.Failed(); n++ {
					method := anyrequest.OneOf(caller.Source, all...)
					if answer := caller.send(method); answer != nil {
						served.Add(1)
						if caller.Hear(answer); bytes.Contains(must(proto.Marshal(answer)), []byte(other+"-")) {
							t.Errorf("%s shows %s something of %s: %.1000v", method.Name(), namespace, other, answer)
						}
					}
					c.wantAllRunning()
				}
			})
		}
	}
	callers.Wait()
	if t.Logf("%d requests succeeded", served.Load()); served.Load() < int64(*requests) {
		t.Error("that is too few to show anything")
	}
	bystander, _ := c.keys("bystander")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sdk, air := c.connect(bystander, client.Stream), newVendor(t)
	must(0, sdk.SetProvider(ctx, air.provider("air")))
	for i := range 12 {
		if err := air.book(ctx, sdk, booking{task: fmt.Sprint("trip-", i), step: "seat", provider: "air"}); err != nil {
			t.Fatalf("another namespace cannot book afterwards: %v", err)
		}
	}
}
