package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"mayfly/internal/base/strictjson"
)

// knownActions are those that a pattern must match one of, so that a misspelt Deny is refused
// and does not just match nothing. The last group belongs to features that no bucket has
// here. Policies that were written for S3 often name them.
const knownActions = `
	GetObject GetObjectVersion PutObject DeleteObject DeleteObjectVersion AbortMultipartUpload ListMultipartUploadParts
	GetObjectAttributes GetObjectVersionAttributes GetObjectAcl GetObjectVersionAcl PutObjectAcl PutObjectVersionAcl
	GetObjectTagging GetObjectVersionTagging PutObjectTagging PutObjectVersionTagging DeleteObjectTagging DeleteObjectVersionTagging
	ListAllMyBuckets ListBucket ListBucketVersions ListBucketMultipartUploads CreateBucket DeleteBucket GetBucketLocation
	GetBucketTagging PutBucketTagging GetBucketAcl PutBucketAcl GetLifecycleConfiguration PutLifecycleConfiguration
	GetBucketVersioning GetBucketRequestPayment GetBucketPolicy GetBucketCORS PutBucketCORS GetBucketWebsite GetBucketObjectLockConfiguration

	PutBucketPolicy DeleteBucketPolicy GetBucketPolicyStatus PutBucketVersioning RestoreObject
	GetEncryptionConfiguration PutEncryptionConfiguration GetBucketPublicAccessBlock PutBucketPublicAccessBlock
	GetBucketOwnershipControls PutBucketOwnershipControls GetBucketNotification PutBucketNotification
	GetObjectRetention PutObjectRetention GetObjectLegalHold PutObjectLegalHold BypassGovernanceRetention
	GetBucketAbac GetBucketLogging GetBucketMetadataTableConfiguration GetAccelerateConfiguration GetReplicationConfiguration
	GetAnalyticsConfiguration GetIntelligentTieringConfiguration GetInventoryConfiguration GetMetricsConfiguration
	ListObjectAnnotations GetObjectAnnotation PutObjectAnnotation DeleteObjectAnnotation`

type documentJSON struct {
	Version   string
	ID        string `json:"Id"`
	Statement oneOrMany[statementJSON]
}

type statementJSON struct {
	Sid, Effect           string
	Action, NotAction     oneOrMany[string]
	Resource, NotResource oneOrMany[string]
	Condition             map[string]map[string]oneOrMany[string]
}

// oneOrMany is a list that may be written as its only member. It is empty only if it was left out.
type oneOrMany[T any] []T

func (l *oneOrMany[T]) UnmarshalJSON(text []byte) error {
	if text[0] != '[' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	var members []*T
	if err := decode(text, &members); err != nil {
		return err
	}
	if len(members) == 0 || slices.Contains(members, nil) {
		return errors.New("an empty list, or null, says nothing")
	}
	for _, member := range members {
		*l = append(*l, *member)
	}
	return nil
}

// decode does not use encoding/json, which ignores the case of a name and keeps only the
// last of two members with the same name. Either could lose a Deny.
func decode(text []byte, into any) error {
	return json.Unmarshal(text, into, json.RejectUnknownMembers(true))
}

// Parse reads a policy in IAM's JSON.
func Parse(text string) (*Policy, error) {
	var document documentJSON
	if err := decode([]byte(text), &document); err != nil {
		return nil, err
	}
	if err := strictjson.Unmarshal([]byte(text), new(any)); err != nil { // a null for a Condition would lift it
		return nil, err
	}
	if !slices.Contains([]string{"", "2008-10-17", "2012-10-17"}, document.Version) {
		return nil, fmt.Errorf("the version %q is not known", document.Version)
	}
	if len(document.Statement) == 0 {
		return nil, errors.New("the policy has no Statement")
	}
	var p Policy
	for i, written := range document.Statement {
		s, err := written.parse()
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", i+1, err)
		}
		p.statements = append(p.statements, s)
	}
	return &p, nil
}

func (j statementJSON) parse() (s statement, err error) {
	if j.Effect != "Allow" && j.Effect != "Deny" {
		return s, errors.New("the Effect must be Allow or Deny")
	}
	s.deny = j.Effect == "Deny"
	s.actions, err = eitherList("Action", j.Action, j.NotAction, parseAction)
	if err != nil {
		return s, err
	}
	s.resources, err = eitherList("Resource", j.Resource, j.NotResource, parseResource)
	if err != nil {
		return s, err
	}
	for operator, keys := range j.Condition {
		if len(keys) == 0 {
			return s, fmt.Errorf("the condition %q has no key", operator)
		}
		for key, values := range keys {
			c, err := parseCondition(operator, key, values)
			if err != nil {
				return s, err
			}
			s.conditions = append(s.conditions, c)
		}
	}
	return s, nil
}

// eitherList reads an element that has a negated twin, such as Action and NotAction.
func eitherList(name string, plain, negated []string, parse func(string) (string, error)) (patterns, error) {
	p := patterns{negated: len(negated) > 0}
	if (len(plain) > 0) == p.negated {
		return p, fmt.Errorf("give either %s or Not%s", name, name)
	}
	for _, written := range slices.Concat(plain, negated) {
		pattern, err := parse(written)
		if err != nil {
			return p, err
		}
		p.list = append(p.list, pattern)
	}
	return p, nil
}

func parseAction(written string) (string, error) {
	pattern := strings.ToLower(written)
	for action := range strings.FieldsSeq(knownActions) {
		if Match(pattern, "s3:"+strings.ToLower(action)) {
			return pattern, nil
		}
	}
	return "", fmt.Errorf("the action %q matches no action of S3 that is known here", written)
}

func parseResource(written string) (string, error) {
	path, isS3 := strings.CutPrefix(written, resourcePrefix)
	if written != "*" && (!isS3 || path == "") {
		return "", fmt.Errorf("the resource %q is neither * nor %sBUCKET, with or without /KEY", written, resourcePrefix)
	}
	return written, refuseVariables(written)
}

func parseCondition(operator, key string, values []string) (condition, error) {
	c := condition{key: strings.ToLower(key), values: patterns{list: values}}
	var comparison string
	comparison, c.ifExists = strings.CutSuffix(operator, "IfExists")
	if !slices.Contains([]string{"StringEquals", "StringNotEquals", "StringLike", "StringNotLike"}, comparison) {
		return c, fmt.Errorf("the condition operator %q is not supported", operator)
	}
	if c.key != Prefix && c.key != Delimiter {
		return c, fmt.Errorf("the condition key %q is not supported, but only %s and %s", key, Prefix, Delimiter)
	}
	c.values.negated = strings.HasPrefix(comparison, "StringNot")
	c.values.literal = strings.HasSuffix(comparison, "Equals")
	return c, refuseVariables(values...)
}

func refuseVariables(texts ...string) error {
	for _, text := range texts {
		if strings.Contains(text, "${") {
			return fmt.Errorf("policy variables, as in %q, are not supported", text)
		}
	}
	return nil
}
