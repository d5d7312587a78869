package clients

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/smithy-go"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"mayfly/internal/admin/audit"
	"mayfly/internal/agent"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

const (
	roleARN = "arn:aws:iam::000000000000:role/"
	// runOnly holds for the store's bucket and for the linked one.
	runOnly = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Action": ["s3:*Object", "s3:AbortMultipartUpload"], "Resource": ["arn:aws:s3:::team/run/*", "arn:aws:s3:::refs/run/*"]},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "*", "Condition": {"StringLike": {"s3:prefix": "run/*"}}}]}`
	// briefLife is that of the role "brief". An agent renews such a key after half of it.
	briefLife = 6 * time.Second
)

// team is a cluster whose users file has gained a key with roles, and an identity provider.
type team struct {
	*desk
	issuer     string
	signingKey *rsa.PrivateKey
	original   []json.RawMessage // the users that the cluster began with
}

func TestExpiringKeys(t *testing.T) {
	cluster := labtest.Start(t, "--profile=brief", "--agents=1", "--linked-bucket=refs")
	m := &team{desk: newDesk(t, cluster, "team")}
	var err error
	m.signingKey, err = rsa.GenerateKey(rand.Reader, 2048)
	m.must(err)
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: m.signingKey.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(provider)
	defer server.Close()
	m.issuer = server.URL
	provider.SetIssuer(m.issuer)
	text, err := os.ReadFile(m.usersFile())
	m.must(errors.Join(err, json.Unmarshal(text, &m.original)))
	m.addLauncher()

	t.Run("in use", func(t *testing.T) {
		for name, test := range map[string]func(team){
			"awscli": team.awscli, "rclone": team.rclone, "go-sdk": team.goSDK, "web identities": team.webIdentities, "a trusting agent": team.trustingAgent,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				own := *m
				own.desk = &desk{T: t, cluster: cluster, dir: t.TempDir(), bucket: m.bucket}
				test(own)
			})
		}
	})
	m.renewalAndRevocation()
}

func (m team) usersFile() string { return filepath.Join(m.cluster.Dir, "users.json") }

func (m team) writeUsers(users []json.RawMessage) {
	text, err := json.Marshal(users)
	m.must(errors.Join(err, os.WriteFile(m.usersFile(), text, 0o600)))
}

func (m team) addLauncher() {
	trust := fmt.Sprintf(`"issuer": %q, "audience": "mayfly", "subject": "batch:job-*", "policy": %s`, m.issuer, runOnly)
	m.writeUsers(append(m.original, fmt.Appendf(nil, `{"name": "main", "access_key": "launcher", "secret_key": "launcher-secret", "roles": [
		{"name": "run", "policy": %s}, {"name": "job", %s}, {"name": "brief", "max_seconds": %v, %[2]s}]}`, runOnly, trust, briefLife.Seconds())))
	for _, url := range m.cluster.S3 {
		labtest.Eventually(m, time.Minute, func() error {
			_, err := m.sts(url, launcher()).GetCallerIdentity(m.Context(), nil)
			return err
		})
	}
}

func launcher() aws.CredentialsProvider {
	return credentials.NewStaticCredentialsProvider("launcher", "launcher-secret", "")
}

func (m team) firstUser() aws.CredentialsProvider {
	return credentials.NewStaticCredentialsProvider(m.cluster.AccessKey, m.cluster.SecretKey, "")
}

func (m team) sts(url string, key aws.CredentialsProvider) *sts.Client {
	return sts.New(sts.Options{BaseEndpoint: &url, Region: m.cluster.Region, Credentials: key, Retryer: aws.NopRetryer{}})
}

func (m team) s3(url string, key aws.CredentialsProvider) *s3.Client {
	return s3.New(s3.Options{BaseEndpoint: &url, Region: m.cluster.Region, Credentials: key, UsePathStyle: true, Retryer: aws.NopRetryer{}})
}

func (m team) token(key *rsa.PrivateKey, issuer, audience, subject string, life time.Duration) string {
	claims := fmt.Sprintf(`{"iss": %q, "aud": %q, "sub": %q, "exp": %d}`, issuer, audience, subject, time.Now().Add(life).Unix())
	return oidctest.SignIDToken(key, "k", oidc.RS256, claims)
}

// writeProfiles writes the AWS configuration that docs/guide/identities.md shows.
func (m team) writeProfiles() (path string) {
	path = filepath.Join(m.dir, "config")
	token := filepath.Join(m.dir, "token")
	m.must(os.WriteFile(token, []byte(m.token(m.signingKey, m.issuer, "mayfly", "batch:job-7", time.Hour)+"\n"), 0o600))
	m.must(os.WriteFile(path, fmt.Appendf(nil, `
[profile launcher]
aws_access_key_id = launcher
aws_secret_access_key = launcher-secret
[profile run]
role_arn = %[1]srun
source_profile = launcher
[profile job]
role_arn = %[1]sjob
web_identity_token_file = %[2]s
[profile brief]
role_arn = %[1]sbrief
web_identity_token_file = %[2]s
`, roleARN, token), 0o600))
	return path
}

func (m team) put(c *s3.Client, bucket, key string, data []byte) error {
	_, err := c.PutObject(m.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(data)})
	return err
}

func (m team) read(c *s3.Client, bucket, key string, want []byte) error {
	object, err := c.GetObject(m.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return err
	}
	defer object.Body.Close()
	got, err := io.ReadAll(object.Body)
	if err == nil && !bytes.Equal(got, want) {
		m.Fatalf("%s/%s: wrong bytes", bucket, key)
	}
	return err
}

func refusedWith(code string, err error) error {
	if refusal, ok := errors.AsType[smithy.APIError](err); !ok || refusal.ErrorCode() != code {
		return fmt.Errorf("got %v, want %s", err, code)
	}
	return nil
}

// Debian's CLI is older than AWS_ENDPOINT_URL, so it would send a profile's call to Amazon.
// It is given a key that it has asked for itself.
func (m team) awscli() {
	m.must(os.WriteFile(filepath.Join(m.dir, "policy.json"), []byte(runOnly), 0o600))
	m.must(os.WriteFile(filepath.Join(m.dir, "reads.bam"), random(9<<20), 0o600))
	m.shell(`read -r AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN < <(aws --endpoint-url $AWS_ENDPOINT_URL sts assume-role \
			--role-arn ` + roleARN + `any --role-session-name cli --policy file://policy.json \
			--query 'Credentials.[AccessKeyId,SecretAccessKey,SessionToken]' --output text)
		export AWS_SESSION_TOKEN
		aws --endpoint-url $OTHER s3 cp reads.bam s3://team/run/cli.bam
		curl -sf "$(aws --endpoint-url $OTHER s3 presign s3://team/run/cli.bam)" | cmp - reads.bam
		(aws --endpoint-url $OTHER s3 ls s3://team/ 2>&1 || true) | grep AccessDenied`)
}

// rclone tries to create its bucket before it writes there, unless it has listed it.
func (m team) rclone() {
	files := m.tree()
	m.shell(`sed -n '/^{"Version"/,/^]}/{s/:work/:team/;p;/^]}/q}' $PROJECT/docs/guide/identities.md >policy.json
		read -r AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN < <(aws --endpoint-url $AWS_ENDPOINT_URL sts assume-role \
			--role-arn ` + roleARN + `any --role-session-name rclone --policy file://policy.json \
			--query 'Credentials.[AccessKeyId,SecretAccessKey,SessionToken]' --output text)
		export AWS_SESSION_TOKEN RCLONE_CONFIG_HERE_TYPE=s3 RCLONE_CONFIG_HERE_ENDPOINT=$OTHER
		export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_UPLOAD_CUTOFF=8M RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1
		rclone copy in/empty here:team/run-42
		rclone sync in here:team/run-42
		rclone check in here:team/run-42
		rclone move here:team/run-42/deep here:team/run-42/away
		rclone copy here:team/run-42/away here:team/run-42/deep
		rclone delete here:team/run-42/away
		if rclone copy in/empty here:team/other || rclone mkdir here:other; then exit 1; fi`)
	m.holds("run-42/", files)
}

func (m team) goSDK() {
	key := aws.NewCredentialsCache(stscreds.NewAssumeRoleProvider(m.sts(m.cluster.Agents[0], m.firstUser()), roleARN+"any",
		func(o *stscreds.AssumeRoleOptions) {
			o.Policy = new(runOnly)
			o.Duration = briefLife
		}), func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = briefLife / 2 })
	first, err := key.Retrieve(m.Context())
	m.must(err)
	data := random(3 << 20)
	for _, bucket := range []string{"team", "refs"} {
		m.must(m.put(m.sdk(0), bucket, "private", data))
		for _, url := range []string{m.cluster.S3[1], m.cluster.Agents[0]} { // the agent acts for the wider user
			c := m.s3(url, key)
			m.must(m.put(c, bucket, "run/sdk", data))
			m.must(m.read(c, bucket, "run/sdk", data))
			m.must(refusedWith("NoSuchKey", m.read(c, bucket, "run/absent", nil)))
			m.must(refusedWith("AccessDenied", m.read(c, bucket, "private", data)))
			m.must(refusedWith("AccessDenied", m.put(c, bucket, "private", nil)))
			_, err := c.CopyObject(m.Context(), &s3.CopyObjectInput{Bucket: new("team"), Key: new("run/copy"), CopySource: new(bucket + "/private")})
			m.must(refusedWith("AccessDenied", err))
			_, err = c.ListObjectsV2(m.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
			m.must(refusedWith("AccessDenied", err))
		}
	}
	m.must(refusedWith("AccessDenied", m.read(m.s3(m.cluster.S3[0], key), "refs", "run/../private", data)))

	time.Sleep(time.Until(first.Expires.Add(briefLife / 2))) // the cache has taken its window off
	m.must(refusedWith("ExpiredToken", m.read(m.s3(m.cluster.S3[0], credentials.StaticCredentialsProvider{Value: first}), "team", "run/sdk", data)))
	m.must(m.read(m.s3(m.cluster.S3[0], key), "team", "run/sdk", data))
}

func (m team) webIdentities() {
	assume := func(role, token string) error {
		_, err := m.sts(m.cluster.S3[0], nil).AssumeRoleWithWebIdentity(m.Context(),
			&sts.AssumeRoleWithWebIdentityInput{RoleArn: new(roleARN + role), RoleSessionName: new("web"), WebIdentityToken: &token})
		return err
	}
	forger, err := rsa.GenerateKey(rand.Reader, 2048)
	m.must(err)
	good := m.token(m.signingKey, m.issuer, "mayfly", "batch:job-1", time.Hour)
	m.must(assume("job", good))
	m.must(refusedWith("AccessDenied", assume("run", good))) // which trusts no issuer
	m.must(refusedWith("AccessDenied", assume("absent", good)))
	for token, code := range map[string]string{
		m.token(m.signingKey, m.issuer, "mayfly", "laptop", time.Hour):                     "AccessDenied",
		m.token(m.signingKey, m.issuer, "mayfly", "batch:job-1", -time.Minute):             "ExpiredTokenException",
		m.token(m.signingKey, m.issuer, "another", "batch:job-1", time.Hour):               "InvalidIdentityToken",
		m.token(m.signingKey, "https://other.example", "mayfly", "batch:job-1", time.Hour): "InvalidIdentityToken",
		m.token(forger, m.issuer, "mayfly", "batch:job-1", time.Hour):                      "InvalidIdentityToken",
		"eyJhbGciOiJub25lIn0." + strings.Split(good, ".")[1] + ".":                         "InvalidIdentityToken", // alg: none
	} {
		m.must(refusedWith(code, assume("job", token)))
	}
	_, err = stscreds.NewAssumeRoleProvider(m.sts(m.cluster.S3[0], launcher()), roleARN+"misspelt").Retrieve(m.Context())
	m.must(refusedWith("AccessDenied", err))
}

// startAgent runs an agent that has no key but what a profile yields, and that knows only the first gateway.
func (m team) startAgent(profile string) (url string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	m.must(err)
	l.Close()
	cmd := exec.CommandContext(m.Context(), filepath.Join(labtest.Bin(m), "mayfly"), "agent", "--trust-local",
		"--listen", l.Addr().String(), "--gateway", m.cluster.S3[0])
	cmd.Env = []string{"AWS_CONFIG_FILE=" + m.writeProfiles(), "AWS_PROFILE=" + profile}
	cmd.Stderr = m.Output()
	m.must(cmd.Start())
	m.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
	url = "http://" + l.Addr().String()
	labtest.Eventually(m, time.Minute, func() error {
		answer, err := http.Get(url + agent.ReadyPath)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if text, _ := io.ReadAll(answer.Body); bytes.Count(text, []byte(": ready")) != len(m.cluster.S3) {
			return fmt.Errorf("the agent says %s", text)
		}
		return nil
	})
	return url
}

func (m team) trustingAgent() {
	url := m.startAgent("run")
	anybody := credentials.NewStaticCredentialsProvider("cloud", "cloud", "a cloud's token")
	m.must(m.put(m.s3(url, anybody), "team", "run/lent", nil))
	m.must(refusedWith("AccessDenied", m.put(m.s3(url, anybody), "team", "lent", nil)))
	_, err := stscreds.NewAssumeRoleProvider(m.sts(url, anybody), roleARN+"run").Retrieve(m.Context())
	m.must(refusedWith("InvalidClientTokenId", err))

	reader := stscreds.NewAssumeRoleProvider(m.sts(url, m.firstUser()), roleARN+"any", func(o *stscreds.AssumeRoleOptions) {
		o.Policy = new(`{"Statement": {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "*"}}`)
	})
	m.must(m.read(m.s3(url, reader), "team", "run/lent", nil))
	m.must(refusedWith("AccessDenied", m.put(m.s3(url, reader), "team", "run/lent", nil)))
}

// The agent's only --gateway is killed, and a download is held open until the key that began it
// has expired. Its ticket must stay good for the keys that the other gateway issues.
func (m team) renewalAndRevocation() {
	through := m.s3(m.startAgent("brief"), aws.AnonymousCredentials{})
	data := random(60 << 20)
	m.must(m.put(m.sdk(1), "team", "run/large", data))
	download, err := through.GetObject(m.Context(), &s3.GetObjectInput{Bucket: new("team"), Key: new("run/large")})
	m.must(err)
	defer download.Body.Close()
	_, err = m.cluster.API.Inject(m.Context(), labapi.Fault{Role: labapi.RoleGateway, Action: "kill", Names: []string{"gateway-0"}})
	m.must(err)
	time.Sleep(briefLife)
	labtest.Eventually(m, time.Minute, m.ticketOutlivedAKey)
	if got, err := io.ReadAll(download.Body); err != nil || !bytes.Equal(got, data) {
		m.Fatalf("the download gave %d bytes, %v", len(got), err)
	}
	m.must(m.read(through, "team", "run/large", data))

	issued := aws.NewCredentialsCache(stscreds.NewAssumeRoleProvider(m.sts(m.cluster.S3[1], launcher()), roleARN+"run"))
	direct := m.s3(m.cluster.S3[1], issued)
	m.must(m.put(direct, "team", "run/last", nil))
	users, err := os.ReadFile(m.usersFile())
	m.must(err)
	m.must(os.WriteFile(m.usersFile(), bytes.TrimSuffix(users, []byte("]")), 0o600)) // a slip that removes no key
	labtest.Eventually(m, time.Minute, func() error {
		log, err := os.ReadFile(filepath.Join(m.cluster.Dir, "logs", "gateway-1.log"))
		if !bytes.Contains(log, []byte("users file cannot be used")) {
			return errors.Join(err, errors.New("the gateway has not warned of the broken file"))
		}
		return nil
	})
	m.must(m.read(direct, "team", "run/last", nil))
	m.must(m.reportsBrokenUsersFile("1"))

	m.writeUsers(m.original)
	for _, c := range []*s3.Client{direct, m.s3(m.cluster.S3[1], launcher())} {
		labtest.Eventually(m, time.Minute, func() error { return refusedWith("InvalidAccessKeyId", m.read(c, "team", "run/last", nil)) })
	}
	if m.read(through, "team", "run/last", nil) == nil {
		m.Error("the agent's key outlived the key of its role")
	}
	labtest.Eventually(m, time.Minute, func() error { return m.reportsBrokenUsersFile("0") })
}

// reportsBrokenUsersFile looks at the second gateway's metric, which is 1 or 0.
func (m team) reportsBrokenUsersFile(want string) error {
	answer, err := http.Get(m.cluster.Metrics[1])
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	metrics, err := io.ReadAll(answer.Body)
	if !bytes.Contains(metrics, []byte(`mayfly_problem{problem="users-file-broken"} `+want)) {
		return errors.Join(err, fmt.Errorf("the metric of a broken users file is not %s", want))
	}
	return nil
}

// ticketOutlivedAKey looks in the access log for one download's ticket, accepted from two keys of the agent.
func (m team) ticketOutlivedAKey() error {
	log, err := os.ReadFile(filepath.Join(m.cluster.Dir, "logs", "access-gateway-1.jsonl"))
	keys := map[string]bool{}
	for line := range bytes.Lines(log) {
		var e audit.Entry
		ofDownload := json.Unmarshal(line, &e) == nil && e.Key == "run/large" && e.AgentKey != ""
		if ofDownload && e.Status == http.StatusOK && e.IssuedFrom == "launcher" && e.Subject == "batch:job-7" && strings.HasPrefix(e.Session, "brief/") {
			keys[e.AgentKey] = true
		}
	}
	if len(keys) < 2 {
		return errors.Join(err, fmt.Errorf("the ticket was accepted from %d keys", len(keys)))
	}
	return nil
}
