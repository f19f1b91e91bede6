package workload

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
)

// A balance key is w/<10-digit wallet id>/b, and a ledger key is w/<10-digit wallet id>/l/<16 hex digits>. A wallet's
// balance therefore sorts directly before its ledger.
const (
	walletPrefixSize = len("w/0123456789/")
	balanceKeySize   = walletPrefixSize + len("b")
	ledgerKeySize    = walletPrefixSize + len("l/0123456789abcdef")
	balanceSize      = 8
	ledgerValueSize  = 100
	ledgerHeaderSize = 20
)

func appendWalletPrefix(buffer []byte, walletID int64) []byte {
	buffer = append(buffer, "w/0000000000/"...)
	for index, remainder := len(buffer)-2, uint64(walletID); remainder > 0; index, remainder = index-1, remainder/10 {
		buffer[index] = '0' + byte(remainder%10)
	}
	return buffer
}

func appendBalanceKey(buffer []byte, walletID int64) []byte {
	return append(appendWalletPrefix(buffer, walletID), 'b')
}

func appendLedgerKey(buffer []byte, walletID int64, transferID uint64) []byte {
	var encodedID [8]byte
	binary.BigEndian.PutUint64(encodedID[:], transferID)
	return hex.AppendEncode(append(appendWalletPrefix(buffer, walletID), "l/"...), encodedID[:])
}

func newBalanceKey(walletID int64) []byte {
	return appendBalanceKey(make([]byte, 0, balanceKeySize), walletID)
}

// newBalanceKeys returns the balance keys of the wallets in [startID, endID), in order.
func newBalanceKeys(startID, endID int64) [][]byte {
	buffer := make([]byte, 0, int(endID-startID)*balanceKeySize)
	keys := make([][]byte, 0, endID-startID)
	for walletID := startID; walletID < endID; walletID++ {
		buffer = appendBalanceKey(buffer, walletID)
		keys = append(keys, buffer[len(buffer)-balanceKeySize:len(buffer):len(buffer)])
	}
	return keys
}

// newWalletSpan returns the bounds of all keys of the wallets in [startID, endID).
func newWalletSpan(startID, endID int64) (startKey, endKey []byte) {
	buffer := appendWalletPrefix(appendWalletPrefix(make([]byte, 0, 2*walletPrefixSize), startID), endID)
	return buffer[:walletPrefixSize:walletPrefixSize], buffer[walletPrefixSize:]
}

func encodeBalance(balance int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(balance)) }

func decodeBalance(value []byte) (balance int64, isValid bool) {
	if len(value) != balanceSize {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(value)), true
}

// ledgerEntry is one side of a transfer.
type ledgerEntry struct {
	walletID   int64
	transferID uint64
	amount     int64 // Negative for the payer.
	runID      uint32
	sequence   uint64
}

// appendValue appends the amount, the run id, the sequence number and pseudorandom padding.
func (e ledgerEntry) appendValue(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.amount))
	buffer = binary.BigEndian.AppendUint32(buffer, e.runID)
	buffer = binary.BigEndian.AppendUint64(buffer, e.sequence)
	padding := newRandomStream(e.transferID, uint64(e.walletID))
	for range (ledgerValueSize - ledgerHeaderSize) / 8 {
		buffer = binary.BigEndian.AppendUint64(buffer, padding.drawUint64())
	}
	return buffer
}

// decodeLedgerEntry accepts only a row that appendLedgerKey and appendValue produce.
func decodeLedgerEntry(key, value []byte) (entry ledgerEntry, isValid bool) {
	if len(key) != ledgerKeySize || len(value) != ledgerValueSize {
		return ledgerEntry{}, false
	}
	// The comparison below rejects a key that does not parse.
	walletID, _ := strconv.ParseUint(string(key[len("w/"):walletPrefixSize-1]), 10, 64)
	entry.walletID = int64(walletID)
	entry.transferID, _ = strconv.ParseUint(string(key[ledgerKeySize-16:]), 16, 64)
	entry.amount = int64(binary.BigEndian.Uint64(value))
	entry.runID = binary.BigEndian.Uint32(value[8:])
	entry.sequence = binary.BigEndian.Uint64(value[12:])
	var buffer [ledgerValueSize]byte
	return entry, string(key) == string(appendLedgerKey(buffer[:0], entry.walletID, entry.transferID)) &&
		string(value) == string(entry.appendValue(buffer[:0]))
}
