package s3api

import (
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"time"

	"mayfly/internal/object"
)

const (
	maxRules      = 1000
	maxRuleID     = 255
	maxRulesBytes = 512 << 10
	day           = 24 * time.Hour
)

type lifecycleRule struct {
	XMLName    xml.Name `xml:"Rule"`
	ID         string
	Prefix     *string // the older form of Filter
	Filter     *lifecycleFilter
	Status     string
	Expiration *struct {
		Days                      *int32
		Date                      *string
		ExpiredObjectDeleteMarker *bool
		Others                    []element `xml:",any"`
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
		Others []element `xml:",any"`
	}

	Others []element `xml:",any"`
}

type lifecycleFilter struct {
	lifecycleTests
	And *lifecycleTests
}

type lifecycleTests struct {
	Prefix                *string
	Tag                   []tag
	ObjectSizeGreaterThan *int64
	ObjectSizeLessThan    *int64
	// A test that we skipped would widen the rule, and expire too much.
	Others []element `xml:",any"`
}

// allRules returns the bucket's lifecycle rules, also if they were left out.
func (c *call) allRules() ([]object.Rule, error) {
	if !c.rulesLeftOut {
		return c.bucket.Lifecycle, nil
	}
	now, err := c.store.Bucket(c.ctx, c.bucketName)
	if err == nil && now.BucketRef != c.bucket.BucketRef {
		return nil, object.ErrNoSuchBucket
	}
	return now.Lifecycle, err
}

