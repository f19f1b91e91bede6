package history

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

var testOptions = Options{MaxReadLatency: time.Hour}

func TestCorrectHistoriesPass(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(40) {
		result := Check(generateHistory(t, seed, 3000, noBug), testOptions)
		if err := result.GetError(); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
		if result.BatchCommitCount == 0 || result.UnresolvedCount == 0 || result.UncheckedKeyCount > 0 {
			t.Fatalf("seed=%d: expected batches, unresolved transactions and no unchecked key: %v", seed, result)
		}
	}
}

func hasViolation(result *Result, promise Promise) bool {
	return slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.Promise == promise })
}

func TestPlantedBugsAreDetected(t *testing.T) {
	testtier.RequireIntegration(t)
	for bug, promise := range map[plantedBug]Promise{
		bugLostCommit:         PromiseDurability,
		bugPartialCommit:      PromiseSnapshot,
		bugReadsNewest:        PromiseSnapshot,
		bugScanSkipsKey:       PromiseSnapshot,
		bugInsertOverwrites:   PromiseSnapshot,
		bugBatchAppliedTwice:  PromiseSnapshot,
		bugBatchFailsOnOld:    PromiseSnapshot,
		bugNoConflictCheck:    PromiseFirstCommitter,
		bugLockIgnored:        PromiseFirstCommitter,
		bugPrefetchedStart:    PromiseRealTime,
		bugAbortApplied:       PromiseSingleOutcome,
		bugWrongResolution:    PromiseSingleOutcome,
		bugServesDuringOutage: PromiseSingleOutcome,
		bugOracleRepeats:      PromiseTimestampOrder,
		bugSplitDropsVersions: PromiseSnapshot, // Clients cannot see ranges: promise 7 fails as a wrong read.
		bugReaderWaitsForTTL:  PromiseReadProgress,
	} {
		t.Run(string(bug), func(t *testing.T) {
			for seed := range uint64(3) {
				if result := Check(generateHistory(t, seed, 5000, bug), testOptions); !hasViolation(result, promise) {
					t.Fatalf("seed=%d: expected a violation of promise %d, got: %v", seed, promise, result.GetError())
				}
			}
		})
	}
}

