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
// Its error names the place. It quotes no unknown name, which a slip may have made of a secret.
func Unmarshal(text []byte, into any) error {
	text = UTF8(text)
	err := json.Unmarshal(text, into, json.RejectUnknownMembers(true))
	if at, is := errors.AsType[*json.SemanticError](err); is && errors.Is(err, json.ErrUnknownName) {
		before := text[:at.ByteOffset]
		return fmt.Errorf("unknown field in line %d, column %d", 1+bytes.Count(before, []byte("\n")), len(before)-bytes.LastIndexByte(before, '\n'))
	}
	if err != nil {
		return err
	}
	d := jsontext.NewDecoder(bytes.NewReader(text))
	for {
		token, err := d.ReadToken()
		if err != nil { // the text is valid, so this is its end
			return nil
		}
		if token.Kind() == 'n' {
			return fmt.Errorf("null within %q: give a value, or leave the field out", d.StackPointer())
		}
	}
}

// UTF8 undoes what editors on Windows do to a file: a byte order mark, or UTF-16 behind one.
func UTF8(text []byte) []byte {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // it replaces what it cannot decode
	return text
}
