package directory

import (
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestSuccessorKeepsTheLayoutAndNamesItsPredecessors(t *testing.T) {
	var groups [2]GroupManifest
	for index := range 10 {
		groups[index/5].Founders[index%5] = Founder{ID: NodeID(index + 1), Member: Member{Address: "a:1", Host: "h"}}
	}
	lost, intact := groups[0].ID(), groups[1].ID()
	first, err := NewManifest(4, register.Hasher{UsesHashTags: true}, groups[:])
	testkit.RequireNoError(t, err)
	second, err := first.NewSuccessor(1, []GroupID{lost})
	testkit.RequireNoError(t, err)
	third, err := second.NewSuccessor(2, nil)
	testkit.RequireNoError(t, err)

	if !slices.Equal(third.Groups(), first.Groups()) || third.Hasher != first.Hasher ||
		New(third).GetGroup(lost) != New(first).GetGroup(lost) || !slices.Equal(third.fingerprints, first.fingerprints) {
		t.Errorf("groups = %+v, expected the layout of %+v", third.Groups(), first.Groups())
	}
	ancestry := third.Ancestry
	if ancestry.Origin != first.ClusterID || !ancestry.Succeeds(second.ClusterID) || ancestry.Succeeds(third.ClusterID) {
		t.Errorf("ancestry = %+v, expected %v and %v", ancestry, first.ClusterID, second.ClusterID)
	}
	if ancestry.ContinuesGroup(first.ClusterID, lost) || !ancestry.ContinuesGroup(second.ClusterID, lost) ||
		!ancestry.ContinuesGroup(first.ClusterID, intact) {
		t.Errorf("ancestry = %+v, expected only %v to be lost, in %v", ancestry, lost, first.ClusterID)
	}
}
