package policy_test

import (
	"regexp"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"mayfly/internal/s3api/policy"
)

const all = `"Effect": "Allow", "Action": "*", "Resource": "*"`

func of(statements ...string) string {
	return `{"Statement": [{` + strings.Join(statements, "}, {") + `}]}`
}

func TestWhatIsNotUnderstoodIsRefused(t *testing.T) {
	for _, text := range []string{
		``, `null`, `{}`, `[]`, `{"Statement": []}`, `{"Statement": null}`, `{"Statement": [null]}`, of(all) + `{}`,
		`{"Version": "2030-01-01", "Statement": {` + all + `}}`,
		`{"Statement": {` + all + `}, "Statement": {` + all + `}}`,
		`{"Statement": {` + all + `}, "statement": {` + all + `}}`,
		of(`"Effect": "Deny", ` + all),
		of(`"Effect": "deny", "Action": "*", "Resource": "*"`),
		of(`"Effect": "Deny", "Action": "*"`),
		of(`"Effect": "Deny", "Action": [], "Resource": "*"`),
		of(`"Effect": "Deny", "Action": "s3:DeleteObjects", "Resource": "*"`),
		of(`"Effect": "Deny", "Action": "kms:Decrypt", "Resource": "*"`),
		of(`"Effect": "Deny", "Action": "*", "Resource": "bkt/*"`),
		of(`"Effect": "Deny", "Action": "*", "Resource": "arn:aws:s3:us-east-1:1:accesspoint/a"`),
		of(`"Effect": "Deny", "Action": "*", "Resource": "arn:aws:s3:::bkt/${aws:username}/*"`),
		of(all + `, "NotResource": "*"`),
		of(all + `, "NotAction": []`),
		of(all + `, "Principal": "*"`),
		of(all + `, "Condition": null`),
		of(all + `, "Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}`),
		of(all + `, "Condition": {"StringLike": {"aws:UserAgent": "a"}}`),
		of(all + `, "Condition": {"ForAllValues:StringLike": {"s3:prefix": "a"}}`),
		of(all + `, "Condition": {"Unheard": {}}`),
		of(all + `, "Condition": {"StringNotLike": {"s3:prefix": []}}`),
		of(all + `, "Condition": {"StringNotLike": {"s3:prefix": null}}`),
		of(all + `, "Condition": {"StringLike": {"s3:prefix": "a", "s3:prefix": "*"}}`),
	} {
		if _, err := policy.Parse(text); err == nil {
			t.Errorf("accepted %s", text)
		}
	}
}

func TestJudgements(t *testing.T) {
	get := policy.Request{Action: "GetObject", Path: "bkt/run/k"}
	list := policy.Request{Action: "ListBucket", Path: "bkt", Keys: map[string]string{policy.Prefix: "run/"}}
	when := func(condition string) string { return of(all + `, "Condition": {` + condition + `}`) }
	for _, c := range []struct {
		text             string
		getting, listing bool
	}{
		{of(`"Effect": "Allow", "Action": "S3:get*", "Resource": "arn:aws:s3:::b?t/*"`), true, false},
		{of(`"Effect": "Allow", "Action": "*", "Resource": "arn:aws:s3:::bkt"`), false, true},
		{of(`"Effect": "Allow", "Action": "*", "Resource": "arn:aws:s3:::bkt/RUN/*"`), false, false},
		{of(`"Effect": "Allow", "NotAction": "s3:List*", "Resource": "*"`), true, false},
		{of(`"Effect": "Deny", "Action": "s3:PutObject", "Resource": "*"`), false, false},
		{of(`"Effect": "Deny", "Action": "*", "NotResource": "arn:aws:s3:::bkt/run/*"`, all), true, false},
		{when(`"StringLike": {"S3:Prefix": ["a", "ru*"]}`), false, true},
		{when(`"StringEquals": {"s3:prefix": "ru*"}`), false, false},
		{when(`"StringEqualsIfExists": {"s3:prefix": "a"}`), true, false},
		{when(`"StringNotLike": {"s3:prefix": ["a", "ru*"]}`), true, false},
		{when(`"StringEquals": {"s3:prefix": "run/", "s3:delimiter": "/"}`), false, false},
	} {
		p, err := policy.Parse(c.text)
		if err != nil {
			t.Fatal(err)
		}
		if p.Allows(get) != c.getting || p.Allows(list) != c.listing || c.getting && !p.Concerns("bkt") {
			t.Errorf("%s: get %v, list %v, concerns the bucket %v", c.text, p.Allows(get), p.Allows(list), p.Concerns("bkt"))
		}
	}
}

func FuzzMatchAgreesWithARegularExpression(f *testing.F) {
	for _, seed := range [][2]string{{"a*b*c", "abxbc"}, {"*a?", "aaé"}, {"*??", "é"}, {"a*", "a*b"}, {"", "a"}, {"*ab", "aab"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		if !utf8.ValidString(pattern) || !utf8.ValidString(text) {
			t.Skip()
		}
		expression := strings.NewReplacer(`\\`, `\\`, `\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern))
		if want := regexp.MustCompile("^(?s:" + expression + ")$").MatchString(text); policy.Match(pattern, text) != want {
			t.Errorf("%q on %q: want %v", pattern, text, want)
		}
	})
}

// A pattern that nearly fits everywhere is timed against one that fails at once everywhere, so load does not matter.
func TestNoPatternMakesMatchBacktrack(t *testing.T) {
	text := strings.Repeat("a", 1024)
	quickest := func(pattern string) time.Duration {
		best := time.Hour
		for range 200 {
			began := time.Now()
			policy.Match(pattern, text)
			best = min(best, time.Since(began))
		}
		return best
	}
	for _, nearly := range []string{strings.Repeat("a", 500), strings.Repeat("a?", 250)} {
		if dear, cheap := quickest("*"+nearly+"b"), quickest("*b"+nearly); dear > 20*cheap {
			t.Errorf("%.8s: %v, against %v", nearly, dear, cheap)
		}
	}
}
