package test

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/labapi"
	"mayfly/lab/labtest"
)

func TestDirectReadsBypassGatewaysAndOutliveInstances(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secure), func(t *testing.T) {
			c := labtest.Start(t, "--profile=brief", "--gateways=2", "--agents=3", "--agent-flag=--direct", fmt.Sprint("--tls=", secure), fmt.Sprint("--https=", secure),
				"--min-instances=24", "--max-instances=24", "--instance-memory=128MiB", "--gateway-cache=0")
			data := randomBytes(33 * mb)
			writer := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey)
			writer.makeBucket(t)
			readEverywhere := func(key string) {
				var readers errgroup.Group
				for _, url := range c.Agents {
					readers.Go(func() error {
						return dial(url, c.Region, c.AccessKey, c.SecretKey).holds(within(t, patience), key, data)
					})
				}
				must(t, readers.Wait())
			}
			fetchedByGateways := func() (total float64) {
				for _, url := range c.Metrics {
					_, metrics := fetch(url)
					for _, match := range regexp.MustCompile(`(?m)^mayfly_fetched_bytes_total\S* (\S+)$`).FindAllStringSubmatch(metrics, -1) {
						bytes, _ := strconv.ParseFloat(match[1], 64)
						total += bytes
					}
				}
				return total
			}
			if !secure {
				must(t, writer.put(t.Context(), "calm", data))
				labtest.Eventually(t, patience, func() error {
					before := fetchedByGateways()
					readEverywhere("calm")
					if fetched := fetchedByGateways() - before; fetched > 0 {
						return fmt.Errorf("gateways fetched %.0f bytes", fetched)
					}
					return nil
				})
			}
			for i, fault := range []labapi.Fault{
				{Action: labapi.Corrupt, Count: 3}, {Action: labapi.Pause, Count: 12}, {Action: labapi.Corrupt, Count: labapi.All}, {Action: labapi.Kill, Count: labapi.All},
			} {
				key := fmt.Sprint("key-", i)
				must(t, writer.put(t.Context(), key, data))
				fault.Role = labapi.RoleInstance
				inject(t, c, fault)
				readEverywhere(key)
				must(t, c.API.Heal(t.Context()))
			}
			expectNoCrashes(t, c)
		})
	}
}
