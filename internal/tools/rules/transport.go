package rules

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"intentledger/client/sendonce"
)

// idleTime is below that of common servers. A request that crosses a server's close would be in doubt.
const idleTime = 1500 * time.Millisecond

// NewTransport has the settings for all requests to APIs and MCP servers. It speaks HTTP/1.1, so that no request shares
// the fate of another. It takes no proxy from the environment, which would see the credentials, and might send a call twice.
func NewTransport() *http.Transport {
	return &http.Transport{
		DialContext: (&net.Dialer{Timeout: 10 * time.Second}).DialContext, TLSHandshakeTimeout: 10 * time.Second,
		MaxIdleConnsPerHost: 1024, IdleConnTimeout: idleTime,
	}
}

// ErrTooManyRequests is why a request that was answered with HTTP 429 never ran.
var ErrTooManyRequests = errors.New("the server is taking too many requests (HTTP 429)")

// TurnedAway returns why a request did nothing, if its status or its error proves that. A status
// can do so only because the request was sent once.
func TurnedAway(status int, err error) error {
	switch {
	case errors.Is(err, sendonce.ErrNotSent):
		return fmt.Errorf("the server could not be reached: %w", err)
	case err != nil:
		return nil
	case status == http.StatusTooManyRequests:
		return ErrTooManyRequests
	case status == http.StatusUnauthorized:
		return errors.New("the server does not accept the credentials (HTTP 401)")
	}
	return nil
}

// IsRefusal reports a status with which a server says that it has not done as asked. It may have done a part.
func IsRefusal(status int) bool { return status/100 == 3 || status/100 == 4 }

// Moved returns why a request did nothing, if its status asks for the same request at another address.
func Moved(status int) error {
	if status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect {
		return fmt.Errorf("the server has moved (HTTP %d), so its url in the file must be corrected", status)
	}
	return nil
}
