package gateway

// This file keeps the names of linked buckets from being taken through gateways that lack the link.
//
// A gateway reserves a name in the log before it serves the link. A gateway that starts frees the names
// that no live gateway links any more. The list of live gateways may lack one that is paused, so
// each also goes on looking that its names are reserved.

import (
	"context"
	"errors"
	"slices"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// askLinks asks a gateway which buckets it links.
const askLinks rpc.Method[struct{}, []string] = "LinkedNames"

var errNameTaken = errors.New("a bucket of that name exists in Mayfly, and the link would hide it: empty and delete that one first")

func (g *gateway) tellLinks(context.Context, *struct{}) (*[]string, error) {
	names := []string{}
	for _, b := range g.linked.All() {
		names = append(names, b.Bucket)
	}
	return &names, nil
}

// reserveName returns nil once the name is reserved, and errNameTaken if it cannot be.
func (g *gateway) reserveName(ctx context.Context, name string) error {
	reserved, err := g.catalog.IsLinked(ctx, name)
	if reserved || err != nil {
		return err
	}
	_, err = g.commits.Commit(ctx, catalog.LinkName{Name: name})
	if errors.Is(err, object.ErrBucketExists) {
		return errNameTaken
	}
	return err
}

// keepName reserves a name again whenever it has been freed, until ctx ends or a bucket has taken it.
func (g *gateway) keepName(ctx context.Context, name string) error {
	for sleep.For(ctx, recheckEvery) {
		if err := g.reserveName(ctx, name); errors.Is(err, errNameTaken) {
			return err
		}
	}
	return nil
}

// freeNames returns once it has freed the names that nobody links, or ctx has ended.
func (g *gateway) freeNames(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep.For(ctx, probePeriod) {
		unused, err := g.unusedNames(ctx)
		if err == nil && len(unused) > 0 {
			_, err = g.commits.CommitAll(ctx, unused)
		}
		if err == nil {
			break
		}
	}
	return nil
}

// unusedNames returns the ops that free them. It fails unless every live gateway answers.
func (g *gateway) unusedNames(ctx context.Context) (unused []catalog.Op, err error) {
	snapshot, err := g.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	var reserved []catalog.UnlinkName
	err = snapshot.LinkedNames(ctx, func(op catalog.UnlinkName) {
		if g.linked.Find(op.Name) == nil {
			reserved = append(reserved, op)
		}
	})
	if err != nil || len(reserved) == 0 {
		return nil, err
	}
	inUse, err := g.namesLinkedByAnyone(ctx)
	if err != nil {
		return nil, err
	}
	for _, op := range reserved {
		if !slices.Contains(inUse, op.Name) {
			unused = append(unused, op)
		}
	}
	return unused, nil
}

func (g *gateway) namesLinkedByAnyone(ctx context.Context) (names []string, err error) {
	if !g.roster.Registered() {
		return nil, errors.New("the live gateways are not known yet")
	}
	for _, member := range g.roster.Members() {
		call, cancel := context.WithTimeout(ctx, probeTimeout)
		its, err := askLinks.Call(call, g.peerClient, member.Peer, new(struct{}))
		cancel()
		if err != nil {
			return nil, err
		}
		names = append(names, *its...)
	}
	return names, nil
}
