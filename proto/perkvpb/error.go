// Package perkvpb holds the messages that nodes and clients exchange and that stores persist.
// Run scripts/generate.sh after changing a .proto file.
package perkvpb

// Error returns the message, which names the cause and its operands.
func (e *Error) Error() string { return e.GetMessage() }
