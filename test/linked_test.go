package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// linkedSite is a cluster on which the tests' usual bucket is a linked one.
type linkedSite struct {
	*harness.Cluster
	direct endpoint
	ways   []endpoint // two gateways and an agent
}

func TestLinkedBuckets(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--min-instances=32", "--gateway-cache=0", "--agents=1", "--churn=0",
		"--linked-bucket="+bucket, "--immutable-prefix=fixed/")
	s := linkedSite{c, backing(c), []endpoint{gateway(c, 0), gateway(c, 1), dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey)}}
	t.Run("warm reads leave the bucket's bytes alone", s.warmReads)
	t.Run("a download never mixes versions", s.overwriteInMidRead)
	t.Run("reads are never stale while instances die", s.readsAmidDirectWrites)
	t.Run("a version that is gone is not rebuilt for ever", s.lostAndReplaced)
	t.Run("only immutable objects are read while the bucket is cut off", s.bucketCutOff)
	t.Run("status forgets a link's trouble by itself", func(t *testing.T) { s.awaitProblem(t, "linked-bucket-unusable", false) })
	expectNoCrashes(t, c)
}

func (s linkedSite) mayfly(t *testing.T, command, prefix string, flags ...string) {
	t.Helper()
	run := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), command, "--admin-url", s.Dashboard, "s3://"+bucket+"/"+prefix)
	run.Args = append(run.Args, flags...)
	if output, err := run.CombinedOutput(); err != nil {
		t.Fatalf("mayfly %s: %v\n%s", command, err, output)
	}
}

// bucketBytes is how many bytes the object server sent while all ways in read a key.
func (s linkedSite) bucketBytes(t *testing.T, key string, want []byte) int64 {
	t.Helper()
	before := stats(t, s.Cluster).Backing.GetBytes
	for _, way := range s.ways {
		must(t, way.holds(t.Context(), key, want))
	}
	return stats(t, s.Cluster).Backing.GetBytes - before
}

func (s linkedSite) warmReads(t *testing.T) {
	data := randomBytes(25*mb + 1)
	must(t, s.ways[2].put(t.Context(), "warm/a b+c", data))
	must(t, s.direct.holds(t.Context(), "warm/a b+c", data))
	s.mayfly(t, "warm", "warm/")
	// On a busy machine a read races the bucket against instances that seem late.
	fromMemory := func() error {
		if n := s.bucketBytes(t, "warm/a b+c", data); n > mb/10 {
			return fmt.Errorf("%d bytes came from the bucket", n)
		}
		return nil
	}
	labtest.Eventually(t, patience, fromMemory)

	s.mayfly(t, "evict", "warm/")
	if n := s.bucketBytes(t, "warm/a b+c", data); n < 25*mb {
		t.Errorf("after evict, only %d bytes came from the bucket", n)
	}
	labtest.Eventually(t, patience, fromMemory)

	_, err := s.direct.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("warm/a b+c")})
	must(t, err)
	for _, way := range s.ways {
		if err := way.holds(t.Context(), "warm/a b+c", data); httpStatus(err) != http.StatusNotFound {
			t.Errorf("after a direct delete: %v", err)
		}
	}
}

// The object is longer than anything that is read ahead of a client who has stopped.
func (s linkedSite) overwriteInMidRead(t *testing.T) {
	const size = 400 * mb
	must(t, s.direct.put(t.Context(), "long", bytes.Repeat([]byte{'a'}, size)))
	time.Sleep(3 * time.Second) // until it is no longer young, and is read in ranges
	var bodies []io.Reader
	for _, way := range s.ways[1:] {
		object, err := way.GetObject(within(t, patience), &s3.GetObjectInput{Bucket: new(bucket), Key: new("long")})
		must(t, err)
		defer object.Body.Close()
		bodies = append(bodies, object.Body)
	}
	must(t, s.direct.put(t.Context(), "long", bytes.Repeat([]byte{'b'}, size)))
	for i, body := range bodies {
		got, err := io.ReadAll(body)
		if err != nil || len(got) != size || bytes.IndexByte(got, 'b') >= 0 {
			t.Errorf("download %d: %d bytes, the first of the new version at %d, and error %v", i, len(got), bytes.IndexByte(got, 'b'), err)
		}
	}
	s.mayfly(t, "evict", "long")
}

