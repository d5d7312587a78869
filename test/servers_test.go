package test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	bucketclient "mayfly/internal/backing"
	"mayfly/lab/cluster/labtest"
)

const (
	secondServer = " --backing-endpoint http://IP:9201"
	soleMember   = "catalog --name a --dir . --members a=IP:2380 --peer-listen IP:2380 --client-listen IP:2370"
)

// twoServers starts a site with the store's bucket on the ports 9200 and 9201.
func twoServers(t *testing.T) site {
	s := newSite(t)
	s.startBucket("mayfly")
	s.start(9201, versitygw(t), "--port IP:9201 --quiet posix "+t.TempDir())
	_, err := s.client(9201).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("mayfly")})
	must(t, err)
	return s
}

// openStore starts one member, and returns once its catalog is ready.
func (s site) openStore(bucketFlags string) (kill func()) {
	kill = s.start(2380, "mayfly", soleMember+bucketFlags)
	labtest.Eventually(s.t, patience, func() error {
		if output, err := s.command("mayfly", "fsck --etcd IP:2370"+bucketFlags).CombinedOutput(); err != nil {
			return errors.New(string(output))
		}
		return nil
	})
	return kill
}

func (s site) expectExit(arguments, words string) {
	s.t.Helper()
	command := s.command("mayfly", arguments)
	stray{command.Args, command.Env}.expectExit(s.t, nil, words)
}

func TestNodesThatAreAllGivenAnotherNumberOfServersExit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ right, wrong string }{{siteBucket + secondServer, siteBucket}, {siteBucket, siteBucket + secondServer}} {
		s := twoServers(t)
		kill := s.openStore(c.right)
		s.expectExit("fsck --etcd IP:2370"+c.wrong, "servers/")
		kill()
		s.expectExit(soleMember+c.wrong+" --old-catalog-stopped --dir "+t.TempDir(), "servers/")
		s.openStore(c.right)()
	}
}

func TestAMemberExitsIfItsBucketIsOnVersitygwWithASidecar(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start(9200, versitygwIn(t, "testdata/versitygw-1.8"), "--port IP:9200 --quiet posix --sidecar "+t.TempDir()+" "+t.TempDir())
	_, err := s.client(9200).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("mayfly")})
	must(t, err)
	s.expectExit(soleMember+siteBucket+" --dir "+t.TempDir(), "--sidecar")
}

func TestALaterVersitygwWithASidecarIsRefusedToo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start(9200, versitygw(t), "--port IP:9200 --quiet posix --fsync --sidecar "+t.TempDir()+" "+t.TempDir())
	_, err := s.client(9200).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("mayfly")})
	must(t, err)
	bare := bucketclient.NewS3(bucketclient.Config{
		Endpoint: s.url(9200), Region: siteRegion, Bucket: "mayfly", Stall: patience, Credentials: credentials.NewStaticCredentialsProvider(siteKey, siteSecret, ""),
	})
	if err := bucketclient.WithVetting(bucketclient.WithRetry(bare), bare).Vet(t.Context(), slog.New(slog.DiscardHandler)); !errors.Is(err, bucketclient.ErrAttributesApart) {
		t.Errorf("the tests of a node's start give %v", err)
	}
	s.expectExit(soleMember+siteBucket+" --dir "+t.TempDir(), "--sidecar")
}

func TestARepairLeavesABackupAlone(t *testing.T) {
	t.Parallel()
	s, ctx, name := twoServers(t), t.Context(), new("mayfly")
	s.openStore(siteBucket)
	// The backup lacks a key, so fsck finds something to repair.
	page, err := s.client(9200).ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: name})
	must(t, err)
	for _, o := range page.Contents {
		if *o.Key == "whole/end" || strings.HasPrefix(*o.Key, "probe/") {
			continue
		}
		original, err := s.client(9200).GetObject(ctx, &s3.GetObjectInput{Bucket: name, Key: o.Key})
		must(t, err)
		data, err := io.ReadAll(original.Body)
		must(t, errors.Join(err, original.Body.Close()))
		_, err = s.client(9201).PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: o.Key, Body: bytes.NewReader(data)})
		must(t, err)
	}

	s.expectExit("fsck --repair --etcd IP:2370 --backing-bucket mayfly"+secondServer, "a copy of the bucket")
	page, err = s.client(9201).ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: name, Prefix: new("checkpoint")})
	if err != nil || len(page.Contents) > 0 {
		t.Errorf("the backup was given a checkpoint: %v", err)
	}
}
