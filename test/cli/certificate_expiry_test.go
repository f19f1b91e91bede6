package cli_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestNodeWarnsBeforeItsCertificateExpires(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory, httpAddress := newShell(t), t.TempDir(), findFreeAddress(t)
	s.runCommand("certs", "create", "--certs-directory", directory)
	loadKeyPair := func(name string) tls.Certificate {
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key"))
		requireSuccess(t, err)
		return pair
	}
	authority, template := loadKeyPair("ca"), loadKeyPair("node").Leaf
	template.NotAfter = time.Now().Add(29 * 24 * time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "node.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	tlsConfig, err := security.LoadClientConfig(directory, security.RoleAdmin)
	requireSuccess(t, err)

	member := s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", findFreeAddress(t), "--http-listen", httpAddress,
		"--certs-directory", directory, "--memory-limit", "256MiB")
	var metrics string
	waitUntil(t, "the member serves its metrics", func() bool {
		_, metrics, err = fetchURL(tlsConfig.Clone(), "https://"+httpAddress+"/metrics")
		return err == nil
	})
	if expected := fmt.Sprintf("perkv_certificate_expiry_seconds %g\n", float64(template.NotAfter.Unix())); !strings.Contains(metrics, expected) {
		t.Errorf("/metrics lacks %q", expected)
	}
	requireSuccess(t, member.Process.Signal(syscall.SIGTERM))
	s.waitForExit(member, 0, "a certificate expires")
}
