package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// connectionFlags is embedded in every command that connects to a cluster.
type connectionFlags struct {
	Endpoints      commaList     `default:"127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402" help:"Addresses of meta members."`
	ClusterID      clusterIDFlag `placeholder:"ID" help:"Connect only to this cluster, as 'perkv status' prints it."`
	CertsDirectory string        `type:"path" placeholder:"DIR" help:"Output of 'perkv certs create'. Enables TLS."`
	Timeout        time.Duration `default:"${default_timeout=10s}" help:"Limit on each operation."`
}

// loadTLS checks the flags and returns the caller's credentials, or nil for plaintext.
func (f *connectionFlags) loadTLS() (*tls.Config, error) {
	if err := f.checkFlags(); err != nil || f.CertsDirectory == "" {
		return nil, err
	}
	return security.LoadClientConfig(f.CertsDirectory, security.RoleNone)
}

func (f *connectionFlags) checkFlags() error {
	if f.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s: expected a positive duration", f.Timeout)
	}
	return validateAddresses("--endpoints", f.Endpoints...)
}

// limitTime returns a context that ends after --timeout.
func (f *connectionFlags) limitTime(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("no success within --timeout (%s)", f.Timeout))
}

// runSession connects within --timeout and calls run, which limits its own operations.
func (f *connectionFlags) runSession(ctx context.Context, run func(*admin.Session) error) error {
	return f.runRetryingSession(ctx, 0, run)
}

// openSession repeats the connection for up to retryTimeout while no endpoint responds. Each attempt has --timeout.
func (f *connectionFlags) openSession(ctx context.Context, tlsConfig *tls.Config, retryTimeout time.Duration) (*admin.Session, error) {
	retryContext, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	backoff := retry.Backoff{Initial: 50 * time.Millisecond, Maximum: time.Second}
	for isFirst := true; ; isFirst = false {
		attemptContext, cancelAttempt := f.limitTime(ctx)
		session, err := admin.OpenClusterSession(attemptContext, f.Endpoints, tlsConfig, uint64(f.ClusterID))
		cancelAttempt()
		isTransient := kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) || errors.Is(err, context.DeadlineExceeded)
		if !isTransient || backoff.Wait(retryContext) != nil {
			return session, err
		}
		if isFirst {
			fmt.Fprintf(errorOutput, "perkv: cannot connect, and retrying for up to %s: %v\n", retryTimeout, err)
		}
	}
}

// runRetryingSession is runSession for a long job, which outlasts an outage of meta of up to retryTimeout at its start.
func (f *connectionFlags) runRetryingSession(ctx context.Context, retryTimeout time.Duration, run func(*admin.Session) error) error {
	tlsConfig, err := f.loadTLS()
	if err != nil {
		return err
	}
	session, err := f.openSession(ctx, tlsConfig, retryTimeout)
	if err != nil {
		return fmt.Errorf("connect (check --endpoints and --certs-directory): %w", err)
	}
	defer session.Close()
	if successorID := session.Meta.GetCluster().Lineage.GetSuccessorClusterId(); successorID != 0 {
		fmt.Fprintf(errorOutput, "perkv: `perkv promote` has replaced this cluster with cluster %016x, whose commits it lacks\n", successorID)
	}
	if err = run(session); errors.Is(err, context.DeadlineExceeded) {
		return addTimeoutAdvice(err, f.Timeout)
	}
	return err
}

// addTimeoutAdvice names --timeout, and `perkv status` unless err already does.
func addTimeoutAdvice(err error, timeout time.Duration) error {
	if strings.Contains(err.Error(), "`perkv status`") {
		return fmt.Errorf("%w (--timeout is %s)", err, timeout)
	}
	return fmt.Errorf("%w: check `perkv status`, or raise --timeout (%s)", err, timeout)
}

