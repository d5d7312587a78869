package simulation

// Whenever a catalog is lost, each version that only it has shown must have its claim in the log or in the members' notes.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/identity/lineage"
)

// claims are guarded by the world's lock.
type claims struct {
	noted    map[catalog.Opening]lineage.Claims // on most members' disks
	offered  []catalog.CommandID                // to the log
	breached error
}

func (p *process) noteClaims(ctx context.Context, at catalog.Head, intents []catalog.CommandID) error {
	w, more := p.world, lineage.ClaimsAt(at.Number, intents)
	_, err := call(ctx, p, "catalog note", time.Millisecond, 4*time.Millisecond, func() (any, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.claims.noted == nil {
			w.claims.noted = map[catalog.Opening]lineage.Claims{}
		}
		w.claims.noted[at.Opening] = w.claims.noted[at.Opening].With(more)
		return nil, nil
	})
	return err
}

func (w *world) noteLoggedClaims(offer commitlog.Offer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range offer.Commands {
		if claim, isOne := c.Op.(catalog.Claim); isOne {
			w.claims.offered = append(w.claims.offered, claim.Intent)
		}
	}
}

func (c *claims) check(ctx context.Context, lost *memkv.KV) {
	snapshot, err := catalog.New(lost).Snapshot(ctx)
	if err != nil { // so it has shown nothing
		return
	}
	resolved, _ := snapshot.Unsettled(ctx)
	for _, in := range resolved {
		isVersion := slices.ContainsFunc(in.Written(), func(key string) bool { return strings.HasPrefix(key, "o") })
		if isVersion && !slices.Contains(c.offered, in.ID) && !slices.Contains(c.noted[snapshot.Head.Opening].Intents, in.ID.Token()) {
			c.breached = fmt.Errorf("key %s has shown a version whose claim is nowhere", in.Key)
		}
	}
}

func (w *world) claimsWereKept() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.claims.breached
}
