package mvcc

import (
	"fmt"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestShortScanPassesTheLocksOfOneLaterTransactionInOnePage(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("z", "visible"))
	var mutations []*pb.Mutation
	for index := range 1000 {
		mutations = append(mutations, newPut(fmt.Sprint("key", index), "locked"))
	}
	f.prewrite(newPrewrite(30, mutations...))
	response := new(ScanPage)
	locks, err := f.Scan(&pb.ScanRequest{ReadTs: 20, Limit: 2}, ReadOptions{ReadTS: 20}, response)
	if err != nil || len(locks) != 0 || len(response.Keys) != 1 || response.HasMore {
		t.Fatalf("response=%v locks=%d err=%v: expected one complete page with one row", response, len(locks), err)
	}
}
