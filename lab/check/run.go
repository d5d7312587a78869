package check

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/lab/check/faults"
	"mayfly/lab/check/history"
	"mayfly/lab/check/traffic"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
)

const (
	startLimit = 5 * time.Minute
	auditLimit = 20 * time.Second

	linkedBucket = "check-linked"
	earlierLogs  = "logs-before-finale"
)

func (c *Command) runOutside(ctx context.Context, recorder *history.Recorder) error {
	const waitForHealing = 2 * time.Minute
	target := traffic.Target{Endpoints: c.Endpoints, Agents: c.Agents, Region: c.Region, AccessKey: c.AccessKey, SecretKey: c.SecretKey}
	if c.Linked {
		var links []labapi.Backing
		data, err := os.ReadFile(c.LinkedBuckets)
		if err := errors.Join(err, json.Unmarshal(data, &links)); err != nil || len(links) == 0 {
			return errors.Join(fmt.Errorf("found no link in %s", c.LinkedBuckets), err)
		}
		target.Linked = links[0]
	}
	load, err := traffic.Start(ctx, target, c.load(), recorder)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(c.Duration):
	}
	load.Stop()
	load.Audit(ctx, target, waitForHealing)
	return ctx.Err()
}

// runInLab plays the plan, then destroys all but the bucket and reads
// everything back. It leaves only the logs in dir.
func (c *Command) runInLab(ctx context.Context, recorder *history.Recorder, dir string) error {
	home := filepath.Join(dir, "cluster")
	defer os.RemoveAll(home)
	defer os.Rename(filepath.Join(home, "logs"), filepath.Join(dir, "logs"))
	cluster, err := c.start(ctx, home)
	if err != nil {
		return err
	}
	defer cluster.Kill()
	target, err := targetOf(cluster)
	if err != nil {
		return err
	}
	memberTLS, err := memberTLSOf(cluster)
	if err != nil {
		return err
	}
	injector := &faults.Injector{Cluster: cluster.Cluster, MemberTLS: memberTLS, Recorder: recorder, Seed: c.Seed, Progress: os.Stdout}
	load, err := traffic.Start(ctx, target, c.load(), recorder)
	if err != nil {
		return err
	}
	defer load.Stop()
	stopSampling := sample(ctx, cluster.API, recorder)
	defer stopSampling()

	injector.Load = load
	if err := injector.WhileHostsDie(ctx, func(ctx context.Context) error { return c.play(ctx, injector, load) }); err != nil {
		return err
	}
	err = injector.Finale(ctx, func() {
		stopSampling()
		cluster.Kill()
		load.Stop()
	})
	if err != nil {
		return err
	}
	if err := keepOnlyBucket(home, dir); err != nil {
		return err
	}
	logged, err := readAccessLogs(filepath.Join(dir, earlierLogs))
	if err != nil {
		return err
	}
	recorder.Update(func(h *history.History) { noteAccessLines(h, logged) })
	if err := noteFailedChanges(recorder, filepath.Join(dir, earlierLogs)); err != nil {
		return err
	}
	restarted, err := c.start(ctx, home)
	if err != nil {
		return fmt.Errorf("restarting from the bucket alone: %w", err)
	}
	defer restarted.Kill()
	injector.Restarted()
	if target, err = targetOf(restarted); err != nil {
		return err
	}
	leasesEnd := time.Now().Add(longestLease(recorder.History().Ops))
	load.Audit(ctx, target, auditLimit)
	if !c.Idle {
		_, err = fsck(ctx, restarted)
		return err
	}
	return errors.Join(c.awaitZero(ctx, restarted), c.awaitCollection(ctx, restarted, leasesEnd))
}

