package main

import (
	"errors"

	"github.com/perkv/perkv/client"
)

// spanArguments is embedded in every command that writes to a span of keys.
type spanArguments struct {
	Start     bytesArgument `arg:"" help:"First key, or the prefix with --prefix. The lowest key is '\\x00' with --escaped."`
	End       bytesArgument `arg:"" optional:"" help:"Exclusive bound."`
	Prefix    bool          `xor:"bound" env:"-" help:"Select the keys that start with <start>."`
	Unbounded bool          `xor:"bound" env:"-" help:"Select every key from <start> on."`
	escapeFlags
}

// getBounds rejects an empty start, end or prefix, which an unset shell variable would produce.
func (a *spanArguments) getBounds() (start, end []byte, err error) {
	switch err := a.unescapeArguments(&a.Start, &a.End); {
	case err != nil:
		return nil, nil, err
	case (a.Prefix || a.Unbounded) && a.End.isSet:
		return nil, nil, errors.New("<end> is set: expected none with --prefix or --unbounded")
	case a.Prefix && len(a.Start.data) == 0:
		return nil, nil, errors.New(`the prefix is empty: to select every key, use '\x00' --escaped --unbounded`)
	case len(a.Start.data) == 0:
		return nil, nil, errors.New(`<start> is empty: expected a key: to start at the lowest one, use '\x00' --escaped`)
	case a.Prefix:
		start, end = client.GetPrefixRange(a.Start.data)
		return start, end, nil
	case !a.Unbounded && len(a.End.data) == 0:
		return nil, nil, errors.New("<end> is empty: expected an exclusive bound, --prefix or --unbounded")
	}
	return a.Start.data, a.End.data, nil
}