func (c *call) getLifecycle() error {
	all, err := c.allRules()
	if err != nil {
		return err
	}
	if len(all) == 0 {
		return apiError(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The lifecycle configuration does not exist")
	}
	var rules strings.Builder
	for _, rule := range all {
		rules.WriteString(rule.Source)
	}
	return c.replyXML("LifecycleConfiguration", struct {
		Rules string `xml:",innerxml"`
	}{rules.String()})
}

func (c *call) putLifecycle() error {
	text, err := c.readDocument(maxRulesBytes)
	if err != nil {
		return err
	}
	rules, err := parseLifecycle(text)
	if err != nil {
		return err
	}
	return c.setBucket(object.Settings{Lifecycle: &rules}, http.StatusOK)
}

func (c *call) deleteLifecycle() error {
	return c.setBucket(object.Settings{Lifecycle: &[]object.Rule{}}, http.StatusNoContent)
}

func parseLifecycle(text []byte) ([]object.Rule, error) {
	var document struct{ Rule []lifecycleRule } // clients differ on the root's name
	if decodeXML(text, &document) != nil || len(document.Rule) == 0 || len(document.Rule) > maxRules {
		return nil, errMalformedXML()
	}
	rules := make([]object.Rule, len(document.Rule))
	taken := map[string]bool{}
	for i, written := range document.Rule {
		if written.ID == "" {
			written.ID = rand.Text()
		}
		if len(written.ID) > maxRuleID || taken[written.ID] {
			return nil, errInvalidArgument("ID", written.ID, "Rule ID must be unique, and at most 255 characters long")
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

func (w lifecycleRule) rule() (object.Rule, error) {
	if err := w.refuseTransitions(); err != nil {
		return object.Rule{}, err
	}
	if len(w.Others) > 0 || w.Status != "Enabled" && w.Status != "Disabled" || w.Prefix != nil && w.Filter != nil {
		return object.Rule{}, errMalformedXML()
	}
	r := object.Rule{ID: w.ID, Disabled: w.Status == "Disabled"}
	tests, err := w.tests()
	if err != nil {
		return r, err
	}
	if err := tests.apply(&r); err != nil {
		return r, err
	}
	if err := w.applyActions(&r); err != nil {
		return r, err
	}
	if strings.HasPrefix(r.ID, object.HoursID) && r.ExpireAfterHours() == 0 {
		return r, errInvalidArgument("ID", r.ID, "An ID that begins with "+object.HoursID+" must go on with a number of hours, and the rule's Expiration Days must be those hours rounded up")
	}
	source, err := xml.Marshal(w)
	r.Source = string(source)
	return r, err
}

// refuseTransitions keeps NotImplemented for those that S3 would accept.
func (w lifecycleRule) refuseTransitions() error {
	for _, t := range w.Transition {
		if t.Date == nil {
			continue
		}
		if _, err := parseMidnight(*t.Date); err != nil {
			return err
		}
	}
	if w.Transition != nil || w.NoncurrentVersionTransition != nil {
		return errNotImplemented("transitions between storage classes")
	}
	return nil
}

func parseMidnight(date string) (time.Time, error) {
	at := parseTime(date).UTC()
	if at.IsZero() || !at.Equal(at.Truncate(day)) {
		return at, errInvalidArgument("Date", date, "'Date' must be at midnight GMT")
	}
	return at, nil
}

// tests finds the rule's filter in whichever of its three forms it has.
func (w lifecycleRule) tests() (lifecycleTests, error) {
	switch f := w.Filter; {
	case f == nil:
		return lifecycleTests{Prefix: w.Prefix}, nil
	case f.And == nil && f.count() <= 1:
		return f.lifecycleTests, nil
	case f.And != nil && f.count() == 0 && f.And.count() > 0: // an empty And would expire everything
		return *f.And, nil
	}
	return lifecycleTests{}, errMalformedXML()
}

func (t lifecycleTests) count() int {
	n := len(t.Tag) + len(t.Others)
	for _, given := range []bool{t.Prefix != nil, t.ObjectSizeGreaterThan != nil, t.ObjectSizeLessThan != nil} {
		if given {
			n++
		}
	}
	return n
}

func (t lifecycleTests) apply(r *object.Rule) (err error) {
	if len(t.Others) > 0 {
		return errMalformedXML()
	}
	if t.Prefix != nil {
		r.Prefix = *t.Prefix
	}
	if over := t.ObjectSizeGreaterThan; over != nil {
		r.AtLeast = *over + 1
		if r.AtLeast < 1 {
			return errInvalidArgument("ObjectSizeGreaterThan", fmt.Sprint(*over), "The size is out of range")
		}
	}
	if under := t.ObjectSizeLessThan; under != nil {
		r.SmallerThan = *under
		if r.SmallerThan < max(r.AtLeast, 1) {
			return errInvalidArgument("ObjectSizeLessThan", fmt.Sprint(*under), "The size must be positive, and above ObjectSizeGreaterThan")
		}
	}
	r.Tags, err = tagMap(t.Tag, maxObjectTags)
	return err
}

func (w lifecycleRule) applyActions(r *object.Rule) (err error) {
	if w.Expiration == nil && w.AbortIncompleteMultipartUpload == nil && w.NoncurrentVersionExpiration == nil {
		return errInvalidRequest("At least one action needs to be specified in a rule")
	}
	if abort := w.AbortIncompleteMultipartUpload; abort != nil {
		r.AbortAfterDays = int(abort.DaysAfterInitiation)
		if r.AbortAfterDays < 1 {
			return errInvalidArgument("DaysAfterInitiation", fmt.Sprint(r.AbortAfterDays), "'DaysAfterInitiation' must be a positive integer")
		}
		if r.Tags != nil || r.AtLeast > 0 || r.SmallerThan > 0 {
			return errInvalidRequest("AbortIncompleteMultipartUpload cannot be specified with Tags or Object Size.")
		}
	}
	switch e := w.Expiration; {
	case e == nil:
	case len(e.Others) > 0:
		err = errMalformedXML()
	case e.Days != nil && e.Date == nil:
		r.ExpireAfterDays = int(*e.Days)
		if r.ExpireAfterDays < 1 {
			return errInvalidArgument("Days", fmt.Sprint(*e.Days), "'Days' for Expiration action must be a positive integer")
		}
	case e.Date != nil && e.Days == nil:
		r.ExpireOn, err = parseMidnight(*e.Date)
	case e.Days != nil || e.ExpiredObjectDeleteMarker == nil:
		err = errMalformedXML()
	}
	return err
}

// expiry returns when a rule would expire v: when its hours are up, or as on S3 at the first midnight after its days are.
func expiry(rule object.Rule, v object.Version) time.Time {
	if hours := rule.ExpireAfterHours(); hours > 0 {
		return v.Modified.Add(time.Duration(hours) * time.Hour)
	}
	if rule.ExpireAfterDays > 0 {
		return v.Modified.UTC().AddDate(0, 0, rule.ExpireAfterDays+1).Truncate(day)
	}
	return rule.ExpireOn
}

// soonestRule returns, in a list of its own, the rule that will expire v, if any does.
func soonestRule(rules []object.Rule, v object.Version) (soonest []object.Rule) {
	for _, rule := range rules {
		at := expiry(rule, v)
		if !at.IsZero() && rule.Selects(v) && (soonest == nil || at.Before(expiry(soonest[0], v))) {
			soonest = append(soonest[:0], rule)
		}
	}
	return soonest
}

// setExpiration tells when the rules will expire v.
func (c *call) setExpiration(rules []object.Rule, v object.Version) {
	for _, rule := range soonestRule(rules, v) {
		c.set("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, httpTime(expiry(rule, v)), rule.ID))
	}
}
