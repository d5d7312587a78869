// Package codec is the binary encoding of the catalog's records and of the log's entries.
//
// A type is described by one function, which names its fields in order, and which both writes and reads them. So the
// two directions cannot drift apart. Equal values give equal bytes.
//
// The first byte of whatever is encoded names its layout. A record is always written in the present format, and is read
// in that or in format 7 (see Coder.Since). Whatever calls Coder.Layout is read only in that one layout.
// Everything here is part of the stored format, which docs/design/format.md describes.
package codec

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

// Format is the stored format that this build writes, and the first byte of its records.
const Format = 8

// layoutOfFormat7 is the first byte of the records that format 7 wrote.
const layoutOfFormat7 = 1

// ErrMalformed means that the bytes end too soon, go on too long, or hold a value that is out of range.
var ErrMalformed = errors.New("malformed record")

// A Coder either writes fields or reads them. When writing, it changes nothing that it is pointed at.
type Coder struct {
	buf     []byte
	reading bool
	failed  bool
	// When reading, known is the layout that the bytes are being read as.
	known byte
}

// Since reports whether the record has the fields that a format added. It does unless it was stored in an earlier one.
func (c *Coder) Since(format int) bool { return format <= 7 || c.known != layoutOfFormat7 }

// newReader expects the layout that a record has, if this build knows it.
func newReader(record []byte) Coder {
	c := Coder{buf: record[1:], reading: true, known: Format}
	if record[0] == layoutOfFormat7 {
		c.known = layoutOfFormat7
	}
	return c
}

// Encode returns the bytes that code writes for v.
func Encode[T any](v T, code func(*Coder, *T)) []byte {
	c := Coder{buf: append(make([]byte, 0, 128), Format)}
	code(&c, &v)
	return c.buf
}

// Decode is the inverse of Encode. The value may share memory with data.
func Decode[T any](data []byte, code func(*Coder, *T)) (T, error) {
	var v, zero T
	if len(data) == 0 {
		return zero, ErrMalformed
	}
	c := newReader(data)
	code(&c, &v)
	if data[0] != c.known {
		return zero, fmt.Errorf("record has format %d, and this version of Mayfly reads format %d", data[0], c.known)
	}
	if c.failed || len(c.buf) > 0 {
		return zero, ErrMalformed
	}
	return v, nil
}

// NewReader returns a Coder that reads the first fields of a record. Unlike Decode, it allocates nothing.
func NewReader(record []byte) Coder {
	if len(record) == 0 || record[0] != Format && record[0] != layoutOfFormat7 {
		return Coder{reading: true, failed: true}
	}
	return newReader(record)
}

// Reading reports whether c reads fields.
func (c *Coder) Reading() bool { return c.reading }

// Failed reports whether some field could not be read.
func (c *Coder) Failed() bool { return c.failed }

// SkipRest drops the bytes that have not been read, and returns how many they were.
func (c *Coder) SkipRest() (skipped int) {
	skipped = len(c.buf)
	c.buf = nil
	return skipped
}

// Layout sets the first byte to write, or to expect.
func (c *Coder) Layout(first byte) {
	if c.reading {
		c.known = first
	} else {
		c.buf[0] = first
	}
}

// Mark takes a byte if it comes next in what c reads, and reports whether it does.
func (c *Coder) Mark(mark byte) bool {
	found := c.reading && len(c.buf) > 0 && c.buf[0] == mark
	if found {
		c.buf = c.buf[1:]
	}
	return found
}

// Fail makes the record malformed.
func (c *Coder) Fail() {
	c.buf = nil
	c.failed = true
}

func (c *Coder) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		c.Fail()
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Value writes v and returns it, or returns what it reads instead.
func (c *Coder) Value(v uint64) uint64 {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, v)
		return v
	}
	v, n := binary.Uvarint(c.buf)
	if n <= 0 {
		c.Fail()
		return 0
	}
	c.buf = c.buf[n:]
	return v
}

// Count is Value for the length of a list, which it bounds.
func (c *Coder) Count(n, limit int) int {
	if v := c.Value(uint64(n)); !c.reading || v <= uint64(limit) {
		return int(v)
	}
	c.Fail()
	return 0
}

// Set stores v in *p, if c is reading.
func Set[T any](c *Coder, p *T, v T) {
	if c.reading {
		*p = v
	}
}

// Number codes an integer as an unsigned varint.
func Number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint64](c *Coder, p *T) {
	Set(c, p, T(c.Value(uint64(*p))))
}

// Flag codes a bool in one byte.
func (c *Coder) Flag(p *bool) { c.Flagged(new(uint64), p) }

// Flagged codes a number with a flag below its lowest bit.
func (c *Coder) Flagged(n *uint64, flag *bool) {
	v := *n << 1
	if *flag {
		v++
	}
	v = c.Value(v)
	Set(c, n, v>>1)
	Set(c, flag, v&1 == 1)
}

