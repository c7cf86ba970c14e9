package gateway

import (
	"net/http"
	"net/url"
	"path"
	"strings"

	"intentledger/internal/tools/rules"
)

// Most clients follow a redirect by themselves. Its address is the API's, and means something else at the gateway.

// leadThroughGateway takes a success that is a redirect. It stays one only if the agent's GET would pass. At another
// host the agent would show the gateway's key, so it gets a 200 with that Location.
func (c *call) leadThroughGateway(r *reply) {
	a := c.route.api
	there, location := a.locate(c.request.Path, r.answer.header.Get("Location"))
	if segments, ok := splitPath(there); location == "" || !ok || !a.passes(http.MethodGet, segments) {
		r.status = http.StatusOK
		return
	}
	r.answer.header.Set("Location", location)
	if c.request.Method != http.MethodPost { // Only then do clients follow a 302 with a GET.
		r.status = http.StatusSeeOther
	}
}

// hasMoved reports a Location that is the call's own at another place, as /v2/bookings/ is for /v1/bookings. Any other an API may
// give after it has acted, and some web frameworks send even that with a 307. A route with a check need not go by appearances.
func (c *call) hasMoved(location string) bool {
	asked := below(c.route.api.base, c.request.Path, "")
	target, err := asked.Parse(location)
	if err != nil || c.route.Check != nil {
		return false
	}
	isElsewhere := target.Scheme != asked.Scheme || target.Host != asked.Host || target.Path != asked.Path
	return location == "" || isElsewhere && path.Base(target.Path) == path.Base(asked.Path)
}

// locate reads the Location of the answer to a request for an escaped path. If that is below the API's url, it returns
// the path there, and the address at the gateway.
func (a *api) locate(asked, location string) (there, atGateway string) {
	target, err := below(a.base, asked, "").Parse(location)
	if err != nil || location == "" || !strings.EqualFold(target.Host, a.base.Host) {
		return "", ""
	}
	there, isBelow := strings.CutPrefix(target.EscapedPath(), strings.TrimSuffix(a.base.EscapedPath(), "/")+"/")
	if there = "/" + there; !isBelow {
		return "", ""
	}
	own := url.URL{Path: "/" + a.name + unescaped(there), RawPath: "/" + a.name + there, RawQuery: target.RawQuery, Fragment: target.Fragment}
	for _, c := range a.credentials {
		if c.source == rules.FromQuery {
			own.RawQuery = withoutPair(own.RawQuery, c.name)
		}
	}
	return there, own.String()
}
