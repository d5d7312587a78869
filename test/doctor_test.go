package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin"
	"mayfly/internal/admin/doctor"
	"mayfly/internal/admin/health"
	bucketclient "mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
	"mayfly/lab/cluster/labtest"
)

// These tests make the mistakes of a first day, one after another, on nodes started by hand.

// firewall passes connections from one port of a site to another.
type firewall struct {
	// closed drops all bytes in silence. harsh delays them, and ends connections that are idle.
	closed, harsh atomic.Bool
}

func (s site) startFirewall(from, to int) *firewall {
	f := &firewall{}
	listener, err := net.Listen("tcp", fmt.Sprint(s.ip, ":", from))
	must(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			outside, err := listener.Accept()
			if err != nil {
				return
			}
			inside, err := net.Dial("tcp", fmt.Sprint(s.ip, ":", to))
			if err != nil {
				outside.Close()
				continue
			}
			go f.pass(inside, outside)
			go f.pass(outside, inside)
		}
	}()
	return f
}

func (f *firewall) pass(to, from net.Conn) {
	defer to.Close()
	defer from.Close()
	for buffer := make([]byte, 1<<20); ; {
		if f.harsh.Load() {
			from.SetReadDeadline(time.Now().Add(1500 * time.Millisecond))
		}
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if f.harsh.Load() {
			time.Sleep(45 * time.Millisecond)
		}
		if !f.closed.Load() {
			to.Write(buffer[:n]) // a failure shows in the other direction's read
		}
	}
}

func (s site) startMember(i int, members string) (kill func()) {
	return s.start(2380+i, "mayfly", fmt.Sprintf("catalog --name m%d --dir catalog --peer-listen IP:238%[1]d --client-listen IP:237%[1]d", i)+
		" --quota 16MiB --disk-limit 16MiB --members "+members+siteBucket)
}

// startGateway uses the ports 9000, 9090, 9400 and 9500, plus i.
func (s site) startGateway(i int, flags string) {
	users := filepath.Join(s.t.TempDir(), "users.json")
	must(s.t, os.WriteFile(users, fmt.Appendf(nil, `[{"name": "a", "access_key": %q, "secret_key": %q}]`, siteKey, siteSecret), 0o600))
	s.start(9090+i, "mayfly", fmt.Sprintf("gateway --name g%d --s3-listen IP:900%[1]d --admin-listen IP:909%[1]d --peer-listen IP:940%[1]d --link-listen IP:950%[1]d", i)+
		" --users-file "+users+siteBucket+" --lambda-endpoint http://IP:9300 --instance-memory 64MiB "+flags)
	labtest.Eventually(s.t, patience, func() error {
		if status, reason := fetch(s.url(9090+i) + "/readyz"); status != http.StatusOK {
			return fmt.Errorf("the gateway says %q", reason)
		}
		return nil
	})
}

// doctor runs the command once. It must fail if, and only if, it lists a problem.
func (s site) doctor(flags string) (d doctor.Diagnosis) {
	s.t.Helper()
	output, err := s.command("mayfly", "doctor --json --endpoint http://IP:9000 --admin-url http://IP:9090 "+flags).Output()
	if json.Unmarshal(output, &d) != nil || (err != nil) != health.Grave(d.Problems) {
		s.t.Fatalf("doctor ended with %v: %s", err, output)
	}
	return d
}

// doctorFinds wants the kinds from one run, and no others apart from those that timing decides.
func (s site) doctorFinds(want ...health.Kind) doctor.Diagnosis {
	s.t.Helper()
	d := s.doctor("")
	if err := exactly(d.Problems, want, health.SlowWakeUp, health.LowBandwidth, health.LowCallLimit, health.Recovering); err != nil {
		s.t.Fatalf("doctor: %v", err)
	}
	return d
}

