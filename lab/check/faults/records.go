package faults

import (
	"context"
	"fmt"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/member/memberclient"
)

// LoseRecords is `mayfly-lab lose-records`. It plays a bug that takes records from a catalog, and leaves the log alone.
type LoseRecords struct {
	Etcd []string `required:"" help:"Client URLs of the members." placeholder:"URL"`
	From string   `arg:"" help:"The first key, as docs/design/format.md has it."`
	To   string   `arg:"" help:"The key after the last."`
}

// Run prints how many records it has deleted. It fails if a commit comes between.
func (c LoseRecords) Run(ctx context.Context) error {
	members, err := memberclient.New(memberclient.Config{Endpoints: c.Etcd})
	if err != nil {
		return err
	}
	defer members.Close()
	kv := remotekv.New(members)
	head, revision, err := kv.Get(ctx, catalog.HeadKey)
	if err != nil {
		return err
	}
	lost, _, err := kv.Scan(ctx, catalog.Query{Range: catalog.Range{From: c.From, To: c.To}, Revision: revision, Limit: catalog.MaxBatchWrites})
	if err != nil {
		return err
	}
	for i := range lost {
		lost[i].Value = nil
	}
	if err := kv.Write(ctx, catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey, Value: head[0]}, Writes: lost}); err != nil {
		return err
	}
	fmt.Println(len(lost))
	return nil
}
