package frontend

import (
	"net/http"

	"connectrpc.com/connect/v2"

	"intentledger/internal/common/netaddr"
)

// A web page can reach loopback in two ways. It can send a request across origins, which
// the browser labels. Or it can point its own name at 127.0.0.1, and then the request is
// same-origin but names a foreign host.

// sameOrigin refuses requests that a browser says come from another site's page.
func sameOrigin(next http.Handler) http.Handler {
	guard := http.NewCrossOriginProtection()
	guard.SetDenyHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse(w, r, connect.NewError(connect.CodePermissionDenied, "requests from another origin's web page are refused"))
	}))
	return guard.Handler(next)
}

// LocalOnly refuses requests that address the server by anything but a loopback address or
// localhost.
func LocalOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !netaddr.Loopback(r.Host) {
			refuse(w, r, connect.NewError(connect.CodePermissionDenied,
				"this port asks for no key, so the Host header must be localhost or a loopback address"))
			return
		}
		next.ServeHTTP(w, r)
	})
}
