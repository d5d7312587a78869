package awsconfig

import (
	"context"
	"errors"
	"reflect"

	"github.com/aws/aws-sdk-go-v2/service/sso"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	"github.com/aws/smithy-go/middleware"
)

var errNoKey = errors.New("the source of credentials answered with success, but without a whole key")

// RequireKey makes a client of STS, of SSO or of a container's endpoint fail a call whose answer lacks part of its key. The SDK's providers would panic.
func RequireKey(stack *middleware.Stack) error {
	check := func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
		out, metadata, err := next.HandleInitialize(ctx, in)
		if err == nil && lacksKey(out.Result) {
			err = errNoKey
		}
		return out, metadata, err
	}
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("RequireKey", check), middleware.After)
}

func lacksKey(result any) bool {
	var key *types.Credentials
	switch answer := result.(type) {
	case *sts.AssumeRoleOutput:
		key = answer.Credentials
	case *sts.AssumeRoleWithWebIdentityOutput:
		key = answer.Credentials
	case *sso.GetRoleCredentialsOutput:
		return answer.RoleCredentials == nil
	default: // a container's answer is of a type that the SDK keeps to itself
		value := reflect.ValueOf(result)
		return value.Kind() == reflect.Pointer && value.IsNil()
	}
	return key == nil || key.AccessKeyId == nil || key.SecretAccessKey == nil || key.SessionToken == nil || key.Expiration == nil
}
