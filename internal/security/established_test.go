package security

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) { return l.connection, nil }

func TestWatchedListenerClosesAConnectionOfAReplacedAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, clientDirectory := createDirectory(t), t.TempDir()
		copyFiles(t, directory, clientDirectory, "ca.crt", "admin.crt", "admin.key")
		config, err := LoadServerConfig(directory)
		requireSuccess(t, err)
		callerEnd, serverEnd := net.Pipe()
		accepted, err := tls.NewListener(WatchListener(pipeListener{connection: serverEnd}, config, func(error) {})).Accept()
		requireSuccess(t, err)
		defer accepted.Close()
		go func() { _, _ = io.Copy(io.Discard, accepted) }()
		const validTime = 5*VerificationInterval + time.Second
		startTime := time.Now()
		time.AfterFunc(validTime, func() { copyFiles(t, createDirectory(t), directory, "ca.crt", "node.crt", "node.key") })
		requireSuccess(t, callerEnd.SetDeadline(startTime.Add(2*validTime)))
		_, _ = io.Copy(io.Discard, tls.Client(callerEnd, loadClient(t, clientDirectory, RoleAdmin)))
		if lifetime := time.Since(startTime); lifetime != 6*VerificationInterval+DrainTime {
			t.Fatalf("the connection ended after %s: expected DrainTime after the first verification past %s", lifetime, validTime)
		}
	})
}