// Fixed codes bytes whose length the reader knows.
func (c *Coder) Fixed(p []byte) {
	if c.reading {
		copy(p, c.take(uint64(len(p))))
	} else {
		c.buf = append(c.buf, p...)
	}
}

// Bytes codes a length, and then so many bytes.
func (c *Coder) Bytes(p *[]byte) {
	if n := c.Value(uint64(len(*p))); !c.reading {
		c.buf = append(c.buf, *p...)
	} else if n > 0 {
		*p = c.take(n)
	}
}

// Key is Bytes for a string.
func (c *Coder) Key(p *string) {
	if n := c.Value(uint64(len(*p))); c.reading {
		*p = string(c.take(n))
	} else {
		c.buf = append(c.buf, *p...)
	}
}

// Time keeps milliseconds. The zero time is 0, and the others are moved up by one.
func (c *Coder) Time(p *time.Time) {
	var v uint64
	if !p.IsZero() {
		ms := p.UnixMilli()
		v = uint64(ms<<1^ms>>63) + 1
	}
	v = c.Value(v)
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

// Text codes a string, in one byte if it is among commonWords.
func (c *Coder) Text(p *string) {
	words := commonWords()
	if !c.reading {
		if i := slices.Index(words[:], *p); i >= 0 {
			c.Value(uint64(i)<<2 | common)
		} else {
			c.Value(uint64(len(*p))<<2 + literal)
			c.buf = append(c.buf, *p...)
		}
		return
	}
	switch v := c.Value(0); {
	case v&3 == literal:
		*p = string(c.take(v >> 2))
	case v&3 == fromHex:
		*p = hex.EncodeToString(c.take(v >> 2))
	case v&3 == fromBase64:
		*p = base64.StdEncoding.EncodeToString(c.take(v >> 2))
	case v>>2 < uint64(len(words)):
		*p = words[v>>2]
	default:
		c.Fail()
	}
}

// Hash is Text for a string that is probably hex or base64, and then takes only its raw bytes.
func (c *Coder) Hash(p *string) {
	if c.reading || *p == "" {
		c.Text(p)
	} else if raw, err := hex.DecodeString(*p); err == nil && hex.EncodeToString(raw) == *p {
		c.Value(uint64(len(raw))<<2 | fromHex)
		c.Fixed(raw)
	} else if raw, err := base64.StdEncoding.DecodeString(*p); err == nil && base64.StdEncoding.EncodeToString(raw) == *p {
		c.Value(uint64(len(raw))<<2 | fromBase64)
		c.Fixed(raw)
	} else {
		c.Text(p)
	}
}

// CountedHash is Hash for one that may end in "-25", as those of multipart objects do.
func (c *Coder) CountedHash(p *string) {
	hash, suffix := *p, ""
	if i := strings.IndexByte(hash, '-'); i >= 0 {
		hash, suffix = hash[:i], hash[i:]
	}
	c.Hash(&hash)
	c.Text(&suffix)
	if c.reading {
		*p = hash + suffix
	}
}

// Table codes a map, in the order of its keys.
func (c *Coder) Table(p *map[string]string) {
	n := c.Count(len(*p), len(c.buf))
	if n == 0 {
		return
	}
	if !c.reading {
		for _, name := range slices.Sorted(maps.Keys(*p)) {
			value := (*p)[name]
			c.Text(&name)
			c.Text(&value)
		}
		return
	}
	*p = map[string]string{}
	for range n {
		var name, value string
		c.Text(&name)
		c.Text(&value)
		(*p)[name] = value
	}
}

// List codes elements that take at least a byte each.
func List[T any](c *Coder, p *[]T, code func(*Coder, *T)) {
	n := c.Count(len(*p), len(c.buf))
	for i := 0; i < n && !c.failed; i++ {
		if c.reading {
			*p = append(*p, *new(T))
		}
		code(c, &(*p)[i])
	}
}

// Optional codes a pointer that may be nil.
func Optional[T any](c *Coder, p **T, code func(*Coder, *T)) {
	present := *p != nil
	c.Flag(&present)
	if present {
		Set(c, p, new(T))
		code(c, *p)
	}
}

// Column codes one field of every item as runs of equal values: the parts of an
// upload are mostly alike.
func Column[T any](c *Coder, items []T, get func(i int, item *T) uint64, put func(i int, item *T, v uint64)) {
	for i := 0; i < len(items) && !c.failed; {
		v := get(i, &items[i])
		repeats := 0
		for !c.reading && i+repeats+1 < len(items) && get(i+repeats+1, &items[i+repeats+1]) == v {
			repeats++
		}
		v = c.Value(v)
		if rest := len(items) - i - 1; rest > 0 {
			repeats = c.Count(repeats, rest)
		}
		for end := i + repeats; i <= end; i++ {
			if c.reading {
				put(i, &items[i], v)
			}
		}
	}
}
