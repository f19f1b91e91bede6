package security

import (
	"bytes"
	"crypto/tls"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, substring string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), substring) {
		t.Fatalf("error is %v: expected %q", err, substring)
	}
}

func createDirectory(t *testing.T, hosts ...string) string {
	directory := t.TempDir()
	requireSuccess(t, CreateCertificates(directory, hosts...))
	return directory
}

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	requireSuccess(t, err)
	return content
}

func copyFiles(t *testing.T, source, destination string, names ...string) {
	for _, name := range names {
		requireSuccess(t, os.WriteFile(filepath.Join(destination, name), readFile(t, source, name), 0o600))
	}
}

func loadClient(t *testing.T, directory string, role Role) *tls.Config {
	config, err := LoadClientConfig(directory, role)
	requireSuccess(t, err)
	return config
}

// startAdminServer returns the URL of a server that answers 404 to the admin role.
func startAdminServer(t *testing.T, directory string) string {
	config, err := LoadServerConfig(directory)
	requireSuccess(t, err)
	server := httptest.NewUnstartedServer(RequireRole(RoleAdmin, http.NotFoundHandler()))
	server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, config), log.New(t.Output(), "", 0)
	server.Start()
	t.Cleanup(server.Close)
	return "https://" + server.Listener.Addr().String()
}

func getStatusCode(url string, config *tls.Config) (int, error) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Get(url)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestMiddlewareRequiresRole(t *testing.T) {
	directory := createDirectory(t)
	url := startAdminServer(t, directory)
	statuses := map[Role]int{RoleReadOnly: 403, RoleClient: 403, RoleAdmin: 404, RoleNode: 404, RoleNone: 404}
	for role, expected := range statuses {
		if status, err := getStatusCode(url, loadClient(t, directory, role)); status != expected {
			t.Errorf("role %s: status %d, error %v: expected status %d", role, status, err, expected)
		}
	}
}

func TestTLS12IsRefused(t *testing.T) {
	directory := createDirectory(t)
	config := loadClient(t, directory, RoleAdmin)
	config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	_, err := getStatusCode(startAdminServer(t, directory), config)
	requireError(t, err, "protocol version")
}

func TestSecondCreationKeepsAuthorityKeysAndHosts(t *testing.T) {
	directory := createDirectory(t, "first.example", "192.0.2.1")
	contents := map[string][]byte{}
	for _, name := range []string{"ca.crt", "ca.key", "node.key", "admin.key", "client.key", "readonly.key"} {
		contents[name] = readFile(t, directory, name)
	}
	requireSuccess(t, CreateCertificates(directory, "second.example"))
	for name, content := range contents {
		info, err := os.Stat(filepath.Join(directory, name))
		requireSuccess(t, err)
		if !bytes.Equal(content, readFile(t, directory, name)) || name != "ca.crt" && info.Mode() != 0o600 {
			t.Errorf("%s with mode %v: expected unchanged content and mode 0600", name, info.Mode())
		}
	}
	expected := []string{"first.example", "localhost", "second.example", "127.0.0.1", "192.0.2.1", "::1"}
	hosts, err := listNodeHosts(directory)
	requireSuccess(t, err)
	if !slices.Equal(hosts, expected) {
		t.Errorf("hosts are %v: expected %v", hosts, expected)
	}
}

func TestBadInputIsNamed(t *testing.T) {
	requireError(t, CreateCertificates(t.TempDir(), "node:7000"), "without a port")
	_, err := LoadClientConfig(t.TempDir(), RoleNone)
	requireError(t, err, "perkv certs create")
	_, err = LoadServerConfig(t.TempDir())
	requireError(t, err, "node.crt")

	directory := createDirectory(t)
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "client.key"), []byte("text"), 0o600))
	requireError(t, CreateCertificates(directory), "client.key")
	requireSuccess(t, os.Remove(filepath.Join(directory, "ca.key")))
	requireError(t, CreateCertificates(directory), "ca.key")
}

func TestChangedFilesApplyWithoutRestart(t *testing.T) {
	serverDirectory, clientDirectory, nextDirectory := createDirectory(t), t.TempDir(), createDirectory(t)
	copyFiles(t, serverDirectory, clientDirectory, "ca.crt", "admin.crt", "admin.key")
	url, config := startAdminServer(t, serverDirectory), loadClient(t, clientDirectory, RoleAdmin)
	connect := func() error {
		_, err := getStatusCode(url, config)
		return err
	}
	requireSuccess(t, connect())

	copyFiles(t, nextDirectory, serverDirectory, "node.crt") // It does not match node.key, so the old pair stays.
	requireSuccess(t, connect())
	logDirectory := t.TempDir()
	logFile, err := os.Create(filepath.Join(logDirectory, "log"))
	requireSuccess(t, err)
	defer logFile.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(logFile)
	copyFiles(t, nextDirectory, serverDirectory, "node.key") // ca.crt did not sign the new pair, so the old pair stays.
	requireSuccess(t, connect())
	requireSuccess(t, connect())
	if output := string(readFile(t, logDirectory, "log")); strings.Count(output, "verify node.crt against ca.crt") != 1 {
		t.Fatalf("the log is %q: expected the reload error once", output)
	}
	copyFiles(t, nextDirectory, serverDirectory, "ca.crt")
	requireError(t, connect(), "unknown authority")
	copyFiles(t, nextDirectory, clientDirectory, "ca.crt")
	if connect() == nil {
		t.Fatal("the server accepted a certificate of the replaced authority")
	}
	copyFiles(t, nextDirectory, clientDirectory, "admin.crt", "admin.key")
	requireSuccess(t, connect())
}
