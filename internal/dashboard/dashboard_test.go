package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/admin"
)

func fetchPath(handler http.Handler, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestViewersShareOneStatusRequestPerInterval(t *testing.T) {
	for expectedCode, statusErr := range map[int]error{200: nil, 503: errors.New("no leader")} {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int32
			handler := NewHandler(func(context.Context) (*admin.Status, error) {
				callCount.Add(1)
				time.Sleep(time.Second - cacheTTL)
				return &admin.Status{}, statusErr
			})
			deadline := time.Now().Add(10 * time.Second)
			var viewers sync.WaitGroup
			for range 50 {
				viewers.Go(func() {
					for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
						if code := fetchPath(handler, "/api/status").Code; code != expectedCode {
							t.Errorf("status code is %d: expected %d", code, expectedCode)
						}
					}
				})
			}
			viewers.Wait()
			if count := callCount.Load(); count != 10 {
				t.Errorf("50 viewers caused %d status requests in 10 s: expected 10", count)
			}
		})
	}
}

func TestBlockedStatusRequestTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := fetchPath(NewHandler(func(ctx context.Context) (*admin.Status, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}), "/api/status")
		if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "deadline") {
			t.Errorf("response is %d %s: expected 503 with the cause", response.Code, response.Body)
		}
	})
}

func TestNamesAreEscaped(t *testing.T) {
	const name, expected = "<b>\x1b\xff\u202e", `<b>\x1b\xff\xe2\x80\xae`
	response := fetchPath(NewHandler(func(context.Context) (*admin.Status, error) {
		return &admin.Status{Holds: []admin.Hold{{Name: name}}, Stores: []admin.Node{{Zone: name}}}, nil
	}), "/api/status")
	var decoded report
	if err := json.Unmarshal(response.Body.Bytes(), &decoded); err != nil {
		t.Fatal(err)
	}
	if status := decoded.Status; status.Holds[0].Name != expected || status.Stores[0].Zone != expected {
		t.Errorf("status is %+v: expected the name and the zone %s", status, expected)
	}
}

func TestAssetsHaveTheirTypeAndThePolicy(t *testing.T) {
	for path, expectedType := range map[string]string{"/": "text/html", "/main.js": "javascript", "/style.css": "css"} {
		response := fetchPath(NewHandler(nil), path)
		if header := response.Header(); response.Code != http.StatusOK ||
			!strings.Contains(header.Get("Content-Type"), expectedType) ||
			!strings.Contains(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s answered %d with %v: expected %s and the policy", path, response.Code, header, expectedType)
		}
	}
}

func TestDeclaredFieldsExist(t *testing.T) {
	declarations, err := os.ReadFile("status.d.ts")
	if err != nil {
		t.Fatal(err)
	}
	goValues := map[string]any{
		"Report": report{}, "Status": admin.Status{}, "Settings": admin.Settings{}, "ClusterNode": admin.Node{},
		"Upgrade": admin.Upgrade{}, "Hold": admin.Hold{}, "Range": admin.Range{}, "HotKey": admin.HotKey{},
		"HistoryReport": historyReport{}, "History": admin.History{}, "ClusterEvent": admin.Event{}, "ClientLoad": admin.ClientLoad{},
		"Sample": admin.Sample{},
	}
	interfaces := regexp.MustCompile(`interface (\w+) \{([^}]+)\}`).FindAllStringSubmatch(string(declarations), -1)
	if len(interfaces) != len(goValues) {
		t.Fatalf("status.d.ts has %d interfaces: expected %d", len(interfaces), len(goValues))
	}
	for _, declaration := range interfaces {
		var jsonNames []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(goValues[declaration[1]])) {
			jsonNames = append(jsonNames, strings.Split(field.Tag.Get("json"), ",")[0])
		}
		for _, field := range regexp.MustCompile(`(\w+)\??:`).FindAllStringSubmatch(declaration[2], -1) {
			if !slices.Contains(jsonNames, field[1]) {
				t.Errorf("status.d.ts declares %s.%s: expected one of %v", declaration[1], field[1], jsonNames)
			}
		}
	}
}
