package test

import (
	"fmt"
	"slices"
	"testing"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/lab/cluster/labtest"
)

func TestAtTheBudgetReadsComeFromTheBucketAndStatusSaysSo(t *testing.T) {
	t.Parallel()
	// Starting the instances costs more than this budget earns in the whole test.
	c := labtest.Start(t, "--gateway-cache=0", "--churn=0", "--profile=brief", "--min-instances=16", "--max-instances=16", "--gateways=1", "--gateway-flag=--function-budget=0.00001")
	user := gateway(c, 0)
	user.makeBucket(t)
	data := randomBytes(10 * mb)
	labtest.Eventually(t, patience, func() error {
		must(t, user.put(t.Context(), "key", data))
		status, err := admin.Client{AdminURL: c.Dashboard}.Status(t.Context())
		if err == nil && !slices.ContainsFunc(status.Problems, func(p health.Problem) bool { return p.Kind == health.BudgetReached }) {
			return fmt.Errorf("the problems are %v", status.Problems)
		}
		return err
	})
	must(t, user.put(t.Context(), "key", data))
	awaitNothingYoung(t, c)
	before := stats(t, c)
	for range 3 {
		must(t, user.holds(t.Context(), "key", data))
	}
	after := stats(t, c)
	if moved := after.Instances.BytesOut + after.Instances.BytesIn - before.Instances.BytesOut - before.Instances.BytesIn; moved > mb {
		t.Errorf("instances moved %d bytes beyond the budget", moved)
	}
}