// statusFinds waits until the status has those kinds and no others, and the metrics have them too.
func (s site) statusFinds(want ...health.Kind) {
	s.t.Helper()
	labtest.Eventually(s.t, patience, func() error {
		status, err := admin.Client{AdminURL: s.url(9090)}.Status(s.t.Context())
		if err != nil {
			return err
		}
		_, metrics := fetch(s.url(9090) + "/metrics")
		for _, kind := range want {
			if !strings.Contains(metrics, fmt.Sprintf("mayfly_problem{problem=%q} 1", kind)) {
				err = fmt.Errorf("the metrics lack %s", kind)
			}
		}
		return errors.Join(err, exactly(status.Problems, want, health.Recovering))
	})
}

func exactly(problems []health.Problem, want []health.Kind, allowed ...health.Kind) error {
	missing := slices.ContainsFunc(want, func(k health.Kind) bool { return !health.Has(problems, k) })
	extra := slices.ContainsFunc(problems, func(p health.Problem) bool { return !slices.Contains(slices.Concat(want, allowed), p.Kind) })
	if missing || extra {
		return fmt.Errorf("found %+v; want %v", problems, want)
	}
	return nil
}

func siteWithoutFunctions(t *testing.T) (s site, killScheduler func()) {
	s = newSite(t)
	s.start(9200, "mayfly-lab", "objectserver --listen IP:9200 --dir data --panel panel --bucket mayfly --profile brief")
	s.startMember(0, "m0=IP:2380")
	return s, s.startScheduler("--prefix=")
}

func TestAnIdleStoreReportsFunctionsThatItCouldNotCall(t *testing.T) {
	t.Parallel()
	s, killScheduler := siteWithoutFunctions(t)
	s.startGateway(0, "--etcd IP:2370 --max-instances 6")
	s.statusFinds(health.FunctionsMissing)

	killScheduler()
	s.startScheduler("")
	s.statusFinds()
}

func TestDoctorFindsEachMistakeWithTheFunctions(t *testing.T) {
	t.Parallel()
	s, killScheduler := siteWithoutFunctions(t)
	link := s.startFirewall(9510, 9500)
	const fleet = "--etcd IP:2370 --max-instances 6 --min-instances 6 "
	s.startGateway(0, fleet+"--link-advertise IP:9510 --name g1") // it outranks g0 for the one shard

	s.doctorFinds(health.FunctionsMissing, health.NotInMemory)

	killScheduler()
	killScheduler = s.startScheduler("--program /bin/false")
	s.statusFinds(health.FunctionsBroken)
	s.doctorFinds(health.FunctionsBroken, health.NotInMemory)

	link.closed.Store(true)
	killScheduler()
	s.startScheduler("--limit-function-rate --kill-rate 0 --duplicate-rate 0")
	s.statusFinds(health.LinkBlocked)
	s.doctorFinds(health.LinkBlocked, health.NotInMemory)

	link.closed.Store(false)
	s.statusFinds()
	p := s.doctorFinds().Platform
	if p == nil || p.WakeUps == 0 || p.SocketsKept != p.WakeUps || p.Bandwidth == 0 || p.Calls == nil || p.Calls.Burst == 0 {
		t.Errorf("on a sound deployment doctor measured %+v", p)
	}

	// The second gateway has no client and no shard, so only the trial can show that instances cannot reach it.
	s.startGateway(1, fleet+"--link-advertise IP:1 --name g0")
	link.harsh.Store(true)
	d := s.doctor("")
	must(t, exactly(d.Problems, []health.Kind{health.NotInMemory, health.SlowWakeUp, health.LowBandwidth, health.SocketsLost},
		health.LowCallLimit, health.LinkBlocked, health.Recovering))
	if unread := d.Platform.Unread; len(unread) != 1 || unread["g0"] == "" {
		t.Errorf("the gateways that could not read are %v", unread)
	}

	buckets, err := dial(s.url(9000), siteRegion, siteKey, siteSecret).ListBuckets(t.Context(), nil)
	must(t, err)
	if len(buckets.Buckets) > 0 {
		t.Errorf("doctor left %s behind", *buckets.Buckets[0].Name)
	}
}

