package gateway

import (
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"strings"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// pass forwards a request that does not act, with the API's credentials. path is escaped.
func (g *Gateway) pass(w http.ResponseWriter, r *http.Request, to *api, path string) {
	proxy := httputil.ReverseProxy{
		Transport: g.reads,
		ErrorLog:  log.New(io.Discard, "", 0), // It tells only of answers that were cut short.
		Rewrite: func(p *httputil.ProxyRequest) {
			query := p.In.URL.RawQuery
			for name := range p.Out.Header {
				// An upgraded connection could carry any request.
				if strings.HasPrefix(name, ownPrefix) || name == "Upgrade" || name == "Connection" {
					p.Out.Header.Del(name)
				}
			}
			for _, c := range to.credentials {
				switch c.source {
				case rules.FromHeader:
					p.Out.Header.Set(c.name, c.value)
				case rules.FromQuery:
					query = withPair(query, c.name, c.value)
				}
			}
			p.Out.URL, p.Out.Host = below(to.base, path, query), ""
		},
		ModifyResponse: func(res *http.Response) error {
			if _, location := to.locate(path, res.Header.Get("Location")); location != "" && res.StatusCode/100 == 3 {
				res.Header.Set("Location", location)
			}
			to.maskHeaders(res.Header)
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			failed := &reply{outcome: outcomeUnknown, status: http.StatusBadGateway}
			failed.problem = problem{Error: "no_answer", Message: "The API gave no answer: " + jsondoc.Clip(err.Error())}
			failed.write(w, r)
		},
	}
	proxy.ServeHTTP(w, r)
}
