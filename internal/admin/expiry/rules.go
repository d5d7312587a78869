package expiry

// This file says what a bucket's rules mean for a target, however they are spelt.

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/object"
)

// Rule is a lifecycle rule that deletes objects of a target.
type Rule struct {
	ID     string `json:"id"`
	Prefix string `json:"prefix"`
	// It deletes when an object is Hours old, or else from Date on.
	Hours int       `json:"hours,omitzero"`
	Date  time.Time `json:"date,omitzero"`
	// CoversAll is false if it selects only some of the target's objects.
	CoversAll bool `json:"covers_all"`
}

func (r Rule) String() string {
	which := "some"
	if r.CoversAll {
		which = "all"
	}
	when := fmt.Sprintf("after %dh", r.Hours)
	if r.Hours == 0 {
		when = "from " + r.Date.Format(time.DateOnly) + " on"
	}
	return fmt.Sprintf("the rule %q, for the prefix %q, deletes %s of them %s", r.ID, r.Prefix, which, when)
}

// scopeOf returns a rule's prefix, and whether tags or sizes narrow it further.
func scopeOf(r types.LifecycleRule) (prefix string, narrowed bool) {
	switch f := r.Filter; {
	case f == nil:
		//lint:ignore SA1019 older clients still spell it so
		return aws.ToString(r.Prefix), false
	case f.And != nil:
		return aws.ToString(f.And.Prefix), len(f.And.Tags) > 0 || f.And.ObjectSizeGreaterThan != nil || f.And.ObjectSizeLessThan != nil
	default:
		return aws.ToString(f.Prefix), f.Tag != nil || f.ObjectSizeGreaterThan != nil || f.ObjectSizeLessThan != nil
	}
}

// sooner returns those of the rules that may delete an object of the target before it is so many hours old.
func (t Target) sooner(rules []types.LifecycleRule, hours int) (found []Rule) {
	for _, r := range rules {
		prefix, narrowed := scopeOf(r)
		wider := strings.HasPrefix(t.Prefix, prefix)
		if r.Status != types.ExpirationStatusEnabled || r.Expiration == nil || !wider && !strings.HasPrefix(prefix, t.Prefix) {
			continue
		}
		stored := object.Rule{ID: aws.ToString(r.ID), ExpireAfterDays: int(aws.ToInt32(r.Expiration.Days))}
		rule := Rule{
			ID: stored.ID, Prefix: prefix, CoversAll: wider && !narrowed,
			Hours: cmp.Or(stored.ExpireAfterHours(), 24*stored.ExpireAfterDays), Date: aws.ToTime(r.Expiration.Date),
		}
		if !rule.Date.IsZero() || 0 < rule.Hours && rule.Hours < hours {
			found = append(found, rule)
		}
	}
	return found
}
