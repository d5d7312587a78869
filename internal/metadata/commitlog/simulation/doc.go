// Package simulation holds tests that run the product's own store, commit log
// and catalog on a fake clock, over a network that loses, delays and repeats.
//
// The seed decides every delay and fault. Under `make simulate` it also decides
// the order within an instant (package replay), so a failure repeats exactly:
//
//	make replay RUN=TestSeeds SEED=494
package simulation
