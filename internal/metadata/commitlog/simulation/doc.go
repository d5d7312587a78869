// Package simulation holds tests that run the product's own store, commit log
// and catalog on a fake clock, over a network that loses, delays and repeats.
//
// The seed decides every delay and fault. Go's scheduler still breaks ties within
// one instant, so now and then a replay differs; a failure prints its history.
// Replay a seed with
//
//	go test ./internal/metadata/commitlog/simulation -run Seeds -seed N
package simulation