func (c *Command) play(ctx context.Context, injector *faults.Injector, load *traffic.Traffic) error {
	if c.SlowClients > 0 {
		crowd, err := load.NewCrowd(ctx, 0, c.SlowClients)
		if err != nil {
			return err
		}
		return injector.Crowds(ctx, crowd, c.Only)
	}
	if c.Storm > 0 {
		return injector.Storm(ctx, c.Storm, c.Lull)
	}
	until := injector.Recorder.Now() + c.Duration
	if c.Days > 0 {
		return injector.Days(ctx, c.Days, c.day())
	}
	if c.Clocks {
		return injector.Clocks(ctx, until)
	}
	if c.Rivals {
		return injector.Rivals(ctx, until)
	}
	if c.Slips {
		return injector.Slips(ctx, until)
	}
	if c.Duration == 0 || c.Only == nil {
		if err := injector.Tour(ctx, c.Only); err != nil {
			return err
		}
	}
	return injector.Soak(ctx, c.Only, until, c.demands().Soak)
}

func (c *Command) start(ctx context.Context, home string) (*harness.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	flags := []string{
		"--gateways=3", "--gateway-cache=0", "--instance-memory=128MiB", "--max-instances=48",
		"--gateway-flag=--network-gbit=25", // as in a deployment, so that bursts wait for their turns at the link
		fmt.Sprint("--time-scale=", c.TimeScale), fmt.Sprint("--seed=", c.Seed),
	}
	if c.Spills {
		flags = append(flags, "--gateway-flag=--network-gbit=0.6")
	}
	if c.Linked {
		flags = append(flags, "--linked-bucket="+linkedBucket)
	}
	return harness.Start(ctx, home, append(flags, c.Up...)...)
}

func targetOf(cluster *harness.Cluster) (traffic.Target, error) {
	target := traffic.Target{
		Endpoints: cluster.S3, Agents: cluster.Agents, Region: cluster.Region, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey,
		Linked: cluster.Backing, UsersFile: filepath.Join(cluster.Dir, "users.json"),
	}
	target.Linked.Bucket = linkedBucket
	if cluster.CA == "" {
		return target, nil
	}
	authority, err := os.ReadFile(cluster.CA)
	target.Roots = x509.NewCertPool()
	target.Roots.AppendCertsFromPEM(authority)
	return target, err
}

// keepOnlyBucket removes every disk but the object server's, and moves the logs to dir.
func keepOnlyBucket(home, dir string) error {
	time.Sleep(time.Second) // the nodes die just after `mayfly up`
	disks, err := filepath.Glob(filepath.Join(home, "catalog-*"))
	if err != nil || len(disks) == 0 {
		return errors.Join(err, errors.New("found no catalog disks to wipe"))
	}
	for _, disk := range append(disks, filepath.Join(home, "copies")) {
		err = errors.Join(err, os.RemoveAll(disk))
	}
	return errors.Join(err, os.Rename(filepath.Join(home, "logs"), filepath.Join(dir, earlierLogs)))
}

// awaitZero checks that without traffic there is no instance and no bill within 90 platform minutes.
func (c *Command) awaitZero(ctx context.Context, cluster *harness.Cluster) error {
	began, minute := time.Now(), time.Duration(float64(time.Minute)/c.TimeScale)
	var lastCall time.Duration
	var atLastCall labapi.Stats
	for ; ; time.Sleep(minute / 4) {
		stats, err := cluster.API.Stats(ctx)
		if err != nil {
			return err
		}
		if stats.Instances.Invocations != atLastCall.Instances.Invocations {
			lastCall = time.Since(began)
			atLastCall = stats
		}
		if time.Since(began) > 90*minute {
			return fmt.Errorf("%d instances are alive after 90 idle platform minutes; the last was called in minute %d, and the platform has made %d duplicates since",
				stats.Instances.Alive, lastCall/minute, stats.Instances.Duplicates-atLastCall.Instances.Duplicates)
		}
		if stats.Instances.Alive > 0 {
			continue
		}
		fmt.Printf("no instance after %d idle platform minutes; the last was called in minute %d\n", time.Since(began)/minute, lastCall/minute)
		time.Sleep(10 * minute)
		later, err := cluster.API.Stats(ctx)
		if err == nil && later.Instances.Invocations != stats.Instances.Invocations {
			err = errors.New("an idle cluster without instances went on invoking")
		}
		return err
	}
}

