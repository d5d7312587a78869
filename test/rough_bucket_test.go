package test

import (
	"bytes"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/cluster/labtest"
)

// The rough profile sends short pages, and fails some requests inside a 200.
func TestBackupExportAndFsckAreRightOnARoughBucket(t *testing.T) {
	t.Parallel()
	const keys = 300
	c := labtest.Start(t, "--profile=rough")
	o, e, data := newOperator(t, c, "backup"), gateway(c, 0), randomBytes(20_000)
	e.makeBucket(t)
	var puts errgroup.Group
	puts.SetLimit(32)
	for i := range keys {
		puts.Go(func() error { return e.put(t.Context(), fmt.Sprint(i), data) })
	}
	must(t, puts.Wait())
	o.run("fsck --config gateway.json --read")
	o.run("backup --config gateway.json --to backup")
	o.run("export --config gateway.json s3://" + bucket + " live")
	o.run("export --backing-bucket backup s3://" + bucket + " saved")
	for i := range keys {
		for _, folder := range []string{"live/", "saved/"} {
			if !bytes.Equal(o.file(fmt.Sprint(folder, i)), data) {
				t.Errorf("%s%d has wrong bytes", folder, i)
			}
		}
	}
}
