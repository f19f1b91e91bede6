package main

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/security"
)

const (
	expiryWarningPeriod = 30 * 24 * time.Hour // As in the alert PerkvCertificateExpiring.
	expiryCheckInterval = time.Hour
)

func newExpiryCollector(serverConfig *tls.Config, directory string) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_certificate_expiry_seconds",
		Help: "Unix time at which the node's certificate or its authority expires. +Inf without TLS.",
	}, func() float64 {
		if serverConfig == nil {
			return math.Inf(1)
		}
		return float64(security.GetExpiryTime(serverConfig, directory).Unix())
	})
}

// startExpiryWarnings logs a warning every expiryCheckInterval while the certificate of serverConfig is about to expire.
func startExpiryWarnings(serverConfig *tls.Config, directory string, logger *slog.Logger) (stopWarnings func()) {
	checkExpiry := func() {
		if expiryTime := security.GetExpiryTime(serverConfig, directory); time.Until(expiryTime) < expiryWarningPeriod {
			logger.Warn("a certificate expires, which ends every connection: run `perkv certs create` again, or replace the authority",
				"directory", directory, "expiry_time", expiryTime)
		}
	}
	checkExpiry()
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for retry.Sleep(ctx, expiryCheckInterval) == nil {
			checkExpiry()
		}
	}()
	return cancel
}
