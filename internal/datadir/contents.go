package datadir

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

// MarkInitialized durably records that the current id has created its subdirectories. The node calls it before it
// takes part in Raft. It is idempotent.
func (d *Directory) MarkInitialized() error { return d.setInitialized(true) }

// MarkUninitialized undoes MarkInitialized, for a node that has deleted its subdirectories on purpose.
func (d *Directory) MarkUninitialized() error { return d.setInitialized(false) }

func (d *Directory) setInitialized(isInitialized bool) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	if identity.IsInitialized == isInitialized {
		return nil
	}
	identity.IsInitialized = isInitialized
	return d.storeIdentity(identity)
}

// CheckSubdirectories returns ErrCorrupt if the current id is initialized and one of its subdirectories, names, is
// missing or empty. The node would otherwise create a new one, and vote without what it has acknowledged.
func (d *Directory) CheckSubdirectories(names ...string) error {
	if !d.GetIdentity().IsInitialized {
		return nil
	}
	isPermanent := func(fileName string) bool { return !strings.HasSuffix(fileName, temporarySuffix) }
	for _, name := range names {
		path := d.GetNodePath(name)
		fileNames, err := d.fs.List(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if !slices.ContainsFunc(fileNames, isPermanent) {
			return fmt.Errorf("directory %q is missing or empty: %w", path, ErrCorrupt)
		}
	}
	return nil
}