// Every version has the same size, and several are written each second.
func (s linkedSite) readsAmidDirectWrites(t *testing.T) {
	const size, versions = 2 * mb, 24
	bodyOf := func(version uint64) []byte { return bytes.Repeat(binary.BigEndian.AppendUint64(nil, version), size/8) }
	var acknowledged atomic.Uint64
	must(t, s.direct.put(t.Context(), "busy", bodyOf(0)))
	writing, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for i := range 2 * len(s.ways) {
		readers.Go(func() {
			for writing.Err() == nil {
				least := acknowledged.Load()
				got, err := s.ways[i/2].readAll(t.Context(), "busy")
				if err != nil || len(got) != size {
					t.Errorf("way %d: %d bytes, %v", i/2, len(got), err)
					return
				}
				if version := binary.BigEndian.Uint64(got); version < least || !bytes.Equal(got, bodyOf(version)) {
					t.Errorf("way %d: version %d, stale or mixed, after %d was written", i/2, version, least)
				}
			}
		})
	}
	for version := uint64(1); version <= versions; version++ {
		must(t, s.direct.put(t.Context(), "busy", bodyOf(version)))
		acknowledged.Store(version)
		if version%4 == 0 { // long enough for it to reach memory
			time.Sleep(300 * time.Millisecond)
			inject(t, s.Cluster, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: 3})
		}
	}
}

func (e endpoint) readAll(ctx context.Context, key string) ([]byte, error) {
	object, err := e.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return nil, err
	}
	defer object.Body.Close()
	return io.ReadAll(object.Body)
}

func (s linkedSite) bucketCutOff(t *testing.T) {
	data := randomBytes(mb)
	for _, key := range []string{"fixed/k", "loose/k"} {
		must(t, s.direct.put(t.Context(), key, data))
		s.mayfly(t, "warm", key)
		must(t, s.ways[0].holds(t.Context(), key, data))
	}
	// Both gateways remember this key, so that a read of it is past its HEAD from the start.
	must(t, s.direct.put(t.Context(), "fixed/cold", data))
	for _, way := range s.ways[:2] {
		_, err := way.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("fixed/cold")})
		must(t, err)
	}
	inject(t, s.Cluster, labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Cut})
	ctx := within(t, 30*time.Second)
	must(t, s.ways[0].holds(ctx, "fixed/k", data))
	refusals := make(chan error)
	go func() { refusals <- s.ways[0].holds(ctx, "loose/k", data) }()
	go func() { refusals <- s.ways[0].put(ctx, "loose/new", data) }()
	promised := within(t, 10*time.Second)
	for _, way := range s.ways {
		go func() { refusals <- way.holds(promised, "fixed/cold", data) }()
	}
	for range 2 + len(s.ways) {
		if err := <-refusals; httpStatus(err) != http.StatusServiceUnavailable {
			t.Errorf("got %v, want 503", err)
		}
	}
	s.awaitProblem(t, "linked-bucket-unusable", true)
}

func (s linkedSite) lostAndReplaced(t *testing.T) {
	must(t, s.direct.put(t.Context(), "pinned", randomBytes(mb)))
	s.mayfly(t, "warm", "pinned", "--pin=1h")
	must(t, s.direct.put(t.Context(), "pinned", nil))
	inject(t, s.Cluster, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: -1})
	labtest.Eventually(t, patience, func() error {
		status, err := admin.Client{AdminURL: s.Dashboard}.Status(t.Context())
		if err == nil && (status.Fleet.PinnedBytes > 0 || health.Has(status.Problems, health.Recovering)) {
			err = fmt.Errorf("%d bytes are still pinned, and the problems are %+v", status.Fleet.PinnedBytes, status.Problems)
		}
		return err
	})
}

func (s linkedSite) awaitProblem(t *testing.T, kind health.Kind, want bool) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		status, err := admin.Client{AdminURL: s.Dashboard}.Status(t.Context())
		if err == nil && health.Has(status.Problems, kind) != want {
			err = fmt.Errorf("the problems are %+v", status.Problems)
		}
		return err
	})
}
