package subscription

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/selector"
)

// stream is the state of one connection.
type stream struct {
	conn platform.Conn
	// incarnation is the only one under which the stream runs (R15).
	incarnation register.Tag
	// Service.mutex guards acceptedID and hasInput. The remaining fields belong to the sender.
	acceptedID uint64
	hasInput   bool

	selectors selector.Set[struct{}]
	// listing is nil unless a pass is in progress. unlistedPrefixes await the next one.
	listing          *listing
	unlistedPrefixes selector.Set[struct{}]
	// requestID, requestTime and barrier are those of the last request.
	requestID, barrier uint64
	requestTime        time.Duration
	listedBarrier      uint64
	// listingBytes is what remains of wire.WatchRequest.ListingBytes.
	listingBytes int

	// hints await the frame after lastReplyID.
	hints                     []byte
	lastReplyID               uint64
	sentBytes, processedBytes uint64
	// lastChangeNumber keeps a change that matches several selectors from being hinted twice.
	lastChangeNumber uint64
	// The stream is busy until quietTime.
	quietTime time.Duration
	// isPending reports that the stream is in sender.pending, and isUrgent that its frame does not wait for a flush.
	isPending, isUrgent bool
	hasEnded            bool
}

// countUnprocessedBytes returns the size of the hints, sent or not, for which the client has returned no credit.
func (s *stream) countUnprocessedBytes() int { return int(s.sentBytes-s.processedBytes) + len(s.hints) }

// advanceListing starts the next pass, or raises listedBarrier, unless a pass is in progress.
func (s *stream) advanceListing(hasher register.Hasher) {
	switch {
	case s.listing != nil:
	case s.unlistedPrefixes.Len() > 0:
		s.listing, s.unlistedPrefixes = newListing(s.unlistedPrefixes, hasher, s.barrier), selector.Set[struct{}]{}
	default:
		s.listedBarrier = s.barrier
	}
}
