package provision

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
)

// Surplus lists the functions that have the fleet's prefix and are not in keep. A listing shows
// no tags, so some of them may be someone else's.
func (p *Provisioner) Surplus(ctx context.Context, keep []string) (names []string, err error) {
	var request lambda.ListFunctionsInput
	for {
		page, err := call(ctx, p, p.api.ListFunctions, &request)
		if err != nil {
			return nil, fmt.Errorf("list the functions: %w", err)
		}
		for _, function := range page.Functions {
			name := aws.ToString(function.FunctionName)
			if strings.HasPrefix(name, p.spec.Prefix+"-") && !slices.Contains(keep, name) {
				names = append(names, name)
			}
		}
		if aws.ToString(page.NextMarker) == "" {
			return names, nil
		}
		request.Marker = page.NextMarker
	}
}

// Delete deletes those of the named functions that have the fleet's tag. It stops at the first
// failure, and calls done as Apply does.
func (p *Provisioner) Delete(ctx context.Context, names []string, done func(Outcome)) error {
	return forEach(ctx, names, p.deleteIfOwned, done)
}

func (p *Provisioner) deleteIfOwned(ctx context.Context, name *string) (Outcome, error) {
	found, err := p.get(ctx, name)
	if err == nil {
		if !p.owns(found) {
			return Foreign, nil
		}
		err = change(ctx, p, p.api.DeleteFunction, &lambda.DeleteFunctionInput{FunctionName: name})
	}
	if is[*types.ResourceNotFoundException](err) {
		return Deleted, nil // by another run, or by an attempt whose answer was lost
	}
	return Deleted, err
}
