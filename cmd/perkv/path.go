package main

import (
	"fmt"
	"reflect"
	"regexp"

	"github.com/alecthomas/kong"
)

// nonLocalPath matches text that is a valid file name, but means something else in other programs.
var nonLocalPath = regexp.MustCompile(`://` + // A URL, even after a directory that a script has prepended.
	`|^[^/]*([^/\d]:|:\D|:$|:\d{4})` + // s3:bucket, user@host:/path and host:9000/bucket, but no time such as 12:30.
	`|^\\\\` + // A UNC path.
	`|^-$` + // A standard stream.
	`|^~([^/]|$)`) // A home directory that kong.ExpandPath does not expand.

// decodePath decodes every flag with type:"path" to an absolute path.
func decodePath(ctx *kong.DecodeContext, target reflect.Value) error {
	path, err := popName(ctx, "path")
	if err == nil {
		path, err = expandPath(path)
	}
	target.SetString(path)
	return err
}

func expandPath(path string) (string, error) {
	if nonLocalPath.MatchString(path) {
		return "", fmt.Errorf("got %q: expected a path in a mounted file system: URLs, remote hosts and standard streams "+
			"are not supported: use a local path and copy it, or prefix ./ if this is a local name", path)
	}
	return kong.ExpandPath(path), nil
}
