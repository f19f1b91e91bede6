package history

import (
	"encoding/binary"
	"fmt"
)

// SequencedRow makes an OperationAdd with a Delta of 1 a sequenced insert. The counter is checked as any other key.
type SequencedRow struct {
	KeyPrefix Key   `json:"prefix"`
	Value     Value `json:"value"` // Unique in the history, and short enough to stay verbatim with the appended result.
	// BalanceIndex is the OperationAdd whose result is appended to Value. Only such additions change that key.
	BalanceIndex int `json:"balance_index"`
}

// Statement is the part of a KindRead that lists sequenced rows. The Keys of that read are the counter and the balance.
type Statement struct {
	KeyPrefix Key   `json:"prefix"`
	Limit     int   `json:"limit,omitempty"`
	Rows      []Row `json:"rows,omitempty"` // In descending order.
}

const int64Size = 8

// sequencedInsert is the operation at index of a batch.
type sequencedInsert struct {
	*write
	index int
}

// checkStatements verifies that the rows of each statement are numbered without a gap up to its counter, that each comes from a
// distinct insert that had committed, and that their running balance leads to the balance of the snapshot. checkReads has compared
// the counter with the committed inserts, so none is missing.
func (c *checker) checkStatements() {
	inserts := map[Row]sequencedInsert{}
	for _, w := range c.writes {
		for index, operation := range w.Operations {
			if row := operation.Row; row != nil {
				inserts[Row{row.KeyPrefix, row.Value}] = sequencedInsert{w, index}
			}
		}
	}
	numbers := map[sequencedInsert]int64{}
	for _, read := range c.records[KindRead] {
		if read.Statement == nil || read.Error != "" {
			continue
		}
		c.result.SequencedRowCount += len(read.Statement.Rows)
		if err := checkStatement(read, inserts, numbers); err != nil {
			c.reportViolation(PromiseSnapshot, "the statement of prefix=%q at ts=%d %v", read.Statement.KeyPrefix, read.Timestamp, err)
		}
	}
}

// checkStatement records the number of each insert that read shows in numbers.
func checkStatement(read *Record, inserts map[Row]sequencedInsert, numbers map[sequencedInsert]int64) error {
	statement := read.Statement
	number, balance := findInt64(read, read.Keys[0]), findInt64(read, read.Keys[1])
	for _, row := range statement.Rows {
		if expected := statement.KeyPrefix + Key(encodeInt64(number)); row.Key != expected || number == 0 {
			return fmt.Errorf("has key=%q, expected the row with number=%d", row.Key, number)
		}
		data := row.Value.Data
		valueSize := max(len(data)-int64Size, 0)
		insert, isKnown := inserts[Row{statement.KeyPrefix, Value{data[:valueSize], true}}]
		switch {
		case !isKnown:
			return fmt.Errorf("has the value %v at number=%d, which no batch inserts", row.Value, number)
		case insert.status == StatusAborted || insert.commitTS > read.Timestamp:
			return fmt.Errorf("has number=%d from %v", number, insert.write)
		case numbers[insert] != 0 && numbers[insert] != number:
			return fmt.Errorf("has number=%d from %v, which also has number=%d", number, insert.write, numbers[insert])
		case insert.outcome != nil && insert.outcome.Values != nil && insert.outcome.Values[insert.index].Data != encodeInt64(number):
			return fmt.Errorf("has number=%d from %v, which returned %v", number, insert.write, insert.outcome.Values[insert.index])
		case data[valueSize:] != encodeInt64(balance):
			return fmt.Errorf("has the value %v at number=%d, expected that it ends with balance=%d", row.Value, number, balance)
		}
		numbers[insert] = number
		number, balance = number-1, balance-insert.Operations[insert.Operations[insert.index].Row.BalanceIndex].Delta
	}
	if isComplete := statement.Limit == 0 || len(statement.Rows) < statement.Limit; isComplete && (number != 0 || balance != 0) {
		return fmt.Errorf("starts after number=%d with balance=%d, expected 0 and 0", number, balance)
	}
	return nil
}

func encodeInt64(value int64) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(value)))
}

// findInt64 returns the value that read has found for key, or 0.
func findInt64(read *Record, key Key) int64 {
	for _, row := range read.Rows {
		if row.Key == key && len(row.Value.Data) == int64Size {
			return int64(binary.BigEndian.Uint64([]byte(row.Value.Data)))
		}
	}
	return 0
}
