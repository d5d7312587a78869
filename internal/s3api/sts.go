package s3api

// This file answers the calls of Amazon's Security Token Service that issue expiring keys.
// They come to the S3 endpoint's root, and need neither the catalog nor the bucket.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/users"
	"mayfly/internal/s3api/webidentity"
)

// These limits are Amazon's. With them, a token leaves most of S3's 8 KiB of headers free.
const (
	defaultSession  = time.Hour
	longestSession  = 12 * time.Hour
	maxPolicyBytes  = 2048
	maxSubjectBytes = 255
	maxSTSBody      = 32 << 10 // a web identity token may have 20,000 characters
)

// stsAccount stands in ARNs where Amazon has the number of an account.
const stsAccount = "000000000000"

// isSTSCall also takes a form that is posted to a virtual host's root. S3 has no such request, and a gateway's own name may
// lie under its domain.
func (c *call) isSTSCall() bool {
	if c.config.Sessions.Secret == "" {
		return false
	}
	posted := c.r.Method == http.MethodPost
	if c.bucketName == "" {
		return posted || c.query.Has("Action")
	}
	return posted && c.r.URL.RequestURI() == "/" && strings.HasPrefix(c.header("Content-Type"), "application/x-www-form-urlencoded")
}

func (c *call) serveSTS() error {
	c.speaksSTS = true
	form, payload, err := c.readForm()
	if err != nil {
		return err
	}
	const common = "Action Version"
	const issuing = "RoleArn RoleSessionName DurationSeconds Policy"
	var serve func(url.Values) (any, error)
	var understood names
	action := form.Get("Action")
	switch action {
	case "AssumeRole":
		serve = c.assumeRole
		understood = namesIn(common, issuing, "ExternalId") // which no role here asks for
	case "AssumeRoleWithWebIdentity":
		serve = c.assumeRoleWithWebIdentity
		understood = namesIn(common, issuing, "WebIdentityToken")
	case "GetCallerIdentity":
		serve = c.getCallerIdentity
		understood = namesIn(common)
	default:
		return apierr.New(http.StatusBadRequest, "InvalidAction", "Mayfly answers only AssumeRole, AssumeRoleWithWebIdentity and GetCallerIdentity.")
	}
	c.served.Operation = action
	if err := c.authenticate(payload); err != nil {
		return err
	}
	for name, values := range form {
		if (name == "PolicyArns" || name == "Tags") && slices.Equal(values, []string{""}) {
			continue // this is how SDKs send an empty list
		}
		if strings.HasPrefix(name, "PolicyArns") {
			return errMalformedPolicy("there are no managed policies, so give the policy itself")
		}
		if !understood.has(name) || len(values) > 1 {
			return errValidation("The parameter " + auth.Escape(name, "") + " is repeated, or is not supported.")
		}
	}
	result, err := serve(form)
	if err != nil {
		return err
	}
	return c.replySTS(action, result)
}

// readForm returns the parameters of the URL and the body, and the SHA-256 of the body.
func (c *call) readForm() (form url.Values, payload string, err error) {
	// The signature covers the body, so until all of it is here the sender is a stranger.
	connlimit.Dismiss(c.r)
	body, err := io.ReadAll(io.LimitReader(&c.body, maxSTSBody+1))
	if err != nil {
		return nil, "", err
	}
	form, err = url.ParseQuery(c.r.URL.RawQuery + "&" + string(body))
	if err != nil || len(body) > maxSTSBody {
		return nil, "", errValidation("The request is not a form of at most 32 KiB.")
	}
	sum := sha256.Sum256(body)
	return form, hex.EncodeToString(sum[:]), nil
}

// issued is the result of both calls that issue a key.
type issued struct {
	Credentials     session.Credentials
	AssumedRoleUser struct {
		Arn string
		ID  string `xml:"AssumedRoleId"`
	}
	Subject  string `xml:"SubjectFromWebIdentityToken,omitempty"`
	Audience string `xml:",omitempty"`
	Provider string `xml:",omitempty"`
}

