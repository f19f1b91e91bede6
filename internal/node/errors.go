package node

import "errors"

// ErrIDRetired makes a node join again under a new id although its disk is intact.
var ErrIDRetired = errors.New("the cluster no longer uses the node id of this data directory")
