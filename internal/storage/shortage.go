package storage

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// commitStallThreshold is the default timeout of an operation, which a longer commit fails.
const commitStallThreshold = 2 * time.Second

// shortageErrors report the lack of a resource, which says nothing about the state of the disk.
var shortageErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN}

func isVolumeFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isShortage(err error) bool {
	return isVolumeFull(err) ||
		slices.ContainsFunc(shortageErrors, func(shortage error) bool { return errors.Is(err, shortage) })
}

// Shortage returns the error of a file operation that is being repeated for lack of descriptors, space or memory, or
// an error if the current commit, or the last two consecutive ones, have run for commitStallThreshold.
// Otherwise it returns the ErrNoSpace of a commit that was refused within spaceWarningInterval, or nil.
func (s *Store) Shortage() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.retryingTaskCount > 0:
		return s.lastShortage
	case s.committer.isStalled() || s.committer.isSlow.Load():
		return fmt.Errorf("the disk has not finished a commit within %v", commitStallThreshold)
	case s.runtime.Now()-s.lastRefusalTime < spaceWarningInterval:
		return s.lastRefusal
	}
	return nil
}

func (c *committer) isStalled() bool {
	stallTime := time.Duration(c.stallTime.Load())
	return stallTime != 0 && c.store.runtime.Now() >= stallTime
}

// recordCommitDuration sets isSlow. A request that arrives during a commit waits for that one and for its own.
func (c *committer) recordCommitDuration(duration time.Duration) {
	c.isSlow.Store(c.lastCommitDuration+duration >= commitStallThreshold)
	c.lastCommitDuration = duration
}

// probeDisk measures the two durable writes of a commit, so that an idle store notices when its disk has recovered.
func (c *committer) probeDisk() error {
	startTime := c.store.runtime.Now()
	for range 2 {
		if err := c.writeMarker(c.store.CommitSequence(), c.attacher.durableMark); err != nil {
			return err
		}
	}
	c.isSlow.Store(c.store.runtime.Now()-startTime >= commitStallThreshold)
	return nil
}

// StopRetries turns the current and every later shortage into the sticky failure, so that a shutdown does not wait.
func (s *Store) StopRetries() { s.areRetriesEnabled.Store(false) }

// retryDuringShortage calls attempt until it no longer lacks a resource. Each attempt must write again everything that
// it syncs, because a failed sync may have discarded the previous attempt's data (R21).
func (s *Store) retryDuringShortage(attempt func() error) error {
	err := attempt()
	if err == nil || !isShortage(err) {
		return err
	}
	s.options.Logger.Warn("storage is waiting for a resource", "error", err)
	s.updateState(func() {
		s.retryingTaskCount++
		s.lastShortage = err
	})
	defer s.updateState(func() { s.retryingTaskCount-- })
	for isShortage(err) && s.areRetriesEnabled.Load() && s.Err() == nil {
		platform.Sleep(s.runtime, shortageRetryDelay)
		err = attempt()
	}
	if err == nil {
		s.options.Logger.Info("storage is no longer waiting for a resource")
	}
	return err
}
