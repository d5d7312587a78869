package test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/cluster/labtest"
)

// firstOfFormatEight is the release that answered a CreateMultipartUpload on S3 before its entry was stored.
const firstOfFormatEight = "62376a93"

// startAtS3 runs a store on the lab's stand-in for S3, which it reaches through a firewall.
func startAtS3(t *testing.T, program string) (*upgrade, *firewall) {
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.env = []string{"MAYFLY_BACKING_IS_S3=true"}
	u.start(9201, "mayfly-lab", "objectserver --listen IP:9201 --dir data --panel panel --profile brief --bucket mayfly")
	wall := u.startFirewall(9200, 9201)
	u.startAll(program)
	u.client(9000).makeBucket(t)
	return u, wall
}

// openUpload has one part to come, and may have had another.
type openUpload struct {
	key, id string
	data    []byte
	parts   []types.CompletedPart
}

func beginUpload(t *testing.T, e endpoint, key string) *openUpload {
	o := &openUpload{key: key}
	labtest.Eventually(t, patience, func() error { return o.begin(t, e, patience) })
	return o
}

func (o *openUpload) begin(t *testing.T, e endpoint, limit time.Duration) error {
	begun, err := e.CreateMultipartUpload(within(t, limit), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &o.key})
	if err == nil {
		o.id = *begun.UploadId
	}
	return err
}

func (o *openUpload) send(t *testing.T, e endpoint, data []byte) {
	number := int32(len(o.parts) + 1)
	labtest.Eventually(t, patience, func() error {
		part, err := e.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: new(bucket), Key: &o.key, UploadId: &o.id, PartNumber: &number, Body: bytes.NewReader(data)})
		if httpStatus(err) == 404 {
			t.Fatalf("the upload %q is lost: %v", o.key, err)
		}
		if err == nil {
			o.parts = append(o.parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag})
		}
		return err
	})
	o.data = append(o.data, data...)
}

func (o *openUpload) finish(t *testing.T, e endpoint) {
	o.send(t, e, randomBytes(50_000))
	labtest.Eventually(t, patience, func() error {
		_, err := e.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: new(bucket), Key: &o.key, UploadId: &o.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: o.parts},
		})
		return err
	})
	e.eventuallyHolds(t, o.key, o.data)
}

func TestARollingUpgradeKeepsEveryWriteAndEveryOpenUpload(t *testing.T) {
	t.Parallel()
	old := released(t, firstOfFormatEight)
	u, _ := startAtS3(t, old)
	uploads := []*openUpload{beginUpload(t, u.client(9001), "with a part")}
	uploads[0].send(t, u.client(9000), randomBytes(6*mb))
	goOn := func() {
		u.awaitWrites()
		for i := range 2 {
			uploads = append(uploads, beginUpload(t, u.client(9000+i), fmt.Sprint("upload ", len(uploads))))
		}
	}
	u.expectNoLoss(append(u.oldAgent(old), u.client(9000), u.client(9001)), func() {
		goOn()
		u.member(0, "mayfly")
		u.member(1, "mayfly") // which costs the catalog its majority, and interrupts the upgrade
		goOn()
		u.member(2, "mayfly")
		goOn()
		u.gateway(0, "mayfly")
		u.awaitGateway(0)
		goOn()
		beginUpload(t, u.client(9000), "from new to old").finish(t, u.client(9001))
		beginUpload(t, u.client(9001), "from old to new").finish(t, u.client(9000))
		u.gateway(1, "mayfly")
		u.awaitGateway(1)
	})
	sealed := 0
	for i, o := range uploads {
		sealed += strings.Count(o.id, ".")
		o.finish(t, u.client(9000+i%2))
	}
	if sealed == 0 {
		t.Error("no id has carried a command, so the test shows too little")
	}
}

func TestAnUpgradeKeepsAnUploadThatWasAnsweredAndNeverLogged(t *testing.T) {
	t.Parallel()
	u, wall := startAtS3(t, released(t, firstOfFormatEight))
	e, promised := u.client(9000), &openUpload{key: "promised"}
	labtest.Eventually(t, 3*patience, func() error { // on a busy machine, the old leader may not promise
		wall.closed.Store(false)
		if err := e.put(within(t, patience), "just before", nil); err != nil {
			return err
		}
		wall.closed.Store(true)
		return promised.begin(t, e, 2*time.Second)
	})
	u.stop(9090, 9091, 2380, 2381, 2382)
	wall.closed.Store(false)
	u.startAll("mayfly")
	promised.finish(t, u.client(9001))
}

func TestABackupOfTheFirstReleaseOfFormatEightOpensAndCanBeBroughtUpToDate(t *testing.T) {
	expectBackupsToOpen(t, firstOfFormatEight)
}

// That release let an Abort in one bucket take the parts of an upload in another, and count them off its own.
func TestFsckFindsAndCorrectsTheCountsThatAnAbortHasSpoilt(t *testing.T) {
	t.Parallel()
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly")
	u.startAll(released(t, firstOfFormatEight))
	e, ctx := u.client(9000), t.Context()
	e.makeBucket(t)
	victim := beginUpload(t, e, "victim")
	victim.send(t, e, randomBytes(50_000))
	_, err := e.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("theirs")})
	must(t, err)
	own, err := e.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new("theirs"), Key: new("k\x00" + victim.id + ".")})
	must(t, err)
	_, err = e.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: new("theirs"), Key: new("k"), UploadId: new(victim.id + ".\x00" + *own.UploadId)})
	must(t, err)
	u.asTheGuideSays()

	const fault = `the account of bucket "theirs" is off by +0 objects and -50000 bytes`
	for _, run := range []struct {
		flags        string
		names, fails bool
	}{{"", true, true}, {" --repair", true, false}, {"", false, false}} {
		output, err := u.command("mayfly", "fsck"+run.flags+siteBucket+siteCatalog).CombinedOutput()
		if strings.Contains(string(output), fault) != run.names || (err != nil) != run.fails {
			t.Fatalf("fsck%s ends with %v: %s", run.flags, err, output)
		}
	}
}
