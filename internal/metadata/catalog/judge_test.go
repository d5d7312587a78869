package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables/tablestest"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// BenchmarkAClientsPut times the two serial steps of a commit on real tables, with entries as full and as far ahead as at 20,000 a second.
func BenchmarkAClientsPut(b *testing.B) {
	const perEntry, onTheirWay = 200, 8
	c, head := readyCatalog(b, tablestest.New(b, backingtest.New(), 1)[0])
	log := newChainOn(c, head)
	var judging, applying time.Duration
	size := 0
	for done := 0; done < b.N; done += perEntry {
		commands := make([]catalog.Command, perEntry)
		for i := range commands {
			blob := stripe.NewBlob(stripe.NewContentID(), 1<<20, stripe.Shape{Data: 10, Rows: 64})
			v := object.Version{Key: fmt.Sprint("work/", blob.Content, "/.command.log"), Content: blob.Content, Blobs: []stripe.Blob{blob}}
			v.ETag = blob.Content.String()
			commands[i] = log.command(catalog.Put{Bucket: bucket, Version: v})
			commands[i].Fence = &catalog.Fence{Began: head.Number, Wanted: head.Number, Origin: catalog.Origin{Call: blob.Attempt, Attempt: 1, Signer: 1, Signed: 1 << 30}}
			commands[i].Date(head.Number, time.Now())
		}
		began := time.Now()
		e, data, err := log.judge.Decide(b.Context(), commands)
		must(b, err)
		judging += time.Since(began)
		size += len(data)
		log.entries = append(log.entries, e)

		began = time.Now()
		due := log.entries[head.Number:max(0, len(log.entries)-onTheirWay)]
		applied, err := c.Apply(b.Context(), head, due)
		must(b, err)
		applying += time.Since(began)
		head = applied.Head
		clear(due)
	}
	b.ReportMetric(float64(judging.Microseconds())/float64(b.N), "µs-judging/op")
	b.ReportMetric(float64(applying.Microseconds())/float64(b.N), "µs-applying/op")
	b.ReportMetric(float64(size)/float64(b.N), "B-logged/op")
}
