package rightsfile

// This file takes apart a text that is nearly JSON, so that a slip spoils no more than its own entry.

import (
	"iter"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"mayfly/internal/base/strictjson"
)

var (
	// meaningless matches space, commas and comments.
	meaningless = regexp.MustCompile(`^(?:[\s,]|(?://|#).*|/\*(?s:.*?)(?:\*/|$))*`)
	// note matches lines of plain words between two entries, up to the second's brace or the end of the list. They have no
	// colon or underscore, so they are no limit that was cut off. Nor are they marks that are meant to comment an entry out.
	note = regexp.MustCompile(`^[\s,]*\n(?:[ \t]*"?\pL[\pL\pN .,'-]*"?,?\s*\n)+\s*[{\]]`)
	// quoted matches a string by what follows it too. Otherwise one quote too few would turn the rest of its line inside out.
	quoted = regexp.MustCompile(`^("(?:[^"\\\n]|\\.)*")(?:[\s,:{}\[\]]|"\w|$)`)
	// unquoted matches any other token. The slashes of a URL that has lost its quotes begin no comment.
	unquoted = regexp.MustCompile(`^(?:://|[":{}\[\]]|[^\s,"{}\[\]]+)`)
)

// split returns a text's strings, bare words and punctuation, without its commas and comments.
// Of a comment that names the list after it, such as "// disabled:", the colon is kept.
func split(file []byte) (tokens []string) {
	text := string(strictjson.UTF8(file))
	for {
		skipped := meaningless.FindString(text)
		if text = text[len(skipped):]; text == "" {
			return tokens
		}
		if text[0] == '[' && isName(strings.TrimRight(skipped, "*/ \t\r\n")) && (tokens == nil || !isName(tokens[len(tokens)-1])) {
			tokens = append(tokens, ":")
		}
		token := unquoted.FindString(text)
		if match := quoted.FindStringSubmatch(text); match != nil {
			token = match[1]
		}
		tokens = append(tokens, token)
		text = text[len(token):]
		if token == "}" {
			text = text[max(0, len(note.FindString(text))-1):]
		}
	}
}

// join spells tokens with commas where JSON has them.
func join(tokens []string) (text []byte) {
	var afterValue bool
	for _, token := range tokens {
		if afterValue && (isWord(token) || nesting(token) > 0) {
			text = append(text, ',')
		}
		text = append(text, token...)
		text = append(text, '\n') // which no string can hold, so stray quotes do not pair up
		afterValue = isWord(token) || nesting(token) < 0
	}
	return text
}

func isWord(token string) bool { return len(token) > 1 || !strings.Contains(`":{}[]`, token) }

// nesting is 1 for a token that opens a list or an object, and -1 for one that closes it.
func nesting(token string) int {
	switch token {
	case "{", "[":
		return 1
	case "}", "]":
		return -1
	}
	return 0
}

// untilNextEntry walks away from an entry, and returns the tokens before the first such brace that is nested in nothing.
// It returns none if the entry is at that end of the list.
func untilNextEntry(walk iter.Seq2[int, string], brace string) (passed []string) {
	var depth int
	for _, token := range walk {
		deeper := nesting(token) * nesting(brace)
		endsList := passed == nil && deeper < 0 && (token == "[" || token == "]")
		if endsList || token == brace && depth == 0 {
			break
		}
		depth = max(0, depth+deeper)
		passed = append(passed, token)
	}
	return passed
}

// valuesOf returns the strings that tokens give for a field, whose name is in quotes.
func valuesOf(field string, tokens []string) (values []string) {
	for i := 2; i < len(tokens); i++ {
		if tokens[i-2] == field && tokens[i-1] == ":" {
			value, _ := jsontext.AppendUnquote(nil, tokens[i]) // what is no string is no entry's id
			values = append(values, string(value))
		}
	}
	return values
}
