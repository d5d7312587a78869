package main

import (
	"testing"

	"mayfly/internal/metadata/recovery/salvage"
)

func TestTheOwnerOfAllOwnerlessBucketsGetsNothingThatIsMovedOutOfThem(t *testing.T) {
	c := salvageCommand{BucketOwner: "heir", CreatedBy: map[string]string{"salvaged-9-2": "former"}}
	owner := c.ownerAmong([]salvage.Ownerless{{Bucket: "a"}})
	for bucket, want := range map[string]string{"a": "heir", "salvaged-9-1": "", "salvaged-9-2": "former"} {
		if got := owner(bucket); got != want {
			t.Errorf("%s goes to %q, want %q", bucket, got, want)
		}
	}
}
