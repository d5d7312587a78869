package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/base/bytesize"
	"mayfly/lab/bench/load"
	"mayfly/lab/bench/target"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
)

const labTimeout = 10 * time.Second

// site is where a benchmark runs: a lab cluster, or bare endpoints, whose Lab is "".
type site struct {
	labapi.Cluster
	throughAgents bool
	tls           *tls.Config  // nil without --https
	web           *http.Client // for metrics
	bucket        string
	own           *harness.Cluster // if the benchmark started it
	keep          bool
	// used is each node's CPU time when last seen, so that a killed one's still counts.
	used map[labapi.Process]float64
}

func (f siteFlags) startsCluster() bool { return len(f.Endpoint) == 0 && f.Cluster == "" }

func (f siteFlags) open(ctx context.Context, upFlags []string, progress io.Writer) (s *site, err error) {
	s = &site{bucket: f.Bucket, keep: f.Keep, used: map[labapi.Process]float64{}}
	switch {
	case len(f.Endpoint) > 0:
		s.Cluster = labapi.Cluster{S3: f.Endpoint, Region: f.Region, AccessKey: f.AccessKey, SecretKey: f.SecretKey, Backing: labapi.Backing{
			Endpoint: f.DirectEndpoint, AccessKey: cmp.Or(f.DirectAccessKey, f.AccessKey), SecretKey: cmp.Or(f.DirectSecretKey, f.SecretKey),
		}}
	case f.Cluster != "":
		s.Cluster, err = labapi.ReadCluster(f.Cluster)
	default:
		err = s.start(ctx, f, upFlags, progress)
	}
	if err != nil {
		return nil, err
	}
	s.throughAgents = len(s.Agents) > 0 && !f.NoAgents
	if err := s.trustAuthority(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// start runs a cluster of the benchmark's own, in a new folder.
func (s *site) start(ctx context.Context, f siteFlags, upFlags []string, progress io.Writer) error {
	dir, err := os.MkdirTemp(f.Scratch, "mayfly-bench-")
	if err != nil {
		return err
	}
	upFlags = slices.Concat(upFlags, strings.Fields(strings.Join(f.Up, " "))) // the last of a flag wins
	if f.Product != "" {
		upFlags = append(upFlags, "--product="+f.Product)
	}
	fmt.Fprintf(progress, "mayfly up --dir %s %s\n", dir, strings.Join(upFlags, " "))
	s.own, err = harness.Start(ctx, dir, upFlags...)
	if err != nil {
		return errors.Join(err, s.remove(dir))
	}
	s.Cluster = s.own.Cluster
	return nil
}

// trustAuthority makes the benchmark's clients accept the certificates of a cluster run with --https.
func (s *site) trustAuthority() error {
	s.web = http.DefaultClient
	if s.CA == "" {
		return nil
	}
	authority, err := os.ReadFile(s.CA)
	if err != nil {
		return err
	}
	s.tls = &tls.Config{RootCAs: x509.NewCertPool()}
	if !s.tls.RootCAs.AppendCertsFromPEM(authority) {
		return fmt.Errorf("%s holds no certificate", s.CA)
	}
	s.web = &http.Client{Transport: &http.Transport{TLSClientConfig: s.tls}}
	return nil
}

func (s *site) close() error {
	if s.own == nil {
		return nil
	}
	return errors.Join(s.own.Stop(), s.remove(s.own.Dir))
}

func (s *site) remove(dir string) error {
	if s.keep {
		return nil
	}
	return os.RemoveAll(dir)
}

// suits refuses at once what would otherwise fail after minutes of load.
func (s *site) suits(sc scenario) error {
	if s.Lab == "" && slices.ContainsFunc(sc.stages, func(st stage) bool { return len(st.faults) > 0 }) {
		return fmt.Errorf("the scenario %s injects faults, so it needs a lab cluster", sc.name)
	}
	if s.Backing.Endpoint == "" && (slices.Contains(sc.rivals, directName) || slices.Contains(sc.rivals, "nginx")) {
		return errors.New("the rivals direct and nginx need --direct-endpoint")
	}
	return nil
}

type closingStore interface {
	load.Store
	Close()
}

func (s *site) backingService() target.Service {
	return target.Service{Endpoints: []string{s.Backing.Endpoint}, Region: s.Region, AccessKey: s.Backing.AccessKey, SecretKey: s.Backing.SecretKey}
}

func (s *site) mayflyService() target.Service {
	service := target.Service{Endpoints: s.S3, Region: s.Region, AccessKey: s.AccessKey, SecretKey: s.SecretKey, TLS: s.tls}
	if s.throughAgents {
		service.Endpoints = s.Agents
		return service
	}
	// The lab caps what the gateways send, but cannot reach this process's sockets.
	service.FlowGbit, _ = strconv.ParseFloat(s.Flags["flow-gbit"], 64) // 0 if it is not known
	return service
}

func (s *site) store(ctx context.Context, name string) (closingStore, error) {
	switch name {
	case subjectName:
		return target.OpenS3(ctx, s.mayflyService(), s.bucket)
	case noInstancesName:
		if s.Flags["max-instances"] != "0" {
			return nil, errors.New("it needs a cluster of its own")
		}
		return target.OpenS3(ctx, s.mayflyService(), s.bucket)
	case directName:
		return target.OpenS3(ctx, s.backingService(), s.bucket)
	case "ram":
		return target.StartRAM(ctx, s.bucket)
	case "relay", "splice":
		return target.StartRelay(name == "splice")
	case "nginx":
		size := s.sizeFlag("gateway-cache") * int64(len(s.S3))
		if size == 0 {
			return nil, errors.New("its cache is as large as the gateways' together, and they have none")
		}
		return target.StartNginx(ctx, s.backingService(), s.bucket, size)
	}
	return nil, errors.New("there is no such rival")
}

// sizeFlag returns one of the cluster's flags, or 0 if it is not known.
func (s *site) sizeFlag(name string) int64 {
	var size bytesize.Size
	if size.UnmarshalText([]byte(s.Flags[name])) != nil {
		return 0
	}
	return int64(size)
}

func (s *site) instanceGB() float64 { return float64(s.sizeFlag("instance-memory")) / (1 << 30) }

func (s *site) api() labapi.Client { return labapi.Client{URL: s.Lab} }

// inject starts a fault for a stage of the given length, and returns how many it will hit.
func (s *site) inject(ctx context.Context, f fault, length time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, labTimeout)
	defer cancel()
	if f.spread {
		f.OverS = length.Seconds()
	} else if f.Role != labapi.RoleInstance || f.Action != labapi.Kill {
		f.ForS = cmp.Or(f.ForS, length.Seconds())
	}
	if f.share > 0 {
		stats, err := s.api().Stats(ctx)
		if err != nil {
			return 0, err
		}
		f.Count = int(math.Ceil(f.share * float64(stats.Instances.Alive)))
	}
	if f.leader {
		name, err := target.CatalogLeader(ctx, s.Etcd)
		if err != nil {
			return 0, err
		}
		f.Names = []string{name}
	}
	victims, err := s.api().Inject(ctx, f.Fault)
	if err == nil && len(victims) == 0 {
		err = errors.New("it had no victim")
	}
	return len(victims), err
}
