package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// A financeDesk takes webhooks, and turns every third away.
type financeDesk struct {
	t      *testing.T
	secret []byte
	mu     sync.Mutex
	posts  int
	paid   map[string]int64 // By task and id.
	starts int
}

func (d *financeDesk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	body, err := io.ReadAll(r.Body)
	if d.posts++; d.posts%3 == 0 || err != nil {
		http.Redirect(w, r, "/login", http.StatusFound)
		return
	}
	mac, page := hmac.New(sha256.New, d.secret), &v1.ReadFeedResponse{}
	fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("Webhook-Id"), r.Header.Get("Webhook-Timestamp"), body)
	if r.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) || protojson.Unmarshal(body, page) != nil || showsCard(answer{text: string(body)}) {
		d.t.Errorf("a bad post: %v %s", r.Header, body)
	}
	for _, e := range page.Events {
		if e.Kind == v1.FeedKind_FEED_KIND_REPLAYING {
			d.starts++
		}
		if e.Paid != 0 && e.Actor == "payer" && e.Sale == e.Token {
			d.paid[fmt.Sprint(e.Task, "/", e.Id)] = e.Paid
		}
	}
}

func (d *financeDesk) total() (sum int64, starts int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, paid := range d.paid {
		sum += paid
	}
	return sum, d.starts
}

func TestWebhooksMissNothingThroughKillsAndLostDisks(t *testing.T) {
	a := newAgency(t)
	desk := &financeDesk{t: t, secret: []byte("thirty-two bytes of a test's key"), paid: map[string]int64{}}
	receiver := httptest.NewServer(desk)
	t.Cleanup(receiver.Close)
	if err := os.WriteFile(filepath.Join(a.dir, "secret"), []byte(base64.StdEncoding.EncodeToString(desk.secret)+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	a.pay("before")
	a.want(1, "has no feed", "watch")
	a.hotel.call("Review/SetFeed", `{"keep_ms":1000}`).fails("permission_denied", "operator")
	a.want(0, "keeps each event for 3d", "feed --keep 3d")
	a.want(0, "payment at bank is COMMITTED, charge 500 usd, by payer", "watch --once")

	want := int64(500)
	for round, n := range a.c.Nodes {
		watch := a.background("watch", "--addr", strings.Join(a.c.Addrs(), ","), "--key", a.hotel.key,
			"--cursor-file", "cursor", "--webhook", receiver.URL, "--secret-file", "secret")
		pay := func(when string) {
			for i := range 20 {
				a.pay(fmt.Sprint(when, round, "-", i))
				want += 500
			}
		}
		pay("early")
		if err := errors.Join(n.Kill(), os.RemoveAll(n.Data), n.Start()); err != nil {
			t.Fatal(err)
		}
		eventually(t, n.Name+" has its replicas again", func() bool {
			status := a.root.at(n).withKey(a.c.Credentials.Key).call("Admin/Status", `{}`)
			return status.get("serving") == "true" && !strings.Contains(status.text, "waitsFor") && !strings.Contains(status.text, "unreachable")
		})
		eventually(t, "finance has every payment", func() bool { sum, _ := desk.total(); return sum == want })
		if round < len(a.c.Nodes)-1 {
			pay("late")
		}
		_ = watch.Process.Kill()
	}
	if _, starts := desk.total(); starts != 1 {
		t.Errorf("%d replays began", starts)
	}

	cursor := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(a.dir, "cursor")))))
	a.root.call("Review/ReadFeed", `{"cursor":%q}`, cursor[:len(cursor)-8]).fails("invalid_argument", "damaged")
	a.key("neighbour --role reader --namespace other").call("Review/ReadFeed", `{"cursor":%q}`, cursor).fails("invalid_argument", "not from the feed")
}

func TestTheGoSDKReadsTheFeedAndNamesADenial(t *testing.T) {
	a := newAgency(t)
	a.want(0, "", "feed --keep 1h")
	ledger := must(client.New(client.Options{Addrs: a.c.Addrs(), Key: a.hotel.key, CAFile: a.c.Credentials.CAFile}))
	defer ledger.Close()
	a.pay("before")
	page := must(ledger.Feed(t.Context(), client.FeedFromNow))
	payment := a.pay("trip")
	for len(page.Events) == 0 {
		page = must(ledger.Feed(t.Context(), page.Cursor))
	}
	if len(page.Events) != 1 || page.Events[0].Token != payment {
		t.Errorf("the page is %v", page)
	}
	a.want(0, "is off", "feed --keep 0")
	eventually(t, "the feed is off", func() bool {
		_, err := ledger.Feed(t.Context(), page.Cursor)
		return errors.Is(err, client.ErrNotFound)
	})
	attempt := must(ledger.Begin(t.Context(), client.Step{Task: "trip", Name: "hotel"}))
	if _, err := attempt.Cancel(t.Context(), payment); !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), `the right cancel at "bank"`) {
		t.Errorf("the cancellation gets %v", err)
	}
}
