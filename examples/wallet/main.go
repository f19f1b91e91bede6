// Command wallet is an HTTP wallet service on the perkv cluster that PERKV_ENDPOINTS names. See README.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"net/http"
	"os"
	"strings"

	"github.com/perkv/perkv/client"
)

func main() {
	listenAddress := flag.String("listen", "127.0.0.1:8080", "address of the HTTP API")
	flag.Parse()
	endpoints := strings.Split(cmp.Or(os.Getenv("PERKV_ENDPOINTS"), "127.0.0.1:7400"), ",")
	db, err := client.NewClient(context.Background(), client.Config{Endpoints: endpoints, Name: "wallet"})
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("serving on http://%s", *listenAddress)
	server := &http.Server{Addr: *listenAddress, Handler: newHandler(&Ledger{db}), ReadTimeout: requestTimeout}
	log.Fatal(server.ListenAndServe())
}
