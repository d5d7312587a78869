package oldcatalog

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// format is the first byte of every log entry and record but those below.
	format = 1
	// unconfirmedPartFormat is the first byte of an unconfirmed part's record.
	unconfirmedPartFormat = 2
	// fencedEntryFormat is the first byte of an entry in which some command has a Fence.
	fencedEntryFormat = 2
	// thirdFormat is the first byte of whatever holds something that format 2 lacked.
	thirdFormat = 3
	// fourthFormat is the first byte of whatever holds something that format 3 lacked.
	fourthFormat = 4
	// fifthFormat is the first byte of an entry with a kind that format 4 lacked.
	fifthFormat = 5
	// seventhFormat is the first byte of whatever holds something that format 6 lacked.
	seventhFormat = 7
)

var errMalformed = errors.New("malformed record")

// A coder writes fields or reads them, so that one function per type describes
// both directions and the two cannot drift apart. When writing, it changes
// nothing that it is pointed at. Equal values give equal bytes.
type coder struct {
	buf     []byte
	reading bool
	failed  bool
	// third is set within a command that has a fence of format 3, where a part has one more field.
	third bool
	// copiedRange is set within a command whose part has one.
	copiedRange bool
	// When reading, found is the record's format, and known the one that it is being read as.
	found, known byte
}

func encode[T any](v T, code func(*coder, *T)) []byte {
	c := coder{buf: append(make([]byte, 0, 128), format)}
	code(&c, &v)
	return c.buf
}

func decode[T any](data []byte, code func(*coder, *T)) (T, error) {
	var v, zero T
	if len(data) == 0 {
		return zero, errMalformed
	}
	c := coder{buf: data[1:], reading: true, found: data[0], known: format}
	code(&c, &v)
	if c.found != c.known {
		return zero, fmt.Errorf("record has format %d, and this version of Mayfly reads format %d", c.found, c.known)
	}
	if c.failed || len(c.buf) > 0 {
		return zero, errMalformed
	}
	return v, nil
}

// otherFormat codes a flag in the first byte of a record, which is other if the flag is set.
func (c *coder) otherFormat(other byte, flag *bool) {
	switch {
	case c.reading && c.found == other:
		c.known = other
		*flag = true
	case !c.reading && *flag:
		c.buf[0] = other
	}
}

// mark takes a byte if it comes next, and reports whether it does.
func (c *coder) mark(mark byte) bool {
	found := len(c.buf) > 0 && c.buf[0] == mark
	if found {
		c.buf = c.buf[1:]
	}
	return found
}

// onlyFormat is for a record that has no other format.
func (c *coder) onlyFormat(only byte) {
	if c.reading {
		c.known = only
	} else {
		c.buf[0] = only
	}
}

func (c *coder) fail() {
	c.buf = nil
	c.failed = true
}

func (c *coder) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		c.fail()
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// value writes v and returns it, or returns what it reads instead.
func (c *coder) value(v uint64) uint64 {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, v)
		return v
	}
	v, n := binary.Uvarint(c.buf)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.buf = c.buf[n:]
	return v
}

// count is value for the length of a list, which it bounds.
func (c *coder) count(n, limit int) int {
	if v := c.value(uint64(n)); !c.reading || v <= uint64(limit) {
		return int(v)
	}
	c.fail()
	return 0
}

func set[T any](c *coder, p *T, v T) {
	if c.reading {
		*p = v
	}
}

func number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint64](c *coder, p *T) {
	set(c, p, T(c.value(uint64(*p))))
}

func (c *coder) flag(p *bool) {
	var v uint64
	if *p {
		v = 1
	}
	set(c, p, c.value(v) == 1)
}

func (c *coder) fixed(p []byte) {
	if c.reading {
		copy(p, c.take(uint64(len(p))))
	} else {
		c.buf = append(c.buf, p...)
	}
}

func (c *coder) bytes(p *[]byte) {
	if n := c.value(uint64(len(*p))); !c.reading {
		c.buf = append(c.buf, *p...)
	} else if n > 0 {
		*p = c.take(n)
	}
}

// time keeps milliseconds. The zero time is 0, and the others are moved up by one.
func (c *coder) time(p *time.Time) {
	var v uint64
	if !p.IsZero() {
		ms := p.UnixMilli()
		v = uint64(ms<<1^ms>>63) + 1
	}
	v = c.value(v)
	if c.reading && v > 0 {
		*p = time.UnixMilli(int64((v-1)>>1) ^ -int64((v-1)&1)).UTC()
	}
}

