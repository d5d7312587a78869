package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/status"
	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/s3api"
)

const (
	probePeriod = 250 * time.Millisecond
	// probeTimeout outlasts an election, which delays requests and fails none.
	probeTimeout = 3 * time.Second
	// statePeriod is how often the catalog is asked how full it is.
	statePeriod = time.Second
)

// ready says why requests should go to another gateway. An outage of the instances, or of
// the bucket for everybody, is no reason: all gateways share them, and reads can outlive either.
func (g *gateway) ready() error {
	wentBack := g.catalog.WentBack()
	obstacle := g.obstacle.Load()
	loss := g.bucketWatch.Loss()
	switch {
	case g.draining.Load():
		return errors.New("draining")
	case wentBack != nil:
		return fmt.Errorf("%w: put the later objects back and restart the members, or accept the loss; then restart this gateway", wentBack)
	case obstacle != nil:
		return fmt.Errorf("the catalog cannot be rebuilt (%s): %s", adviceFor(*obstacle), *obstacle)
	case !g.catalogServes.Load():
		return errors.New("the catalog is unreachable, is being rebuilt, or is not yet known to belong to the bucket")
	case !g.bucket.Passed():
		return errors.New("waiting for the backing bucket's first answer")
	case loss != nil && loss.Alone:
		return fmt.Errorf("this gateway cannot use the backing bucket, although another can: %w", loss.Cause)
	case g.s3.Users().Keyring().Unknown():
		return errors.New("the users file has been unreadable for minutes, so no key is accepted")
	case len(g.roster.Members()) == 0:
		return errors.New("joining the cluster")
	}
	return g.watchdog.Err()
}

func (g *gateway) probeCatalog(ctx context.Context) error {
	for {
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err := g.catalog.Snapshot(probe)
		g.noteObstacle(probe, err)
		cancel()
		served := g.catalogServes.Swap(err == nil)
		switch {
		case err == nil && !served:
			g.logger.Info("the catalog is serving")
		case err != nil && served && ctx.Err() == nil:
			g.logger.Warn("the catalog is not serving", "error", err)
		}
		select {
		case <-time.After(probePeriod):
		case <-ctx.Done():
			return nil
		}
	}
}

// noteObstacle asks a catalog that is not ready whether its rebuild is stuck.
func (g *gateway) noteObstacle(ctx context.Context, probed error) {
	var reason string
	if errors.Is(probed, catalog.ErrNotReady) {
		reason, _ = g.catalog.Obstacle(ctx) // the next probe asks again
	}
	if reason == "" {
		g.obstacle.Store(nil)
		return
	}
	before := g.obstacle.Swap(&reason)
	if before == nil {
		g.logger.Error("the catalog cannot be rebuilt: "+adviceFor(reason), "error", reason)
	}
}

func adviceFor(obstacle string) string {
	if rebuild.IsLacksNoted(obstacle) {
		return "see mayfly restore --help"
	}
	return "see mayfly salvage --help"
}

// watchCatalog keeps catalogState fresh. While the catalog does not answer, the last findings stand.
func (g *gateway) watchCatalog(ctx context.Context) error {
	var missing missingKeys
	for ; ctx.Err() == nil; sleep.For(ctx, statePeriod) {
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		fullness, usageErr := g.catalog.Fullness(probe)
		withoutBucket, notesErr := g.etcd.MembersWithoutBucket(probe)
		loss, lossErr := g.etcd.Loss(probe)
		missing.refresh(probe, g.catalog)
		cancel()
		if usageErr == nil && notesErr == nil && lossErr == nil {
			g.catalogState.Store(&health.Catalog{Fullness: fullness, WithoutBucket: withoutBucket, Loss: loss, MissingKeys: len(missing.keys), FirstMissing: missing.first()})
		}
	}
	return nil
}

// missingKeys are those of catalog/missing.go.
type missingKeys struct {
	keys []catalog.MissingKey
	of   catalog.Opening
}

