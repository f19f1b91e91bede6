package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/perkv/perkv/perkvtest"
)

// service is the HTTP API on a cluster of its own, in which ada has 100 and grace 0.
type service struct {
	*testing.T
	cluster *perkvtest.Cluster
	handler http.Handler
}

func startService(t *testing.T) *service {
	t.Parallel()
	cluster := perkvtest.StartCluster(t)
	s := &service{t, cluster, newHandler(&Ledger{cluster.GetClient()})}
	s.sendRequest(http.StatusOK, "PUT", "/wallets/ada", `{"deposit": 100}`)
	s.sendRequest(http.StatusOK, "PUT", "/wallets/grace", `{}`)
	return s
}

func (s *service) sendRequest(expectedStatus int, method, target, body string) string {
	s.Helper()
	response := httptest.NewRecorder()
	s.handler.ServeHTTP(response, httptest.NewRequest(method, target, strings.NewReader(body)))
	if response.Code != expectedStatus {
		s.Errorf("%s %s %s has status=%d body=%s: expected status=%d", method, target, body, response.Code, response.Body, expectedStatus)
	}
	return strings.TrimSpace(response.Body.String())
}

func (s *service) sendTransfer(expectedStatus int, transfer Transfer) {
	s.Helper()
	s.sendRequest(expectedStatus, "POST", "/transfers", string(encodeRecord(transfer)))
}

func (s *service) getStatement(target string) (statement Statement) {
	s.Helper()
	if err := json.Unmarshal([]byte(s.sendRequest(http.StatusOK, "GET", target, "")), &statement); err != nil {
		s.Fatal(err)
	}
	return statement
}

// requireReconciled requires that the entries at target are numbered without a gap, and lead to the balance. It returns that balance.
func (s *service) requireReconciled(target string) (balance int64) {
	s.Helper()
	statement := s.getStatement(target)
	for index, entry := range statement.Entries {
		if balance += entry.Amount; entry.Number != int64(index+1) || entry.Balance != balance {
			s.Errorf("%s has entry=%+v: expected number=%d balance=%d", target, entry, index+1, balance)
		}
	}
	if statement.Balance != balance || statement.EntryCount != int64(len(statement.Entries)) {
		s.Errorf("%s has statement=%+v: expected that it ends with its last entry", target, statement)
	}
	return balance
}

func (s *service) requireBalance(target string, expected int64) {
	s.Helper()
	if balance := s.requireReconciled(target); balance != expected {
		s.Errorf("%s has balance=%d: expected %d", target, balance, expected)
	}
}

func TestRepeatedRequestsHaveOneEffect(t *testing.T) {
	s := startService(t)
	for range 2 {
		s.sendRequest(http.StatusOK, "PUT", "/wallets/ada", `{"deposit": 100}`)
		s.sendTransfer(http.StatusOK, Transfer{"1", "ada", "grace", 100})
	}
	s.sendRequest(http.StatusConflict, "PUT", "/wallets/ada", `{"deposit": 5}`)
	s.sendTransfer(http.StatusConflict, Transfer{"1", "ada", "grace", 5})
	expected := []Entry{{1, Posting{Amount: 100}, 100}, {2, Posting{-100, "grace", "1"}, 0}}
	if entries := s.getStatement("/wallets/ada").Entries; !slices.Equal(entries, expected) {
		t.Errorf("entries=%+v: expected %+v", entries, expected)
	}
	s.requireBalance("/wallets/grace", 100)
}

func TestTruncatedRepetitionIsNoFinalFailure(t *testing.T) {
	s := startService(t)
	transfer := Transfer{"1", "ada", "grace", 10}
	s.sendTransfer(http.StatusOK, transfer)
	body := io.MultiReader(bytes.NewReader(encodeRecord(transfer)[:5]), iotest.ErrReader(os.ErrDeadlineExceeded))
	response := httptest.NewRecorder()
	s.handler.ServeHTTP(response, httptest.NewRequest("POST", "/transfers", body))
	if response.Code != http.StatusServiceUnavailable {
		t.Errorf("status=%d body=%s: expected status=503 for a paid transfer", response.Code, response.Body)
	}
	s.sendRequest(http.StatusBadRequest, "POST", "/transfers", strings.Repeat(" ", maxBodySize+1))
}

func TestIDWithAnInvalidCharacterIsRejected(t *testing.T) {
	s := startService(t)
	for id, expectedStatus := range map[string]int{"caf\xe9": http.StatusBadRequest, `caf\ud800`: http.StatusBadRequest, "café": http.StatusOK} {
		s.sendRequest(expectedStatus, "POST", "/transfers", `{"id": "`+id+`", "payer": "ada", "payee": "grace", "amount": 1}`)
	}
	s.requireBalance("/wallets/grace", 1)
}

