package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/objectstore"
)

// deletionConcurrency is the number of objects that are deleted at once.
const deletionConcurrency = 8

// retryStorage is retryStep for a call of the store.
func (o *Options) retryStorage(ctx context.Context, call func(context.Context) error) error {
	err := o.retryStep(ctx, func(ctx context.Context) error {
		err := call(ctx)
		if isTransient(err) && ctx.Err() == nil {
			o.reportRetry(err)
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (o *Options) putObject(ctx context.Context, name string, content []byte) error {
	err := o.retryStorage(ctx, func(ctx context.Context) error { return o.Store.PutObject(ctx, name, content) })
	if err == nil {
		o.progress.recordProgress()
	}
	return err
}

// getObject reports an object that is absent, exceeds maxSize or fails its authentication as ErrDamaged. It reuses buffer.
func (o *Options) getObject(ctx context.Context, name string, maxSize int64, buffer []byte) (content []byte, err error) {
	err = o.retryStorage(ctx, func(ctx context.Context) (err error) {
		content, err = o.Store.GetObject(ctx, name, maxSize, buffer)
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err == nil {
		o.progress.recordProgress()
	}
	return content, err
}

func (o *Options) readJSON(ctx context.Context, name string, maxSize int64, value any) error {
	content, err := o.getObject(ctx, name, maxSize, nil)
	if err != nil {
		return err
	}
	if objectstore.IsEncrypted(content) {
		return fmt.Errorf("%s is encrypted: pass its key with --encryption-key-file", o.Store.GetLocation())
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%w: parse %s: %w", ErrDamaged, objectstore.FormatLocation(o.Store, name), err)
	}
	return nil
}

func encodeJSON(value any) []byte {
	content, _ := json.Marshal(value) // The records of a backup have only representable fields.
	return append(content, '\n')
}

func (o *Options) hasObject(ctx context.Context, name string) (isPresent bool, err error) {
	err = o.retryStorage(ctx, func(ctx context.Context) (err error) {
		isPresent, err = o.Store.HasObject(ctx, name)
		return err
	})
	return isPresent, err
}

// requireObject returns ErrDamaged if a read finds name absent.
func (o *Options) requireObject(ctx context.Context, name string) error {
	isPresent, err := o.hasObject(ctx, name)
	if err == nil && !isPresent {
		return fmt.Errorf("%w: %s is absent", ErrDamaged, objectstore.FormatLocation(o.Store, name))
	}
	return err
}

// findRootObject returns the name of an object that marks the store as a backup, or "" if reads find none.
func (o *Options) findRootObject(ctx context.Context) (string, error) {
	for _, name := range []string{descriptorName, endRecordName, manifestName} {
		if isPresent, err := o.hasObject(ctx, name); err != nil {
			return "", err
		} else if isPresent {
			return name, nil
		}
	}
	return "", nil
}

func (o *Options) listDirectory(ctx context.Context, directory, startAfter string) (names []string, err error) {
	err = o.retryStorage(ctx, func(ctx context.Context) (err error) {
		names, err = o.Store.ListDirectory(ctx, directory, startAfter)
		return err
	})
	return names, err
}

// deleteObjects tries every name unless the store is unavailable, and returns the first failure.
func (o *Options) deleteObjects(ctx context.Context, directory string, names ...string) error {
	errs := make([]error, len(names))
	err := runInParallel(ctx, deletionConcurrency, len(names), func(ctx context.Context, index int) error {
		errs[index] = o.retryStorage(ctx, func(ctx context.Context) error { return o.Store.DeleteObject(ctx, directory+names[index]) })
		if isTransient(errs[index]) {
			return errs[index]
		}
		return nil
	})
	return cmp.Or(err, cmp.Or(errs...))
}
