package test

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"mayfly/internal/admin/status"
	"mayfly/lab/cluster/labtest"
)

// The gateways are told that their links are so slow that one reader fills them. They pace
// themselves to just under that speed.
func TestUtilisationRisesAndFallsWithAGatewaysOwnLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateway-cache=0", "--max-instances=16", "--gateway-flag=--network-gbit=0.1")
	gateway(c, 0).makeBucket(t)
	data := randomBytes(10 * mb)
	// A stripe's home shares in the work of reading it, and is drawn at random. This load must be the first gateway's alone.
	labtest.Eventually(t, 2*patience, func() error {
		must(t, gateway(c, 0).put(t.Context(), "object", data))
		awaitNothingYoung(t, c)
		before := gauge(t, c, "shared_bytes_total")
		for range 3 { // the first may give up on a home whose slow link is still busy with the write
			must(t, gateway(c, 0).holds(t.Context(), "object", data))
		}
		if taken := gauge(t, c, "shared_bytes_total") - before; taken > 0 {
			return fmt.Errorf("%.0f bytes came from the other gateway", taken)
		}
		return nil
	})

	loaded, unload := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer unload()
	reader.Go(func() {
		for loaded.Err() == nil {
			if err := gateway(c, 0).holds(loaded, "object", data); err != nil && loaded.Err() == nil {
				t.Error(err)
				return
			}
		}
	})
	expect := func(holds func(status.Cluster, float64) bool) {
		t.Helper()
		labtest.Eventually(t, patience, func() error {
			s, err := mayfly[status.Cluster](t, c, "status")
			if err != nil {
				return err
			}
			metric, err := exportedUtilisation(c.Metrics[0])
			if err == nil && (len(s.Gateways) != 2 || !holds(s, metric)) {
				return fmt.Errorf("the metric is %v, and %d gateways are wanted for %+v", metric, s.GatewaysWanted, s.Gateways)
			}
			return err
		})
	}
	expect(func(s status.Cluster, metric float64) bool {
		busy, idle := s.Gateways[0], s.Gateways[1]
		full := func(share float64) bool { return 0.85 < share && share < 1.05 }
		return full(metric) && full(busy.InUse.Network) && busy.InUse.Processor > 0 && idle.Utilisation < 0.2 && s.GatewaysWanted > 2
	})
	unload()
	expect(func(s status.Cluster, metric float64) bool { return metric < 0.2 && s.GatewaysWanted == 2 })
}

func exportedUtilisation(metricsURL string) (float64, error) {
	_, text := fetch(metricsURL)
	found := regexp.MustCompile(`(?m)^mayfly_utilisation (\S+)$`).FindStringSubmatch(text)
	if found == nil {
		return 0, fmt.Errorf("%s has no mayfly_utilisation", metricsURL)
	}
	return strconv.ParseFloat(found[1], 64)
}
