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

// mayLeadToResult reports a Location that an API could give after it has acted. Some web frameworks send even those with a 307.
// A move keeps the last part of the path, as from /v1/bookings to /v2/bookings/. Any other address is left to the route's
// check. With none, it counts if it looks like a record's, as /bookings/17 does.
func (c *call) mayLeadToResult(location string) bool {
	if location == "" {
		return false
	}
	asked := below(c.route.api.base, c.request.Path, "")
	target, err := asked.Parse(location)
	if err != nil {
		return true
	}
	last := path.Base(target.Path)
	isBelow := strings.HasPrefix(target.Path, strings.TrimSuffix(asked.Path, "/")+"/")
	return last != path.Base(asked.Path) && (c.route.Check != nil || isBelow || strings.ContainsAny(last+target.RawQuery, "0123456789"))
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
