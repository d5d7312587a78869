package strictjson

// This file looks into a list that Unmarshal has refused, to see what an operator has taken out of it.

import (
	"bytes"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"
)

// stringPattern is a regular expression for a JSON string.
const stringPattern = `"(?:[^"\\\n]|\\.)*"`

var stringOrComment = regexp.MustCompile(stringPattern + `|(?:\B//|\B#)[^\n]*|\B/\*(?s:.*?)\*/`)

// withoutComments drops them. JSON has no comments, but
// what somebody has commented out is meant to be gone.
func withoutComments(text []byte) []byte {
	return stringOrComment.ReplaceAllFunc(text, func(token []byte) []byte {
		if token[0] == '"' {
			return token
		}
		return nil
	})
}

// entryToken matches a string or a brace.
var entryToken = regexp.MustCompile(stringPattern + `|[{}]`)

// Entries returns the outermost pairs of braces, without their comments.
// The last may lack its end.
func Entries(text []byte) (entries [][]byte) {
	text = withoutComments(UTF8(text))
	var start, depth int
	for _, span := range entryToken.FindAllIndex(text, -1) {
		switch text[span[0]] {
		case '{':
			depth++
		case '}':
			depth = max(depth-1, 0)
			if depth == 0 {
				entries = append(entries, text[start:span[1]])
				start = span[1]
			}
		}
		if text[span[0]] == '{' && depth == 1 {
			entries = append(entries, text[start:span[0]]) // fields that have lost their opening brace
			start = span[0]
		}
	}
	return append(entries, text[start:])
}

// HasString reports whether s stands in a text, in quotes.
func HasString(text []byte, s string) bool {
	quoted, _ := jsontext.AppendQuote(nil, s) // s came out of JSON, so it is valid
	return bytes.Contains(text, quoted)
}
