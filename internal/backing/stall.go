package backing

import (
	"sync"
	"time"
)

// See journal/bucket-client.md for slowUploadLimit. See journal/runs/soak.md for unluckiest.
const (
	// largeUpload is a body that a slow bucket may need longer than the stall limit for.
	largeUpload = 256 << 10
	// slowUploadLimit is after how many stall limits even an upload that seems merely slow is given up.
	slowUploadLimit = 7
	// unluckiest is how many times slower than another an upload may be, byte for byte.
	unluckiest = 4
	// maxLateObjects bounds the objects whose reads are remembered to have stalled.
	maxLateObjects = 1024
)

// stallDetector tells a slow server from a dead one, and both from one request that hangs.
// An upload cannot tell by itself: socket buffers swallow its body at once, and
// then all three look like silence. It does no I/O and reads no clock.
type stallDetector struct {
	stall time.Duration

	mu          sync.Mutex
	heard       time.Time // the last answer to anything
	silentSince time.Time // the first request since then; zero if none
	probed      time.Time
	readInTime  time.Time // the last answer to a ranged read within the stall limit
	uploads     int       // large ones under way
	lastQuick   bool      // whether the last large upload was quick
	quick       flight    // the last large upload that was quick
	quickTook   time.Duration
	late        map[string]bool // the objects of which a read has stalled, and none has been answered in time since
}

// flight is one request that awaits its answer.
type flight struct {
	size            int64 // of its body
	began, progress time.Time
	object          string        // of a ranged read
	patience        time.Duration // its limit while the bucket answers others, if an earlier read of the object stalled
}

func (f *flight) large() bool { return f.size >= largeUpload }

func (p *stallDetector) begin(now time.Time, size int64) *flight {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := &flight{size: size, began: now, progress: now}
	if p.silentSince.IsZero() {
		p.silentSince = now
	}
	if f.large() {
		p.uploads++
	}
	return f
}

// reads says that a request is for a range of an object.
//
// A read that hangs is best sent again, but one that is only late would then never end. So once one has stalled,
// the reads of that object get twice the time, as long as the bucket shows life. With more, a few hangs in a row
// would use up the time that a client's read has for all its tries.
func (p *stallDetector) reads(f *flight, object string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f.object = object
	if p.late[object] {
		f.patience = 2 * p.stall
	}
}

func (p *stallDetector) noteLate(object string) {
	if p.late == nil || len(p.late) >= maxLateObjects && !p.late[object] {
		p.late = map[string]bool{}
	}
	p.late[object] = true
}

// sent notes that the socket took more of the body.
func (p *stallDetector) sent(now time.Time, f *flight) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f.progress = now
}

// excuse takes a time in which this process could not run off a request's silence.
func (p *stallDetector) excuse(f *flight, lost time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f.progress = f.progress.Add(lost)
}

func (p *stallDetector) end(now time.Time, f *flight, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if answered {
		p.heard = now
		p.silentSince = time.Time{}
		if f.object != "" && now.Sub(f.began) < p.stall {
			p.readInTime = now
			delete(p.late, f.object)
		}
	}
	if !f.large() {
		return
	}
	p.uploads--
	p.lastQuick = answered && now.Sub(f.began) < p.stall/4
	if p.lastQuick {
		p.quick = *f
		p.quickTook = now.Sub(f.began)
	}
}

// judge says whether to ask the server for a sign of life, and whether to give a request up.
func (p *stallDetector) judge(now time.Time, f *flight) (probe bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	age := now.Sub(f.began)
	idle := now.Sub(f.progress)
	silent := !p.silentSince.IsZero() && now.Sub(p.silentSince) >= p.stall*5/4
	mayBeLate := idle < f.patience && !silent && !p.readInTime.After(f.began) // if others are in time, this one hangs
	switch {
	case f.size > 0 && silent && idle > p.stall/2: // the silence may be old news: allow for a probe
		return false, ErrUnreachable
	case idle >= p.stall && !p.mayJustBeSlow(f, idle) && !mayBeLate, idle >= slowUploadLimit*p.stall:
		if f.object != "" {
			p.noteLate(f.object)
		}
		return false, ErrStalled
	}
	probe = (f.size > 0 || f.patience > 0) && min(age, now.Sub(p.heard), now.Sub(p.probed)) >= p.stall/4
	if probe {
		p.probed = now
	}
	return probe, nil
}

// mayJustBeSlow reports whether a silent upload should be given more time.
//
// A slow bucket and a hung connection look alike, so we compare with the most recent
// upload that finished quickly. This one is hung if both of these hold:
//
//  1. The quick upload is comparable: it was at least half this size, or at its rate
//     this one would have finished four times by now.
//  2. It shows how the bucket is doing now: it started after this one, or it was the
//     last to finish and no other large upload is running.
//
// A small request is never given more time. See journal/bucket-client.md.
func (p *stallDetector) mayJustBeSlow(f *flight, idle time.Duration) bool {
	overtaken := p.quick.began.Sub(f.began) > p.stall/16
	alone := p.uploads == 1 && p.lastQuick
	outrun := idle.Seconds()*float64(p.quick.size) > unluckiest*p.quickTook.Seconds()*float64(f.size)
	hangs := (2*p.quick.size >= f.size || outrun) && (overtaken || alone)
	return f.large() && !hangs
}
