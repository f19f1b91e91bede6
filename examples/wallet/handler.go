package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/perkv/perkv/client"
)

const (
	requestTimeout = 10 * time.Second
	maxBodySize    = 4 << 10
)

// newHandler returns the HTTP API of ledger. Every request is safe to repeat.
func newHandler(ledger *Ledger) http.Handler {
	mux := http.NewServeMux()
	addRoute(mux, "PUT /wallets/{wallet}", func(ctx context.Context, request *http.Request) (any, error) {
		var body struct {
			Deposit int64 `json:"deposit"`
		}
		if err := decodeBody(request, &body); err != nil {
			return nil, err
		}
		return body, ledger.CreateWallet(ctx, request.PathValue("wallet"), body.Deposit)
	})
	addRoute(mux, "POST /transfers", func(ctx context.Context, request *http.Request) (any, error) {
		var transfer Transfer
		if err := decodeBody(request, &transfer); err != nil {
			return nil, err
		}
		return transfer, ledger.Pay(ctx, transfer)
	})
	addRoute(mux, "GET /wallets/{wallet}", func(ctx context.Context, request *http.Request) (any, error) {
		cutOff, timeErr := parseTime(request.FormValue("at"))
		firstNumber, numberErr := parseNumber(request.FormValue("from"))
		if err := errors.Join(timeErr, numberErr); err != nil {
			return nil, err
		}
		return ledger.GetStatement(ctx, request.PathValue("wallet"), cutOff, firstNumber)
	})
	addRoute(mux, "GET /wallets/{wallet}/transfers", func(ctx context.Context, request *http.Request) (any, error) {
		return ledger.ListTransferIDs(ctx, request.PathValue("wallet"), request.FormValue("from"))
	})
	addRoute(mux, "DELETE /wallets/{wallet}/entries", func(ctx context.Context, request *http.Request) (any, error) {
		endNumber, err := parseNumber(request.FormValue("before"))
		if err != nil {
			return nil, err
		}
		return struct{}{}, ledger.DeleteEntries(ctx, request.PathValue("wallet"), endNumber)
	})
	addRoute(mux, "PUT /cut-offs/{time}", func(ctx context.Context, request *http.Request) (any, error) {
		cutOff, err := parseTime(request.PathValue("time"))
		if err != nil {
			return nil, err
		}
		return struct{}{}, ledger.HoldCutOff(ctx, cutOff)
	})
	return mux
}

// addRoute responds to pattern with the result of serve, or with its error, in JSON.
func addRoute(mux *http.ServeMux, pattern string, serve func(context.Context, *http.Request) (any, error)) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		request.Body = http.MaxBytesReader(writer, request.Body, maxBodySize)
		result, err := serve(ctx, request)
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			writer.WriteHeader(getStatusCode(err))
			result = map[string]string{"error": err.Error()}
		}
		_ = json.NewEncoder(writer).Encode(result) // A caller that has disconnected repeats its request.
	})
}

// getStatusCode returns a 4xx code only for a final failure.
func getStatusCode(err error) int {
	switch {
	case errors.Is(err, errInvalidRequest), errors.Is(err, client.ErrTooLarge), errors.Is(err, client.ErrFutureTimestamp):
		return http.StatusBadRequest
	case errors.Is(err, errUnknownWallet):
		return http.StatusNotFound
	case errors.Is(err, errWalletExists), errors.Is(err, errInsufficientFunds), errors.Is(err, errIDInUse), errors.Is(err, errCancelled):
		return http.StatusConflict
	case errors.Is(err, client.ErrSnapshotTooOld):
		return http.StatusGone
	}
	return http.StatusServiceUnavailable
}

func decodeBody(request *http.Request, body any) error {
	content, err := io.ReadAll(request.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return fmt.Errorf("%w: the body exceeds %d bytes", errInvalidRequest, maxBodySize)
	} else if err != nil {
		return fmt.Errorf("read the body: %w", err) // This is not final, because an earlier attempt may have paid.
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return fmt.Errorf("%w: decode the JSON body: %w", errInvalidRequest, err)
	}
	return nil
}

// parseTime returns the zero time for an empty text.
func parseTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "" {
		return parsed, fmt.Errorf("%w: time %q: expected a time such as 2030-01-31T00:00:00Z", errInvalidRequest, text)
	}
	return parsed, nil
}

// parseNumber returns 0 for an empty text.
func parseNumber(text string) (int64, error) {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil && text != "" {
		return 0, fmt.Errorf("%w: entry number %q: expected an integer", errInvalidRequest, text)
	}
	return number, nil
}
