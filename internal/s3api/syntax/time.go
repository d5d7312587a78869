package syntax

import (
	"net/http"
	"time"
)

// ParseTime reads an HTTP or RFC 3339 time, to whole seconds. It returns the zero time for text that is no time.
func ParseTime(text string) time.Time {
	if text == "" {
		return time.Time{}
	}
	for _, layout := range []string{time.RFC1123, time.RFC1123Z, time.RFC3339, time.RFC850, time.ANSIC} {
		if t, err := time.Parse(layout, text); err == nil {
			return t.Truncate(time.Second)
		}
	}
	return time.Time{}
}

// HTTPTime is a time in a header.
func HTTPTime(t time.Time) string { return t.UTC().Format(http.TimeFormat) }

// XMLTime is a time in a document. It has whole seconds, so that a listing
// agrees with the Last-Modified of a HEAD.
func XMLTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05") + ".000Z" }
