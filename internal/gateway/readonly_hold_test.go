package gateway_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

const readOnlyRetention = 2 * time.Second

// runWithRoles calls test with a gateway under TLS, and a function that returns a caller with a role.
func runWithRoles(t *testing.T, test func(t *testing.T, h *harness, connectCaller func(security.Role) pb.GatewayClient)) {
	directory := filepath.Join(t.TempDir(), "certs")
	settings := &perkvpb.ClusterSettings{GcRetentionMs: uint64(readOnlyRetention.Milliseconds()), ReplicaCount: 1}
	runWithCluster(t, testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: settings}, func() gateway.Config {
		requireSuccess(t, security.CreateCertificates(directory, "gateway"))
		serverTLS, err := security.LoadServerConfig(directory)
		requireSuccess(t, err)
		return gateway.Config{TLS: serverTLS}
	}, func(t *testing.T, h *harness) {
		test(t, h, func(role security.Role) pb.GatewayClient {
			callerTLS, err := security.LoadClientConfig(directory, role)
			requireSuccess(t, err)
			httpTransport := &http.Transport{DialContext: h.listener.dialPipe, TLSClientConfig: callerTLS, ForceAttemptHTTP2: true}
			t.Cleanup(httpTransport.CloseIdleConnections)
			return pb.NewGatewayClient(&http.Client{Transport: httpTransport}, "https://gateway:1")
		})
	})
}

// repeatScans keeps a scan of caller at readTS open at any time, for three retentions. It returns the first error.
func (h *harness) repeatScans(caller pb.GatewayClient, readTS uint64) error {
	store := h.cluster.ListStores()[0]
	h.cluster.Network.SetLink("gateway", store.Name, simnet.Link{Latency: 100 * time.Millisecond})
	var scans errgroup.Group
	for endTime := time.Now().Add(3 * readOnlyRetention); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		scans.Go(func() error {
			_, err := caller.ScanPage(h.t.Context(), &pb.ScanRequest{Source: &pb.ScanRequest_ReadTs{ReadTs: readTS}})
			return err
		})
	}
	return scans.Wait()
}

func TestOverlappingScansOfAReadOnlyCallerDelayGCByAtMostADay(t *testing.T) {
	for _, testCase := range []struct {
		role   security.Role
		age    time.Duration
		isHeld bool
	}{{security.RoleReadOnly, 23 * time.Hour, true}, {security.RoleReadOnly, 25 * time.Hour, false}, {security.RoleClient, 25 * time.Hour, true}} {
		t.Run(testCase.role.String()+" "+testCase.age.String(), func(t *testing.T) {
			testtier.RequireIntegration(t)
			runWithRoles(t, func(t *testing.T, h *harness, connectCaller func(security.Role) pb.GatewayClient) {
				caller := connectCaller(testCase.role)
				first, err := caller.ScanPage(t.Context(), &pb.ScanRequest{})
				requireSuccess(t, err)
				request := &perkvpb.AdvanceOracleRequest{MinimumTs: kv.NewTimestamp(kv.GetTime(first.ReadTs).Add(testCase.age))}
				requireSuccess(t, h.cluster.Admin.Meta.Call(t.Context(), transport.MethodAdvanceOracle, request, &perkvpb.Empty{}))
				if err := h.repeatScans(caller, first.ReadTs); testCase.isHeld {
					requireSuccess(t, err)
				} else {
					requireReason(t, err, pb.Reason_REASON_SNAPSHOT_TOO_OLD)
				}
			})
		})
	}
}

func TestOperatorEndsTheScansOfReadOnlyCallersAndNoTransaction(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithRoles(t, func(t *testing.T, h *harness, connectCaller func(security.Role) pb.GatewayClient) {
		reader, writer := connectCaller(security.RoleReadOnly), connectCaller(security.RoleClient)
		first, err := reader.ScanPage(t.Context(), &pb.ScanRequest{})
		requireSuccess(t, err)
		time.Sleep(readOnlyRetention / 2)
		begun, err := writer.BeginTransaction(t.Context(), &pb.BeginTransactionRequest{})
		requireSuccess(t, err)
		requireSuccess(t, h.repeatScans(reader, first.ReadTs))
		_, err = reader.ScanPage(t.Context(), &pb.ScanRequest{Source: &pb.ScanRequest_ReadTs{ReadTs: first.ReadTs}})
		requireSuccess(t, err)
		operator := h.cluster.MustNewClient(t)
		for name, heldTS := range h.listHolds() {
			if heldTS == first.ReadTs {
				requireSuccess(t, operator.DeleteHold(t.Context(), name))
			}
		}
		requireReason(t, h.repeatScans(reader, first.ReadTs), pb.Reason_REASON_SNAPSHOT_TOO_OLD)
		request := newTransactionRead(begun)
		request.Keys = [][]byte{[]byte("a")}
		_, err = writer.GetValues(t.Context(), request)
		requireSuccess(t, err)
	})
}
