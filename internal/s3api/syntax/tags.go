package syntax

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/apierr"
)

// These are S3's limits on the number of tags.
const (
	MaxObjectTags = 10
	MaxBucketTags = 50
)

// These are in characters.
const (
	maxTagKey   = 128
	maxTagValue = 256
)

// Tag is one tag, as a document has it.
type Tag struct{ Key, Value string }

// TagMap checks tags that a client sets against S3's rules. It returns nil for none.
func TagMap(tags []Tag, limit int) (map[string]string, error) {
	if slices.ContainsFunc(tags, func(t Tag) bool { return strings.HasPrefix(t.Key, "aws:") }) {
		return nil, apierr.New(http.StatusBadRequest, "InvalidTag", "Your TagKey cannot be prefixed with aws:")
	}
	return FilterTags(tags, limit)
}

// FilterTags is TagMap for tags that are only looked for, and so may have a reserved name.
func FilterTags(tags []Tag, limit int) (map[string]string, error) {
	if len(tags) > limit {
		return nil, apierr.New(http.StatusBadRequest, "InvalidTag", fmt.Sprintf("There cannot be more than %d tags", limit))
	}
	if len(tags) == 0 {
		return nil, nil
	}
	byKey := map[string]string{}
	for _, t := range tags {
		if t.Key == "" || !validTagText(t.Key, maxTagKey) {
			return nil, s3err.GetInvalidTagErr(s3err.ErrInvalidTagKey, t.Key, "")
		}
		if !validTagText(t.Value, maxTagValue) {
			return nil, s3err.GetInvalidTagErr(s3err.ErrInvalidTagValue, t.Key, t.Value)
		}
		if _, repeated := byKey[t.Key]; repeated {
			return nil, s3err.GetAPIError(s3err.ErrDuplicateTagKey)
		}
		byKey[t.Key] = t.Value
	}
	return byKey, nil
}

func validTagText(text string, limit int) bool {
	return utf8.RuneCountInString(text) <= limit && !strings.ContainsFunc(text, func(r rune) bool {
		return !unicode.In(r, unicode.L, unicode.Z, unicode.N) && !strings.ContainsRune("_.:/=+-@", r)
	})
}

// ParseTagHeader reads x-amz-tagging, which is spelt like a query.
func ParseTagHeader(header string) (map[string]string, error) {
	values, err := url.ParseQuery(header)
	var tags []Tag
	for key := range values {
		if err == nil && key != "" && len(values[key]) == 1 {
			tags = append(tags, Tag{key, values.Get(key)})
		}
	}
	if err != nil || len(tags) != len(values) {
		return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgURLEncodedTagging, header)
	}
	return TagMap(tags, MaxObjectTags)
}
