// Package metrics serves the Prometheus metrics and the health checks of nodes and gateways.
package metrics

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/korimo/quoreg/internal/network/security"
)

const (
	readHeaderTimeout    = 10 * time.Second
	writeTimeout         = 30 * time.Second
	idleTimeout          = 2 * time.Minute
	maxHeaderBytes       = 16 << 10
	maxConcurrentScrapes = 4
)

// ErrShuttingDown is the result of Config.CheckReady for a process that still serves but will soon exit.
var ErrShuttingDown = errors.New("shutting down")

// Config describes the process that is monitored.
type Config struct {
	// Source reports the metrics of the node or the gateway. It may be nil.
	Source Source
	// CheckReady returns the reason why the process cannot serve requests, or nil.
	CheckReady func() error
	// CheckLive returns the reason why the process has to be restarted, or nil. It may itself be nil.
	CheckLive func() error
	// Credentials is nil without TLS.
	Credentials *security.Credentials
	Version     string
	// EnablePprof adds /debug/pprof/. It is off by default because a profile costs CPU time and needs no
	// authentication; turn it on to diagnose a slow process.
	EnablePprof bool
}

// Serve answers /metrics, /livez and /readyz on listener until stop is called.
func Serve(listener net.Listener, config Config, logger *slog.Logger) (stop func()) {
	server := &http.Server{
		Handler:           newHandler(config),
		ReadHeaderTimeout: readHeaderTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("HTTP server failed", "error", err)
		}
	}()
	return func() { _ = server.Close() }
}

func newHandler(config Config) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector{config})
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxConcurrentScrapes,
		DisableCompression:  true, // A gzip writer takes about 1 MB for a reply of about 15 kB.
	}))
	mux.Handle("GET /livez", newCheckHandler(config.CheckLive))
	mux.Handle("GET /readyz", newCheckHandler(config.CheckReady, config.Credentials.CheckValidity))
	if config.EnablePprof {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}

// newCheckHandler answers with status 503 and the first error of checks, or else with status 200. A check may be nil.
func newCheckHandler(checks ...func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		for _, check := range checks {
			if check == nil {
				continue
			}
			if err := check(); err != nil {
				http.Error(response, err.Error(), getFailureStatus(request, err))
				return
			}
		}
		fmt.Fprintln(response, "ok")
	}
}

// getFailureStatus supports the "http-check disable-on-404" of HAProxy, the only status for which it stops sending new
// connections to a server and keeps the open ones.
func getFailureStatus(request *http.Request, err error) int {
	if errors.Is(err, ErrShuttingDown) && request.URL.Query().Has("disable-on-404") {
		return http.StatusNotFound
	}
	return http.StatusServiceUnavailable
}
