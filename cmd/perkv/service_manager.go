package main

import (
	"context"
	"errors"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
)

// This file reports to systemd through NOTIFY_SOCKET. See deploy/systemd.

const (
	// exitCodeMisconfigured replaces exitCodeFailure under a service manager, which cannot tell that code from a panic's.
	exitCodeMisconfigured = 78
	readinessPollInterval = 100 * time.Millisecond
)

// configurationError is a failure that a restart with the same flags and files would repeat.
type configurationError struct{ error }

func (e configurationError) Unwrap() error { return e.error }

// notifyServiceManager reports whether a service manager has received state.
func notifyServiceManager(state string) bool {
	isSent, _ := daemon.SdNotify(false, state) // The service manager reports a missing notification.
	return isSent
}

// reportReadiness sends the errors of checkHealth as the status until the node serves, or waits for `perkv init`.
func reportReadiness(ctx context.Context, checkHealth func() error) {
	for {
		err := checkHealth()
		switch {
		case err == nil:
			notifyServiceManager(daemon.SdNotifyReady + "\nSTATUS=")
			return
		case err.Error() == metaclient.NotInitializedMessage:
			notifyServiceManager(daemon.SdNotifyReady)
		}
		if !notifyServiceManager("STATUS="+err.Error()) || retry.Sleep(ctx, readinessPollInterval) != nil {
			return
		}
	}
}

// reportMisconfiguration reports whether err is a misconfiguration of which a service manager has been told.
func reportMisconfiguration(err error) bool {
	_, isInvalidFlag := errors.AsType[configurationError](err)
	_, isWrongDirectory := errors.AsType[datadir.MismatchError](err)
	return (isInvalidFlag || isWrongDirectory) && notifyServiceManager("STATUS="+err.Error())
}
