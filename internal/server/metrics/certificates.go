package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"intentledger/internal/common/certs"
)

// AddCertificates adds the series of a node that has TLS. Call it once.
func (m *Metrics) AddCertificates(node *certs.Node) {
	gauge := func(name, help string, value func() float64) {
		m.process.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value))
	}
	gauge("certificate_expiry_timestamp_seconds", "When the certificate that the node uses expires.", func() float64 {
		expiry, _ := node.Expiry()
		return float64(expiry.Unix())
	})
	gauge("authority_expiry_timestamp_seconds", "When the authority that signed the node's certificate expires.", func() float64 {
		_, expiry := node.Expiry()
		return float64(expiry.Unix())
	})
	gauge("certificates_refused", "1 while the node keeps its old certificates, because it cannot use those in its folder.", func() float64 {
		if node.Refused() {
			return 1
		}
		return 0
	})
}
