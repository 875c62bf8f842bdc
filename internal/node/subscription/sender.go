package subscription

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/selector"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// Reasons for which a stream ends. The client starts another one, with a new listing.
var (
	errShutdown    = wire.StatusNotServing.Refuse("it is shutting down")
	errRecovered   = wire.StatusNotServing.Refuse("it has another incarnation")
	errOverflow    = wire.StatusOverloaded.Refuse("its changes have exceeded their buffer")
	errUnprocessed = wire.StatusOverloaded.Refuse("too many of its hints are unprocessed")
	errTooMany     = wire.StatusNoSpace.Refuse(fmt.Sprintf("its watched names exceed %d bytes", maxSelectorBytes))
)

// sender is the task of a Service.
type sender struct {
	service *Service
	table   *table.Table
	hasher  register.Hasher
	changes changeBuffer
	now     time.Duration

	streams []*stream
	// subscribers holds the streams of each selector, and selectorBytes the size of all subscriptions.
	subscribers   selector.Set[[]*stream]
	selectorBytes int
	// pending holds the streams that need a frame, and listed those with a listing, in the order of their turns.
	pending, listed []*stream
	changeCount     uint64
	// Changes wait until flushTime, those of busy streams also until busyFlushTime, and listings until listingTime.
	flushTime, busyFlushTime, listingTime, idleCheckTime time.Duration

	// placementDigest is that of directory. Together with view, it is what the streams have been told.
	directory       *directory.Directory
	placementDigest uint64
	view            quorum.View

	// The remaining fields are reusable memory.
	changedHints, header []byte
	matches              [][]*stream
}

func newSender(service *Service) *sender {
	return &sender{
		service: service, table: service.replica.Store.Table(),
		hasher:  service.replica.Directory().Manifest.Hasher,
		changes: changeBuffer{runtime: service.runtime, signal: service.signal},
	}
}

func (s *sender) run() {
	for {
		s.now = s.service.runtime.Now()
		inputs, isClosed := s.service.takeInputs()
		for _, taken := range inputs {
			s.applyInput(taken)
		}
		if isClosed {
			s.endStreams(errShutdown)
			return
		}
		s.listSlice()
		s.sendFrames()
		s.endIdleStreams()
		s.service.signal.Wait(s.prepareWait())
	}
}

// prepareWait returns the time until the next work that no notification announces.
func (s *sender) prepareWait() time.Duration {
	if len(s.streams) == 0 {
		return platform.NoTimeout
	}
	s.service.CheckSnapshot()
	wakeTime := s.idleCheckTime
	if hasHints := s.changes.requestWakeup(s.flushTime); s.now < s.flushTime {
		wakeTime = min(wakeTime, s.flushTime+maxFlushDelay)
	} else if hasHints {
		return 0
	}
	if slices.ContainsFunc(s.listed, canList) {
		wakeTime = min(wakeTime, s.listingTime)
	}
	return max(wakeTime-s.service.runtime.Now(), 0)
}

func (s *sender) applyInput(taken input) {
	target, request := taken.stream, taken.request
	switch {
	case target.hasEnded:
		return
	case taken.isClosed:
		s.removeStream(target)
		return
	case taken.id == 1:
		s.addStream(target)
	}
	target.requestID, target.requestTime, target.barrier = taken.id, s.now, request.Barrier
	target.processedBytes = min(request.ProcessedBytes, target.sentBytes)
	target.listingBytes = int(min(request.ListingBytes, maxListedBytes))
	for commands := request.Commands; len(commands) > 0 && !target.hasEnded; {
		var command wire.WatchCommand
		command, commands = wire.CutWatchCommand(commands)
		s.applyCommand(target, command)
	}
	if target.hasEnded {
		return
	}
	if target.listing == nil && target.unlistedPrefixes.Len() > 0 {
		s.listed = append(s.listed, target)
	}
	target.advanceListing(s.hasher)
	s.requestFrame(target, true)
}

// applyCommand subscribes before it lists. In the other order, a record that changed between the two would be neither
// in the listing nor among the later changes.
func (s *sender) applyCommand(target *stream, command wire.WatchCommand) {
	switch command.Action {
	case wire.WatchUnsubscribe:
		target.unlistedPrefixes.Delete(command.Selector)
		if _, existed := target.selectors.Delete(command.Selector); existed {
			s.removeSubscriber(command.Selector, target)
		}
		return
	case wire.WatchSubscribe:
		s.addSubscriber(command.Selector, target)
	default:
	}
	switch {
	case s.selectorBytes > maxSelectorBytes:
		s.endStream(target, errTooMany)
	case command.IsPrefix:
		target.unlistedPrefixes.Put(command.Selector, struct{}{})
	default:
		target.hints = appendHintOfName(target.hints, s.table, s.hasher, command.Name)
	}
}

