package gateway

// This file keeps the names of linked buckets from being taken through gateways that lack the link.
//
// A gateway reserves a name in the log before it serves the link. It also reserves "name/gateway", which no bucket
// can be called, as a note that it has the link. A name is freed when its last note goes. A note goes when its gateway
// drops the link or starts without it, or, since gateways are replaced, when another starts with the link and finds it absent.
// That one may only be paused, so each also goes on looking that its names are reserved.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

var errNameTaken = errors.New("a bucket of that name exists in Mayfly, and the link would hide it: empty and delete that one first")

// reserveName returns nil once the name is reserved, and errNameTaken if it cannot be.
func (g *gateway) reserveName(ctx context.Context, name string) error {
	note := name + "/" + g.config.Name
	noted, err := g.catalog.IsLinked(ctx, note)
	if err == nil && !noted {
		_, err = g.commits.Commit(ctx, catalog.LinkName{Name: note})
	}
	if err != nil {
		return err
	}
	reserved, err := g.catalog.IsLinked(ctx, name)
	if noted && reserved || err != nil { // otherwise a gateway that has not seen the note may be freeing it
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

// freeNames returns once it has freed the names that nobody links, or ctx has ended. It looks
// twice, since gateways that remove their notes at the same time each see the other's at first.
func (g *gateway) freeNames(ctx context.Context) error {
	dropped := map[string]bool{}
	for looks := 0; looks < 2 && ctx.Err() == nil; {
		unused, err := g.unusedNames(ctx, dropped)
		if err == nil && len(unused) > 0 {
			_, err = g.commits.CommitAll(ctx, unused)
		}
		if err == nil {
			looks++
		} else {
			sleep.For(ctx, probePeriod)
		}
	}
	return nil
}

// unusedNames returns the ops that free them, and that remove the notes which are out of date. It adds the names
// of those notes to dropped, and frees no others: a name that format 3 reserved has no notes, though it is linked.
func (g *gateway) unusedNames(ctx context.Context, dropped map[string]bool) (unused []catalog.Op, err error) {
	if !g.roster.Registered() {
		return nil, errors.New("the live gateways are not known yet")
	}
	snapshot, err := g.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	var names []catalog.UnlinkName
	noted := map[string]bool{}
	err = snapshot.LinkedNames(ctx, func(op catalog.UnlinkName) {
		name, gateway, isNote := strings.Cut(op.Name, "/")
		switch {
		case !isNote:
			names = append(names, op)
		case g.knowsOutdated(name, gateway):
			unused = append(unused, op)
			dropped[name] = true
		default:
			noted[name] = true
		}
	})
	for _, op := range names {
		if dropped[op.Name] && !noted[op.Name] && g.linked.Listed().Find(op.Name) == nil {
			unused = append(unused, op)
		}
	}
	return unused, err
}

// knowsOutdated reports whether this gateway may remove the note that a gateway links a name.
func (g *gateway) knowsOutdated(name, gateway string) bool {
	links := g.linked.Listed().Find(name) != nil
	if gateway == g.config.Name {
		return !links
	}
	return links && !slices.ContainsFunc(g.roster.Members(), func(m membership.Gateway) bool { return m.Name == gateway })
}
