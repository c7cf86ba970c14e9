package webhook

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

const secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"

// The values are the example that Standard Webhooks' libraries test with.
func TestTheSignatureIsTheStandardOne(t *testing.T) {
	r, err := New("https://receiver.invalid/", secret)
	if err != nil {
		t.Fatal(err)
	}
	if got := r.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)); got != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Errorf("it is %s", got)
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	for _, c := range [][2]string{{"http://receiver.invalid/", secret}, {"receiver.invalid", secret}, {"https://receiver.invalid/", "c2hvcnQ="}, {"https://receiver.invalid/", ""}} {
		if _, err := New(c[0], c[1]); err == nil {
			t.Errorf("%q is taken", c)
		}
	}
}

func TestOnlyTheRepeatOfAPostHasItsID(t *testing.T) {
	var ids []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ids = append(ids, r.Header.Get("Webhook-Id")); len(ids) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	r, err := New(server.URL, secret)
	for i := 0; i < 2 && err == nil; i++ {
		err = r.Deliver(t.Context(), []byte("{}"), func(error) {})
	}
	if server.Close(); err != nil || len(ids) != 3 || ids[0] != ids[1] || ids[1] == ids[2] {
		t.Errorf("a post, its repeat and a later one with the same body have the ids %v (%v)", ids, err)
	}
}
