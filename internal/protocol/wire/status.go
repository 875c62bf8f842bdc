package wire

import "fmt"

// Status is the outcome of a request. Every value but StatusOK is an error for use with errors.Is.
type Status uint8

// Outcomes of requests.
const (
	StatusOK Status = iota
	StatusRefused
	StatusUninitialized
	StatusWrongTarget
	StatusNotServing
	StatusForbidden
	StatusPlacementMismatch
	StatusDraining
	StatusOverloaded
	StatusNoSpace
	// StatusNoRoute is the answer of a relay that has no connection to the target.
	StatusNoRoute
	// StatusRebuilt is the answer of a serving node to a request for a predecessor of its cluster (R19). A node
	// that such an answer has sealed gives it to the probes of its peers.
	StatusRebuilt
)

var statusNames = [...]string{
	"ok", "refused", "node is uninitialized", "wrong cluster or member", "node is not serving", "permission denied",
	"placement mismatch", "group is draining", "node is overloaded", "node has no space",
	"relay cannot reach the node", "cluster has been rebuilt",
}

// Error implements error.
func (s Status) Error() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// RefusalError is a Status with the message that a reply carries.
type RefusalError struct {
	Status  Status
	Message string
}

// Refuse returns a RefusalError with this status and message.
func (s Status) Refuse(message string) error { return &RefusalError{Status: s, Message: message} }

// Error implements error.
func (e *RefusalError) Error() string { return e.Status.Error() + ": " + e.Message }

// Unwrap returns the Status.
func (e *RefusalError) Unwrap() error { return e.Status }
