// Package lifecycle reads S3's lifecycle configurations, and works out when their rules expire an object.
//
// It refuses any element that it does not understand, since a rule that lost a part of its filter would expire too much.
package lifecycle

import (
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/strictxml"
	"mayfly/internal/s3api/syntax"
)

const (
	maxRules  = 1000
	maxRuleID = 255
	day       = 24 * time.Hour
)

// ruleXML is a rule as a client writes it.
type ruleXML struct {
	XMLName    xml.Name `xml:"Rule"`
	ID         string
	Prefix     *string // the older form of Filter
	Filter     *filterXML
	Status     string
	Expiration *struct {
		Days                      *int32
		Date                      *string
		ExpiredObjectDeleteMarker *bool
		Others                    []strictxml.Element `xml:",any"`
	}
	AbortIncompleteMultipartUpload *struct{ DaysAfterInitiation int32 }
	// Kept, and rightly without effect: a key has no other versions.
	NoncurrentVersionExpiration *struct {
		NoncurrentDays          *int32
		NewerNoncurrentVersions *int32
	}
	// Read only to be refused.
	Transition, NoncurrentVersionTransition []struct {
		Date   *string
		Others []strictxml.Element `xml:",any"`
	}

	Others []strictxml.Element `xml:",any"`
}

type filterXML struct {
	conditionsXML
	And *conditionsXML
}

type conditionsXML struct {
	Prefix                *string
	Tag                   []syntax.Tag
	ObjectSizeGreaterThan *int64
	ObjectSizeLessThan    *int64
	// A condition that we skipped would widen the rule, and expire too much.
	Others []strictxml.Element `xml:",any"`
}

// Parse reads a LifecycleConfiguration. It makes up an ID for each rule that has none.
func Parse(text []byte) ([]object.Rule, error) {
	var document struct{ Rule []ruleXML } // clients differ on the root's name
	if syntax.DecodeXML(text, &document) != nil || len(document.Rule) == 0 || len(document.Rule) > maxRules {
		return nil, apierr.MalformedXML()
	}
	rules := make([]object.Rule, len(document.Rule))
	taken := map[string]bool{}
	for i, written := range document.Rule {
		if written.ID == "" {
			written.ID = rand.Text()
		}
		if len(written.ID) > maxRuleID || taken[written.ID] {
			return nil, apierr.InvalidArgument("ID", written.ID, "Rule ID must be unique, and at most 255 characters long")
		}
		taken[written.ID] = true
		var err error
		rules[i], err = written.rule()
		if err != nil {
			return nil, err
		}
	}
	return rules, nil
}

// Text returns a stored rule as Parse accepts it, so that a client can write back what it has read. Earlier releases
// took a rule without a filter, or with an empty And, for one on the whole bucket. The text says so.
func Text(r object.Rule) string {
	if !strings.Contains(r.Source, "<Filter>") && !strings.Contains(r.Source, "<Prefix>") {
		return strings.Replace(r.Source, "<Status>", "<Filter></Filter><Status>", 1)
	}
	return strings.Replace(r.Source, "<And></And>", "", 1)
}

func (w ruleXML) rule() (object.Rule, error) {
	if err := w.refuseTransitions(); err != nil {
		return object.Rule{}, err
	}
	if len(w.Others) > 0 || w.Status != "Enabled" && w.Status != "Disabled" {
		return object.Rule{}, apierr.MalformedXML()
	}
	r := object.Rule{ID: w.ID, Disabled: w.Status == "Disabled"}
	conditions, err := w.conditions()
	if err != nil {
		return r, err
	}
	if err := conditions.apply(&r); err != nil {
		return r, err
	}
	if err := w.applyActions(&r); err != nil {
		return r, err
	}
	if strings.HasPrefix(r.ID, object.HoursID) && r.ExpireAfterHours() == 0 {
		return r, apierr.InvalidArgument("ID", r.ID, "An ID that begins with "+object.HoursID+" must go on with a number of hours, and the rule's Expiration Days must be those hours rounded up")
	}
	source, err := xml.Marshal(w)
	r.Source = string(source)
	return r, err
}

// refuseTransitions keeps NotImplemented for those that S3 would accept.
func (w ruleXML) refuseTransitions() error {
	for _, t := range w.Transition {
		if t.Date == nil {
			continue
		}
		if _, err := parseMidnight(*t.Date); err != nil {
			return err
		}
	}
	if w.Transition != nil || w.NoncurrentVersionTransition != nil {
		return apierr.NotImplemented("transitions between storage classes")
	}
	return nil
}

func parseMidnight(date string) (time.Time, error) {
	at := syntax.ParseTime(date).UTC()
	if at.IsZero() || !at.Equal(at.Truncate(day)) {
		return at, apierr.InvalidArgument("Date", date, "'Date' must be at midnight GMT")
	}
	return at, nil
}

