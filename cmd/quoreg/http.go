package main

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/korimo/quoreg/internal/metrics"
	"github.com/korimo/quoreg/internal/network/transport"
)

// httpFlags is embedded by the servers.
type httpFlags struct {
	HTTP  listenAddress `name:"http" placeholder:"ADDR" help:"Serve /metrics, /livez and /readyz here, without authentication. They expose no names or values."`
	Pprof bool          `help:"Also serve /debug/pprof/ on --http."`
}

// startHTTP serves the monitoring endpoints if --http is set, until stop is called. With or without it, problems with
// config.Credentials go to logger.
func (f httpFlags) startHTTP(config metrics.Config, logger *slog.Logger) (stop func(), err error) {
	config.Credentials.SetLogger(logger)
	if err := config.Credentials.CheckValidity(); err != nil {
		logger.Error("peers will refuse the TLS files", "error", err)
	}
	if f.HTTP == "" {
		if f.Pprof {
			return nil, newUsageError("--pprof needs --http")
		}
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", string(f.HTTP))
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	config.Version, config.EnablePprof = getVersion(), f.Pprof
	logger.Info("serving HTTP", "address", listener.Addr().String(), "pprof", f.Pprof)
	return metrics.Serve(transport.ReserveDescriptors(listener, httpDescriptorReserve), config, logger), nil
}
