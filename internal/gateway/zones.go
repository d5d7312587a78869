package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"mayfly/internal/cluster/machine"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/protocol"
)

// Fleet returns as much of the fleet's settings as decides its functions' names.
func (f FunctionFlags) Fleet() pool.Fleet {
	return pool.Fleet{MaxInstances: f.MaxInstances, Zones: slices.Sorted(slices.Values(f.Zones))}
}

// CheckZones finds what is wrong with --zones.
func (f FunctionFlags) CheckZones() error {
	for i, zone := range f.Zones {
		if !protocol.IsZone(zone) {
			return fmt.Errorf("--zones: %q is not a name of up to 32 letters, digits and dashes", zone)
		}
		if slices.Contains(f.Zones[:i], zone) {
			return fmt.Errorf("--zones names %s twice", zone)
		}
	}
	return nil
}

// findZone returns the zone whose fleet this gateway uses. It is empty in a store without zones.
func (c Config) findZone(ctx context.Context) (zone string, err error) {
	zones := c.Functions.Zones
	if len(zones) == 0 {
		return "", nil
	}
	zone = c.Zone
	if zone == "" {
		zone, err = machine.Zone(ctx, zones)
	}
	if err != nil {
		return "", fmt.Errorf("this gateway's zone is unknown, so give --zone: %w", err)
	}
	if !slices.Contains(zones, zone) {
		return "", fmt.Errorf("this gateway is in the zone %q, which is not among --zones %s", zone, strings.Join(zones, ","))
	}
	return zone, nil
}

// untilSpotNotice returns a context that also ends when the machine is about to be taken back.
func untilSpotNotice(ctx context.Context, logger *slog.Logger) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		machine.AwaitSpotNotice(ctx, logger)
	}()
	return ctx, cancel
}
