package frontend

import (
	"encoding/json"
	"io"
	"net/http"

	"intentledger/internal/server/budget"
	"intentledger/internal/server/console"
	"intentledger/internal/server/rights"
)

// mountPages adds all that is fetched with GET.
func (s *Server) mountPages(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", s.ready)
	// Any key may scrape. It is all that the metrics role may do.
	mux.Handle("GET /metrics", s.keyed(func(w http.ResponseWriter, r *http.Request, who *identity) {
		s.metrics.Scrape(w, r, who.key.Namespace, who.sees)
	}))
	console.Mount(mux)
	mux.Handle("GET /console/whoami", s.keyed(s.whoami))
}

// whoami lets the console offer only what the key may do. Each call is checked all the same.
func (s *Server) whoami(w http.ResponseWriter, _ *http.Request, who *identity) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{ // It fails only if the client has gone.
		"name": who.key.Name, "role": rights.RoleName(who.key.Role), "namespace": who.ledgerNamespace(), "keyless": who == keyless,
		"choosesNamespace": who.choosesNamespace(), "nowMs": s.host.Time().UnixMilli(),
	})
}

// keyed is the door for pages that need a key. They have a quota of their own: it is under
// overload that operators look.
func (s *Server) keyed(serve func(http.ResponseWriter, *http.Request, *identity)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		who, err := s.keys.authenticate(r)
		if err == nil {
			err = connectError(s.takeMonitorsPlace(r))
		}
		if err != nil {
			s.refuseAtDoor(w, r, err)
			return
		}
		defer s.monitors.Return(budget.Plain, 1)
		w.Header().Set("Cache-Control", "no-store")
		serve(w, r, who)
	}
}
