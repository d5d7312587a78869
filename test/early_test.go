package test

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// The bucket is throttled so far that a part takes 20 s, but still answers, so that the gateways do not count it as lost.
func TestAnEarlyPartOutlastsAnOutageButNotItsAgent(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateways=1", "--agents=2", "--early-parts", "--max-instances=0")
	data := randomBytes(4 * mb)
	begin := func(through endpoint, key string) (send func(), complete func() error) {
		upload, err := through.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
		must(t, err)
		var part *s3.UploadPartOutput
		send = func() {
			part, err = through.UploadPart(t.Context(), &s3.UploadPartInput{
				Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(data),
			})
			must(t, err)
		}
		return send, func() error {
			_, err := through.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
				Bucket: new(bucket), Key: &key, UploadId: upload.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
			})
			return err
		}
	}
	lasting, dying := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey), dial(c.Agents[1], c.Region, c.AccessKey, c.SecretKey)
	lasting.makeBucket(t)
	sendKept, completeKept := begin(lasting, "kept")
	sendLost, completeLost := begin(dying, "lost")
	inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, Factor: 0.002})
	sendKept()
	sendLost()
	inject(t, c, labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Kill, Names: []string{"agent-1"}})
	inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Kill})
	if err := completeKept(); httpStatus(err) != http.StatusServiceUnavailable {
		t.Fatalf("a Complete without the bucket got %v", err)
	}

	must(t, c.API.Heal(t.Context()))
	answerTo := func(complete func() error) (answer error) {
		labtest.Eventually(t, patience, func() error {
			answer = complete()
			if answer != nil && httpStatus(answer)/100 != 4 {
				return answer
			}
			return nil
		})
		return answer
	}
	must(t, answerTo(completeKept))
	must(t, lasting.holds(t.Context(), "kept", data))
	if err := answerTo(completeLost); err == nil || !strings.Contains(err.Error(), "InvalidPart") {
		t.Errorf("the Complete after the agent's death got %v", err)
	}
	if err := lasting.holds(t.Context(), "lost", data); httpStatus(err) != http.StatusNotFound {
		t.Error(errors.Join(errors.New("the failed upload left an object"), err))
	}
	expectNoCrashes(t, c)
}
