package test

import (
	"errors"
	"strings"
	"testing"

	"mayfly/lab/cluster/labtest"
)

func TestGatewaysThatDisagreeSetAMetricThoughNobodyAsksForTheStatus(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly")
	s.startCluster()
	awaitMetric := func(value string) {
		labtest.Eventually(t, patience, func() error {
			for _, port := range []int{9090, 9091} {
				if _, metrics := fetch(s.url(port) + "/metrics"); strings.Contains(metrics, `mayfly_problem{problem="gateways-disagree"} `+value) {
					return nil
				}
			}
			return errors.New("no gateway has the value " + value)
		})
	}
	kill := s.start(9091, "mayfly", strings.Replace(s.gatewayArguments(1), "--max-instances 16", "--max-instances 24", 1))
	awaitMetric("1")
	kill()
	awaitMetric("0")
}
