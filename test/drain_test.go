package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// Clients that come by DNS go on arriving after a gateway has said that it drains.
func TestADrainingGatewayServesNewConnectionsForItsDelay(t *testing.T) {
	t.Parallel()
	const delay = 10 * time.Second
	c := labtest.Start(t, "--profile=brief", fmt.Sprint("--gateway-flag=--drain-delay=", delay))
	gateway(c, 0).makeBucket(t)

	began, ended := time.Now(), make(chan error, 1)
	go func() {
		_, err := c.API.Inject(t.Context(), labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Drain, Names: []string{"gateway-0"}})
		ended <- err
	}()
	labtest.Eventually(t, patience, func() error {
		if status, reason := fetch(strings.Replace(c.Metrics[0], "metrics", "readyz", 1)); status != http.StatusServiceUnavailable {
			return fmt.Errorf("its readiness is %d %q", status, reason)
		}
		return nil
	})
	time.Sleep(2 * time.Second) // without the flag, it accepts for one
	data := randomBytes(mb)
	must(t, gateway(c, 0).put(t.Context(), "late", data))
	must(t, <-ended)
	if took := time.Since(began); took < delay {
		t.Errorf("it ended after %v", took)
	}
	must(t, gateway(c, 1).holds(t.Context(), "late", data))
}
