package remotekv

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

var errMalformed = errors.New("malformed message from the catalog")

// message is a run of fields without names. Each method appends one.
type message []byte

func (m message) number(n int64) message       { return protowire.AppendVarint(m, uint64(n)) }
func (m message) flag(set bool) message        { return protowire.AppendVarint(m, protowire.EncodeBool(set)) }
func (m message) text(s string) message        { return protowire.AppendString(m, s) }
func (m message) bytes(b []byte) message       { return protowire.AppendBytes(m, b) }
func (m message) span(r catalog.Range) message { return m.text(r.From).text(r.To) }

func (m message) groups(g catalog.Groups) message { return m.number(int64(g.Offset)).text(g.Delimiter) }

func (m message) query(q catalog.Query) message {
	return m.span(q.Range).number(q.Revision).bytes(q.Head).number(int64(q.Limit)).groups(q.Groups).flag(q.Bulk)
}

func (m message) filter(f catalog.Filter) message {
	return m.number(int64(f.Minutes.From)).number(int64(f.Minutes.To)).number(int64(f.FromStamp))
}

// pairs must come last.
func (m message) pairs(pairs []catalog.Pair) message {
	size := 0
	for _, p := range pairs {
		size += protowire.SizeBytes(len(p.Key)) + protowire.SizeBytes(len(p.Value))
	}
	m = slices.Grow(m, size)
	for _, p := range pairs {
		m = m.text(p.Key).bytes(p.Value)
	}
	return m
}

// fields reads a message. After an error every field is zero.
type fields struct {
	rest []byte
	err  error
}

func (f *fields) more() bool { return len(f.rest) > 0 }

func (f *fields) skip(n int) {
	if n < 0 {
		*f = fields{err: errMalformed}
		return
	}
	f.rest = f.rest[n:]
}

func (f *fields) number() int64 {
	n, size := protowire.ConsumeVarint(f.rest)
	f.skip(size)
	return int64(n)
}

// bytes returns nil for an empty field, since no record is empty.
func (f *fields) bytes() []byte {
	b, size := protowire.ConsumeBytes(f.rest)
	f.skip(size)
	if len(b) == 0 {
		return nil
	}
	return slices.Clip(b)
}

func (f *fields) flag() bool          { return f.number() != 0 }
func (f *fields) text() string        { return string(f.bytes()) }
func (f *fields) span() catalog.Range { return catalog.Range{From: f.text(), To: f.text()} }
func (f *fields) pair() catalog.Pair  { return catalog.Pair{Key: f.text(), Value: f.bytes()} }

func (f *fields) groups() catalog.Groups {
	return catalog.Groups{Offset: int(f.number()), Delimiter: f.text()}
}

func (f *fields) query() catalog.Query {
	return catalog.Query{Range: f.span(), Revision: f.number(), Head: f.bytes(), Limit: int(f.number()), Groups: f.groups(), Bulk: f.flag()}
}

func (f *fields) filter() catalog.Filter {
	return catalog.Filter{Minutes: stripe.Minutes{From: stripe.Minute(f.number()), To: stripe.Minute(f.number())}, FromStamp: uint64(f.number())}
}

func (f *fields) pairs() (pairs []catalog.Pair) {
	for f.more() {
		pairs = append(pairs, f.pair())
	}
	return pairs
}

// EncodeBatch gives a batch a checksum too, since it may be read back from a member's disk.
func EncodeBatch(b catalog.Batch) []byte {
	m := message{}.text(b.If.Key).bytes(b.If.Value).number(int64(len(b.Clears)))
	for _, r := range b.Clears {
		m = m.span(r)
	}
	m = m.pairs(b.Writes)
	return protowire.AppendFixed64(m, xxh3.Hash(m))
}

// DecodeBatch returns a batch whose values share data's memory.
func DecodeBatch(data []byte) (catalog.Batch, error) {
	body := data[:max(0, len(data)-protowire.SizeFixed64())]
	if sum, size := protowire.ConsumeFixed64(data[len(body):]); size < 0 || sum != xxh3.Hash(body) {
		return catalog.Batch{}, errors.New("a batch fails its checksum")
	}
	f := &fields{rest: body}
	b := catalog.Batch{If: f.pair()}
	for left := f.number(); left > 0 && f.err == nil; left-- {
		b.Clears = append(b.Clears, f.span())
	}
	b.Writes = f.pairs()
	return b, f.err
}
