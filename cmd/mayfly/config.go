package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/alecthomas/kong"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mayfly/internal/base/strictjson"
)

// configFile maps flag names to values. Unlike kong's own loader it rejects a
// misspelt or repeated name, and yields to the environment.
type configFile map[string]jsontext.Value

func loadConfig(r io.Reader) (kong.Resolver, error) {
	var file configFile
	text, err := io.ReadAll(r)
	if err == nil {
		err = json.Unmarshal(strictjson.UTF8(text), &file)
	}
	if err != nil {
		return nil, fmt.Errorf("config file: %w", err)
	}
	return file, nil
}

// Validate accepts the flags of every command, so that one file serves all roles.
func (f configFile) Validate(app *kong.Application) error {
	unknown := maps.Clone(f)
	err := kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			delete(unknown, flag.Name)
		}
		return next(nil)
	})
	if err == nil && len(unknown) > 0 {
		err = fmt.Errorf("config file: unknown settings %q", slices.Sorted(maps.Keys(unknown)))
	}
	return err
}

func (f configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, err error) {
	text, given := f[flag.Name]
	if !given || slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
		return nil, nil
	}
	if text.Kind() == '0' { // a float64 would round a long number
		return string(text), nil
	}
	err = json.Unmarshal(text, &value)
	return value, err
}
