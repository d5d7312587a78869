package catalog

// The log holds requests and not outcomes. If an entry is lost, nothing says which keys it changed, and so
// nothing says what a later copy read, or whether a later condition held. Therefore such a command
// carries a Forecast: how it would have been judged at an entry that its sender had just read.
//
// A forecast decides nothing while the log is whole. For a Salvager it is the command's outcome,
// if no entry since then is lost and no command since then was for its keys.

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"mayfly/internal/object"
)

// forecastsPerRead keeps the keys of one read within an atomic Get, and its records within some megabytes.
const forecastsPerRead = 16

// Forecast is what the sender of a command found.
type Forecast struct {
	Entry   uint64
	Refusal object.Refusal // zero if its bucket, its source and its conditions allowed it
	Copy    uint64         // the fingerprint of the version that it would have made, if it is a Copy
}

// forecastFollows stands before a command's fence, and no kind may be given its number.
const forecastFollows = 125

func codeOptionalForecast(c *coder, f **Forecast) {
	if c.reading && len(c.buf) > 0 && c.buf[0] == forecastFollows {
		*f = new(Forecast)
	}
	if *f == nil {
		return
	}
	c.value(forecastFollows)
	number(c, &(*f).Entry)
	number(c, &(*f).Refusal)
	number(c, &(*f).Copy)
}

// restsOn returns the keys whose records decide an op's outcome. An op without any needs no forecast.
func restsOn(op Op) (keys []string) {
	if bucket, key := target(op); !asksNothing(conditionOf(op)) {
		keys = append(keys, versionKey(bucket.Name, key))
	}
	switch o := op.(type) {
	case Copy:
		keys = append(keys, versionKey(o.Source.From.Name, o.Source.FromKey))
	case CreateBucket:
		keys = append(keys, bucketKey(o.Bucket.Name), linkKey(o.Bucket.Name))
	case Complete:
		if o.isInline() {
			keys = append(keys, versionKey(o.Bucket.Name, o.Version.Key), uploadKey(o.Bucket.Name, o.Version.Key, o.ID))
		}
	}
	return keys
}

// isInline reports whether the upload has no blob, by whose fate a Salvager could tell that it had ended.
func (o Complete) isInline() bool { return len(o.Version.Blobs) == 0 }

// conditionOf returns what an op that replaces a key's version asks of it.
func conditionOf(op Op) object.Condition {
	switch o := op.(type) {
	case Put:
		return o.If
	case Copy:
		return o.If
	case Complete:
		return o.If
	case Delete:
		return o.If
	}
	return object.Condition{}
}

// Forecast returns a command, without an id, for each op, and the last entry that it has seen applied.
// It takes one round trip, unless many of the ops need a forecast.
func (c *Catalog) Forecast(ctx context.Context, ops []Op) (commands []Command, entry uint64, err error) {
	commands = make([]Command, len(ops))
	var wanting []*Command
	for i, op := range ops {
		commands[i] = Command{Op: op, NotesACL: mayChangeACL(op)}
		if len(restsOn(op)) > 0 {
			wanting = append(wanting, &commands[i])
		}
	}
	for len(wanting) > forecastsPerRead {
		if _, err := c.forecastAtOnce(ctx, wanting[:forecastsPerRead]); err != nil {
			return nil, 0, err
		}
		wanting = wanting[forecastsPerRead:]
	}
	entry, err = c.forecastAtOnce(ctx, wanting)
	return commands, entry, err
}

func (c *Catalog) forecastAtOnce(ctx context.Context, commands []*Command) (entry uint64, err error) {
	var keys []string
	for _, command := range commands {
		keys = append(keys, forecastReads(command.Op)...)
	}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	snapshot, values, err := c.read(ctx, keys...)
	if err != nil {
		return 0, err
	}
	s := newState(ctx, c.kv)
	s.third = true
	for i, key := range keys {
		s.stored[key] = values[i]
	}
	for _, command := range commands {
		copied, err := s.try(command.Op)
		refusal, _ := errors.AsType[object.Refusal](err)
		command.Forecast = &Forecast{Entry: snapshot.Head.Number, Refusal: refusal, Copy: copied}
	}
	return snapshot.Head.Number, s.err
}

// forecastReads returns all that try reads.
func forecastReads(op Op) []string {
	bucket, key := target(op)
	keys := append(restsOn(op), bucketKey(bucket.Name))
	if o, isCopy := op.(Copy); isCopy {
		keys = append(keys, bucketKey(o.Source.From.Name), versionKey(bucket.Name, key))
	}
	return keys
}

// try judges an op by what it rests on, and changes nothing.
func (s *state) try(op Op) (copied uint64, refusal error) {
	switch o := op.(type) {
	case CreateBucket:
		return 0, o.nameIsFree(s)
	case Copy:
		_, next, err := o.plan(s)
		if err != nil {
			return 0, err
		}
		return fingerprint(*next), nil
	}
	bucket, key := target(op)
	old, err := s.version(bucket, key)
	if _, isDelete := op.(Delete); err != nil || isDelete && old == nil {
		return 0, err
	}
	if o, completes := op.(Complete); completes && o.isInline() && (old == nil || old.Content != o.Version.Content) {
		if _, err := s.openUpload(bucket, key, o.ID); err != nil {
			return 0, err
		}
	}
	return 0, s.holds(conditionOf(op), old)
}

// fingerprint leaves out the stamp and the date, which differ in a replay that lacks entries.
func fingerprint(v object.Version) uint64 {
	v.Stamp = 0
	v.Modified = time.Time{}
	hash := hashOf(encode(v, codeUpToParts))
	return binary.BigEndian.Uint64(hash[:])
}
