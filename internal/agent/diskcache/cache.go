// Package diskcache keeps objects' bytes on the disk of an agent's machine, for all its tasks.
//
// It guarantees that:
//   - bytes are found only by the id that a gateway gave for them, in its answer to the client's own request.
//     So the cache never decides who may read, nor which version is current;
//   - every byte is checked against a hash of its value, its object and its offset before it is served. So no file
//     needs to be synced, and one that is damaged, cut or half-written is only a miss;
//   - no download waits for the disk for more than a second. A disk that is full, slow or hung turns the cache off;
//   - bytes that were read once never push out bytes that are being read again (index.go).
//
// The unit is a run: up to 8 MiB of one object, in one file (files.go). Several processes may use one folder, as an
// agent and its successor do. Each finds the others' files at its next survey.
//
// journal/agents-disk-cache.md has the designs that were weighed, and the measurements.
package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mayfly/internal/base/bytesize"
	"mayfly/internal/base/owntime"
)

const (
	// memory is the most that a cache takes for its buffers and its index.
	memory = 64 << 20

	leastSize = 2 * longestRun
	// Together these buffers take 32 MiB. Writes get most, since a download that finds none may have to pass bytes over.
	readBuffers  = 32
	writeBuffers = 96

	// hungAfter is how long one call of the disk may take. slowAfter is how long it may take in all over a run's bytes.
	// A download reads a dozen runs at once, so a disk passes for slow under about 200 MB/s.
	hungAfter = time.Second
	slowAfter = 500 * time.Millisecond

	surveyEvery = 10 * time.Second
	// firstSurvey is how long a start waits for the files of an earlier agent.
	firstSurvey = 3 * time.Second
)

var (
	errHung = errors.New("it does not answer")
	errSlow = errors.New("it is slower than the network")
)

// Flags are the flags of the commands that have a cache.
type Flags struct {
	// CacheDir gains references that cross a machine's link once. It is off because only the operator knows which disk
	// may hold users' data. Set it wherever tasks read the same files. See journal/agents-disk-cache.md.
	CacheDir  string        `help:"Keep what is read in this folder, for all tasks of this machine. Every read is still looked up and authorised. Use a local SSD." placeholder:"DIR"`
	CacheSize bytesize.Size `default:"20GB" help:"The most that --cache-dir may hold."`
	// CacheKMS gains the same for objects under KMS. It is off because disabling their key would leave their plain bytes
	// on the disk. Set it where disks are encrypted, and your auditors agree. See journal/agents-disk-cache.md.
	CacheKMS bool `name:"cache-kms" help:"Also keep objects that are encrypted under a KMS key. They lie on the disk in the clear."`
}

// Memory is what the cache adds to its process's memory.
func (f Flags) Memory() int64 {
	if f.CacheDir == "" {
		return 0
	}
	return memory
}

// Cache is safe for concurrent use. A nil Cache holds nothing.
type Cache struct {
	logger *slog.Logger
	disk   disk
	kms    bool

	reading, writing lane

	evicted chan struct{} // has Run survey the folder at once

	mu    sync.Mutex
	index *index
}

// lane is one direction of the disk's work. A disk that is too full or too slow for writes can still be read.
type lane struct {
	name string
	// buffers bounds the calls under way, and so the threads that a hung disk can hold. An unused buffer is nil.
	buffers chan []byte
	off     atomic.Bool
}

func (l *lane) open(name string, buffers int) {
	l.name = name
	l.buffers = make(chan []byte, buffers)
	for range buffers {
		l.buffers <- nil
	}
}

// Open returns the cache that the flags ask for, or nil. It fails only if the folder can never be used.
func Open(f Flags, logger *slog.Logger) (*Cache, error) {
	if f.CacheDir == "" {
		return nil, nil
	}
	return open(f, folderIn(f.CacheDir), logger)
}

func open(f Flags, d disk, logger *slog.Logger) (*Cache, error) {
	if f.CacheSize < leastSize {
		return nil, errors.New("--cache-size must be at least 16MiB")
	}
	c := &Cache{logger: logger, disk: d, kms: f.CacheKMS, evicted: make(chan struct{}, 1), index: newIndex(int64(f.CacheSize))}
	c.reading.open("reads", readBuffers)
	c.writing.open("writes", writeBuffers)
	first := make(chan error, 1)
	go func() { first <- c.survey() }()
	select {
	case err := <-first:
		if isMistake(err) {
			return nil, fmt.Errorf("--cache-dir: %w", err)
		}
	case <-time.After(firstSurvey):
		c.turnOff(&c.writing, errHung)
	}
	return c, nil
}

// Run looks after the folder until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.evicted:
		case <-time.After(surveyEvery):
		}
		_ = c.survey() // it has told the log
	}
}

// isMistake tells a folder that the operator must mend from a disk that may recover.
func isMistake(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EROFS)
}

// survey brings the index into line with the folder, and turns the cache on again once the disk works.
func (c *Cache) survey() error {
	began := time.Now()
	names, err := c.disk.list()
	if err != nil {
		c.turnOff(&c.writing, err)
		return err
	}
	var unknown []string
	c.change(func(x *index) { unknown = x.reconcile(names, began) })
	found := c.disk.describe(unknown)
	c.change(func(x *index) { x.adopt(found, time.Now()) })

	if !c.reading.off.Load() && !c.writing.off.Load() {
		return nil
	}
	began = time.Now()
	err = c.disk.probe()
	if time.Since(began) < slowAfter {
		c.turnOn(&c.reading) // a disk that refuses the probe at once is only full
		if err == nil {
			c.turnOn(&c.writing)
		}
	}
	return nil
}

func (c *Cache) turnOff(l *lane, why error) {
	if !l.off.Swap(true) {
		c.logger.Warn("the disk cache is off until its disk works again", "for", l.name, "error", why)
	}
}

func (c *Cache) turnOn(l *lane) {
	if l.off.Swap(false) {
		c.logger.Info("the disk cache is on again", "for", l.name)
	}
}

// change changes the index, and has the files removed that it lets go.
func (c *Cache) change(do func(*index)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do(c.index)
	if len(c.index.unwanted) > 0 && !c.index.removing {
		c.index.removing = true
		go c.removeUnwanted()
	}
}

// removeUnwanted runs in one goroutine at a time.
func (c *Cache) removeUnwanted() {
	for {
		c.mu.Lock()
		names := c.index.unwanted
		c.index.unwanted = nil
		c.index.removing = len(names) > 0
		c.mu.Unlock()
		if len(names) == 0 {
			return
		}
		for _, name := range names {
			watchdog := owntime.AfterFunc(hungAfter, func() { c.turnOff(&c.writing, errHung) })
			if err := c.disk.remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				c.turnOff(&c.writing, err)
			}
			watchdog.Stop()
		}
	}
}

// Evict removes what was stored of some contents. Each is given with the time of its eviction, and later bytes stay.
func (c *Cache) Evict(contents map[uint64]time.Time) {
	c.change(func(x *index) { x.evict(contents) })
	select {
	case c.evicted <- struct{}{}: // an agent that has ended may have left files that the index lacks
	default:
	}
}