// longestLease is how long the agents that the finale has killed may keep bytes from the collector: until their
// tickets end, as docs/guide/agent.md gives that. These are real minutes at any time scale. Without agents it is 0.
func longestLease(ops []history.Op) (longest time.Duration) {
	const leastLife, lifePerMB = 15 * time.Minute, 10 * time.Second
	const rounding = time.Minute // each heir of a lease may add 10 s to it
	for i := range ops {
		if op := &ops[i]; op.Agent && op.Kind == history.Get {
			longest = max(longest, leastLife+rounding+time.Duration(op.Version.Content.Size()/1e6)*lifePerMB)
		}
	}
	return longest
}

// awaitCollection fails if garbage is left in an idle cluster. What a lease has kept gets the collector's 90 platform minutes from its end.
func (c *Command) awaitCollection(ctx context.Context, cluster *harness.Cluster, leasesEnd time.Time) error {
	const lookEvery = time.Minute
	deadline := time.Now()
	if len(cluster.Agents) > 0 {
		deadline = leasesEnd.Add(time.Duration(float64(90*time.Minute) / c.TimeScale))
	}
	for {
		last := !time.Now().Before(deadline)
		clean, err := fsck(ctx, cluster)
		if clean || err != nil {
			return err
		}
		if last {
			return errors.New("garbage is left in the bucket of an idle cluster")
		}
		fmt.Printf("the leases of killed agents may keep garbage for %v more\n", time.Until(deadline).Round(time.Second))
		sleep.For(ctx, min(lookEvery, time.Until(deadline)))
	}
}

// fsck fails if a segment is missing, and reports whether the bucket is free of garbage.
func fsck(ctx context.Context, cluster *harness.Cluster) (clean bool, err error) {
	bin := os.Getenv(harness.BinVariable)
	if bin == "" {
		self, err := os.Executable()
		if err != nil {
			return false, err
		}
		bin = filepath.Dir(self)
	}
	links, err := linksOf(cluster)
	if err != nil {
		return false, err
	}
	command := exec.CommandContext(ctx, filepath.Join(bin, "mayfly"), "fsck", "--etcd", strings.Join(cluster.Etcd, ","),
		"--backing-endpoint", cluster.Backing.Endpoint, "--backing-bucket", cluster.Backing.Bucket,
		fmt.Sprint("--internal-tls=", links.InternalTLS))
	command.Env = append(os.Environ(), "MAYFLY_CLUSTER_SECRET="+links.ClusterSecret,
		"AWS_ACCESS_KEY_ID="+cluster.Backing.AccessKey, "AWS_SECRET_ACCESS_KEY="+cluster.Backing.SecretKey)
	output, err := command.CombinedOutput()
	fmt.Printf("%s", output)
	if err != nil {
		return false, fmt.Errorf("fsck: %w", err)
	}
	return regexp.MustCompile(`Awaiting collection +0 .*\nPerhaps in flight +0 .*\nLeaked +0 `).Match(output), nil
}

// linksOf returns what it takes to reach a cluster's members.
func linksOf(cluster *harness.Cluster) (network.Config, error) {
	var secrets struct{ Cluster string }
	data, err := os.ReadFile(filepath.Join(cluster.Dir, "secrets.json"))
	err = errors.Join(err, json.Unmarshal(data, &secrets))
	return network.Config{InternalTLS: strings.HasPrefix(cluster.Etcd[0], "https:"), ClusterSecret: secrets.Cluster}, err
}

// memberTLSOf is nil for plain links.
func memberTLSOf(cluster *harness.Cluster) (*tls.Config, error) {
	links, err := linksOf(cluster)
	if err != nil {
		return nil, err
	}
	identity, err := network.New(links)
	if err != nil {
		return nil, err
	}
	return identity.ClientTLS(), nil
}