func (c *call) assumeRole(form url.Values) (any, error) {
	if c.user.Name == "" {
		return nil, errUnsigned()
	}
	if c.session != nil {
		return nil, errSTSDenied("An expiring key cannot issue further keys.")
	}
	name, err := roleName(form)
	if err != nil {
		return nil, err
	}
	if c.user.Roles == nil {
		return c.issue(form, c.keys.Grantor(c.grantor), session.Session{Role: name})
	}
	// Otherwise a misspelt role would silently have all of the key's rights.
	from := c.keys.Role(name)
	if from.User.AccessKey != c.user.AccessKey {
		return nil, errSTSDenied("The key has no role of that name.")
	}
	return c.issue(form, from, session.Session{Role: name})
}

func (c *call) assumeRoleWithWebIdentity(form url.Values) (any, error) {
	name, err := roleName(form)
	if err != nil {
		return nil, err
	}
	if c.keys.Unknown() {
		return nil, apierr.Unavailable()
	}
	from := c.keys.Role(name)
	token := strings.TrimSpace(form.Get("WebIdentityToken")) // SDKs send a file's last line break too
	// The token is judged first, and whatever role it asks for, so that a stranger learns of none.
	trusting := c.keys.RoleTrusting(token, from.Role)
	subject, err := c.webSubject(token, trusting)
	if err != nil {
		return nil, err
	}
	if trusting.Name != name || subject == "" || len(subject) > maxSubjectBytes || !policy.Match(from.Role.Subject, subject) {
		return nil, errSTSDenied("Not authorized to perform sts:AssumeRoleWithWebIdentity")
	}
	out, err := c.issue(form, from, session.Session{Role: name, Subject: subject})
	out.Subject = subject
	out.Audience = from.Role.Audience
	out.Provider = from.Role.Issuer
	return out, err
}

// webSubject verifies a token against the issuer and the audience of a role, which may be zero.
func (c *call) webSubject(token string, trusting users.Role) (subject string, err error) {
	if trusting.Issuer == "" {
		err = errors.New("no role trusts its issuer and its audience")
	} else {
		subject, err = c.webIdentities.Subject(c.ctx, token, trusting.Issuer, trusting.Audience)
	}
	if err == nil {
		return subject, nil
	}
	why := fmt.Sprintf("%.300v", err) // it may quote the stranger's token
	c.webRefusals.Do(func() { c.config.Logger.Warn("a web identity was refused", "role", trusting.Name, "error", why) })
	switch {
	case errors.Is(err, webidentity.ErrExpired):
		return "", apierr.New(http.StatusBadRequest, "ExpiredTokenException", "The web identity token has expired.")
	case errors.Is(err, webidentity.ErrUnreachable):
		return "", apierr.New(http.StatusBadRequest, "IDPCommunicationError", "The identity provider could not be reached.")
	}
	return "", apierr.New(http.StatusBadRequest, "InvalidIdentityToken", "The web identity token could not be validated.")
}

// roleName takes a role's name from the end of its ARN. The account and the path mean nothing here.
func roleName(form url.Values) (string, error) {
	arn := form.Get("RoleArn")
	name := arn[strings.LastIndexAny(arn, ":/")+1:]
	if !users.ValidIAMName(name) {
		return "", errValidation("RoleArn must be like arn:aws:iam::" + stsAccount + ":role/NAME.")
	}
	return name, nil
}

