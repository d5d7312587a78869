package linked

// This file does for the dates in a listing what dates.go does for that of a read.
//
// A page is taken in whole, on the scratch disk. If it has entries whose second is still running, that is
// waited out, and their keys are looked up. An entry whose key now has another version of the same
// second gets that one's ETag and size. All else is passed on byte for byte.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"html"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/spool"
)

// openEntry is one whose second was running when it was listed.
type openEntry struct {
	Key          string
	LastModified time.Time
	Text         []byte `xml:",innerxml"`

	offset, length int64 // of Text in the page
}

// AskListing is Ask for a listing of objects. Without a scratch disk, the page is passed on as it is.
func (b *Bucket) AskListing(ctx context.Context, r Request) (*http.Response, error) {
	answer, err := b.Ask(ctx, r)
	if err != nil || !b.set.config.Spool.HasRoom() {
		return answer, err
	}
	defer answer.Body.Close()
	page := b.set.config.Spool.NewBuffer()
	taken := &firstError{Reader: io.TeeReader(answer.Body, page)}
	open, wait := b.findOpen(taken, answer.Header.Get("Date"))
	_, err = io.Copy(io.Discard, taken)
	err = cmp.Or(err, page.Seal())
	if err == nil && open != nil {
		sleep.For(ctx, wait)
		err = inParallel(ctx, len(open), func(ctx context.Context, i int) error { return b.seal(ctx, &open[i]) })
	}
	if err != nil {
		page.Close()
		if errors.Is(err, spool.ErrFailed) {
			return b.Ask(ctx, r)
		}
		return nil, b.unavailable(err)
	}
	splice(answer, page, open)
	return answer, nil
}

// findOpen gives up at what it cannot parse, such as a key with a control character.
func (b *Bucket) findOpen(page io.Reader, date string) (open []openEntry, wait time.Duration) {
	var encoding string
	decoder := xml.NewDecoder(page)
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		start, _ := token.(xml.StartElement)
		entry := openEntry{offset: decoder.InputOffset()}
		if start.Name.Local == "EncodingType" {
			_ = decoder.DecodeElement(&encoding, &start) // the next token fails too
		}
		if start.Name.Local != "Contents" || decoder.DecodeElement(&entry, &start) != nil {
			continue
		}
		entry.length = int64(len(entry.Text))
		if h := (http.Header{"Date": {date}, "Last-Modified": {entry.LastModified.UTC().Format(http.TimeFormat)}}); b.Unsealed(entry.Key, h) {
			open = append(open, entry)
			wait = max(wait, b.restOfSecond(h))
		}
	}
	for i := range open {
		if key, err := url.QueryUnescape(open[i].Key); err == nil && encoding == "url" {
			open[i].Key = key
		}
	}
	return open, wait
}

// seal has an entry describe the last version of its second, if that is the key's version now.
func (b *Bucket) seal(ctx context.Context, e *openEntry) error {
	now, err := b.ask(ctx, Request{Method: http.MethodHead, Key: e.Key})
	if statusOf(err) != 0 {
		return nil
	}
	if err != nil {
		return err
	}
	defer now.Body.Close()
	etag := now.Header.Get("ETag")
	listed := html.UnescapeString(string(e.Text))
	if dateOf(now.Header).Unix() == e.LastModified.Unix() && !strings.Contains(listed, etag) {
		e.set("ETag", etag)
		e.set("Size", strconv.FormatInt(now.ContentLength, 10))
	}
	return nil
}

func (e *openEntry) set(element, value string) {
	tag := []byte("<" + element + ">")
	before, rest, found := bytes.Cut(e.Text, tag)
	if end := bytes.IndexByte(rest, '<'); found && end >= 0 {
		e.Text = slices.Concat(before, tag, []byte(html.EscapeString(value)), rest[end:])
	}
}

// splice makes a page the body of its answer, with those entries as they are now.
func splice(answer *http.Response, page *spool.Buffer, entries []openEntry) {
	var pieces []io.Reader
	var offset int64
	length := page.Len()
	for _, e := range entries {
		pieces = append(pieces, io.LimitReader(page, e.offset-offset), discardingReader{page, e.length}, bytes.NewReader(e.Text))
		offset = e.offset + e.length
		length += int64(len(e.Text)) - e.length
	}
	answer.Header.Set("Content-Length", strconv.FormatInt(length, 10))
	answer.Body = pageBody{io.MultiReader(append(pieces, page)...), page}
}

// discardingReader is empty, but reading it drops bytes from another reader.
type discardingReader struct {
	from   io.Reader
	length int64
}

func (s discardingReader) Read([]byte) (int, error) {
	_, err := io.CopyN(io.Discard, s.from, s.length)
	return 0, cmp.Or(err, io.EOF)
}

type pageBody struct {
	io.Reader
	page *spool.Buffer
}

func (p pageBody) Close() error {
	p.page.Close()
	return nil
}

// firstError goes on failing once its reader has, since the decoder does not pass that on.
type firstError struct {
	io.Reader
	err error
}

func (f *firstError) Read(p []byte) (n int, err error) {
	if f.err == nil {
		n, f.err = f.Reader.Read(p)
	}
	return n, f.err
}