// runOperation connects and calls run, which has --timeout to finish.
func (f *connectionFlags) runOperation(ctx context.Context, run func(context.Context, *admin.Session) error) error {
	return f.runSession(ctx, func(session *admin.Session) error {
		ctx, cancel := f.limitTime(ctx)
		defer cancel()
		return run(ctx, session)
	})
}

// hostPattern matches the characters of a DNS name or an IP address with a zone.
var hostPattern = regexp.MustCompile(`^[\w.:%-]*$`)

func validateAddresses(flagName string, addresses ...string) error {
	for _, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		_, portErr := strconv.ParseUint(port, 10, 16)
		if err != nil || portErr != nil || !hostPattern.MatchString(host) {
			return fmt.Errorf("%s has the address %q: expected host:port", flagName, address)
		}
	}
	return nil
}

// commaList is a flag such as "a, b". Spaces around an element and empty elements are ignored, but one element is required. The flag may be
// repeated.
type commaList []string

func (l *commaList) Decode(ctx *kong.DecodeContext) error {
	text, err := popName(ctx, "list")
	previousLength := len(*l)
	for element := range strings.SplitSeq(text, ",") {
		if element = strings.TrimSpace(element); element != "" {
			*l = append(*l, element)
		}
	}
	if err == nil && len(*l) == previousLength {
		return fmt.Errorf("the list %q is empty: expected at least one element", text)
	}
	return err
}

// clusterIDFlag is a cluster id as `perkv status` prints it, or 0 if the flag is absent or empty.
type clusterIDFlag uint64

func (f *clusterIDFlag) Decode(ctx *kong.DecodeContext) error {
	text, err := popName(ctx, "cluster id")
	if err != nil {
		return err
	}
	clusterID, err := kv.ParseClusterID(text)
	*f = clusterIDFlag(clusterID)
	return err
}

// formatID returns the value for client.Config.ClusterID.
func (f clusterIDFlag) formatID() string {
	if f == 0 {
		return ""
	}
	return admin.FormatClusterID(uint64(f))
}

// byteSize is a flag such as 256MiB.
type byteSize int64

func (s *byteSize) Decode(ctx *kong.DecodeContext) error {
	text, err := popText(ctx, "size")
	if err != nil {
		return err
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") { // ParseBytes drops a comma, which may be a decimal separator.
		return fmt.Errorf("got %q: expected a size without a comma, such as 256MiB or 1.5GiB", text)
	}
	*s = byteSize(size)
	return nil
}

// bytesArgument is a key or a value, byte for byte.
type bytesArgument struct {
	data  []byte
	isSet bool
}

func (a *bytesArgument) Decode(ctx *kong.DecodeContext) error {
	text, err := popArgument(ctx, "key or value")
	*a = bytesArgument{[]byte(text), true}
	return err
}

// escapeFlags is embedded in every command that takes a bytesArgument.
type escapeFlags struct {
	Escaped bool `help:"Decode escape sequences in keys and values, as listings print them."`
}

func (f escapeFlags) unescapeArguments(arguments ...*bytesArgument) (err error) {
	for _, argument := range arguments {
		if f.Escaped && err == nil {
			argument.data, err = admin.UnescapeBytes(string(argument.data))
		}
	}
	return err
}

// threadFlags is embedded in every command that runs a server.
type threadFlags struct {
	MaxProcs int `placeholder:"COUNT" help:"Threads that run Go code (GOMAXPROCS). Default: all cores."`
}

func (f *threadFlags) setMaxProcs() error {
	if f.MaxProcs < 0 || f.MaxProcs > 4096 {
		return fmt.Errorf("--max-procs is %d: expected 0 (all cores) to 4096", f.MaxProcs)
	}
	runtime.GOMAXPROCS(f.MaxProcs) // 0 changes nothing.
	return nil
}

// slowCallFlags is embedded in every command that reports slow calls.
type slowCallFlags struct {
	SlowCallThreshold positiveDuration `default:"100ms" help:"Duration from which a call or a stall is an event."`
}
