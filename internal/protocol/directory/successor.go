package directory

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// maxPredecessorCount keeps an Ancestry within the 64 KiB of a founder's value, unless thousands of groups were lost.
const maxPredecessorCount = 64

// Ancestry is the part of a manifest that names the clusters from which it was rebuilt (R19).
type Ancestry struct {
	// Origin is the cluster that init formed.
	Origin ClusterID `json:"origin,omitzero"`
	// Ballot identifies the command that formed the cluster, and exceeds those of its predecessors. It is 0 after init.
	Ballot uint64 `json:"ballot,omitzero"`
	// Predecessors is in the order of the rebuilds.
	Predecessors []Predecessor `json:"predecessors,omitempty"`
}

// Predecessor is a cluster that has been rebuilt.
type Predecessor struct {
	Cluster    ClusterID `json:"cluster"`
	LostGroups []GroupID `json:"lost_groups,omitempty"`
}

// Succeeds reports whether the cluster was rebuilt from cluster, directly or not.
func (a Ancestry) Succeeds(cluster ClusterID) bool { return a.findPredecessor(cluster) >= 0 }

// ContinuesGroup reports whether the cluster was rebuilt from cluster, and group was intact at each rebuild since.
func (a Ancestry) ContinuesGroup(cluster ClusterID, group GroupID) bool {
	return a.Succeeds(cluster) && !slices.Contains(a.ListLostGroups(cluster), group)
}

// ListLostGroups returns the groups that were lost at each rebuild from that of cluster on.
func (a Ancestry) ListLostGroups(cluster ClusterID) (groups []GroupID) {
	for _, predecessor := range a.Predecessors[max(a.findPredecessor(cluster), 0):] {
		groups = append(groups, predecessor.LostGroups...)
	}
	return groups
}

func (a Ancestry) findPredecessor(cluster ClusterID) int {
	return slices.IndexFunc(a.Predecessors, func(listed Predecessor) bool { return listed.Cluster == cluster })
}

// NewSuccessor returns a manifest that implies the same registers as m, and has another cluster ID.
//
// The ancestry is a fourth field in the value of the first founder. Release 0.4.0 takes it for a part of the host name,
// and so derives the same cluster ID and can join or use the successor.
func (m *Manifest) NewSuccessor(ballot uint64, lostGroups []GroupID) (*Manifest, error) {
	predecessors := append(slices.Clone(m.Ancestry.Predecessors), Predecessor{m.ClusterID, lostGroups})
	ancestry, err := json.Marshal(Ancestry{
		Origin: m.Ancestry.Origin, Ballot: ballot,
		Predecessors: predecessors[max(len(predecessors)-maxPredecessorCount, 0):],
	})
	if err != nil {
		return nil, err
	}
	const lengthOffset, valueOffset = 4 + 8, 4 + founderHeaderBytes
	value := m.Groups()[0].Founders[0].encode() + "\x00" + string(ancestry)
	if len(value) >= 1<<16 {
		return nil, fmt.Errorf("the list of lost groups has %d bytes, and the limit is %d", len(value), 1<<16-1)
	}
	valueEnd := valueOffset + int(binary.LittleEndian.Uint16(m.Encoded[lengthOffset:]))
	length := binary.LittleEndian.AppendUint16(nil, uint16(len(value)))
	return ParseManifest(slices.Concat(m.Encoded[:lengthOffset], length, []byte(value), m.Encoded[valueEnd:]))
}

// parseAncestry sets m.Ancestry from the host name of the first founder.
func (m *Manifest) parseAncestry(first Member) error {
	m.Ancestry.Origin = m.ClusterID
	if _, encoded, hasAncestry := strings.Cut(first.Host, "\x00"); hasAncestry {
		if err := json.Unmarshal([]byte(encoded), &m.Ancestry); err != nil {
			return fmt.Errorf("ancestry of manifest %v is malformed: %w", m.ClusterID, err)
		}
	}
	return nil
}

func (m Member) omitAncestry() Member {
	m.Host, _, _ = strings.Cut(m.Host, "\x00")
	return m
}

// Covers reports whether a member of group may bring earlier, the directory of a predecessor, into the cluster of d.
// That is so unless earlier has a register that d lacks, and that may depend on lost disks (R19). Otherwise:
//  1. A cycle marks a value at A, B and C, and raises the sweep. A node of another group learns of that sweep.
//  2. A, B and C lose their disks. While that node is down, the group is rebuilt from D and E, which missed the cycle.
//  3. The node returns with the sweep, which makes the value void at every member.
//
// The members of the intact group itself, the restarts of other members and the registers of expiry, suspension and
// quotas depend on no lost disk.
func (d *Directory) Covers(earlier *Directory, group GroupID) bool {
	return !slices.ContainsFunc(earlier.Registers(), func(entry Register) bool {
		if entry.Key.Kind == KindMember {
			entry.Tag.WriterID = 0
		}
		return !d.Supersedes(entry) && !entry.EnablesExpiry() && entry.Key != suspensionKey && !entry.IsQuota() &&
			(entry.Key.Kind != KindMember || entry.Key.Group != group)
	})
}
