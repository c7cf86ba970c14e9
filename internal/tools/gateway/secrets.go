package gateway

import "net/http"

func (a *api) maskHeaders(header http.Header) {
	if len(a.secrets) == 0 {
		return
	}
	for _, values := range header {
		for i := range values {
			values[i] = string(a.secrets.Mask([]byte(values[i])))
		}
	}
}