func (s *sender) addSubscriber(key selector.Selector, added *stream) {
	if _, exists := added.selectors.Get(key); !exists {
		added.selectors.Put(key, struct{}{})
		others, _ := s.subscribers.Get(key)
		s.subscribers.Put(key, append(others, added))
		s.selectorBytes += key.CountBytes()
	}
}

func (s *sender) removeSubscriber(key selector.Selector, removed *stream) {
	s.selectorBytes -= key.CountBytes()
	if streams, _ := s.subscribers.Get(key); len(streams) > 1 {
		s.subscribers.Put(key, deleteStream(streams, removed))
	} else {
		s.subscribers.Delete(key)
	}
}

func deleteStream(streams []*stream, removed *stream) []*stream {
	return slices.DeleteFunc(streams, func(other *stream) bool { return other == removed })
}

func (s *sender) addStream(added *stream) {
	s.streams = append(s.streams, added)
	if len(s.streams) == 1 {
		s.table.SetChangeHandler(s.changes.addRecords)
	}
}

func (s *sender) removeStream(removed *stream) {
	for key := range removed.selectors.All() {
		s.removeSubscriber(key, removed)
	}
	removed.selectors, removed.unlistedPrefixes = selector.Set[struct{}]{}, selector.Set[struct{}]{}
	removed.hasEnded, removed.listing, removed.hints = true, nil, nil
	s.streams, s.listed = deleteStream(s.streams, removed), deleteStream(s.listed, removed)
	if len(s.streams) == 0 {
		s.table.SetChangeHandler(nil)
		s.changes.takeHints(nil)
		s.service.announced.Store(nil)
	}
}

// endStream tells the client that the stream has ended because of cause, a wire.RefusalError.
func (s *sender) endStream(ended *stream, cause error) {
	s.removeStream(ended)
	refusal, _ := errors.AsType[*wire.RefusalError](cause)
	header := wire.ReplyHeader{Kind: wire.KindWatch, Status: refusal.Status}
	if ended.conn.Send(header.Append(nil), []byte(refusal.Message)) {
		ended.conn.Flush()
	} else {
		ended.conn.Close()
	}
}

func (s *sender) endStreams(cause error) {
	for len(s.streams) > 0 {
		s.endStream(s.streams[len(s.streams)-1], cause)
	}
}

func (s *sender) endIdleStreams() {
	if s.now < s.idleCheckTime {
		return
	}
	s.idleCheckTime = s.now + idleCheckInterval
	for _, idle := range slices.Clone(s.streams) {
		if s.now-idle.requestTime >= idleTimeout {
			s.removeStream(idle)
			idle.conn.Close()
		}
	}
}

func canList(listed *stream) bool { return listed.listingBytes > 0 }

// listSlice continues the listing of the stream whose turn it is.
func (s *sender) listSlice() {
	index := slices.IndexFunc(s.listed, canList)
	if index < 0 || s.now < s.listingTime {
		return
	}
	target := s.listed[index]
	previousBytes := len(target.hints)
	target.hints = target.listing.appendSlice(target.hints, s.table, target.listingBytes)
	target.listingBytes -= len(target.hints) - previousBytes
	hasEnded := target.listing.hasEnded()
	if hasEnded {
		target.listedBarrier, target.listing = target.listing.barrier, nil
		target.advanceListing(s.hasher)
	}
	s.listed = slices.Delete(s.listed, index, index+1)
	if target.listing != nil {
		s.listed = append(s.listed, target)
	}
	if hasEnded || len(target.hints) > previousBytes {
		s.requestFrame(target, true)
	}
	s.listingTime = s.service.runtime.Now() + listingPause
}

func awaitsFlush(pending *stream) bool { return !pending.isUrgent }

func (s *sender) requestFrame(target *stream, isUrgent bool) {
	if !target.isPending {
		target.isPending, s.pending = true, append(s.pending, target)
	}
	target.isUrgent = target.isUrgent || isUrgent
}

