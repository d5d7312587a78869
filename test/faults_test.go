package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
	"mayfly/lab/cluster/process"
)

// These tests show that each fault of the lab API bites, and that undoing it
// works. Whether the store keeps its promises under load is `mayfly check`'s question.

// silence is how long something that is cut off must stay quiet.
const silence = 2 * time.Second

// loaded starts a cluster without a gateway cache and stores data under "key".
func loaded(t *testing.T, flags ...string) (c *harness.Cluster, data []byte) {
	t.Helper()
	c = labtest.Start(t, append([]string{"--gateway-cache=0", "--churn=0", "--min-instances=16"}, flags...)...)
	data = randomBytes(10 * mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "key", data))
	awaitNothingYoung(t, c)
	return c, data
}

func TestSenselessFaultsAreRefused(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	for _, body := range []string{
		`not JSON`, `{}`, `{"role": "moon", "action": "kill"}`, `{"role": "gateway", "action": "corrupt"}`,
		`{"role": "instance", "action": "wipe"}`, `{"role": "scheduler", "action": "cut"}`, `{"role": "backing", "action": "throttle"}`,
		`{"role": "gateway", "action": "kill", "names": ["catalog-0"]}`, `{"role": "instance", "action": "kill", "names": ["nobody"]}`,
		`{"role": "gateway", "action": "kill", "for_s": -1}`, `{"role": "gateway", "action": "kill", "count": -2}`,
		`{"role": "gateway", "action": "slow"}`, `{"role": "catalog", "action": "slow", "factor": 2}`, `{"role": "scheduler", "action": "slow", "factor": 0.1}`,
		`{"role": "zone", "action": "pause"}`, `{"role": "zone", "action": "kill", "names": ["zone-1"]}`,
	} {
		response, err := http.Post(c.Lab+"/faults", "application/json", strings.NewReader(body))
		must(t, err)
		reason, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusBadRequest || !bytes.Contains(reason, []byte("error")) {
			t.Errorf("%s: %s %s", body, response.Status, reason)
		}
	}
}

func TestKillAndPauseOfEveryNode(t *testing.T) {
	t.Parallel()
	c, data := loaded(t)
	for _, role := range []labapi.Role{labapi.RoleGateway, labapi.RoleCatalog, labapi.RoleBacking, labapi.RoleScheduler} {
		t.Run(string(role), func(t *testing.T) {
			before, counted := pids(t, c), stats(t, c)
			victim := inject(t, c, labapi.Fault{Role: role, Action: labapi.Pause})[0]
			if state, _, _ := process.Status(before[victim]); state != 'T' {
				t.Errorf("paused %s is in state %c", victim, state)
			}
			stats(t, c)
			must(t, c.API.Heal(t.Context()))
			if pids(t, c)[victim] != before[victim] {
				t.Errorf("%s did not survive its pause", victim)
			}
			expectRunning(t, before[victim])

			inject(t, c, labapi.Fault{Role: role, Action: labapi.Kill, Names: []string{victim}})
			must(t, allGone([]int{before[victim]}))
			if _, listed := pids(t, c)[victim]; listed {
				t.Errorf("dead %s is still listed", victim)
			}
			if alive := stats(t, c).Instances.Alive; role == labapi.RoleScheduler && alive != 0 {
				t.Errorf("%d instances outlived the scheduler", alive)
			}
			must(t, c.API.Heal(t.Context()))
			expectRunning(t, pids(t, c)[victim])

			for i := range c.S3 {
				gateway(c, i).eventuallyHolds(t, "key", data)
			}
			labtest.Eventually(t, patience, func() error { return gateway(c, 0).put(t.Context(), "other", data) })
			if now := stats(t, c); now.Backing.PutBytes <= counted.Backing.PutBytes || now.Instances.Invocations < counted.Instances.Invocations {
				t.Errorf("counters did not run on: %+v, then %+v", counted, now)
			}
		})
	}
	expectNoCrashes(t, c)
}

// expectRunning allows for the instants in which a catalog member's disk is copied.
func expectRunning(t *testing.T, pid int) {
	t.Helper()
	labtest.Eventually(t, silence, func() error {
		if state, _, exists := process.Status(pid); !exists || state == 'T' {
			return fmt.Errorf("process %d is dead or stopped", pid)
		}
		return nil
	})
}

