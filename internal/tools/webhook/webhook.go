// Package webhook posts messages that are signed as Standard Webhooks asks, so that its libraries can check them.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"intentledger/internal/common/netaddr"
)

const (
	leastSecretBytes         = 24
	answerWithin             = 30 * time.Second
	firstPause, longestPause = 250 * time.Millisecond, time.Minute
)

// A Receiver is an address, and the secret that it shares.
type Receiver struct {
	url    string
	secret []byte
}

// New takes a secret in base64, which may begin with whsec_.
func New(address, secret string) (*Receiver, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "https" && (u.Scheme != "http" || !netaddr.Loopback(net.JoinHostPort(u.Hostname(), "80"))) {
		return nil, errors.New("the address must begin with https://, or with http:// on loopback")
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	if err != nil || len(key) < leastSecretBytes {
		return nil, fmt.Errorf("the secret must be at least %d bytes in base64, as from: openssl rand -base64 32", leastSecretBytes)
	}
	return &Receiver{address, key}, nil
}

// Deliver posts a JSON body until the receiver has accepted it, or ctx ends. It tells failed of each other outcome.
func (r *Receiver) Deliver(ctx context.Context, body []byte, failed func(error)) error {
	id := "msg_" + rand.Text() // A receiver skips an id that it knows, and a later message may have the same body.
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := r.post(ctx, id, body)
		if err == nil {
			return nil
		}
		failed(err)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// A redirect would be followed with a GET, whose success would pass for a delivery.
var client = &http.Client{Timeout: answerWithin, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func (r *Receiver) post(ctx context.Context, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {id}, "Webhook-Timestamp": {now}, "Webhook-Signature": {r.sign(id, now, body)},
	}
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the address, which may hold a secret.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %d", response.StatusCode)
	}
	return nil
}

func (r *Receiver) sign(id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, r.secret)
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}
