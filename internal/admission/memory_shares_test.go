package admission

import "testing"

func TestMemorySharesSumToLessThanTheLimit(t *testing.T) {
	for limit := int64(512 << 20); limit <= 1<<40; limit += limit / 7 {
		if shares := GetMemoryShares(limit); shares.getSum() > limit/16*15 || shares.Engine < limit/4 {
			t.Errorf("limit=%d: shares=%+v: expected a sum of at most 15/16, and a quarter for the engine", limit, shares)
		}
	}
	if shares := GetMemoryShares(16 << 30); shares.Engine != 8<<30 {
		t.Errorf("shares=%+v: expected half of 16 GiB for the engine", shares)
	}
}

func TestRejectedBytesLeaveTheBudgetUnchanged(t *testing.T) {
	budget := MemoryBudget{Limit: 10}
	if !budget.TryAcquire(6) || budget.TryAcquire(5) || budget.TryAcquireWithin(2, 7) || !budget.TryAcquire(4) {
		t.Fatalf("used_size=%d: expected only 6 and 4 bytes to fit", budget.GetUsedSize())
	}
	if budget.Release(10); budget.GetUsedSize() != 0 {
		t.Errorf("used_size=%d: expected 0", budget.GetUsedSize())
	}
}