func TestOverlappingKillsEndWithTheLast(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	kill := labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{"gateway-1"}}
	start := time.Now()
	for _, kill.ForS = range []float64{3, 0.5} {
		inject(t, c, kill)
	}
	labtest.Eventually(t, patience, func() error {
		if pids(t, c)["gateway-1"] == 0 {
			return errors.New("the gateway is dead")
		}
		return nil
	})
	if took := time.Since(start); took < 3*time.Second {
		t.Errorf("it was back after %v", took)
	}
}

func TestInstanceFaults(t *testing.T) {
	t.Parallel()
	// fromBucket tells whether the fault spoilt memory: all instances are hit, so parity cannot help.
	fromBucket := func(t *testing.T, _ *harness.Cluster, before, after labapi.Stats, _ int) {
		if got := after.Backing.GetBytes - before.Backing.GetBytes; got < 9*mb {
			t.Errorf("only %d bytes came from the bucket", got)
		}
	}
	for action, bit := range map[labapi.Action]func(t *testing.T, c *harness.Cluster, before, after labapi.Stats, victims int){
		labapi.Kill: fromBucket, labapi.Pause: fromBucket, labapi.Cut: fromBucket, labapi.Corrupt: fromBucket,
		labapi.Duplicate: func(t *testing.T, _ *harness.Cluster, before, after labapi.Stats, victims int) {
			if got := after.Instances.Duplicates - before.Instances.Duplicates; got < int64(victims) {
				t.Errorf("%d duplicates of %d victims", got, victims)
			}
		},
	} {
		t.Run(string(action), func(t *testing.T) {
			c, data := loaded(t)
			before := stats(t, c)
			victims := inject(t, c, labapi.Fault{Role: labapi.RoleInstance, Action: action, Count: labapi.All})
			must(t, gateway(c, 1).holds(t.Context(), "key", data))
			bit(t, c, before, stats(t, c), len(victims))
			must(t, gateway(c, 1).put(t.Context(), "other", data))

			must(t, c.API.Heal(t.Context()))
			labtest.Eventually(t, patience, func() error {
				before := stats(t, c)
				must(t, gateway(c, 1).holds(t.Context(), "key", data))
				if got := stats(t, c).Backing.GetBytes - before.Backing.GetBytes; got > mb {
					return fmt.Errorf("%d bytes came from the bucket", got)
				}
				return nil
			})
		})
	}
}

func TestACutReallyCuts(t *testing.T) {
	t.Parallel()
	for _, means := range []string{"auto", "relays"} {
		t.Run(means, func(t *testing.T) {
			c, data := loaded(t, "--cut-by="+means, fmt.Sprint("--witnessed=", means == "relays"))
			t.Run("gateway", func(t *testing.T) { cutGateway(t, c, data) })
			t.Run("catalog", func(t *testing.T) { cutCatalogMember(t, c) })
			expectNoCrashes(t, c)
		})
	}
}

func TestCuttingPeersLeavesTheRestInReach(t *testing.T) {
	t.Parallel()
	for _, means := range []string{"auto", "relays"} {
		t.Run(means, func(t *testing.T) {
			c, data := loaded(t, "--cut-by="+means, fmt.Sprint("--witnessed=", means == "relays"))
			inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.CutPeers, Names: []string{"gateway-0"}})
			for _, metrics := range c.Metrics {
				_, survey := fetch(strings.TrimSuffix(metrics, "metrics") + "api/v1/status")
				if strings.Count(survey, `"unreachable"`) != 1 {
					t.Errorf("a gateway must have reached the other: %s", survey)
				}
			}
			must(t, gateway(c, 1).put(t.Context(), "small", []byte("x")))
			must(t, gateway(c, 0).put(t.Context(), "large", data))
			must(t, gateway(c, 0).holds(t.Context(), "small", []byte("x")))
			must(t, gateway(c, 1).holds(t.Context(), "large", data))
		})
	}
}

// Each of these cuts hits all three members, so that it is sure to stop a commit.
func TestCuttingMembersFromOneKindOfNode(t *testing.T) {
	t.Parallel()
	c, data := loaded(t)
	for _, action := range []labapi.Action{labapi.CutBucket, labapi.CutGateways, labapi.CutPeers} {
		inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: action, Count: labapi.All})
		if gateway(c, 0).put(within(t, silence), "small", []byte("x")) == nil {
			t.Errorf("%s: a write was acknowledged", action)
		}
		if action == labapi.CutBucket {
			must(t, gateway(c, 0).holds(t.Context(), "key", data))
		}
		must(t, c.API.Heal(t.Context()))
		labtest.Eventually(t, patience, func() error { return gateway(c, 0).put(t.Context(), "small", []byte("y")) })
	}
	expectNoCrashes(t, c)
}

