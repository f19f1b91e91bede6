package version

// FeedCursorHolds covers HoldRecord.is_feed_cursor.
var FeedCursorHolds = Feature{Version3}

// HoldFloor covers HoldChange.floor_ts, which ends the hold of open snapshots after an operator's release or at its maximum age.
var HoldFloor = Feature{Version3}
