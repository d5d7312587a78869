package traffic

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/load"
)

const (
	// The AWS CLI's defaults, for uploads and downloads alike.
	partSize    = 8 << 20
	partsAtOnce = 10
	// operationLimit is how long a read or an upload may take before it has failed.
	operationLimit = 2 * time.Minute
)

// Record is one read or upload.
type Record struct {
	Way     Way
	Key     string
	Size    int64
	Machine int
	// Together is how many reads of the file were due at this instant.
	Together int
	// Due counts from the start of the run, and Wait from Due to the last byte. Late is the
	// part of Wait that passed before the load generator began the operation.
	Due, Wait, Late time.Duration
	// Request is the id of the GET that ended last.
	Request string `json:",omitempty"`
	Error   string `json:",omitempty"`
}

// Player plays one machine's part.
//
// No plan can know when an upload will end, so its writer tells the readers' machines, as a
// workflow engine would. Each answers when it has read the file, and the writer then deletes it.
// The machines say nothing else to each other, and their clocks need agree only on Start.
type Player struct {
	Settings
	Machine int
	// Peers are the addresses at which the machines listen, this one included.
	Peers []string
	Start time.Time
	// Store is reached through an endpoint drawn for each task.
	Store load.Store

	files  []File
	reader *load.Reader
	web    *http.Client

	mu      sync.Mutex
	records []Record
}

// Play returns once this machine's uploads and reads are over. It hears its peers on listener.
func (p *Player) Play(ctx context.Context, listener net.Listener) ([]Record, error) {
	p.files = p.Plan()
	p.reader = load.NewReader(p.Store)
	p.web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	// An upload and then a read may each take their whole limit. Beyond that, a peer has died.
	ctx, cancel := context.WithDeadline(ctx, p.Start.Add(p.End()+3*operationLimit))
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)

	mux := http.NewServeMux()
	for i, f := range p.files {
		if f.Writer == p.Machine {
			tasks.Go(func() error { return p.write(ctx, i) })
		}
		for r, read := range f.Reads {
			if read.Machine == p.Machine {
				done := make(chan struct{})
				mux.Handle("POST "+noticePath(i, r), p.onNotice(ctx, f, read, done))
				tasks.Go(func() error { return await(ctx, done) })
			}
		}
	}
	server := &http.Server{Handler: mux}
	go server.Serve(listener)
	if err := tasks.Wait(); err != nil {
		server.Close()
		return nil, err
	}
	return p.records, server.Shutdown(context.WithoutCancel(ctx))
}

func noticePath(file, read int) string { return fmt.Sprintf("/files/%d/reads/%d", file, read) }

func await[T any](ctx context.Context, event <-chan T) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// write uploads a file, has it read, and deletes it. It fails only if the run cannot go on.
func (p *Player) write(ctx context.Context, file int) error {
	f := p.files[file]
	due := p.Start.Add(f.Start)
	if err := await(ctx, time.After(time.Until(due))); err != nil {
		return err
	}
	endpoint := rand.IntN(p.Store.Endpoints())
	written := p.measure(ctx, Record{Way: Upload, Key: f.Key, Size: f.Size}, due, func(ctx context.Context) (string, error) {
		return "", p.Store.Put(ctx, endpoint, f.Key, f.Content.Section(0, f.Size), partSize)
	})
	var readers errgroup.Group
	for r, read := range f.Reads {
		readers.Go(func() error {
			return p.notify(ctx, "http://"+p.Peers[read.Machine]+noticePath(file, r)+"?written="+strconv.FormatBool(written))
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	if err := p.Store.Delete(ctx, endpoint, f.Key); err != nil {
		slog.Warn("a file was left behind", "key", f.Key, "error", err)
	}
	return nil
}

func (p *Player) notify(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return err
	}
	response, err := p.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s: do all machines have the same settings?", url, response.Status)
	}
	return nil
}

// onNotice makes one read, unless its upload failed or the run is over, and then closes done.
func (p *Player) onNotice(ctx context.Context, f File, read Read, done chan<- struct{}) http.HandlerFunc {
	return func(_ http.ResponseWriter, notice *http.Request) {
		defer close(done)
		due := time.Now().Add(read.Lag)
		if notice.FormValue("written") != "true" || due.Sub(p.Start) > p.End()+coolDown {
			return
		}
		if await(ctx, time.After(time.Until(due))) != nil {
			return
		}
		record := Record{Way: read.Way, Key: f.Key, Size: f.Size, Together: f.together(read)}
		p.measure(ctx, record, due, func(ctx context.Context) (string, error) {
			trace, err := p.reader.Read(ctx, rand.IntN(p.Store.Endpoints()), f.Object, read.Way.shape())
			return trace.Last.ID, err
		})
	}
}

func (w Way) shape() load.Shape {
	switch w {
	case TenRanges:
		return load.Shape{Streams: 10}
	case CLI:
		return load.Shape{Head: true, Streams: partsAtOnce, RangeSize: partSize}
	default:
		return load.Shape{Streams: 1}
	}
}

// measure runs an operation, completes its record, and reports whether it succeeded.
func (p *Player) measure(ctx context.Context, r Record, due time.Time, operation func(context.Context) (requestID string, err error)) bool {
	ctx, cancel := context.WithTimeout(ctx, operationLimit)
	defer cancel()
	r.Machine = p.Machine
	r.Due = due.Sub(p.Start)
	r.Late = time.Since(due)
	id, err := operation(ctx)
	r.Wait = time.Since(due)
	r.Request = id
	if err != nil {
		r.Error = err.Error()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.records = append(p.records, r)
	return err == nil
}