// The profile sends 1.2 GiB a second at first, and then 79 MB. No delay can raise what doctor measures.
func TestDoctorTakesNoBurstForAnInstancesBandwidth(t *testing.T) {
	t.Parallel()
	s, killScheduler := siteWithoutFunctions(t)
	killScheduler()
	s.startScheduler("--profile bursts --kill-rate 0 --duplicate-rate 0")
	s.startGateway(0, "--etcd IP:2370 --max-instances 20 --instance-memory 64MiB")
	if p := s.doctorFinds().Platform; p == nil || p.Bandwidth == 0 || p.Bandwidth > 200*mb {
		t.Errorf("doctor measured %+v", p)
	}
}

func TestDoctorFindsEachMistakeWithTheBucketAndTheCatalog(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start(9201, versitygw(t), "--port IP:9201 --quiet posix --versioning-dir "+t.TempDir()+" "+t.TempDir())
	route, server := s.startFirewall(9200, 9201), dial(s.url(9201), siteRegion, siteKey, siteSecret)
	_, err := server.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("mayfly")})
	must(t, err)
	var killMember func()
	for i := range 3 {
		killMember = s.startMember(i, "m0=IP:2380,m1=IP:2381,m2=IP:2382")
	}
	s.startGateway(0, "--max-instances 0 --time-scale 10"+siteCatalog)
	if d := s.doctor(""); len(d.Problems) > 0 || len(d.Steps) != 4 {
		t.Fatalf("on a sound deployment: %+v", d)
	}
	if d := s.doctor("--endpoint http://IP:9090"); !health.Has(d.Problems, health.TrialFailed) {
		t.Errorf("with the wrong endpoint: %+v", d)
	}

	_, err = server.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("mayfly"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	must(t, err)
	s.doctorFinds(health.BucketVersioned)
	labtest.Eventually(t, patience, func() error { // the collector deletes the trial's segments
		var found struct {
			Old bucketclient.OldVersions `json:"old_versions"`
		}
		output, err := s.command("mayfly", "fsck --json --skip-rebuild"+siteBucket+siteCatalog).Output()
		must(t, errors.Join(err, json.Unmarshal(output, &found)))
		if found.Old.Versioning != "Enabled" || found.Old.Bytes < 10*mb {
			return fmt.Errorf("fsck says %s", output)
		}
		return nil
	})

	client := dial(s.url(9000), siteRegion, siteKey, siteSecret)
	client.makeBucket(t)
	fillCatalogTo(s, client, 0.8)
	killMember()
	s.statusFinds(health.BucketVersioned, health.CatalogNearlyFull, health.MemberDown)
	s.doctorFinds(health.BucketVersioned, health.CatalogNearlyFull, health.MemberDown)

	route.closed.Store(true)
	s.statusFinds(health.BucketVersioned, health.CatalogNearlyFull, health.MemberDown, health.BucketUnreachable)
	s.doctorFinds(health.BucketVersioned, health.CatalogNearlyFull, health.MemberDown, health.BucketUnreachable)
}

// fillCatalogTo asks a member itself how full the catalog is, since the gateway's figure is up to a second old.
func fillCatalogTo(s site, client endpoint, fullness float64) {
	etcd, err := memberclient.New(memberclient.Config{Endpoints: []string{s.ip + ":2370"}})
	must(s.t, err)
	defer etcd.Close()
	const margin, batch = 0.05, 64
	data := randomBytes(object.MaxInline)
	for written := 0; ; written += batch {
		now, err := catalog.New(remotekv.New(etcd)).Fullness(s.t.Context())
		must(s.t, err)
		if now >= fullness+margin {
			return
		}
		var writers errgroup.Group
		for i := range batch {
			writers.Go(func() error { return client.put(s.t.Context(), sampleKey(written+i), data) })
		}
		must(s.t, writers.Wait())
	}
}

// versitygw builds that server, and returns its path.
func versitygw(t *testing.T) string { return versitygwIn(t, "testdata/versitygw") }

// versitygwIn builds the version that a module names.
func versitygwIn(t *testing.T, module string) string {
	build := exec.Command("go", "tool", "-C", module, "-n", "versitygw")
	build.Stderr = os.Stderr
	path, err := build.Output()
	must(t, err)
	return strings.TrimSpace(string(path))
}