// refresh reads nothing while there are none, since only a rebuild adds any. After an error the last ones stand.
func (m *missingKeys) refresh(ctx context.Context, c *catalog.Catalog) {
	if len(m.keys) == 0 && m.of == c.LastOpening() {
		return
	}
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return
	}
	if keys, err := snapshot.MissingKeys(ctx, catalog.AllRecords()); err == nil {
		*m = missingKeys{keys, snapshot.Head.Opening}
	}
}

func (m *missingKeys) first() (paths []string) {
	const mostNamed = 20
	for _, k := range m.keys[:min(len(m.keys), mostNamed)] {
		paths = append(paths, k.Bucket+"/"+k.Key)
	}
	return paths
}

// observations leaves out what the monitor can tell from the rest of the vitals.
func (g *gateway) observations() health.Observations {
	trouble := g.hub.Trouble()
	o := health.Observations{
		BucketVersioned: backing.Versioned(g.way.Bare),
		GarbageTrouble:  g.collector.Trouble(time.Now()),
		GarbageAwaits:   g.collector.Awaited(),
		LinkedTrouble:   g.linked.Trouble(),
		Catalog:         *g.catalogState.Load(),
		Zones:           health.Zones{All: g.config.Functions.Fleet().Zones, Own: g.config.Zone},
		Functions: health.Functions{
			MaxInstances: g.config.Functions.MaxInstances, LinkAddress: g.config.Links.linkAddress(), AtBudget: g.hub.AtBudget(),
			Missing: health.Streak(trouble.Missing), Refused: health.Streak(trouble.Refused),
			Crashed: health.Streak(trouble.Crashed), Unlinked: health.Streak(trouble.Unlinked), Slow: health.Streak(trouble.Slow),
		},
	}
	o.Functions.Hosts = g.observeHosts()
	o.GarbageAwaitsBackup = g.collector.AwaitsBackup()
	o.LifecyclePaused, o.PausedRules = g.collector.LifecyclePause()
	o.Catalog.Silence = g.etcd.Silence()
	o.Catalog.Slow = g.etcd.SlowMembers()
	if err := g.ready(); err != nil && !g.draining.Load() {
		o.NotReady = err.Error()
	}
	if g.slow() {
		o.SlowGateway = g.config.Name
	}
	if err := g.lifecycle.Err(); err != nil {
		o.LifecycleRule = err.Error()
	}
	if err := g.s3.Users().Err(); err != nil {
		o.UsersError = err.Error()
	}
	if loss := g.bucketWatch.Loss(); loss != nil {
		o.BucketError = loss.Cause.Error()
		o.OthersHaveBucket = loss.Alone
	}
	return o
}

func (g *gateway) vitals() status.Vitals {
	return status.Vitals{
		Ready: g.ready() == nil, Observed: g.observations(),
		InUse: g.meter.Shares(), Shards: g.keeper.Snapshot(), Tier: g.tier.Stats(), Links: g.hub.Stats(),
		Garbage: g.collector.Stats(), History: g.upkeep.Health(), InstanceMemory: int64(g.config.Functions.InstanceMemory),
	}
}

// observe logs the id that the client got in x-amz-request-id.
func (g *gateway) observe(s s3api.Served) {
	g.monitor.Observe(s)
	g.noteServed(s)
	if s.Code == "ServiceUnavailable" || s.Code == "InternalError" {
		g.watchdog.Suspect()
	}
	if limit := g.config.Operators.SlowRead; limit > 0 && s.IsRead() && s.Duration > limit {
		g.logger.Info("slow read", "request", s.RequestID, "bytes", s.BytesOut, "duration", s.Duration, "waited", s.Waits)
	}
	if g.logger.Enabled(context.Background(), slog.LevelDebug) {
		g.logger.Debug("S3 request", "request", s.RequestID, "operation", s.Operation, "bucket", s.Bucket, "status", s.Status,
			"code", s.Code, "bytes_in", s.BytesIn, "bytes_out", s.BytesOut, "first_byte", s.FirstByte, "duration", s.Duration)
	}
}