// conditions finds the rule's filter in whichever of its three forms it has.
func (w ruleXML) conditions() (conditionsXML, error) {
	switch f := w.Filter; {
	case (f == nil) == (w.Prefix == nil): // with neither, a filter that was forgotten would expire everything
	case f == nil:
		return conditionsXML{Prefix: w.Prefix}, nil
	case f.And == nil && f.count() <= 1:
		return f.conditionsXML, nil
	case f.And != nil && f.count() == 0 && f.And.count() > 0: // an empty And would expire everything
		return *f.And, nil
	}
	return conditionsXML{}, apierr.MalformedXML()
}

func (t conditionsXML) count() int {
	n := len(t.Tag) + len(t.Others)
	for _, given := range []bool{t.Prefix != nil, t.ObjectSizeGreaterThan != nil, t.ObjectSizeLessThan != nil} {
		if given {
			n++
		}
	}
	return n
}

func (t conditionsXML) apply(r *object.Rule) (err error) {
	if len(t.Others) > 0 {
		return apierr.MalformedXML()
	}
	if t.Prefix != nil {
		r.Prefix = *t.Prefix
	}
	if over := t.ObjectSizeGreaterThan; over != nil {
		r.AtLeast = *over + 1
		if r.AtLeast < 1 {
			return apierr.InvalidArgument("ObjectSizeGreaterThan", fmt.Sprint(*over), "The size is out of range")
		}
	}
	if under := t.ObjectSizeLessThan; under != nil {
		r.SmallerThan = *under
		if r.SmallerThan < max(r.AtLeast, 1) {
			return apierr.InvalidArgument("ObjectSizeLessThan", fmt.Sprint(*under), "The size must be positive, and above ObjectSizeGreaterThan")
		}
	}
	r.Tags, err = syntax.FilterTags(t.Tag, syntax.MaxObjectTags)
	return err
}

func (w ruleXML) applyActions(r *object.Rule) (err error) {
	if w.Expiration == nil && w.AbortIncompleteMultipartUpload == nil && w.NoncurrentVersionExpiration == nil {
		return apierr.InvalidRequest("At least one action needs to be specified in a rule")
	}
	if abort := w.AbortIncompleteMultipartUpload; abort != nil {
		r.AbortAfterDays = int(abort.DaysAfterInitiation)
		if r.AbortAfterDays < 1 {
			return apierr.InvalidArgument("DaysAfterInitiation", fmt.Sprint(r.AbortAfterDays), "'DaysAfterInitiation' must be a positive integer")
		}
		if r.Tags != nil || r.AtLeast > 0 || r.SmallerThan > 0 {
			return apierr.InvalidRequest("AbortIncompleteMultipartUpload cannot be specified with Tags or Object Size.")
		}
	}
	switch e := w.Expiration; {
	case e == nil:
	case len(e.Others) > 0:
		err = apierr.MalformedXML()
	case e.Days != nil && e.Date == nil:
		r.ExpireAfterDays = int(*e.Days)
		if r.ExpireAfterDays < 1 {
			return apierr.InvalidArgument("Days", fmt.Sprint(*e.Days), "'Days' for Expiration action must be a positive integer")
		}
	case e.Date != nil && e.Days == nil:
		r.ExpireOn, err = parseMidnight(*e.Date)
	case e.Days != nil || e.ExpiredObjectDeleteMarker == nil:
		err = apierr.MalformedXML()
	}
	return err
}

// Expiry returns when a rule would expire v: when its hours are up, or as on S3 at the first midnight after its days are.
func Expiry(rule object.Rule, v object.Version) time.Time {
	if hours := rule.ExpireAfterHours(); hours > 0 {
		return v.AgesFrom().Add(time.Duration(hours) * time.Hour)
	}
	if rule.ExpireAfterDays > 0 {
		return midnightAfter(v.AgesFrom(), rule.ExpireAfterDays)
	}
	return rule.ExpireOn
}

func midnightAfter(t time.Time, days int) time.Time {
	return t.UTC().AddDate(0, 0, days+1).Truncate(day)
}

// Abort returns which rule will abort an upload, and when. The time is zero if none will.
func Abort(rules []object.Rule, u object.Upload) (id string, soonest time.Time) {
	for _, rule := range rules {
		if at := midnightAfter(u.AgesFrom(), rule.AbortAfterDays); rule.Aborts(u) && (soonest.IsZero() || at.Before(soonest)) {
			id = rule.ID
			soonest = at
		}
	}
	return id, soonest
}

// SoonestRule returns, in a list of its own, the rule that will expire v, if any does.
func SoonestRule(rules []object.Rule, v object.Version) (soonest []object.Rule) {
	for _, rule := range rules {
		at := Expiry(rule, v)
		if !at.IsZero() && rule.Selects(v) && (soonest == nil || at.Before(Expiry(soonest[0], v))) {
			soonest = append(soonest[:0], rule)
		}
	}
	return soonest
}