// TestFormatVersion1 also pins the format: saved histories must stay checkable.
func TestFormatVersion1(t *testing.T) {
	const unresolvedTransaction = `{"kind":"transaction","id":"t","invoke":1,"return":2,"ts":"10","operations":[` +
		`{"kind":"set","key":"a","value":"1"},{"kind":"set","key":"b","value":"2"}]}` + "\n"
	// z adds to the value that x has set, unless the unresolved y lies between them.
	const groupAroundUnresolvedBatch = `{"kind":"batch","id":"x","invoke":1,"return":2,"operations":[` +
		`{"kind":"set","key":"a","value":"AAAAAAAA"}]}
{"kind":"batch","id":"y","invoke":1,"return":2,"operations":[{"kind":"set","key":"a","value":"BBBBBBBA"}]}
{"kind":"batch","id":"z","invoke":1,"return":2,"operations":[{"kind":"add","key":"a","delta":1}]}
{"kind":"outcome","id":"x","invoke":3,"return":4,"ts":"20","status":"committed","sequence":0}
{"kind":"outcome","id":"z","invoke":3,"return":4,"ts":"20","status":"committed","values":["BBBBBBBB"],"sequence":`
	const setBatches = `{"kind":"batch","id":"x","invoke":1,"return":2,"operations":[{"kind":"set","key":"a","value":"1"}]}
{"kind":"batch","id":"y","invoke":1,"return":2,"operations":[{"kind":"set","key":"a","value":"2"}]}
{"kind":"outcome","id":"x","invoke":3,"return":4,"status":"committed","ts":"20","sequence":1}
`
	const finalRead = `{"kind":"read","invoke":8,"return":9,"ts":"30","final":true,"scan":{"start":"","end":""},"rows":`
	const isValid Promise = -1
	for name, test := range map[string]struct {
		lines    string
		expected Promise
	}{
		"unresolved transaction is invisible": {unresolvedTransaction + finalRead + `[]}`, isValid},
		"unresolved transaction is visible": {
			unresolvedTransaction + finalRead + `[{"key":"a","value":"1"},{"key":"b","value":"2"}]}`, isValid},
		"unresolved transaction is partly visible": {
			unresolvedTransaction + finalRead + `[{"key":"a","value":"1"}]}`, PromiseDurability},
		"unresolved transaction disappears": {unresolvedTransaction +
			`{"kind":"read","invoke":5,"return":6,"ts":"20","keys":["a"],"rows":[{"key":"a","value":"1"}]}` + "\n" +
			finalRead + `[]}`, PromiseDurability},
		"batches follow their sequence": {setBatches +
			`{"kind":"outcome","id":"y","invoke":3,"return":4,"status":"committed","ts":"20","sequence":0}` + "\n" +
			finalRead + `[{"key":"a","value":"2"}]}`, PromiseDurability},
		"unresolved batch fills a sequence gap": {groupAroundUnresolvedBatch + "2}\n" +
			finalRead + `[{"key":"a","value":"BBBBBBBB"}]}`, isValid},
		"unresolved batch needs a sequence gap": {groupAroundUnresolvedBatch + "1}\n" +
			finalRead + `[{"key":"a","value":"BBBBBBBB"}]}`, PromiseSnapshot},
		"sequence gap excuses only the unresolved batch's keys": {
			strings.Replace(groupAroundUnresolvedBatch, `"a","value":"BBBBBBBA"`, `"b","value":"BBBBBBBA"`, 1) + "2}\n" +
				finalRead + `[{"key":"a","value":"BBBBBBBB"}]}`, PromiseSnapshot},
		"unresolved batch may commit": {setBatches + finalRead + `[{"key":"a","value":"2"}]}`, isValid},
		"decided batch cannot commit later": {setBatches +
			`{"kind":"outcome","id":"y","invoke":1,"return":1,"status":"unknown","final":true}` + "\n" +
			`{"kind":"timestamp","invoke":2,"return":2,"ts":"15"}` + "\n" +
			finalRead + `[{"key":"a","value":"2"}]}`, PromiseDurability},
		"token expires within the outcome retention": {setBatches +
			`{"kind":"outcome","id":"x","invoke":5,"return":6,"status":"unknown","final":true,"retained":true}` + "\n" +
			finalRead + `[{"key":"a","value":"1"}]}`, PromiseSingleOutcome},
		"late resolution forgets a commit": {setBatches +
			`{"kind":"outcome","id":"x","invoke":5,"return":6,"status":"aborted","retained":true}` + "\n" +
			finalRead + `[{"key":"a","value":"1"}]}`, PromiseSingleOutcome},
		"final read is missing":   {strings.TrimSpace(setBatches), WellFormedHistory},
		"value was never written": {finalRead + `[{"key":"%00","value":""}]}`, PromiseDurability},
		"scan misses an own write": {`{"kind":"read","invoke":1,"return":2,"ts":"5","scan":{"start":"","end":""},` +
			`"operations":[{"kind":"set","key":"a","value":"1"}]}`, PromiseSnapshot},
		"insert fails on an absent key": {
			`{"kind":"transaction","id":"t","invoke":1,"return":2,"ts":"10","operations":[` +
				`{"kind":"insert","key":"a","value":"1"}]}` + "\n" +
				`{"kind":"outcome","id":"t","invoke":3,"return":4,"status":"aborted","failure":{"index":0}}`, PromiseSnapshot},
		"oracle serves without a majority": {`{"kind":"oracle_outage","invoke":1,"return":9}` + "\n" +
			`{"kind":"timestamp","invoke":2,"return":3,"ts":"5"}`, PromiseSingleOutcome},
	} {
		t.Run(name, func(t *testing.T) {
			records, err := ReadRecords(strings.NewReader(`{"kind":"header","version":1}` + "\n" + test.lines + "\n{\"torn"))
			if err != nil {
				t.Fatal(err)
			}
			result := Check(records, testOptions)
			if test.expected == isValid && result.ViolationCount > 0 ||
				test.expected != isValid && !hasViolation(result, test.expected) {
				t.Fatalf("expected promise=%d, got: %v", test.expected, result.GetError())
			}
		})
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	for _, line := range []string{`{"kind":"header","version":2}`, `{"kind":"fault"}`, `not json`} {
		if _, err := ReadRecords(bytes.NewBufferString(line + "\n")); err == nil {
			t.Errorf("first line %s: expected an error", line)
		}
	}
}

func BenchmarkCheckMillionSteps(b *testing.B) {
	records := generateHistory(b, 1, 1_000_000, noBug)
	for b.Loop() {
		if err := Check(records, testOptions).GetError(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(records)), "records")
}
