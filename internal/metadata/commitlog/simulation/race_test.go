//go:build race

package simulation

// The race detector makes a run ten times slower, so it gets a sample.
const (
	defaultSeeds = 300
	thorough     = false
)
