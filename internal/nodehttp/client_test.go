package nodehttp

import (
	"maps"
	"strings"
	"testing"
)

func TestSelectorsSumAMetricOrSelectOneSeries(t *testing.T) {
	const body = "# HELP bytes Bytes.\nbytes{kind=\"log\"} 1e+03\nbytes{kind=\"table\"} 20\nbytes_other 7\n"
	values, err := parseCounters(strings.NewReader(body), []string{"bytes", `bytes{kind="table"}`, "absent"})
	if expected := map[string]float64{"bytes": 1020, `bytes{kind="table"}`: 20}; err != nil || !maps.Equal(values, expected) {
		t.Errorf("values=%v err=%v: expected %v", values, err, expected)
	}
	if _, err := parseCounters(strings.NewReader("403 Forbidden\n"), []string{"bytes"}); err == nil {
		t.Error("a body without any selected series was accepted")
	}
}
