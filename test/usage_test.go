package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin/audit"
	"mayfly/internal/base/bill"
	"mayfly/lab/cluster/labtest"
)

func TestUsageIsSummedByBucketAndPrefixWithWhatIsStored(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	o, e := newOperator(t, c), gateway(c, 0)
	e.makeBucket(t)
	for _, key := range []string{"work/a/1", "work/b", "work/b", "top", "odd\n/x"} {
		must(t, e.put(t.Context(), key, randomBytes(1000)))
	}
	logs, err := filepath.Glob(filepath.Join(c.Dir, "logs", "access-*"))
	must(t, err)
	usage := "usage --stored --config gateway.json " + strings.Join(logs, " ")
	labtest.Eventually(t, patience, func() error {
		var r audit.Report
		must(t, json.Unmarshal([]byte(o.run(usage+" --json")), &r))
		work := r.Prefixes[bucket+"/work/"]
		if work.BytesWritten != 3000 || work.BytesStored != 2000 || r.Prefixes[bucket+"/"].Objects != 1 || r.Buckets[bucket].BytesWritten != 5000 || r.Users["main"].BytesStored != 4000 {
			return fmt.Errorf("mayfly usage says %+v", r)
		}
		return nil
	})
	if table := o.run(usage + " --by prefix"); !regexp.MustCompile(`(?m)^"pipeline/odd\\n/" +1 `).MatchString(table) {
		t.Errorf("the table is:\n%s", table)
	}
}

func TestTheBillLeavesOutTheBytesThatCopiesShare(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	o, e := newOperator(t, c), gateway(c, 0)
	e.makeBucket(t)
	must(t, e.put(t.Context(), "result", randomBytes(mb)))
	for i := range 9 {
		_, err := e.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: new(fmt.Sprint(i)), CopySource: new(bucket + "/result")})
		must(t, err)
	}
	logs, err := filepath.Glob(filepath.Join(c.Dir, "logs", "access-*"))
	must(t, err)
	withCopies := regexp.MustCompile(fmt.Sprintf(`.*"bytes":%d,"spared_bytes":%d.*\n`, 10*mb, 9*mb))
	var line []byte
	labtest.Eventually(t, patience, func() error {
		for _, path := range logs {
			text, err := os.ReadFile(path)
			if line = withCopies.Find(text); err != nil || line != nil {
				return err
			}
		}
		return errors.New("no line says what the copies spare")
	})
	var period struct {
		Seconds float64 `json:"stored_for_s"`
	}
	var r audit.Report
	must(t, errors.Join(json.Unmarshal(line, &period), os.WriteFile(filepath.Join(o.dir, "line"), line, 0o600)))
	must(t, json.Unmarshal([]byte(o.run("usage --json line")), &r))
	if want := period.Seconds * bill.Storage(mb, time.Second).GBMonths; math.Abs(r.Total.GBMonths/want-1) > 0.01 {
		t.Errorf("ten names of one megabyte are billed as %.1f", r.Total.GBMonths/want)
	}
}

func TestUsageAddsUpToWhatTheLabHasMetered(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), labtest.Start(t, "--gateway-cache=0", "--instance-memory=1536MiB", "--max-instances=16", "--churn=0")
	o, alt := newOperator(t, c), dial(c.S3[1], c.Region, c.AltAccessKey, c.AltSecretKey)
	gateway(c, 0).makeBucket(t)
	_, err := alt.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("notes")})
	must(t, err)
	var users errgroup.Group
	users.Go(func() (err error) {
		data := randomBytes(20 * mb)
		for i := range 4 {
			err = errors.Join(err, gateway(c, 0).put(ctx, fmt.Sprint("work/", i), data))
		}
		for i := range 40 {
			err = errors.Join(err, gateway(c, i%2).holds(ctx, fmt.Sprint("work/", i%4), data))
		}
		return err
	})
	users.Go(func() (err error) {
		for i := 0; i < 100 && err == nil; i++ {
			_, err = alt.PutObject(ctx, &s3.PutObjectInput{Bucket: new("notes"), Key: new(fmt.Sprint(i)), Body: strings.NewReader("0")})
		}
		return err
	})
	must(t, users.Wait())

	logs, err := filepath.Glob(filepath.Join(c.Dir, "logs", "access-*"))
	must(t, err)
	var r audit.Report
	var compared string
	defer func() { t.Log(compared) }()
	labtest.Eventually(t, patience, func() (err error) {
		r = audit.Report{}
		must(t, json.Unmarshal([]byte(o.run("usage --json "+strings.Join(logs, " "))), &r))
		lab := stats(t, c)
		metered := bill.Counts{
			GBSeconds: lab.Instances.BilledGBSeconds, Invocations: float64(lab.Instances.Invocations),
			BucketWrites: float64(lab.Backing.PutRequests + lab.Backing.ListRequests), BucketReads: float64(lab.Backing.GetRequests),
		}
		compared = fmt.Sprintf("usage has %+v, and the lab %+v: %.3f of its dollars", r.Total.Counts, metered, r.Total.Dollars/metered.Dollars())
		for by, rows := range map[string]map[string]audit.Usage{"user": r.Users, "bucket": r.Buckets, "prefix": r.Prefixes} {
			var dollars, stored float64
			for _, u := range rows {
				dollars += u.Dollars
				stored += float64(u.BytesStored)
			}
			if math.Abs(dollars/metered.Dollars()-1) > 0.05 || math.Abs(stored/float64(lab.Backing.StoredBytes)-1) > 0.05 {
				err = fmt.Errorf("by %s, usage has $%f and %.0f bytes, and the lab $%f and %d", by, dollars, stored, metered.Dollars(), lab.Backing.StoredBytes)
			}
		}
		if err == nil && r.Total.Objects != 104 {
			err = fmt.Errorf("usage has %d objects", r.Total.Objects)
		}
		return err
	})
	large, tiny := r.Prefixes[bucket+"/work/"], r.Users["alt"]
	if large.GBSeconds == 0 || tiny.GBSeconds != 0 || tiny.BucketWrites < 100 || tiny.Objects != 100 {
		t.Errorf("the large objects come to %+v, and the tiny ones to %+v", large, tiny)
	}
}
