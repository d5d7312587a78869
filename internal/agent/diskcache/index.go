package diskcache

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// mostRuns and mostGhosts bound the index's memory. In a large cache, a short run is charged more than its size.
	mostRuns   = 1 << 16
	mostGhosts = 1 << 15
	// staleAfter is how long a run that was read again keeps its protection without a further read.
	staleAfter = time.Hour
)

// run is some bytes of an object, in one file. The runs of an object do not overlap.
type run struct {
	fileName
	size         int64 // including bytes that are on their way to the file
	reused       bool
	stored, used time.Time
	firstRead    time.Time // zero while it has only been read ahead
	marked       time.Time // when its file was last told of a read

	place   *list.Element // nil once it has been dropped
	pins    int           // of downloads that have no other source for it
	writes  int           // that are under way
	written chan struct{} // closed when those have ended
}

func (r *run) end() int64 { return r.from + r.size }

// index knows what the cache holds, and decides what makes room. It does no I/O, and reads no clock.
//
// The problem: a machine's tasks read one reference again and again, and between those reads, far more bytes that
// nobody will want again. Under LRU those would push the reference out. So runs wait in two lines:
//
//   - A new run joins those that were read once, and may replace only such runs, the oldest first.
//   - A run that a later download reads joins the reused. So does one that is stored a second time, which its ghost shows.
//   - A reused run gives way only if it is stale, or to a run that has been read twice since its own last read.
//     So a file that is larger than the cache keeps a fixed part there, where under LRU each pass would miss it all.
type index struct {
	limit, charged int64
	objects        map[Name][]*run // by offset
	once, reused   list.List       // of *run, the longest unused first
	// ghosts has, for runs that were dropped or never stored for lack of room, when they were last read.
	ghosts *simplelru.LRU[runName, time.Time]

	// lastEviction is the time of the latest. Another process's files from before it are not adopted, whatever their
	// content. That costs at most what was stored since the last survey, and saves remembering each eviction.
	lastEviction time.Time

	unwanted []string // files that are to be removed
	removing bool     // the Cache is at that
}

func newIndex(limit int64) *index {
	ghosts, _ := simplelru.NewLRU[runName, time.Time](mostGhosts, nil) // fails only for a size of 0
	return &index{limit: limit, objects: map[Name][]*run{}, ghosts: ghosts}
}

// charge is what a run of that size counts for. A file takes whole blocks of the disk.
func (x *index) charge(size int64) int64 {
	const block = 4096
	return max((storedSize(size)+block-1)/block*block, x.limit/mostRuns)
}

// after returns the object's runs, and the place of the first that ends after an offset.
func (x *index) after(n Name, offset int64) ([]*run, int) {
	runs := x.objects[n]
	i, _ := slices.BinarySearchFunc(runs, offset+1, func(r *run, end int64) int { return cmp.Compare(r.end(), end) })
	return runs, i
}

// find returns the run that holds the byte at an offset. If there is none, it returns how many of the next bytes
// are missing, up to most.
func (x *index) find(n Name, offset, most int64) (_ *run, missing int64) {
	runs, i := x.after(n, offset)
	switch {
	case i == len(runs):
		return nil, most
	case runs[i].from <= offset:
		return runs[i], 0
	}
	return nil, min(most, runs[i].from-offset)
}

// cover returns the runs that hold the bytes [from, to), up to the first that is missing.
func (x *index) cover(n Name, from, to int64) []*run {
	runs, first := x.after(n, from)
	end := first
	for ; end < len(runs) && runs[end].from <= from && from < to; end++ {
		from = runs[end].end()
	}
	return runs[first:end]
}

// begin adds a run of bytes that are missing, or returns nil if they deserve no room.
func (x *index) begin(name runName, size int64, now time.Time) *run {
	lastRead, reused := x.ghosts.Peek(name)
	r := &run{fileName: fileName{name, rand.Uint32()}, size: size, reused: reused, stored: now, used: now}
	if !x.makeRoom(x.charge(size), r, lastRead, now) {
		x.ghosts.Add(name, now)
		return nil
	}
	x.insert(r)
	return r
}

// extend adds missing bytes to the end of a run, and reports whether it could.
func (x *index) extend(r *run, more int64, now time.Time) bool {
	if r.place == nil || r.size%cellSize != 0 || r.size+more > longestRun {
		return false
	}
	lastRead, _ := x.ghosts.Peek(r.runName)
	extra := x.charge(r.size+more) - x.charge(r.size)
	if !x.makeRoom(extra, r, lastRead, now) {
		return false
	}
	r.size += more
	x.charged += extra
	return true
}

