package test

import "testing"

// These episodes catch planted bugs, which shows something only if the store without those passes.
func TestThePromisesHoldInTheMomentAfterAWrite(t *testing.T) {
	checkBriefly(t, "--only=^(chased-writes|outrun-expiry|wipe-behind-a-write)$ --min-faults=4 --time-scale=120"+lightLoad)
}
