package peak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"mayfly/internal/agent"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/cluster"
	"mayfly/lab/cluster/labapi"
)

const (
	// longestHold is how long a gateway with no cache may keep bytes that are on their way to instances.
	longestHold = 2 * time.Second
	// After that, the stock has reached the instances once they take in less than quietBytes in quietFor.
	quietBytes = 1e6
	quietFor   = 250 * time.Millisecond
	// settleAfterRestart lets the new gateways share out the shards and learn what the instances hold.
	settleAfterRestart = 2 * time.Second
	readyLimit         = time.Minute
)

// stockOldFiles writes what the readers of old files will read, and then makes it old: it kills every
// gateway and agent, empties the gateways' disks, and starts them all again. No cache of any design
// survives that, and the store is asked for nothing. So what is read of the stock later can only have come
// from instances or from the bucket, and the stand-ins count what each of those sends.
func (t trial) stockOldFiles(ctx context.Context) error {
	t.say("writing the old files")
	if err := t.runLoads(ctx, slowmotion.RealNow().Add(2*time.Second), func(int) string { return "--stock" }); err != nil {
		return err
	}
	if err := t.awaitQuiet(ctx); err != nil {
		return err
	}
	t.say("restarting every gateway and agent")
	for _, role := range []labapi.Role{labapi.RoleAgent, labapi.RoleGateway} {
		if _, err := t.up.API.Inject(ctx, labapi.Fault{Role: role, Action: labapi.Kill, Count: labapi.All}); err != nil {
			return err
		}
	}
	scratch := filepath.Join(t.up.Dir, gatewayScratch)
	if err := errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700), t.up.API.Heal(ctx)); err != nil {
		return err
	}
	if err := t.awaitReady(ctx); err != nil {
		return err
	}
	return sleepUntil(ctx, time.Now().Add(settleAfterRestart))
}

// awaitQuiet gives a store that moves bytes to its instances late the time that it would have had for a file of some age.
func (t trial) awaitQuiet(ctx context.Context) error {
	if err := sleepUntil(ctx, time.Now().Add(longestHold)); err != nil {
		return err
	}
	taken := -float64(quietBytes)
	for range readyLimit / quietFor {
		stats, err := t.up.API.Stats(ctx)
		if err != nil || float64(stats.Instances.BytesIn)-taken < quietBytes {
			return err
		}
		taken = float64(stats.Instances.BytesIn)
		if err := sleepUntil(ctx, time.Now().Add(quietFor)); err != nil {
			return err
		}
	}
	return errors.New("the instances never stopped taking in bytes")
}

// awaitReady returns once every gateway is ready, and every agent knows that.
func (t trial) awaitReady(ctx context.Context) error {
	web, err := t.client()
	if err != nil {
		return err
	}
	defer web.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	await := func(url string, readyGateways int) error {
		for !saysReady(web, url, readyGateways) {
			if sleepUntil(ctx, time.Now().Add(50*time.Millisecond)) != nil {
				return fmt.Errorf("%s did not say that it was ready: %w", url, ctx.Err())
			}
		}
		return nil
	}
	for _, metrics := range t.up.Metrics {
		if err := await(strings.TrimSuffix(metrics, "/metrics")+"/readyz", 0); err != nil {
			return err
		}
	}
	for _, url := range t.up.Agents {
		if err := await(url+agent.ReadyPath, t.setup.Gateways); err != nil {
			return err
		}
	}
	return nil
}

// saysReady reports whether a page answers 200, and lists at least so many gateways as ready.
func saysReady(web *http.Client, url string, readyGateways int) bool {
	response, err := web.Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	return err == nil && response.StatusCode == http.StatusOK && cluster.GatewaysFound(page) >= readyGateways
}