// makeRoom drops runs until so many more bytes fit, for a run whose bytes were last read at that time, if ever.
func (x *index) makeRoom(bytes int64, wanted *run, lastRead, now time.Time) bool {
	for x.charged+bytes > x.limit {
		victim := oldest(&x.reused, wanted)
		once := oldest(&x.once, wanted)
		switch {
		case victim != nil && now.Sub(victim.used) > staleAfter:
		case once != nil:
			victim = once
		case victim == nil || !victim.used.Before(lastRead):
			return false
		}
		x.ghosts.Add(victim.runName, victim.used)
		x.drop(victim)
	}
	return true
}

func oldest(line *list.List, but *run) *run {
	for e := line.Front(); e != nil; e = e.Next() {
		if r := e.Value.(*run); r != but && r.pins == 0 {
			return r
		}
	}
	return nil
}

func (x *index) lineOf(r *run) *list.List {
	if r.reused {
		return &x.reused
	}
	return &x.once
}

func (x *index) insert(r *run) {
	runs, i := x.after(r.Name, r.from)
	x.objects[r.Name] = slices.Insert(runs, i, r)
	r.place = x.lineOf(r).PushBack(r)
	x.charged += x.charge(r.size)
}

// noteRead counts a read by a download that began at that time. A download that finds its own bytes does not count.
func (x *index) noteRead(r *run, began, now time.Time) {
	if r.firstRead.IsZero() {
		r.firstRead = now
	}
	if r.place == nil || !began.After(r.firstRead) {
		return
	}
	x.lineOf(r).Remove(r.place)
	r.reused = true
	r.used = now
	r.place = x.reused.PushBack(r)
}

// drop takes a run out. Its file follows once no write can create it again.
func (x *index) drop(r *run) {
	if r.place == nil {
		return
	}
	x.lineOf(r).Remove(r.place)
	r.place = nil
	x.charged -= x.charge(r.size)
	runs, i := x.after(r.Name, r.from)
	x.objects[r.Name] = slices.Delete(runs, i, i+1)
	if len(runs) == 1 {
		delete(x.objects, r.Name)
	}
	if r.writes == 0 {
		x.unwanted = append(x.unwanted, r.file())
	}
}

func (x *index) beginWrite(r *run) {
	if r.writes == 0 {
		r.written = make(chan struct{})
	}
	r.writes++
}

func (x *index) endWrite(r *run) {
	r.writes--
	if r.writes > 0 {
		return
	}
	close(r.written)
	r.written = nil
	if r.place == nil {
		x.unwanted = append(x.unwanted, r.file())
	}
}

func (x *index) all() (all []*run) {
	for _, runs := range x.objects {
		all = append(all, runs...)
	}
	return all
}

func (x *index) evict(contents map[uint64]time.Time) {
	for _, evicted := range contents {
		if evicted.After(x.lastEviction) {
			x.lastEviction = evicted
		}
	}
	for _, r := range x.all() {
		if evicted, named := contents[r.Content]; named && r.stored.Before(evicted) {
			x.drop(r)
		}
	}
}

// reconcile takes the folder's files, as listed after a time. It drops the runs that have lost theirs, and returns
// the files that it does not know.
func (x *index) reconcile(files []string, listed time.Time) (unknown []string) {
	known := map[string]*run{}
	for _, r := range x.all() {
		known[r.file()] = r
	}
	for _, file := range files {
		if known[file] == nil {
			unknown = append(unknown, file)
		}
		delete(known, file)
	}
	for _, r := range known {
		if r.writes == 0 && listed.Sub(r.stored) > hungAfter { // a younger one's file may have come after the listing
			x.drop(r)
		}
	}
	return unknown
}

// adopt adds runs that another process has stored, as far as they fit.
func (x *index) adopt(found []*run, now time.Time) {
	slices.SortFunc(found, func(a, b *run) int { return a.used.Compare(b.used) })
	for _, r := range found {
		ours, missing := x.find(r.Name, r.from, r.size)
		if ours != nil && ours.fileName == r.fileName {
			continue // this process has begun that file since the listing
		}
		var lastRead time.Time
		if r.reused {
			lastRead = r.used
		}
		if r.size > 0 && missing == r.size && r.stored.After(x.lastEviction) && x.makeRoom(x.charge(r.size), r, lastRead, now) {
			x.insert(r)
		} else {
			x.unwanted = append(x.unwanted, r.file())
		}
	}
}
