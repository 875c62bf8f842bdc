package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// discardUnusedCopies frees the nodes that copy for a member outside plan. Unless plan needs such a node, it waits for
// a while, so that one failed survey does not waste a long copy.
func (s *spare) discardUnusedCopies(nodes spareNodes, plan sparePlan) {
	now := s.config.Runtime.Now()
	for _, own := range nodes {
		index := slices.IndexFunc(plan.joins, func(r MemberReplacement) bool { return r.NewAddress == own.address })
		isUnused := now-s.copyUseTimes[own.address] >= s.getLifetime()
		if plan.isDue && index >= 0 {
			s.copyUseTimes[own.address], isUnused = now, plan.joins[index].member != own.node.Copy.Target
		}
		if isUnused && own.node.Copy.Target != (wire.Target{}) {
			// The next iteration repeats it after a failure.
			_, _ = rpc.Call(s.getEndpoint(own.address), wire.DiscardCopy, wire.Empty{}, nil)
		}
	}
}

// executePlan takes the next step of a plan that is due, and whose groups no other spare claims. It returns the time
// until the next survey.
func (s *spare) executePlan(ctx context.Context, result *survey, plan sparePlan) (delay time.Duration) {
	var err error
	unreachedIndex := slices.IndexFunc(plan.joins, func(r MemberReplacement) bool { return !result.isNodeReached(r) })
	switch {
	case unreachedIndex >= 0: // That is also so until a survey has announced the claims.
		err = fmt.Errorf("the members of group %v do not reach the spare at %s; check its --advertise",
			plan.joins[unreachedIndex].Group, plan.joins[unreachedIndex].NewAddress)
	case slices.ContainsFunc(plan.joins, func(join MemberReplacement) bool { return !join.isCaughtUp() }):
		err = s.continueCopies(ctx, result, plan.joins)
	default:
		err = s.startReplacements(ctx, result, plan.joins)
	}
	s.recordFailure(err)
	if err != nil {
		return min(s.getSurveyInterval(), surveyTimeout/4)
	}
	return copyPollInterval
}

// continueCopies starts the missing copies, and returns when all have caught up or the next survey is due.
func (s *spare) continueCopies(ctx context.Context, result *survey, joins []MemberReplacement) error {
	missing := slices.DeleteFunc(slices.Clone(joins), func(join MemberReplacement) bool {
		return join.node.Copy.Target == join.member
	})
	if err := s.sendStep(ctx, result, missing, wire.SpareStepCopy); err != nil {
		return err
	}
	for _, join := range joins {
		if failure := join.node.Copy.Failure; failure != "" {
			return fmt.Errorf("the copy to %s fails: %s", join.NewAddress, failure)
		}
	}
	runtime := s.config.Runtime
	for endTime := runtime.Now() + s.getSurveyInterval(); len(joins) > 0 && runtime.Now() < endTime; {
		if runProbe(joins[0].NewAddress, s.getEndpoint(joins[0].NewAddress)).node.Copy.IsCaughtUp {
			joins = joins[1:]
		} else {
			platform.Sleep(runtime, copyPollInterval)
		}
	}
	return nil
}

// startReplacements authorizes the nodes of joins as the replace command does. They then recover by themselves.
func (s *spare) startReplacements(ctx context.Context, result *survey, joins []MemberReplacement) error {
	if err := s.announceCandidates(ctx, &result.probeRound, joins, s.options.AllowColocation); err != nil {
		return err
	}
	for _, join := range joins {
		s.options.Logger.Warn("spare replaces a silent member",
			"group", join.Group, "old_address", join.OldAddress, "new_address", join.NewAddress)
	}
	return s.sendStep(ctx, result, joins, wire.SpareStepReplace)
}

// sendStep covers only the incarnations that the survey has found silent, and the processes that it has probed.
func (s *spare) sendStep(ctx context.Context, result *survey, joins []MemberReplacement, step wire.SpareStep) error {
	requests := make([]wire.JoinRequest, len(joins))
	for index, join := range joins {
		request := join.newJoinRequest(result.directory, result.listServing(join.Group)[0].Status)
		request.Replace, request.SpareStep, request.StartID = false, step, join.node.StartID
		requests[index] = request
	}
	limits := joinSpacing
	if step == wire.SpareStepCopy {
		limits = copySpacing
	}
	return s.sendJoins(ctx, result.directory, joins, requests, limits)
}

func (r MemberReplacement) isCaughtUp() bool {
	return r.node.Copy.Target == r.member && r.node.Copy.IsCaughtUp
}
