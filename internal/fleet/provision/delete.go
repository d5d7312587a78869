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
//
// It fails unless all of keep exist. Names depend on the fleet's zones and size, so the functions that the
// operator means to keep would otherwise be among the surplus.
func (p *Provisioner) Surplus(ctx context.Context, keep []string) ([]string, error) {
	names, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(slices.Clone(keep), func(name string) bool { return slices.Contains(names, name) })
	if len(missing) > 0 {
		return nil, fmt.Errorf("%d of the %d functions to keep do not exist, such as %s: give the fleet's --zones, or first run this without --delete",
			len(missing), len(keep), missing[0])
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(keep, name) }), nil
}

func (p *Provisioner) list(ctx context.Context) (names []string, err error) {
	var request lambda.ListFunctionsInput
	for {
		page, err := call(ctx, p, p.api.ListFunctions, &request)
		if err != nil {
			return nil, fmt.Errorf("list the functions: %w", err)
		}
		for _, function := range page.Functions {
			name := aws.ToString(function.FunctionName)
			if strings.HasPrefix(name, p.spec.Prefix+"-") {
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
