package main

import (
	"errors"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

func TestNoBackupIsTakenWhileTheMembersRefuseTheBucket(t *testing.T) {
	ctx, c, stuck := t.Context(), catalog.New(memkv.New()), catalog.Head{Epoch: 1}
	if err := errors.Join(c.Move(ctx, catalog.Head{}, stuck), c.SetObstacle(ctx, stuck, "its log ends early")); err != nil {
		t.Fatal(err)
	}
	if _, err := readyPosition(ctx, c); err == nil || !strings.Contains(err.Error(), "its log ends early") {
		t.Error(err)
	}
}
