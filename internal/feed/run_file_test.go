package feed

import (
	"bytes"
	"testing"
)

func TestTemporaryFileHoldsNoPlaintext(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	file, plaintext := runFile{sizeLimit: 1 << 20}, []byte("wallet/7=1000000")
	defer file.closeFile()
	for range 2 {
		if !file.appendRun([]sortEntry{{1, plaintext}}) {
			t.Fatal("the run was not written")
		}
	}
	stored := make([]byte, file.size)
	if _, err := file.file.ReadAt(stored, 0); err != nil || bytes.Contains(stored, plaintext) || bytes.Equal(stored[:len(stored)/2], stored[len(stored)/2:]) {
		t.Fatalf("the file has %q, error %v: expected two different ciphertexts", stored, err)
	}
	var merged []byte
	err := file.mergeRuns(func(entry sortEntry) error {
		merged = append(merged, entry.encoded...)
		return nil
	})
	if err != nil || !bytes.Equal(merged, bytes.Repeat(plaintext, 2)) {
		t.Fatalf("the merge has %q, error %v: expected %q twice", merged, err, plaintext)
	}
}