// sendFrames reads the node's state in this order:
//  1. The placements (R9). If it read them after the changes, a frame could name the node as the new owner of a shard,
//     and lack the hints for the records that the move has just copied.
//  2. The buffered changes.
//  3. The incarnations of the group (R15), which must be no older than the records that the frame reports.
func (s *sender) sendFrames() {
	if len(s.streams) == 0 {
		s.pending = nil
		return
	}
	placements := s.service.replica.Directory()
	hasChanges := s.distributeChanges()
	current := s.service.replica.Snapshot()
	if err := s.service.checkServing(current); err != nil {
		s.endStreams(err)
		return
	}
	s.announceState(placements, current)
	s.flushStreams(current, hasChanges)
}

// flushStreams sends the frames that are due, and sets the times of the next ones.
func (s *sender) flushStreams(current *replica.Snapshot, hasChanges bool) {
	isFlushDue := s.now >= s.flushTime
	if isFlushDue && (hasChanges || slices.ContainsFunc(s.pending, awaitsFlush)) {
		s.flushTime = s.now + flushInterval
	}
	isBusyFlushDue, busyCount := isFlushDue && s.now >= s.busyFlushTime, 0
	s.pending = slices.DeleteFunc(s.pending, func(target *stream) bool {
		switch {
		case target.hasEnded:
			return true
		case target.isUrgent, len(target.hints) >= wire.WatchCreditBytes, isFlushDue && s.now >= target.quietTime:
		case isBusyFlushDue:
			busyCount++
		default:
			return false
		}
		s.sendFrame(target, current)
		return true
	})
	if busyCount > 0 {
		s.busyFlushTime = s.now + min(time.Duration(busyCount)*intervalPerFrame, maxBusyInterval)
	}
}

// distributeChanges appends the hint of each buffered change to the streams that select its name.
func (s *sender) distributeChanges() (hasChanges bool) {
	hints, hasOverflowed := s.changes.takeHints(s.changedHints)
	s.changedHints = hints
	if hasOverflowed {
		s.endStreams(errOverflow)
	}
	for len(hints) > 0 {
		var hint wire.Hint
		hint, hints = wire.CutHint(hints)
		s.changeCount++
		s.matches = s.subscribers.AppendMatches(s.matches[:0], hint.Name())
		for _, streams := range s.matches {
			for _, target := range streams {
				// Beyond the limit, sendFrame ends the stream.
				if target.lastChangeNumber != s.changeCount && len(target.hints) <= maxUnprocessedBytes {
					target.lastChangeNumber, target.hints = s.changeCount, append(target.hints, hint...)
					s.requestFrame(target, false)
				}
			}
		}
	}
	return len(s.changedHints) > 0
}

// announceState requests a frame for every stream if the placements of the group, or its view, have changed.
func (s *sender) announceState(placements *directory.Directory, current *replica.Snapshot) {
	digest := s.placementDigest
	if placements != s.directory {
		digest = wire.ComputePlacementDigests(placements)[current.Target.Group]
	}
	if digest != s.placementDigest || current.Stamp.View != s.view {
		for _, target := range s.streams {
			s.requestFrame(target, true)
		}
	}
	s.directory, s.placementDigest, s.view = placements, digest, current.Stamp.View
	s.service.announced.Store(current)
	if placements != current.Directory {
		s.service.signal.Notify()
	}
}

// sendFrame ends the stream rather than omit a hint.
func (s *sender) sendFrame(target *stream, current *replica.Snapshot) {
	target.isPending, target.isUrgent = false, false
	target.lastReplyID++
	header := wire.ReplyHeader{Kind: wire.KindWatch, ID: target.lastReplyID, Stamp: current.Stamp}
	reply := wire.WatchReply{RequestID: target.requestID, Barrier: target.listedBarrier}
	reply.PlacementDigest = s.placementDigest
	s.header = reply.AppendHeader(header.Append(s.header[:0]))
	switch {
	case target.incarnation != current.Stamp.Incarnation:
		s.endStream(target, errRecovered)
	case target.countUnprocessedBytes() > maxUnprocessedBytes || !target.conn.Send(s.header, target.hints):
		s.endStream(target, errUnprocessed)
	default:
		if len(target.hints) > 0 {
			target.quietTime = s.now + busyDuration
		}
		target.sentBytes += uint64(len(target.hints))
		target.hints = resetBuffer(target.hints)
		target.conn.Flush()
	}
}
