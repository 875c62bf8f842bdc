package replica

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Snapshot is an immutable view of a replica's durable identity and directory, and of the state that follows from them.
type Snapshot struct {
	Metadata Metadata
	// Directory is nil in wire.StateUninitialized, unless Metadata.IsCopying is set.
	Directory *directory.Directory
	Group     directory.Group
	Target    wire.Target
	Stamp     quorum.Stamp
	StampHash uint64
	State     wire.State
	// IsTrusted reports that the disk counts toward R17: it is marked trusted, and no higher incarnation is known.
	IsTrusted bool
	// MayReplace reports that a command has authorized the node to supersede the highest known incarnation (R20).
	MayReplace bool
	// NeedsCommand reports that the node cannot recover without such a command: its disk may be a copy of one that is
	// still in use at the member's address.
	NeedsCommand bool

	isRecovered bool // R16 has finished under Metadata.Incarnation.
	// transferIncarnation is the incarnation that step 2 of R16 has persisted in this process, or zero.
	transferIncarnation register.Tag
	// departureIncarnation is localState.DepartureIncarnation.
	departureIncarnation register.Tag
}

// AppliesLiveStores reports whether a recovering node commits the stores that it refuses. It does so only after step 2
// of R16, because earlier commits could raise the commit sequence past the evidence of a rollback (R18).
func (s *Snapshot) AppliesLiveStores() bool {
	return s.State == wire.StateRecovering && !s.transferIncarnation.IsZero() &&
		s.transferIncarnation == s.Group.View[s.Target.MemberIndex]
}

// HasCommand reports whether a command, and not the node itself, is the source of MayReplace.
func (s *Snapshot) HasCommand() bool { return s.MayReplace && !s.Metadata.IsSelfAuthorized }

// GetRecordedAddress returns the address that the directory holds for the node's member.
func (s *Snapshot) GetRecordedAddress() string { return s.Group.Members[s.Target.MemberIndex].Address }

// ListOtherMembers returns the members, apart from the node's own, that the directory lists at address.
func (s *Snapshot) ListOtherMembers(address string) (members []wire.Target) {
	for _, id := range s.Directory.ListLiveGroups() {
		for memberIndex, member := range s.Directory.GetGroup(id).Members {
			target := wire.Target{Cluster: s.Target.Cluster, Group: id, MemberIndex: memberIndex}
			if member.Address == address && target != s.Target {
				members = append(members, target)
			}
		}
	}
	return members
}

// IsRecordedAddressTaken reports whether another member has moved to the recorded address since this disk took the
// member's current incarnation there. No process with that incarnation can then be listening at it.
func (s *Snapshot) IsRecordedAddressTaken() bool {
	return s.Metadata.Incarnation == s.Group.View[s.Target.MemberIndex] &&
		slices.ContainsFunc(s.ListOtherMembers(s.GetRecordedAddress()), func(member wire.Target) bool {
			return s.departureIncarnation == s.Metadata.Incarnation ||
				!slices.Contains(s.Metadata.AddressPredecessors, member)
		})
}

// HasUnpublishedIncarnation reports whether the directory lacks the incarnation in the metadata, as after a crash
// during step 2 of R16.
func (s *Snapshot) HasUnpublishedIncarnation() bool {
	return s.Group.View[s.Target.MemberIndex].Less(s.Metadata.Incarnation)
}

// derive computes the fields that follow from Metadata, Directory and isRecovered.
func (s *Snapshot) derive(address string) {
	if s.Metadata.Manifest == nil {
		s.State = wire.StateUninitialized
		return
	}
	if previous := s.Directory; previous == nil || previous.Manifest.ClusterID != s.Metadata.Manifest.ClusterID {
		s.Directory = directory.New(s.Metadata.Manifest)
		if previous != nil {
			s.Directory = s.Directory.Merge(previous.Registers())
		}
		s.Target = wire.Target{
			Cluster: s.Metadata.Manifest.ClusterID, Group: s.Metadata.Group.ID(), MemberIndex: s.Metadata.MemberIndex,
		}
	}
	s.Group = s.Directory.GetGroup(s.Target.Group)
	s.Stamp = quorum.Stamp{Incarnation: s.Metadata.Incarnation, View: s.Group.View}
	s.StampHash = s.Stamp.Hash()
	isSuperseded := s.Metadata.Incarnation.Less(s.Group.View[s.Target.MemberIndex])
	s.IsTrusted = s.Metadata.IsTrusted && !isSuperseded
	s.isRecovered = s.isRecovered && s.IsTrusted && !s.Metadata.IsSealed()
	s.MayReplace = s.Metadata.IsReplacing && !s.Metadata.ReplacedIncarnation.Less(s.Group.View[s.Target.MemberIndex])
	s.NeedsCommand = !s.IsTrusted && !s.MayReplace && s.GetRecordedAddress() != address
	switch {
	case s.Metadata.IsCopying:
		s.State, s.NeedsCommand = wire.StateUninitialized, true
	case s.Metadata.IsSealed():
		s.State = wire.StateSealed
	// A void replacement retires even if it has already chosen a higher incarnation.
	case s.NeedsCommand && (isSuperseded || (s.Metadata.IsReplacing && s.HasUnpublishedIncarnation())):
		s.State = wire.StateRetired
	case s.isRecovered:
		s.State = wire.StateServing
	default:
		s.State = wire.StateRecovering
	}
}