// issue completes a session with what the form asks for, and makes its key.
func (c *call) issue(form url.Values, from users.Grantor, s session.Session) (out issued, err error) {
	s.Grantor = from.Fingerprint
	s.Name = cmp.Or(form.Get("RoleSessionName"), "unnamed") // MinIO's SDKs may leave it out
	if !users.ValidIAMName(s.Name) {
		return out, errValidation("RoleSessionName must have up to 64 letters, digits or characters of _+=,.@-")
	}
	seconds, err := strconv.ParseInt(cmp.Or(form.Get("DurationSeconds"), strconv.Itoa(int(defaultSession.Seconds()))), 10, 32)
	if err != nil || seconds < 1 || seconds > int64(longestSession.Seconds()) {
		return out, errValidation("DurationSeconds must be from 1 to 43200.")
	}
	seconds = min(seconds, cmp.Or(int64(from.Role.MaxSeconds), seconds))
	s.Issued = time.Now().Unix()
	s.Expires = time.Unix(s.Issued+seconds, 0)
	if form.Has("Policy") {
		s.Policy = form.Get("Policy")
		if len(s.Policy) > maxPolicyBytes {
			return out, apierr.New(http.StatusBadRequest, "PackedPolicyTooLarge", "A session policy may have 2,048 bytes at most.")
		}
		if _, err := policy.Parse(s.Policy); err != nil {
			return out, errMalformedPolicy(err.Error())
		}
	}
	c.recordSession(&s, from.User)
	out.AssumedRoleUser.Arn, out.AssumedRoleUser.ID = assumedRole(&s)
	out.Credentials, err = c.config.Sessions.Issue(s)
	c.served.IssuedKey = out.Credentials.AccessKeyID
	return out, err
}

func assumedRole(s *session.Session) (arn, id string) {
	return "arn:aws:sts::" + stsAccount + ":assumed-role/" + s.Role + "/" + s.Name, s.Role + ":" + s.Name
}

func (c *call) getCallerIdentity(url.Values) (any, error) {
	if c.user.Name == "" {
		return nil, errUnsigned()
	}
	out := struct {
		Account, Arn string
		ID           string `xml:"UserId"`
	}{stsAccount, "arn:aws:iam::" + stsAccount + ":user/" + c.user.Name, c.user.Name}
	if c.session != nil {
		out.Arn, out.ID = assumedRole(c.session)
	}
	return out, nil
}

const stsNamespace = "https://sts.amazonaws.com/doc/2011-06-15/"

func (c *call) replySTS(action string, result any) error {
	var inner strings.Builder
	if err := xml.NewEncoder(&inner).EncodeElement(result, xml.StartElement{Name: xml.Name{Local: action + "Result"}}); err != nil {
		return err
	}
	text, err := xml.Marshal(struct {
		XMLName   xml.Name
		Result    string `xml:",innerxml"`
		RequestID string `xml:"ResponseMetadata>RequestId"`
	}{xml.Name{Space: stsNamespace, Local: action + "Response"}, inner.String(), c.served.RequestID})
	if err != nil {
		return err
	}
	c.set("Cache-Control", "no-store")
	return c.send(http.StatusOK, text)
}

// stsError is an error in the form that STS's clients read, which is not S3's.
type stsError struct{ s3err.APIError }

func asSTSError(answer s3err.S3Error) stsError {
	e := stsError{answer.BaseError()}
	if slices.Contains([]string{"InvalidAccessKeyId", "InvalidToken"}, e.Code) {
		e.Code = "InvalidClientTokenId"
		e.HTTPStatusCode = http.StatusForbidden
	}
	return e
}

func (e stsError) XMLBody(requestID, _ string) []byte {
	text, _ := xml.Marshal(struct { // strings always encode
		XMLName   xml.Name
		Type      string `xml:"Error>Type"`
		Code      string `xml:"Error>Code"`
		Message   string `xml:"Error>Message"`
		RequestID string `xml:"RequestId"`
	}{xml.Name{Space: stsNamespace, Local: "ErrorResponse"}, "Sender", e.Code, e.Description[:min(len(e.Description), 1024)], requestID})
	return text
}

func errValidation(message string) error {
	return apierr.New(http.StatusBadRequest, "ValidationError", message)
}

func errMalformedPolicy(why string) error {
	return apierr.New(http.StatusBadRequest, "MalformedPolicyDocument", "The policy is refused: "+why+".")
}

func errSTSDenied(message string) error {
	return apierr.New(http.StatusForbidden, "AccessDenied", message)
}

func errUnsigned() error {
	return apierr.New(http.StatusForbidden, "MissingAuthenticationToken", "The request is not signed.")
}
