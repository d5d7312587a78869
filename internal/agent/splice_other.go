//go:build !linux

package agent

// newSplicer returns nil, because only Linux can splice.
func newSplicer(*conn) (flowReader, error) { return nil, nil }
