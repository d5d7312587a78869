package traffic

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/load"
)

const (
	// operationLimit is how long a read or an upload may take before it has failed.
	operationLimit = 2 * time.Minute
	// stockSpeed is how many times faster than the run's uploads the stock is written. With no reads
	// beside it, that loads the gateways less than the run does.
	stockSpeed    = 2
	linkedSettles = 3 * time.Second
)

// Record is one read or upload.
type Record struct {
	Way     Way
	Key     string
	Size    int64
	Machine int
	// Together is how many reads of the file were due at this instant.
	Together int
	// Old and Linked describe the file. Lag is how long after the upload a read was due.
	Old, Linked bool          `json:",omitempty"`
	Lag         time.Duration `json:",omitempty"`
	// Received is what came in over the machine's link during a crowd's read, for anyone.
	Received int64 `json:",omitempty"`
	// Due counts from the start of the run, and Wait from Due to the last byte. Late is the
	// part of Wait that passed before the load generator began the operation.
	Due, Wait, Late time.Duration
	// Request is the id of the GET that ended last.
	Request string `json:",omitempty"`
	Error   string `json:",omitempty"`
	// Gateway served or referred a read's last block, if the nodes' logs say so.
	Gateway string `json:",omitempty"`
	// Causes divides an upload's Wait, and a read's if the nodes have logged what it waited for.
	Causes map[string]time.Duration `json:",omitempty"`
	// MetFullHost says that the lab's own cores were full for some of that time.
	MetFullHost bool `json:",omitempty"`
	// Refused says that the error was a 503 SlowDown.
	Refused bool `json:",omitempty"`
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
	// Own and Linked are the two buckets, each reached through an endpoint drawn for each task. Only a crowd needs Linked.
	Own, Linked load.Store

	files   []File
	web     *http.Client
	readers map[load.Store]*load.Reader

	mu      sync.Mutex
	records []Record
}

func (p *Player) storeOf(f File) load.Store {
	if f.Linked {
		return p.Linked
	}
	return p.Own
}

func (p *Player) put(ctx context.Context, f File, object load.Object) error {
	store := p.storeOf(f)
	return store.Put(ctx, rand.IntN(store.Endpoints()), object.Key, object.Content.Section(0, object.Size), load.CLIPart)
}

// Stock writes this machine's part of what the old files' readers will read, from Start on.
func (p *Player) Stock(ctx context.Context) error {
	writers, ctx := errgroup.WithContext(ctx)
	for _, f := range p.Plan() {
		if !f.Old || f.Writer != p.Machine {
			continue
		}
		writers.Go(func() error {
			due := p.Start.Add(time.Duration(float64(f.Start-max(0, p.Warmup-longestLag)) * p.Old / 100 / stockSpeed))
			if err := await(ctx, time.After(time.Until(due))); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, operationLimit)
			defer cancel()
			if err := p.put(ctx, f, f.input()); err != nil || !f.Linked {
				return err
			}
			// A linked file is hot only once it has been read, at an age at which its date tells it from any other version.
			time.Sleep(linkedSettles)
			_, err := load.NewReader(p.Linked).Read(ctx, 0, f.input(), TenRanges.shape())
			return err
		})
	}
	return writers.Wait()
}

// Play returns once this machine's uploads and reads are over. It hears its peers on listener.
func (p *Player) Play(ctx context.Context, listener net.Listener) ([]Record, error) {
	p.files = p.Plan()
	p.readers = map[load.Store]*load.Reader{p.Own: load.NewReader(p.Own), p.Linked: load.NewReader(p.Linked)}
	p.web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	// An upload and then a read may each take their whole limit. Beyond that, a peer has died.
	ctx, cancel := context.WithDeadline(ctx, p.Start.Add(p.End()+3*operationLimit))
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)

	mux := http.NewServeMux()
	if p.Crowd && p.Machine == crowdWriter {
		tasks.Go(func() error { return p.callCrowds(ctx) })
	}
	for i, f := range p.files {
		if !p.Crowd && f.Writer == p.Machine {
			tasks.Go(func() error { return p.write(ctx, i, p.Start.Add(f.Start)) })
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

// write uploads a file when it is due, and has it read. It fails only if the run cannot go on.
func (p *Player) write(ctx context.Context, file int, due time.Time) error {
	f := p.files[file]
	if err := await(ctx, time.After(time.Until(due))); err != nil {
		return err
	}
	written := p.measure(ctx, Record{Way: Upload, Key: f.Key, Size: f.Size, Linked: f.Linked}, due, func(ctx context.Context, r *Record) error {
		var mu sync.Mutex
		var requests []time.Time
		err := p.put(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) {
			mu.Lock()
			defer mu.Unlock()
			requests = append(requests, time.Now())
		}}), f, f.Object)
		if err == nil && len(requests) > 2 { // the first request created the upload, and the last one completed it
			firstPart, complete := requests[1], requests[len(requests)-1]
			r.Causes = map[string]time.Duration{"create": firstPart.Sub(due), "parts": complete.Sub(firstPart), "complete": time.Since(complete)}
		}
		return err
	})
	return p.haveRead(ctx, file, written || f.Old)
}

// haveRead tells a file's readers whether their input exists, waits for them, and deletes it.
func (p *Player) haveRead(ctx context.Context, file int, exists bool) error {
	f := p.files[file]
	var readers errgroup.Group
	for r, read := range f.Reads {
		readers.Go(func() error {
			return p.notify(ctx, "http://"+p.Peers[read.Machine]+noticePath(file, r)+"?written="+strconv.FormatBool(exists))
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	if err := await(ctx, time.After(min(p.Keep, time.Until(p.Start.Add(p.End()+coolDown))))); err != nil {
		return err
	}
	store := p.storeOf(f)
	if err := store.Delete(ctx, rand.IntN(store.Endpoints()), f.input().Key); err != nil {
		slog.Warn("a file was left behind", "key", f.input().Key, "error", err)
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
		if notice.FormValue("written") != "true" || !p.Crowd && due.Sub(p.Start) > p.End()+coolDown {
			return
		}
		if await(ctx, time.After(time.Until(due))) != nil {
			return
		}
		record := Record{Way: read.Way, Key: f.Key, Size: f.Size, Together: f.together(read), Old: f.Old, Linked: f.Linked, Lag: read.Lag}
		p.measure(ctx, record, due, func(ctx context.Context, r *Record) error {
			if p.Crowd {
				before := received()
				defer func() { r.Received = received() - before }()
			}
			store := p.storeOf(f)
			trace, err := p.readers[store].Read(ctx, rand.IntN(store.Endpoints()), f.input(), read.Way.shape())
			r.Request = trace.Last.ID
			return err
		})
	}
}

func (w Way) shape() load.Shape {
	switch w {
	case TenRanges:
		return load.Shape{Streams: 10}
	case CLI:
		return load.AsTheCLI()
	default:
		return load.Shape{Streams: 1}
	}
}

// measure runs an operation, completes its record, and reports whether it succeeded.
func (p *Player) measure(ctx context.Context, r Record, due time.Time, operation func(context.Context, *Record) error) bool {
	ctx, cancel := context.WithTimeout(ctx, operationLimit)
	defer cancel()
	r.Machine = p.Machine
	r.Due = due.Sub(p.Start)
	r.Late = time.Since(due)
	err := operation(ctx, &r)
	r.Wait = time.Since(due)
	if err != nil {
		r.Error = err.Error()
		r.Refused = errors.Is(err, load.ErrSlowDown)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.records = append(p.records, r)
	return err == nil
}