func TestDeclinedTransferStaysDeclined(t *testing.T) {
	s := startService(t)
	declined := Transfer{"1", "grace", "ada", 10}
	s.sendTransfer(http.StatusConflict, declined)
	s.sendTransfer(http.StatusOK, Transfer{"1", "ada", "grace", 10})
	s.sendTransfer(http.StatusConflict, declined)
	s.sendTransfer(http.StatusNotFound, Transfer{"2", "ada", "grcae", 10})
	s.sendTransfer(http.StatusBadRequest, Transfer{"3", "ada", "grace", -10})
	s.sendRequest(http.StatusNotFound, "GET", "/wallets/grcae", "")
	s.requireBalance("/wallets/ada", 90)
	s.requireBalance("/wallets/grace", 10)
}

func TestUnknownOutcomeIsSettled(t *testing.T) {
	s := startService(t)
	s.cluster.InjectUnknownOutcome(perkvtest.Committed)
	s.sendTransfer(http.StatusOK, Transfer{"paid", "ada", "grace", 1})
	s.cluster.InjectUnknownOutcome(perkvtest.NotCommitted)
	s.sendTransfer(http.StatusConflict, Transfer{"cancelled", "ada", "grace", 2})

	// The outcome of the cancellation is unknown too, so only a repeated request settles these.
	for cancellation, finalStatus := range map[perkvtest.Outcome]int{perkvtest.Committed: http.StatusConflict, perkvtest.NotCommitted: http.StatusOK} {
		transfer := Transfer{fmt.Sprint("pending/", cancellation), "ada", "grace", 4}
		s.cluster.InjectUnknownOutcome(perkvtest.NotCommitted)
		s.cluster.InjectUnknownOutcome(cancellation)
		s.sendTransfer(http.StatusServiceUnavailable, transfer)
		s.sendTransfer(finalStatus, transfer)
	}
	s.requireBalance("/wallets/ada", 95)
	s.requireBalance("/wallets/grace", 5)
}

func TestStatementsReconcileDuringConcurrentTransfers(t *testing.T) {
	s := startService(t)
	var callers sync.WaitGroup
	for caller := range 20 {
		callers.Go(func() {
			for index := range 5 {
				s.sendTransfer(http.StatusOK, Transfer{fmt.Sprint(caller, "/", index), "ada", "grace", 1})
				s.requireReconciled("/wallets/grace")
			}
		})
	}
	callers.Wait()
	s.requireBalance("/wallets/grace", 100)
}

func TestStatementAtACutOffSurvivesTheDeletionOfItsEntries(t *testing.T) {
	s := startService(t)
	s.sendRequest(http.StatusOK, "PUT", "/cut-offs/"+time.Now().UTC().Add(time.Hour).Format(time.RFC3339), "")
	s.sendTransfer(http.StatusOK, Transfer{"1", "ada", "grace", 30})
	// The first timestamp of a millisecond precedes that millisecond's commits, so the cut-off gets a millisecond of its own.
	snapshot, err := s.cluster.GetClient().OpenSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	snapshot.Close()
	cutOff := snapshot.GetTimestamp().GetTime().Add(time.Millisecond)
	s.sendRequest(http.StatusOK, "PUT", "/cut-offs/"+cutOff.UTC().Format(time.RFC3339Nano), "")
	time.Sleep(time.Until(cutOff.Add(time.Millisecond)))
	s.sendTransfer(http.StatusOK, Transfer{"2", "ada", "grace", 5})

	s.sendRequest(http.StatusOK, "DELETE", "/wallets/ada/entries?before=3", "")
	s.requireBalance("/wallets/ada?at="+cutOff.UTC().Format(time.RFC3339Nano), 70)
	s.sendTransfer(http.StatusOK, Transfer{"1", "ada", "grace", 30}) // Its record has outlived its entry.
	if entries := s.getStatement("/wallets/ada").Entries; len(entries) != 1 || entries[0].Number != 3 || entries[0].Balance != 65 {
		t.Errorf("entries=%+v: expected only number 3, with the balance 65", entries)
	}
	if ids := s.sendRequest(http.StatusOK, "GET", "/wallets/ada/transfers", ""); ids != `["1","2"]` {
		t.Errorf("ids=%s: expected those of both transfers", ids)
	}
}
