package gc

// This file spares what a silent gateway may be reading, without stopping collection.
//
// Such a gateway cannot reach the catalog, so it can only be reading what it had found before. None
// of that has been collected since, so any later snapshot names it, as an object or as a release.
// What that snapshot does not name was written afterwards, and can go.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"mayfly/internal/stripe"
)

// absentTimeout is short, since a gateway that misses it loses nothing.
const absentTimeout = time.Second

// askAbsent asks the registered gateways that the census no longer asks, and adds their contents to count.
// It returns the boots of those that are silent, and deletes the registrations of the dead.
func (c *Collector) askAbsent(ctx context.Context, count *contentsInUse) (silent []string, _ error) {
	registered, err := readRegister(ctx, c.cfg.Bucket)
	if err != nil {
		return nil, err
	}
	absent := slices.DeleteFunc(registered, func(r registration) bool { return count.answered[r.boot] })
	replies, failures := c.askAll(ctx, absent)
	var dead, awaited []string
	for i, r := range absent {
		now := c.cfg.Clock.Earlier()
		refuses := errors.Is(failures[i], syscall.ECONNREFUSED) && !r.showsLife(now) && c.cfg.Peers.PortIsClosed(ctx, r.peer)
		switch {
		case failures[i] == nil && replies[i].Boot == r.boot:
			count.add(replies[i])
		case failures[i] == nil, refuses, now.Sub(r.renewed) > longestSilence:
			dead = append(dead, r.key)
		default:
			silent = append(silent, r.boot)
			awaited = append(awaited, c.nameOf(ctx, r))
		}
	}
	slices.Sort(awaited)
	c.awaited.Store(new(slices.Compact(awaited))) // one that is cut off has two entries
	if len(dead) > 0 {
		err = c.cfg.Bucket.Delete(ctx, dead...)
	}
	return silent, err
}

// nameOf is for the operator, who may have to delete the entry.
func (c *Collector) nameOf(ctx context.Context, r registration) string {
	name, _ := c.cfg.Bucket.Get(ctx, r.key) // without it, the key still has its address
	return fmt.Sprintf("%s (%s)", name, strings.TrimSuffix(r.key, cutOffSuffix))
}

// Awaited names the silent gateways for whose sake garbage stays in the bucket.
func (c *Collector) Awaited() []string {
	if names := c.awaited.Load(); names != nil {
		return *names
	}
	return nil
}

func (c *Collector) askAll(ctx context.Context, gateways []registration) ([]*inUseReply, []error) {
	ctx, cancel := context.WithTimeout(ctx, absentTimeout)
	defer cancel()
	replies := make([]*inUseReply, len(gateways))
	failures := make([]error, len(gateways))
	var asking sync.WaitGroup
	for i, g := range gateways {
		asking.Go(func() { replies[i], failures[i] = inUse.Call(ctx, c.cfg.Peers, g.peer, &struct{}{}) })
	}
	asking.Wait()
	return replies, failures
}

// reservation is what existed once some gateways had fallen silent.
type reservation struct {
	silent []string // their boots
	taken  time.Time
	blobs  names
}

// needed returns a test of whether any gateway may be reading a blob that has been released.
func (c *Collector) needed(ctx context.Context) (func(stripe.Blob) bool, error) {
	count, err := c.census.take(ctx)
	if err != nil {
		return nil, err
	}
	silent, err := c.askAbsent(ctx, &count)
	if err == nil {
		err = c.inherit(ctx, &count, silent)
	}
	if err == nil {
		err = c.reserveFor(ctx, silent)
	}
	reserved := c.reservation.blobs
	return func(b stripe.Blob) bool {
		return count.used[b.Content] || reserved.mayName(b)
	}, err
}

// reserveFor keeps the last reservation only if each of the gateways has been silent ever since that was taken.
func (c *Collector) reserveFor(ctx context.Context, silent []string) error {
	if len(silent) == 0 {
		c.reservation = reservation{}
		return nil
	}
	uncovered := func(boot string) bool {
		return !slices.Contains(c.reservation.silent, boot) || c.census.mayHaveReturned(boot, c.reservation.taken)
	}
	if !slices.ContainsFunc(silent, uncovered) {
		return nil
	}
	taken := time.Now()
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	named, err := namedIn(ctx, snapshot, stripe.AllMinutes())
	if err != nil {
		return err
	}
	c.reservation = reservation{silent, taken, named}
	c.cfg.Logger.Warn("a gateway is silent, so only what is written from now on is collected", "entries", registerPrefix, "boots", silent)
	return nil
}
