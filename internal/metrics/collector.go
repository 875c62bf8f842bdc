package metrics

import "github.com/prometheus/client_golang/prometheus"

// Source adds the current values of some metrics to a scrape.
type Source func(scrape)

// scrape receives the samples of one request for /metrics. Its methods add the prefix "quoreg_" to name.
type scrape chan<- prometheus.Metric

func describeMetric(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("quoreg_"+name, help, nil, labels)
}

func (s scrape) addCounter(name, help string, value float64) {
	s.addLabeledCounter(name, help, nil, value)
}

func (s scrape) addLabeledCounter(name, help string, labels prometheus.Labels, value float64) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), prometheus.CounterValue, value)
}

func (s scrape) addGauge(name, help string, value float64) { s.addLabeledGauge(name, help, nil, value) }

func (s scrape) addLabeledGauge(name, help string, labels prometheus.Labels, value float64) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), prometheus.GaugeValue, value)
}

func convertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// collector reads the statistics of the process during a scrape, so the request path never calls Prometheus.
type collector struct{ config Config }

// Describe implements prometheus.Collector. It sends nothing, because the set of series depends on the node's state.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(samples chan<- prometheus.Metric) {
	s := scrape(samples)
	s.addLabeledGauge("build_info", "Version of the binary.", prometheus.Labels{"version": c.config.Version}, 1)
	if c.config.Credentials != nil {
		status := c.config.Credentials.Status()
		s.addGauge("tls_certificate_expiry_timestamp_seconds", "Expiry of the certificate in use.",
			float64(status.CertificateExpiry.Unix()))
		s.addGauge("tls_ca_expiry_timestamp_seconds", "Expiry of the CA of the certificate in use.",
			float64(status.CAExpiry.Unix()))
		s.addGauge("tls_reload_failed", "1 while the TLS files are invalid and older content is in use.",
			convertBool(status.ReloadError != nil))
	}
	if c.config.Source != nil {
		c.config.Source(s)
	}
}
