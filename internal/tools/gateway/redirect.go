package gateway

import (
	"net/http"
	"net/url"
	"strings"

	"intentledger/internal/tools/rules"
)

// Most clients follow a redirect by themselves. Its address is the API's, and means something else at the gateway.

// leadThroughGateway takes a success that is a redirect. It stays one only if the agent's GET would pass. At another
// host the agent would show the gateway's key, so it gets a 200 with that Location.
func (c *call) leadThroughGateway(r *reply) {
	a := c.route.api
	path, location := a.locate(c.request.Path, r.answer.header.Get("Location"))
	if segments, ok := splitPath(path); location == "" || !ok || !a.passes(http.MethodGet, segments) {
		r.status = http.StatusOK
		return
	}
	r.answer.header.Set("Location", location)
	if c.request.Method != http.MethodPost { // Only then do clients follow a 302 with a GET.
		r.status = http.StatusSeeOther
	}
}

// locate reads the Location of the answer to a request for an escaped path. If that is below the API's url, it returns
// the path there, and the address at the gateway.
func (a *api) locate(asked, location string) (path, atGateway string) {
	target, err := below(a.base, asked, "").Parse(location)
	if err != nil || location == "" || !strings.EqualFold(target.Host, a.base.Host) {
		return "", ""
	}
	path, isBelow := strings.CutPrefix(target.EscapedPath(), strings.TrimSuffix(a.base.EscapedPath(), "/")+"/")
	if path = "/" + path; !isBelow {
		return "", ""
	}
	own := url.URL{Path: "/" + a.name + unescaped(path), RawPath: "/" + a.name + path, RawQuery: target.RawQuery, Fragment: target.Fragment}
	for _, c := range a.credentials {
		if c.source == rules.FromQuery {
			own.RawQuery = withoutPair(own.RawQuery, c.name)
		}
	}
	return path, own.String()
}
