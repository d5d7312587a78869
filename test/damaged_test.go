package test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	bucketclient "mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// damagedStore serves from a checkpoint of which one part has no sound copy.
type damagedStore struct {
	c      *harness.Cluster
	e      endpoint
	bucket bucketclient.Bucket
	data   []byte // of every key
	lost   checkpoint.Table
	// next is the draft of a later checkpoint, which has tables of its own.
	next checkpoint.Manifest
}

// The first tables hold about 16 of these keys each, and they make more tables than a rebuild reads first.
const keysOfDamagedStore, damagedTable, keyInDamagedTable, soundKey = 600, 2, "k040", "k300"

func newDamagedStore(t *testing.T) damagedStore {
	s := newStoreWithout(t, damagedTable)
	s.e.eventuallyHolds(t, soundKey, s.data)
	s.awaitStatus(t)
	return s
}

func newStoreWithout(t *testing.T, table int) damagedStore {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	s := damagedStore{c: c, e: gateway(c, 0), data: randomBytes(4000), bucket: bucketclient.WithRetry(bucketclient.NewS3(bucketclient.Config{
		Endpoint: c.Backing.Endpoint, Region: c.Region, Bucket: c.Backing.Bucket, Stall: patience,
		Credentials: credentials.NewStaticCredentialsProvider(c.Backing.AccessKey, c.Backing.SecretKey, ""),
	}))}
	s.e.makeBucket(t)
	var puts errgroup.Group
	puts.SetLimit(32)
	for i := range keysOfDamagedStore {
		puts.Go(func() error { return s.e.put(t.Context(), fmt.Sprintf("k%03d", i), s.data) })
	}
	must(t, puts.Wait())
	first := s.draft(t)
	s.lost = first.Tables[table]
	must(t, s.e.put(t.Context(), "later", s.data))
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Count: labapi.All})
	s.next = s.draft(t)
	must(t, first.Publish(t.Context(), s.bucket))
	for _, key := range checkpoint.BothCopies(s.lost.PartKey(0)) {
		plant(t, c, c.Backing.Bucket, key, []byte("damaged"))
	}
	must(t, c.API.Heal(t.Context()))
	return s
}

func (s damagedStore) awaitStatus(t *testing.T) {
	labtest.Eventually(t, patience, func() error {
		status, err := admin.Client{AdminURL: s.c.Dashboard}.Status(t.Context())
		if !health.Has(status.Problems, health.CatalogDamaged) || !strings.Contains(fmt.Sprint(status.Problems), s.lost.Prefix) {
			return errors.Join(err, fmt.Errorf("the problems are %v", status.Problems))
		}
		return nil
	})
}

func (s damagedStore) draft(t *testing.T) checkpoint.Manifest {
	view, err := rebuild.OpenView(t.Context(), s.bucket)
	must(t, err)
	defer view.Close()
	snapshot, err := view.Snapshot(t.Context())
	must(t, err)
	m, err := history.PrepareCheckpoint(t.Context(), s.bucket, history.PartPrefix, snapshot.Head.Position, snapshot.Records)
	must(t, err)
	return m
}

func TestADamagedPartCostsOnlyItsKeysAndCanBeSalvaged(t *testing.T) {
	s := newDamagedStore(t)
	refused := make(chan error, 1)
	go func() { refused <- s.e.put(t.Context(), keyInDamagedTable, nil) }()
	for len(refused) == 0 {
		must(t, s.e.put(t.Context(), "later", nil))
	}
	if err := <-refused; httpStatus(err) != http.StatusServiceUnavailable {
		t.Fatalf("a write of a key in the damaged part gives %v", err)
	}

	inject(t, s.c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All})
	must(t, direct(t, s.c, s.c.Etcd, new(any), "salvage", "--accept-loss"))
	// Salvage has waited for the members to give up the damaged checkpoint, so no gateway can become ready on it.
	if direct(t, s.c, s.c.Etcd, new(any), "salvage") == nil {
		t.Error("just after the salvage, another still finds the catalog damaged")
	}
	must(t, s.c.API.Heal(t.Context()))
	labtest.Eventually(t, patience, func() error { return s.e.put(t.Context(), keyInDamagedTable, nil) })
	must(t, s.e.holds(t.Context(), soundKey, s.data))
	expectNoCrashes(t, s.c)
}

func TestARebuildThatNeedsADamagedPartCallsNoSalvageOff(t *testing.T) {
	s := newStoreWithout(t, 0) // where the intents would be
	s.awaitStatus(t)
	inject(t, s.c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All})
	bucketURL, err := url.Parse(s.c.Backing.Endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(bucketURL)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) } // without a log line
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "-restore-salvage-") {
			time.Sleep(2500 * time.Millisecond) // longer than the pause between a rebuild's tries
		}
		proxy.ServeHTTP(w, r)
	}))
	defer slow.Close()
	var slowly harness.Cluster
	slowly.Backing = s.c.Backing
	slowly.Backing.Endpoint = slow.URL
	// Each new leader tries once, and may call one salvage off.
	labtest.Eventually(t, 2*patience, func() error {
		return direct(t, &slowly, s.c.Etcd, new(any), "salvage", "--accept-loss")
	})
	must(t, s.c.API.Heal(t.Context()))
	s.e.eventuallyHolds(t, soundKey, s.data)
	expectNoCrashes(t, s.c)
}

func TestMembersTurnToALateCheckpointThatHasReplacedWhatTheyLack(t *testing.T) {
	s := newDamagedStore(t)
	must(t, s.next.Publish(t.Context(), s.bucket))
	s.e.eventuallyHolds(t, keyInDamagedTable, s.data)
	must(t, s.e.holds(t.Context(), "later", s.data))
	expectNoCrashes(t, s.c)
}