// A text starts with its length, or its index in commonWords, and one of these.
const (
	literal = iota
	common
	fromHex
	fromBase64
)

// commonWords take one byte each. The list is part of the format.
func commonWords() [20]string {
	return [...]string{
		"Content-Type", "Content-Encoding", "Content-Disposition", "Content-Language", "Cache-Control", "Expires",
		"content-type", "application/octet-stream", "binary/octet-stream", "text/plain", "private", "mtime",
		"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", "FULL_OBJECT", "COMPOSITE", "md5chksum",
	}
}

func (c *coder) text(p *string) {
	words := commonWords()
	if !c.reading {
		if i := slices.Index(words[:], *p); i >= 0 {
			c.value(uint64(i)<<2 | common)
		} else {
			c.value(uint64(len(*p))<<2 + literal)
			c.buf = append(c.buf, *p...)
		}
		return
	}
	switch v := c.value(0); {
	case v&3 == literal:
		*p = string(c.take(v >> 2))
	case v&3 == fromHex:
		*p = hex.EncodeToString(c.take(v >> 2))
	case v&3 == fromBase64:
		*p = base64.StdEncoding.EncodeToString(c.take(v >> 2))
	case v>>2 < uint64(len(words)):
		*p = words[v>>2]
	default:
		c.fail()
	}
}

// hash is text that is probably hex or base64, and then takes only its raw bytes.
func (c *coder) hash(p *string) {
	if c.reading || *p == "" {
		c.text(p)
	} else if raw, err := hex.DecodeString(*p); err == nil && hex.EncodeToString(raw) == *p {
		c.value(uint64(len(raw))<<2 | fromHex)
		c.fixed(raw)
	} else if raw, err := base64.StdEncoding.DecodeString(*p); err == nil && base64.StdEncoding.EncodeToString(raw) == *p {
		c.value(uint64(len(raw))<<2 | fromBase64)
		c.fixed(raw)
	} else {
		c.text(p)
	}
}

// countedHash is a hash that may end in "-25", as those of multipart objects do.
func (c *coder) countedHash(p *string) {
	hash, suffix := *p, ""
	if i := strings.IndexByte(hash, '-'); i >= 0 {
		hash, suffix = hash[:i], hash[i:]
	}
	c.hash(&hash)
	c.text(&suffix)
	if c.reading {
		*p = hash + suffix
	}
}

func (c *coder) table(p *map[string]string) {
	n := c.count(len(*p), len(c.buf))
	if n == 0 {
		return
	}
	if !c.reading {
		for _, name := range slices.Sorted(maps.Keys(*p)) {
			value := (*p)[name]
			c.text(&name)
			c.text(&value)
		}
		return
	}
	*p = map[string]string{}
	for range n {
		var name, value string
		c.text(&name)
		c.text(&value)
		(*p)[name] = value
	}
}

// list codes elements that take at least a byte each.
func list[T any](c *coder, p *[]T, code func(*coder, *T)) {
	n := c.count(len(*p), len(c.buf))
	for i := 0; i < n && !c.failed; i++ {
		if c.reading {
			*p = append(*p, *new(T))
		}
		code(c, &(*p)[i])
	}
}

func optional[T any](c *coder, p **T, code func(*coder, *T)) {
	present := *p != nil
	c.flag(&present)
	if present {
		set(c, p, new(T))
		code(c, *p)
	}
}

// column codes one field of every item as runs of equal values: the parts of an
// upload are mostly alike.
func column[T any](c *coder, items []T, get func(i int, item *T) uint64, put func(i int, item *T, v uint64)) {
	for i := 0; i < len(items) && !c.failed; {
		v := get(i, &items[i])
		repeats := 0
		for !c.reading && i+repeats+1 < len(items) && get(i+repeats+1, &items[i+repeats+1]) == v {
			repeats++
		}
		v = c.value(v)
		if rest := len(items) - i - 1; rest > 0 {
			repeats = c.count(repeats, rest)
		}
		for end := i + repeats; i <= end; i++ {
			if c.reading {
				put(i, &items[i], v)
			}
		}
	}
}
