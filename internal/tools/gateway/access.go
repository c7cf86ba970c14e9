package gateway

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"intentledger/internal/common/netaddr"
)

// admit returns nil for a caller that may use the gateway, which acts with the file's credentials.
func (g *Gateway) admit(r *http.Request) *reply {
	// A page in a browser on this machine could otherwise send requests, or read answers by rebinding its name.
	if site := r.Header.Get("Sec-Fetch-Site"); r.Header.Get("Origin") != "" || site != "" && site != "none" {
		return refuse(http.StatusForbidden, "denied", "the gateway takes no requests from web pages.")
	}
	if len(g.keys) == 0 {
		if !netaddr.Loopback(r.Host) {
			return refuse(http.StatusForbidden, "denied", "a gateway with no key answers only to localhost and loopback addresses.")
		}
		return nil
	}
	// An agent whose code cannot change can still be given the gateway's key in place of the API's.
	admitted := g.isKey(r.Header.Get(keyHeader))
	for name, values := range r.Header {
		if len(values) == 1 && credentialName.MatchString(name) && g.isKey(strings.TrimPrefix(values[0], "Bearer ")) {
			r.Header.Del(name)
			admitted = true
		}
	}
	if !admitted {
		return refuse(http.StatusUnauthorized, "denied", "give the gateway's key, in the header %s or as a bearer token.", keyHeader)
	}
	return nil
}

func (g *Gateway) isKey(given string) (is bool) {
	digest := sha256.Sum256([]byte(given))
	for _, key := range g.keys {
		is = subtle.ConstantTimeCompare(digest[:], key[:]) == 1 || is
	}
	return is
}
