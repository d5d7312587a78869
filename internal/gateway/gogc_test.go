package gateway

import "testing"

func TestThousandsOfConnectionsAreCollectedLessOftenThanTheSameHeapOfBuffers(t *testing.T) {
	const live = 150 << 20
	if percent := goGCPercent(live, 1000); percent != slackPercent {
		t.Errorf("a heap of buffers may grow by %d %%", percent)
	}
	if percent := goGCPercent(live, 8000); percent < 4*slackPercent {
		t.Errorf("that of 8,000 connections may grow by only %d %%", percent)
	}
}
