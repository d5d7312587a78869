package users

// An expiring key names its grantor by a fingerprint, which an entry has again when it is put back. So a gateway remembers
// when each grantor was last removed, and refuses the keys that were issued before. It shares that through a note in the catalog.
//
// An entry can also be removed while its gateway is stopped. So the note names the grantors that have issued keys, and a
// gateway takes those for removed that its file lacks. It judges that only when it has just read the file, since its
// file may be merely behind at other times. A file with a mistake in it removes nothing for good.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
)

const (
	// LongestSession is the longest life of an expiring key.
	LongestSession = 12 * time.Hour
	// A removal is remembered until the keys from before it have expired, by any clock whose signatures are accepted.
	removalLife = LongestSession + time.Hour

	revocationsNote = "revocations\x00"
	shareRetry      = 2 * time.Second
	// firstRecallRetry is short, since no expiring key is accepted meanwhile.
	firstRecallRetry = 50 * time.Millisecond
	// recallEvery is how soon a gateway learns of a removal that its own file never showed.
	recallEvery = 2 * time.Second
)

// Notes is the store's notes.
type Notes interface {
	Notes(ctx context.Context, names ...string) (map[string]string, error)
	ReplaceNote(ctx context.Context, name, old, text string) error
}

// revocations is the note's JSON. Grantors are named by a keyed hash, since a fingerprint would let the bucket's readers try out secrets.
type revocations struct {
	Issuers map[string]bool  `json:"issuers"`
	Removed map[string]int64 `json:"removed"` // in Unix milliseconds
}

// Revocations is what a gateway knows of removed grantors.
type Revocations struct {
	secret  string
	changed chan struct{}

	mu    sync.RWMutex
	known revocations
	// inFile has the grantors of the last file without a mistake, which was read at readAt.
	inFile map[string]bool
	readAt time.Time
	// compared is the readAt of the last file that the note has been brought in line with.
	compared time.Time
	// Whether a reading of the note has ever failed, and whether one has ever succeeded.
	failed, recalled bool
}

func newRevocations(secret string) *Revocations {
	return &Revocations{secret: secret, changed: make(chan struct{}, 1), known: revocations{map[string]bool{}, map[string]int64{}}}
}

func (r *Revocations) nameOf(grantor Fingerprint) string {
	hash := hmac.New(sha256.New, []byte(r.secret))
	hash.Write(grantor[:])
	return base64.RawURLEncoding.EncodeToString(hash.Sum(nil)[:9])
}

// follow is told of each version of the file that has no mistake.
func (r *Revocations) follow(keys *Keyring, now time.Time) {
	inFile := map[string]bool{}
	for f := range keys.grantors {
		if _, stands := keys.Find(f, true); stands {
			inFile[r.nameOf(f)] = true
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for name := range r.inFile {
		if !inFile[name] {
			r.remove(name, now)
		}
	}
	r.inFile = inFile
	r.readAt = now
	r.prompt()
}

func (r *Revocations) remove(name string, now time.Time) {
	r.known.Removed[name] = max(now.UnixMilli(), r.known.Removed[name]+1)
	delete(r.known.Issuers, name)
}

func (r *Revocations) prompt() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// Issue notes that a grantor issues a key now. It returns the key's time, which is after any removal that another clock has dated.
func (r *Revocations) Issue(grantor Fingerprint, now time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	name := r.nameOf(grantor)
	if !r.known.Issuers[name] {
		r.known.Issuers[name] = true
		r.prompt()
	}
	return time.UnixMilli(max(now.UnixMilli(), r.known.Removed[name]+1))
}

// RemovedSince reports whether a grantor that the file has now was removed at some time since it issued a key.
func (r *Revocations) RemovedSince(grantor Fingerprint, issued time.Time) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.known.Removed) == 0 {
		return false
	}
	removed, found := r.known.Removed[r.nameOf(grantor)]
	return found && issued.UnixMilli() <= removed
}

// Recall takes in what the note says.
func (r *Revocations) Recall(ctx context.Context, read func(context.Context, ...string) (map[string]string, error)) error {
	texts, err := read(ctx, revocationsNote)
	if err == nil {
		r.merge(texts[revocationsNote])
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed = r.failed || err != nil
	return err
}

// Unknown reports whether the gateway has started while the catalog could not answer, and has not read the note since.
func (r *Revocations) Unknown() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.failed && !r.recalled
}

// Share keeps the note up to date until ctx ends. It writes the note only after a change at this gateway.
func (r *Revocations) Share(ctx context.Context, notes Notes) error {
	for r.Unknown() && r.Recall(ctx, notes.Notes) != nil && sleep.For(ctx, firstRecallRetry) {
	}
	for {
		select {
		case <-r.changed:
		case <-time.After(recallEvery):
			_ = r.Recall(ctx, notes.Notes) // or else next time
			continue
		case <-ctx.Done():
			return nil
		}
		if r.update(ctx, notes) != nil && sleep.For(ctx, shareRetry) {
			r.prompt()
		}
	}
}

func (r *Revocations) update(ctx context.Context, notes Notes) error {
	texts, err := notes.Notes(ctx, revocationsNote)
	if err != nil {
		return err
	}
	old := texts[revocationsNote]
	text, readAt := r.merge(old)
	if text != old {
		if err := notes.ReplaceNote(ctx, revocationsNote, old, text); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.compared = readAt
	return nil
}

// merge takes in the note's text. It returns the text that the note should have, by the file that was read at some time.
func (r *Revocations) merge(old string) (text string, readAt time.Time) {
	var noted revocations
	_ = json.Unmarshal([]byte(old), &noted) // there may be none

	r.mu.Lock()
	defer r.mu.Unlock()
	r.recalled = true
	for name, at := range noted.Removed {
		r.known.Removed[name] = max(r.known.Removed[name], at)
	}
	issuers := maps.Clone(r.known.Issuers)
	for name := range noted.Issuers {
		if r.inFile[name] || r.compared.Equal(r.readAt) {
			issuers[name] = true
		} else {
			r.remove(name, r.readAt)
		}
	}
	maps.DeleteFunc(r.known.Removed, func(_ string, at int64) bool { return time.Since(time.UnixMilli(at)) > removalLife })
	if len(issuers)+len(r.known.Removed) == 0 {
		return "", r.readAt
	}
	encoded, _ := json.Marshal(revocations{issuers, r.known.Removed}) // which has only maps of plain values
	return string(encoded), r.readAt
}
