// Package strictjson reads an operator's file whole, or not at all. A limit that was
// misspelt, given twice or left as null would otherwise be dropped in silence.
package strictjson

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Unmarshal refuses a field that is unknown, repeated or null, and text after the value.
// Its error names the line and the column. It quotes no unknown name, which a slip may have made of a secret.
func Unmarshal(text []byte, into any) error {
	text = UTF8(text)
	if err := json.Unmarshal(text, into, json.RejectUnknownMembers(true)); err != nil {
		return withPlace(text, err)
	}
	d := jsontext.NewDecoder(bytes.NewReader(text))
	for {
		token, err := d.ReadToken()
		if err != nil { // the text is valid, so this is its end
			return nil
		}
		if token.Kind() == 'n' {
			return fmt.Errorf("null within %q in %s: give a value, or leave the field out", d.StackPointer(), place(text, d.InputOffset()-int64(len("null"))))
		}
	}
}

func withPlace(text []byte, err error) error {
	var offset int64
	if at, is := errors.AsType[*jsontext.SyntacticError](err); is {
		offset = at.ByteOffset
	} else if at, is := errors.AsType[*json.SemanticError](err); is {
		offset = at.ByteOffset
	}
	if errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("unknown field in %s", place(text, offset))
	}
	return fmt.Errorf("%s: %w", place(text, offset), err)
}

func place(text []byte, offset int64) string {
	before := text[:min(offset, int64(len(text)))]
	return fmt.Sprintf("line %d, column %d", 1+bytes.Count(before, []byte("\n")), len(before)-bytes.LastIndexByte(before, '\n'))
}

// Line returns the line in which a member of the outermost object or list begins, or 0 if a valid text has no such member.
// The member is given by its name, or by its index.
func Line(text []byte, member string) int {
	text = UTF8(text)
	d := jsontext.NewDecoder(bytes.NewReader(text))
	for {
		if _, err := d.ReadToken(); err != nil {
			return 0
		}
		if d.StackPointer() == jsontext.Pointer("").AppendToken(member) {
			return 1 + bytes.Count(text[:d.InputOffset()], []byte("\n"))
		}
	}
}

// EntryError is a fault in what one entry of a list means.
type EntryError struct {
	Index int // from 0
	Err   error
}

func (e EntryError) Error() string { return e.Err.Error() }
func (e EntryError) Unwrap() error { return e.Err }

// WithLine adds to an EntryError the line of text in which that entry begins. It returns any other error as it is.
func WithLine(text []byte, err error) error {
	if entry, is := errors.AsType[EntryError](err); is {
		return fmt.Errorf("line %d: %w", Line(text, fmt.Sprint(entry.Index)), err)
	}
	return err
}

// UTF8 undoes what editors on Windows do to a file: a byte order mark, or UTF-16 behind one.
func UTF8(text []byte) []byte {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // it replaces what it cannot decode
	return text
}
