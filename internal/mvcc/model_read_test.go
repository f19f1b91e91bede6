package mvcc

import (
	"fmt"
	"slices"

	"pgregory.net/rapid"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (m *modelMachine) drawReadOptions(t *rapid.T) ReadOptions {
	options := ReadOptions{ReadTS: m.drawReadTS(t), IsBackground: rapid.IntRange(0, 3).Draw(t, "isBackground") == 3}
	if lock := m.keys[drawKey(t)].lock; lock != nil {
		options.IgnoredStartTS = map[kv.Timestamp]struct{}{lock.request.StartTs: {}}
	}
	return options
}

func listModelKeys(startKey, endKey []byte) []string {
	return slices.DeleteFunc(slices.Clone(modelKeys),
		func(key string) bool { return key < string(startKey) || !kv.IsBeforeEnd([]byte(key), endKey) })
}

func describeValue(value []byte, found bool) string {
	if !found {
		return absentValue + string(value)
	}
	return string(value)
}

func (m *modelMachine) checkGet(t *rapid.T) {
	replica, options := m.leader.findReplica(drawKey(t)), m.drawReadOptions(t)
	candidates := listModelKeys(replica.state.Range.StartKey, replica.state.Range.EndKey)
	var keys [][]byte
	var expected, actual []string
	for _, key := range rapid.SliceOfN(rapid.SampledFrom(candidates), 1, 8).Draw(t, "keys") {
		value, _ := m.keys[key].getVersion(options.ReadTS)
		if keys = append(keys, []byte(key)); slices.Contains(expected, "locked") {
			continue
		}
		if cached, found, isHit := replica.GetCachedValue([]byte(key), options.ReadTS, nil); isHit {
			expectOutcome(t, describeValue(cached, found), value)
		}
		if m.keys[key].isBlocked(options) {
			value = "locked"
		}
		expected = append(expected, value)
	}
	var response pb.GetResponse
	lock, err := replica.GetValues(keys, options, &response)
	requireNoError(t, err)
	for index, value := range response.Values {
		actual = append(actual, describeValue(value, response.Found[index]))
	}
	if lock != nil {
		actual = append(actual, "locked")
	}
	expectOutcome(t, fmt.Sprint(actual), fmt.Sprint(expected))
}

func (m *modelMachine) checkLatestValue(t *rapid.T) {
	key := drawKey(t)
	latest, lock, err := m.leader.findReplica(key).GetLatestValue([]byte(key))
	requireNoError(t, err)
	if (lock != nil) != (m.keys[key].lock != nil) {
		t.Fatalf("lock of %q is %v: expected %v", key, lock, m.keys[key].lock)
	} else if lock != nil {
		return
	}
	value, commitTS := m.keys[key].getVersion(maxTimestamp)
	expectOutcome(t, describeValue(latest.Value, latest.Found), value)
	if latest.Found && latest.CommitTS != commitTS || latest.ReadTS < commitTS || latest.ReadTS > m.now {
		t.Fatalf("latest value of %q is %+v: expected commit_ts=%d, read_ts up to %d", key, latest, commitTS, m.now)
	}
}

func (m *modelMachine) checkScan(t *rapid.T) {
	replica, options := m.leader.findReplica(drawKey(t)), m.drawReadOptions(t)
	request := &pb.ScanRequest{
		StartKey: replica.state.Range.StartKey, EndKey: replica.state.Range.EndKey,
		Limit: rapid.Uint32Range(0, 3).Draw(t, "limit"), IsReverse: rapid.Bool().Draw(t, "isReverse"),
		IsKeyOnly: rapid.Bool().Draw(t, "isKeyOnly"),
	}
	for _, bound := range []*[]byte{&request.StartKey, &request.EndKey} {
		if key := []byte(drawKey(t)); kv.ContainsKey(replica.state.Range, key) && rapid.Bool().Draw(t, "isBounded") {
			*bound = key
		}
	}
	keys := listModelKeys(request.StartKey, request.EndKey)
	if request.IsReverse {
		slices.Reverse(keys)
	}
	var expected []string
	for _, key := range keys {
		if m.keys[key].isBlocked(options) {
			expected = append(expected, key+" is locked")
			break
		}
		switch value, _ := m.keys[key].getVersion(options.ReadTS); {
		case value == absentValue:
		case request.IsKeyOnly:
			expected = append(expected, key)
		default:
			expected = append(expected, key+"="+value)
		}
	}
	actual, _ := scanRows(t, replica.Range, request, options)
	expectOutcome(t, fmt.Sprint(actual), fmt.Sprint(expected))
}

// scanRows follows the pages of request up to the first lock.
func scanRows(t failer, r *Range, request *pb.ScanRequest, options ReadOptions) (rows []string, pageCount int) {
	for request = request.CloneVT(); ; {
		var response ScanPage
		locks, err := r.Scan(request, options, &response)
		requireNoError(t, err)
		if pageCount++; request.Limit != 0 && len(response.Keys) > int(request.Limit) {
			t.Fatalf("page has %d rows: the limit is %d", len(response.Keys), request.Limit)
		}
		for index, key := range response.Keys {
			if rows = append(rows, string(key)); !request.IsKeyOnly {
				rows[len(rows)-1] += "=" + string(response.Values[index])
			}
		}
		switch {
		case len(locks) > 0:
			return append(rows, string(locks[0].Key)+" is locked"), pageCount
		case !response.HasMore:
			return rows, pageCount
		case request.IsReverse:
			request.EndKey = response.ResumeKey
		default:
			request.StartKey = response.ResumeKey
		}
	}
}
