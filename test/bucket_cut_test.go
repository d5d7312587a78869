package test

import "testing"

func TestAgentsMoveWritesFromAGatewayWithoutTheBucketWithin3Seconds(t *testing.T) {
	checkBriefly(t, "--only=^long-gateway-cut_bucket$ --duration=10s --up=--agents=2 --time-scale=120 --clients=16 --rate=60 --small")
}
