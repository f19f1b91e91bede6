package audit

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	gatewaypb "github.com/perkv/perkv/proto/gateway"
)

// connectFrontEnds returns the interfaces of one cluster by name. Call closeAll after an error too.
func (a *Audit) connectFrontEnds(endpoints []string, gatewayAddress, tikvAddress string) (
	frontEnds map[string]frontEnd, closeAll func(), err error,
) {
	grpcConnection, err := newGRPCConnection(gatewayAddress)
	if err != nil {
		return nil, func() {}, err
	}
	var databases [2]*client.Client
	var tikv *txnkv.Client
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	jsonTransport := &http.Transport{MaxIdleConnsPerHost: a.config.WorkerCount} // HTTP/1.1.
	closeAll = func() {
		grpcConnection.Close()
		jsonTransport.CloseIdleConnections()
		transport.CloseIdleConnections()
		if tikv != nil {
			tikv.Close()
		}
		for _, database := range databases {
			if database != nil {
				database.Close()
			}
		}
	}
	for index := range databases {
		if databases[index], err = connectClient(endpoints, index == 1); err != nil {
			return nil, closeAll, err
		}
	}
	if err := retryCall(func(context.Context) (err error) {
		tikv, err = txnkv.NewClient([]string{tikvAddress})
		return err
	}); err != nil {
		return nil, closeAll, err
	}
	gateway := gatewaypb.NewGatewayClient(&http.Client{Transport: transport}, "http://"+gatewayAddress, connect.WithGRPC())
	jsonGateway := gatewaypb.NewGatewayClient(
		&http.Client{Transport: jsonTransport}, "http://"+gatewayAddress, connect.WithProtoJSON())
	merging := &mergingGateway{GatewayClient: gateway, recorder: &a.recorder}
	return map[string]frontEnd{
		"native":         nativeFrontEnd{a.keySpace, databases[0], databases[1]},
		"native2":        nativeFrontEnd{a.keySpace, databases[1], databases[0]},
		"gateway":        gatewayFrontEnd{a.keySpace, gateway, databases[0], a.heldTS.Load, false},
		"merged":         gatewayFrontEnd{a.keySpace, merging, databases[0], a.heldTS.Load, true},
		"json":           gatewayFrontEnd{a.keySpace, jsonGateway, databases[0], a.heldTS.Load, false},
		"grpc":           gatewayFrontEnd{a.keySpace, grpcGateway{connection: grpcConnection}, databases[0], a.heldTS.Load, false},
		"tikv":           tikvFrontEnd{a.keySpace, tikv, false},
		"tikv_one_phase": tikvFrontEnd{a.keySpace, tikv, true},
	}, closeAll, nil
}

// connectClient repeats NewClient, which makes only one attempt on each endpoint.
func connectClient(endpoints []string, sharesHomes bool) (database *client.Client, err error) {
	err = retryCall(func(ctx context.Context) (err error) {
		if sharesHomes {
			ctx = batch.WithSharedHomes(ctx)
		}
		database, err = client.NewClient(ctx, client.Config{Endpoints: endpoints})
		return err
	})
	return database, err
}
