package perkvpb

// GetIsBackground makes the request travel on the bulk connection, where its pages delay no other response.
func (*ReadChangesRequest) GetIsBackground() bool { return true }
