package awsconfig

import (
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	"github.com/aws/smithy-go/middleware"
)

var errNoKey = errors.New("STS answered with success, but without a whole key")

// RequireKey makes a client of STS fail a call whose answer lacks part of its key. The SDK's providers would panic.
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
	default:
		return false
	}
	return key == nil || key.AccessKeyId == nil || key.SecretAccessKey == nil || key.SessionToken == nil || key.Expiration == nil
}
