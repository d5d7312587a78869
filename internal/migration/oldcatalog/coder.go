package oldcatalog

import "mayfly/internal/metadata/catalog/codec"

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

// coder adds the first bytes and the marks of the old formats to a codec.Coder. Their fields are coded as today's are.
type coder struct {
	*codec.Coder
	// found is the first byte of the record that is being read.
	found byte
	// third is set within a command that has a fence of format 3, where a part has one more field.
	third bool
	// copiedRange is set within a command whose part has one.
	copiedRange bool
}

func encode[T any](v T, code func(*coder, *T)) []byte { return codec.Encode(v, inOldFormat(nil, code)) }

func decode[T any](data []byte, code func(*coder, *T)) (T, error) {
	return codec.Decode(data, inOldFormat(data, code))
}

func inOldFormat[T any](record []byte, code func(*coder, *T)) func(*codec.Coder, *T) {
	return func(fields *codec.Coder, v *T) {
		c := &coder{Coder: fields}
		if c.Reading() {
			c.found = record[0]
		}
		c.Layout(format)
		code(c, v)
	}
}

// otherFormat codes a flag in the first byte of a record, which is other if the flag is set.
func (c *coder) otherFormat(other byte, flag *bool) {
	if c.Reading() && c.found == other {
		*flag = true
		c.Layout(other)
	} else if !c.Reading() && *flag {
		c.Layout(other)
	}
}

func number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint64](c *coder, p *T) { codec.Number(c.Coder, p) }

func set[T any](c *coder, p *T, v T) { codec.Set(c.Coder, p, v) }

func list[T any](c *coder, p *[]T, code func(*coder, *T)) {
	codec.List(c.Coder, p, func(_ *codec.Coder, v *T) { code(c, v) })
}

func optional[T any](c *coder, p **T, code func(*coder, *T)) {
	codec.Optional(c.Coder, p, func(_ *codec.Coder, v *T) { code(c, v) })
}
