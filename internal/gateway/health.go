package gateway

import (
	"fmt"
	"net/http"
)

const healthPath = "/health"

// serveHealth responds with 200 if the gateway can open a snapshot, and otherwise with 503 and the cause.
func (s *service) serveHealth(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := s.limitTime(request.Context())
	defer cancel()
	database, err := s.getClient(ctx)
	if err == nil {
		snapshot, openErr := database.OpenSnapshot(ctx)
		if openErr == nil {
			snapshot.Close()
			fmt.Fprintln(writer, "ok")
			return
		}
		err = openErr
	}
	http.Error(writer, "the gateway cannot reach the cluster: "+err.Error(), http.StatusServiceUnavailable)
}
