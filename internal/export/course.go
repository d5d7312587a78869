package export

// This file decides which records a scan reads next.
//
// A long scan must follow a running store to later states, since the store deletes the tables of earlier ones. A rename
// can then move an object from the keys that are still to come to those that have been read. So an export reads those
// keys again, until it has read all of its range in one state, and takes the versions that it has not seen yet.

import (
	"errors"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/object"
)

// mostLaps is how often a key is read before an export gives up on finding one state.
const mostLaps = 6

// ErrNoOneState ends an export that has visited every key.
var ErrNoOneState = errors.New("the store changes faster than its keys can be read, so an object that was renamed meanwhile " +
	"may be missing: export a backup, or a longer prefix")

// A course is the way of one scan through its range.
type course interface {
	// rest returns the records to read next. It is empty at the end.
	rest() catalog.Range
	// take is told of the records of rest before end, and of the checkpoint on which their state rests. It returns those to visit.
	take(page []catalog.Pair, end string, base checkpoint.Manifest) ([]catalog.Pair, error)
}

// onePass reads each record once, as a listing of S3 does.
type onePass struct{ left catalog.Range }

func (p *onePass) rest() catalog.Range { return p.left }

func (p *onePass) take(page []catalog.Pair, end string, _ checkpoint.Manifest) ([]catalog.Pair, error) {
	p.left.From = end
	return page, nil
}

// laps reads a bucket's versions until it has had all of them in one state. A later lap begins again at a lower key.
type laps struct {
	bucket string
	due    []stretch // in the order of reading
	done   []stretch // in the state below
	state  string    // the folder of its checkpoint
	// recent has the visited versions that were newer than their state's checkpoint. The log's length bounds them.
	recent map[stampedKey]bool
}

type stampedKey struct {
	key   string
	stamp uint64
}

// stretch is some keys that have been read equally often, and last in the same state.
type stretch struct {
	catalog.Range
	reads int
	stamp uint64 // of that state's checkpoint. Any version up to it has been visited.
}

func newLaps(bucket string, r catalog.Range) *laps {
	return &laps{bucket: bucket, due: []stretch{{Range: r}}, recent: map[stampedKey]bool{}}
}

func (l *laps) rest() catalog.Range {
	if len(l.due) == 0 {
		return catalog.Range{}
	}
	return l.due[0].Range
}

func (l *laps) take(page []catalog.Pair, end string, base checkpoint.Manifest) (unseen []catalog.Pair, _ error) {
	from := l.due[0]
	if from.reads == mostLaps {
		return nil, ErrNoOneState
	}
	for _, p := range page {
		err := catalog.AsVersions(l.bucket, func(v object.Version) error {
			name := stampedKey{p.Key, v.Stamp}
			if from.reads == 0 || v.Stamp > from.stamp && !l.recent[name] {
				unseen = append(unseen, p)
			}
			if v.Stamp > base.Position.Stamp {
				l.recent[name] = true
			}
			return nil
		})(p)
		if err != nil {
			return nil, err
		}
	}
	l.advance(end, base)
	return unseen, nil
}

// advance moves the keys before end from due to done. What was done in an earlier state is due again.
func (l *laps) advance(end string, base checkpoint.Manifest) {
	if base.Folder != l.state {
		l.due = append(l.due, l.done...)
		l.done = nil
		l.state = base.Folder
	}
	read := stretch{catalog.Range{From: l.due[0].From, To: end}, l.due[0].reads + 1, base.Position.Stamp}
	if last := len(l.done) - 1; last >= 0 && l.done[last].To == read.From && l.done[last].reads == read.reads {
		l.done[last].To = end
	} else {
		l.done = append(l.done, read)
	}
	l.due[0].From = end
	if end >= l.due[0].To {
		l.due = slices.Delete(l.due, 0, 1)
	}
}
