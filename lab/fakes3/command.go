// Package fakes3 is the lab's stand-in for S3. It is meant never to be kinder than the
// real one: it verifies signatures and checksums, syncs before it answers, makes every request
// wait 30 to 80 ms, limits each prefix's request rate and each connection's bandwidth, and
// fails on demand (see Faults). Its own work happens inside those waits.
package fakes3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mayfly/lab/fakes3/disk"
)

// Command is `mayfly-lab objectserver`.
type Command struct {
	Listen  string `default:"127.0.0.1:9200" help:"Address to serve S3 on."`
	Dir     string `required:"" help:"Folder that holds the buckets."`
	Panel   string `required:"" help:"File through which the lab reads counters and sets faults."`
	Profile string `default:"aws" enum:"aws,brief,rough,bursts" help:"aws and bursts cap each connection at 90 MB/s; brief does not; rough is aws with a slow request, a short page or a failed 200 now and then."`
	Seed    uint64 `help:"Seed of the waits and of the accidents."`
	Region  string `default:"us-east-1" help:"Region that requests must be signed for."`
	Bucket  string `help:"Buckets to create at the start, with commas between them. Faults take the first for the store's own."`
	// SharedLimit gains a bucket as strict as a new one on S3. It is off because a bucket in use has been partitioned by prefix. Turn it on to see
	// a store's first hours. No figure is recorded. See journal/object-server.md.
	SharedLimit       bool   `help:"All of a bucket's prefixes share one rate limit, as in a new S3 bucket."`
	PretendEncryption string `placeholder:"ALGORITHM[,KEY]" help:"Report this encryption for every new object, as in AES256 or aws:kms,ARN. Nothing is really encrypted."`
	// MD5ETags gains ETags that a recorder can check. It is off because MD5 would cap a connection at 0.56 GB/s. Turn it on for test/recorder. See
	// journal/object-server.md.
	MD5ETags  bool   `name:"md5-etags" help:"Give every body its MD5 as its ETag. Otherwise one of over 1 MiB that its client did not hash gets a random ETag, which saves processor time."`
	AccessKey string `required:"" env:"AWS_ACCESS_KEY_ID" help:"The one user's access key."`
	SecretKey string `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"The one user's secret key."`
}

// Run serves until ctx ends. It listens only once it is ready to answer.
func (c *Command) Run(ctx context.Context) error {
	server, err := Open(*c)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return errors.Join(err, server.Close())
	}
	slog.Info("object server ready", "address", listener.Addr(), "profile", c.Profile, "seed", c.Seed)
	front := &http.Server{Handler: server, IdleTimeout: 2 * time.Minute}
	if server.rough {
		shortenConnections(front)
	}
	defer context.AfterFunc(ctx, func() { front.Close() })()
	// Whatever was acknowledged is on the disk already, so there is nothing to wait for.
	if err := front.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Server is the object server as an HTTP/1.1 handler.
type Server struct {
	disk     *disk.Disk
	panel    *panelFile
	verifier verifier
	limits   *limits
	link     pacer   // all traffic, while it is capped
	connRate float64 // bytes a second; 0 is no cap
	rough    bool    // some requests are slow, or are answered unkindly
	md5ETags bool    // also for large bodies that nobody hashed
	buffers  sync.Pool
	// ownBucket is the store's own, as opposed to one that it links.
	ownBucket string
	// encryption is what new objects are reported to have.
	encryption string

	diceMu sync.Mutex
	dice   *rand.Rand
}

// Open returns the server that c describes, without listening.
func Open(c Command) (*Server, error) {
	panel, err := OpenPanel(c.Panel)
	if err != nil {
		return nil, err
	}
	store, err := disk.Open(c.Dir, &panel.shared.storedBytes)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", c.Dir, err)
	}
	for name := range strings.FieldsSeq(strings.ReplaceAll(c.Bucket, ",", " ")) {
		if err := store.CreateBucket(name); err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	s := &Server{
		disk:       store,
		panel:      panel.shared,
		verifier:   verifier{aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey}, c.Region},
		limits:     newLimits(c.SharedLimit),
		rough:      c.Profile == "rough",
		md5ETags:   c.MD5ETags,
		encryption: c.PretendEncryption,
		buffers:    sync.Pool{New: func() any { return new([maxStep]byte) }},
		dice:       rand.New(rand.NewPCG(c.Seed, 0)),
	}
	s.ownBucket, _, _ = strings.Cut(c.Bucket, ",")
	if c.Profile != "brief" {
		s.connRate = connectionBytesPerSecond
	}
	return s, nil
}

// Close releases the disk. No request may be running.
func (s *Server) Close() error { return s.disk.Close() }
