package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mayfly/internal/base/strictjson"
)

// configFile gives flags their values. Unlike kong's own loader it rejects a
// misspelt or repeated name and a null, and yields to the environment.
type configFile struct {
	text   []byte
	values map[string]jsontext.Value // by the flag's name
}

func loadConfig(r io.Reader) (kong.Resolver, error) {
	var file configFile
	var err error
	if file.text, err = io.ReadAll(r); err == nil {
		err = strictjson.Unmarshal(file.text, &file.values)
	}
	if err != nil {
		return nil, fmt.Errorf("config file: %w", err)
	}
	return file, nil
}

// Validate accepts the flags of every command, so that one file serves all roles.
func (f configFile) Validate(app *kong.Application) error {
	unknown := maps.Clone(f.values)
	err := kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			delete(unknown, flag.Name)
		}
		return next(nil)
	})
	if err != nil || len(unknown) == 0 {
		return err
	}
	var named []string
	for _, name := range slices.Sorted(maps.Keys(unknown)) {
		named = append(named, fmt.Sprintf("%q in line %d", name, strictjson.Line(f.text, name)))
	}
	return fmt.Errorf("config file: unknown settings: %s", strings.Join(named, ", "))
}

func (f configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, err error) {
	text, given := f.values[flag.Name]
	if !given || slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
		return nil, nil
	}
	if text.Kind() == '0' { // a float64 would round a long number
		value = string(text)
	} else {
		err = json.Unmarshal(text, &value)
	}
	if _, wantsTime := flag.Target.Interface().(moment); wantsTime && flag.Name == "to" && namesABucket(value) { // it is backup's "to", and not usage's
		return nil, nil
	}
	if err == nil { // kong parses the value too, but cannot name its line
		trial := *flag.Value // since Parse marks it as set
		err = errors.Unwrap(trial.Parse(kong.Scan().PushTyped(value, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem()))
	}
	if err != nil {
		return nil, fmt.Errorf("config file, line %d: %w", strictjson.Line(f.text, flag.Name), err)
	}
	return value, nil
}

// namesABucket is false for a mistyped time, which begins with a digit, and must still be refused.
func namesABucket(value any) bool {
	text, _ := value.(string)
	return text != "" && 'a' <= text[0] && text[0] <= 'z'
}
