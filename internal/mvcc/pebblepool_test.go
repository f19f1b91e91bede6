package mvcc

import _ "github.com/perkv/perkv/internal/testutil/pebblepool" // These tests write tables inside bubbles.