func cutGateway(t *testing.T, c *harness.Cluster, data []byte) {
	must(t, gateway(c, 0).holds(t.Context(), "key", data))
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Cut, Names: []string{"gateway-0"}})
	response, err := http.Get(c.S3[0])
	must(t, err) // clients still reach it
	response.Body.Close()
	before := stats(t, c)
	if gateway(c, 0).holds(within(t, silence), "key", data) == nil || gateway(c, 0).put(within(t, silence), "cut off", data) == nil {
		t.Error("a gateway that is cut off served a request")
	}
	if got := stats(t, c).Backing.PutBytes - before.Backing.PutBytes; got > mb {
		t.Errorf("it wrote %d bytes to the bucket", got)
	}
	must(t, gateway(c, 1).holds(t.Context(), "key", data))

	must(t, c.API.Heal(t.Context()))
	gateway(c, 0).eventuallyHolds(t, "key", data)
}

// cutCatalogMember shows that nothing reaches the member, by what it has not learnt.
func cutCatalogMember(t *testing.T, c *harness.Cluster) {
	member, err := clientv3.New(clientv3.Config{Endpoints: c.Etcd[:1], Logger: zap.NewNop()})
	must(t, err)
	defer member.Close()
	get := func(limit time.Duration) error { _, err := member.Get(within(t, limit), "any key"); return err }
	must(t, get(patience))

	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Cut, Names: []string{"catalog-0"}})
	if err := get(silence); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a read from the member: %v, want silence", err)
	}
	const key = "written-during-the-cut"
	must(t, gateway(c, 1).put(t.Context(), key, nil))
	time.Sleep(silence)
	if diskMentions(filepath.Join(c.Dir, "catalog-0"), key) {
		t.Error("the write reached the member that is cut off")
	}
	must(t, c.API.Heal(t.Context()))
	labtest.Eventually(t, patience, func() error {
		if !diskMentions(filepath.Join(c.Dir, "catalog-0"), key) {
			return errors.New("the member has not caught up")
		}
		return nil
	})
}

func diskMentions(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ os.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		found = found || bytes.Contains(content, []byte(text))
		return nil
	})
	return found
}

func TestWipeAndRollbackOfTheWholeCatalog(t *testing.T) {
	t.Parallel()
	c, data := loaded(t)
	disk := filepath.Join(c.Dir, "catalog-0")
	time.Sleep(6 * time.Second) // until the first copy is old enough
	for _, action := range []labapi.Action{labapi.Rollback, labapi.Wipe} {
		key := "written-just-before-" + string(action)
		must(t, gateway(c, 0).put(t.Context(), key, data))
		labtest.Eventually(t, silence, func() error {
			if !diskMentions(disk, key) {
				return errors.New("the member has not heard of the write")
			}
			return nil
		})
		inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: action, Count: labapi.All})
		entries, err := os.ReadDir(disk)
		must(t, err)
		if diskMentions(disk, key) || (len(entries) == 0) != (action == labapi.Wipe) {
			t.Errorf("after %s the disk holds %v", action, entries)
		}
		must(t, c.API.Heal(t.Context()))
		gateway(c, 1).eventuallyHolds(t, key, data)
		gateway(c, 0).eventuallyHolds(t, "key", data)
	}
}

func TestBackingFaults(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	direct, data := backing(c), randomBytes(4*mb)
	direct.makeBucket(t)
	for _, fault := range []labapi.Fault{
		{Action: labapi.Cut},
		{Action: labapi.Throttle, TotalMBPerS: 0.5},
		{Action: labapi.Throttle, Factor: 0.005},
		{Action: labapi.Errors, Rate: 1},
		{Action: labapi.Resets, Rate: 1},
		{Action: labapi.Hangs, Rate: 1},
		{Action: labapi.LostReplies, Rate: 1},
	} {
		t.Run(string(fault.Action), func(t *testing.T) {
			fault.Role = labapi.RoleBacking
			inject(t, c, fault)
			if direct.put(within(t, silence), t.Name(), data) == nil {
				t.Error("a write succeeded in good time")
			}
			stats(t, c)
			must(t, c.API.Heal(t.Context()))
			if fault.Action == labapi.LostReplies {
				direct.eventuallyHolds(t, t.Name(), data)
			}
			must(t, direct.put(t.Context(), t.Name(), data))
		})
	}
}
