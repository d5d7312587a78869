package s3api_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/sts"

	"mayfly/internal/protocol"
)

func TestAnAgentsWriteOutlastsItsKeyOnlyIfThatAgentHasRenewedIt(t *testing.T) {
	t.Parallel()
	const readOnly = `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "s3:GetObject", "Resource": "*"}]}`
	for name, story := range map[string]struct {
		renewer string
		policy  *string
		want    string
	}{
		"renewed":           {"writer", nil, "200"},
		"by another agent":  {"other", nil, "503 ServiceUnavailable"},
		"with fewer rights": {"writer", new(readOnly), "503 ServiceUnavailable"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				_, ada := withBucket(t, issuesKeys, servesAgents)
				brief, err := ada.tryAssume(sts.AssumeRoleInput{DurationSeconds: new(int32(3))})
				must(t, err)
				brief.doLate("PUT /bkt/k", "x", func() {
					time.Sleep(time.Until(brief.expiring.Expires))
					renewed, err := ada.tryAssume(sts.AssumeRoleInput{Policy: story.policy})
					must(t, err)
					renewed.do("GET "+protocol.StatusPath, "", protocol.AgentHeader+": "+story.renewer).is("200")
				}, protocol.AgentHeader+": writer").is(story.want)
			})
		})
	}
}

func TestAnAgentReachesAGatewayWhoseNameLiesUnderItsDomain(t *testing.T) {
	const host = "Host: bkt.localhost"
	_, ada := withBucket(t, servesAgents)
	ada.do("GET "+protocol.StatusPath, "", host, protocol.OwnCallHeader+": 1").is("200")
	ofAKey := ada.request("GET "+protocol.StatusPath, "", host)
	ofAKey.Header.Set(protocol.OwnCallHeader, "1") // after it was signed
	ada.send(ofAKey).is("404 NoSuchKey")
}
