package catalog

import (
	"slices"

	"mayfly/internal/object"
)

// This file holds what a Salvager makes of forecasts (forecast.go). Logs before format 4 have none.

// trusted returns a command's forecast if that must have been its outcome, and otherwise nil.
func (r *Salvager) trusted(c Command) *Forecast {
	f := c.Forecast
	if f != nil && f.Refusal == object.ErrNoSuchUpload { // no upload opens again
		return f
	}
	if f == nil || f.Entry < r.lost || slices.ContainsFunc(restsOn(c.Op), func(key string) bool { return r.tried[key] > f.Entry }) {
		return nil
	}
	return f
}

// withoutConditions is for an op whose conditions are known to have held, if of versions that are lost.
func withoutConditions(op Op) Op {
	switch o := op.(type) {
	case Put:
		o.If = object.Condition{}
		return o
	case Copy:
		o.If = object.Condition{}
		o.Source.FromIf = object.Condition{}
		return o
	case Complete:
		o.If = object.Condition{}
		return o
	case Delete:
		o.If = object.Condition{}
		return o
	}
	return op
}

// knowsSource reports whether a copy would make the version that it made the first time.
func (r *Salvager) knowsSource(s *state, o Copy, c Command) bool {
	if f := r.trusted(c); f != nil {
		copied, _ := s.try(o)
		return copied == f.Copy
	}
	// In an older log, a stamp from before the loss shows which version the sender has just read. That may have
	// been replaced in time to refuse the copy: by a lost entry that it raced with, or by a command that is now left out.
	source := versionKey(o.Source.From.Name, o.Source.FromKey)
	stamp := o.Source.FromIf.Stamp
	undisturbed := sentAfter(c, r.lost) && r.tried[source] == 0
	return c.Forecast == nil && stamp != 0 && stamp <= r.exact && undisturbed || r.settled[source]
}

// checkOwner takes a bucket from its owner, unless the forecast of a CreateBucket bears out how that was judged.
// A creation that raced with a lost entry may have been refused, and one that is refused now may have followed a lost deletion.
// So may one have been that finds no record in a checkpoint which is not whole.
// In a log without forecasts, only the operator can bear a creation out.
func (r *Salvager) checkOwner(s *state, c Command, f *Forecast, refusal error) (disowned bool) {
	o, creates := c.Op.(CreateBucket)
	if !creates || !r.lostCommands && !r.lacksRecords {
		return false
	}
	b := load(s, bucketKey(o.Bucket.Name), codeBucket)
	if b != nil && r.lacksRecords && f == nil && refusal == nil {
		r.unproven[b.BucketRef] = true
	}
	if c.Forecast == nil && slices.Contains(r.vouched, Creation{o.Bucket.Name, o.Bucket.Owner}) {
		return false
	}
	succeeded := f != nil && f.Refusal == 0
	if b == nil || succeeded == (refusal == nil) {
		return false
	}
	r.standIn(s, b.BucketRef)
	return true
}
