// Package provision creates, updates and deletes the store's functions through
// Lambda's control plane.
//
// It reads before it writes and changes only what differs, so it may be
// interrupted and repeated. It paces itself below the API's rate limit. It
// succeeds only once Lambda says that every function can run.
//
// It marks each function with FleetTag, and deletes none that lacks the mark.
package provision

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mayfly/internal/base/sleep"
)

const (
	longestInvocation = 900 // seconds; the platform's own limit
	parallelFunctions = 16
	// Lambda refuses changes while an earlier one settles, which in a VPC
	// takes minutes.
	settleLimit = 10 * time.Minute
	settlePause = time.Second
)

// FleetTag is the key of the tag that marks a fleet's functions. Its value is the fleet's prefix.
const FleetTag = "mayfly:fleet"

// Spec is what every function should look like.
type Spec struct {
	Prefix string
	// Tags are added to those that a function has.
	Tags           map[string]string
	Zip            []byte
	Architecture   types.Architecture
	Role           string
	MemoryMiB      int32
	Subnets        []string
	SecurityGroups []string
}

// Outcome is what happened to one function.
type Outcome string

// The outcomes of Apply and Delete.
const (
	Created   Outcome = "created"
	Updated   Outcome = "updated"
	Unchanged Outcome = "unchanged"
	Deleted   Outcome = "deleted"
	// Foreign is a function that Delete left, because it has the fleet's prefix but not its tag.
	Foreign Outcome = "foreign"
)

// Provisioner brings functions in line with a Spec.
type Provisioner struct {
	api      *lambda.Client
	limiter  *rate.Limiter
	spec     Spec
	checksum string
}

// New returns a provisioner that makes at most callsPerSecond calls.
func New(api *lambda.Client, spec Spec, callsPerSecond float64) *Provisioner {
	sum := sha256.Sum256(spec.Zip)
	return &Provisioner{api, rate.NewLimiter(rate.Limit(callsPerSecond), 1), spec, base64.StdEncoding.EncodeToString(sum[:])}
}

// Apply provisions the named functions, and stops at the first failure. It
// calls done, concurrently, as each one's changes have been accepted.
//
// Lambda carries out a change after it has accepted it, and may fail then. So a second
// pass awaits the outcomes, by which time most are known.
func (p *Provisioner) Apply(ctx context.Context, names []string, done func(Outcome)) error {
	var mu sync.Mutex
	var changed []string
	err := forEach(ctx, names, func(ctx context.Context, name *string) (Outcome, error) {
		outcome, err := p.function(ctx, name)
		mu.Lock()
		defer mu.Unlock()
		if outcome != Unchanged {
			changed = append(changed, *name)
		}
		return outcome, err
	}, done)
	if err != nil {
		return err
	}
	return forEach(ctx, changed, func(ctx context.Context, name *string) (Outcome, error) {
		return Unchanged, p.checkReady(ctx, name)
	}, func(Outcome) {})
}

func forEach(ctx context.Context, names []string, do func(context.Context, *string) (Outcome, error), done func(Outcome)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFunctions)
	for _, name := range names {
		group.Go(func() error {
			outcome, err := do(ctx, &name)
			if err != nil {
				return fmt.Errorf("function %s: %w", name, err)
			}
			done(outcome)
			return nil
		})
	}
	return group.Wait()
}

// function makes the changes that one function needs. One that needs none is ready.
func (p *Provisioner) function(ctx context.Context, name *string) (Outcome, error) {
	outcome := Unchanged
	found, err := p.getSettled(ctx, name)
	switch {
	case is[*types.ResourceNotFoundException](err):
		outcome = Created
		err = nil
	case err != nil:
	case !p.mayChange(found):
		err = fmt.Errorf("it has neither the tag %s=%s nor this role, so it may be someone else's: choose another --function-prefix", FleetTag, p.spec.Prefix)
	case found.Configuration.State == types.StateFailed && !p.owns(found):
		err = fmt.Errorf("its state is Failed, and it lacks the tag %s: delete it, and run this again", FleetTag)
	case found.Configuration.State == types.StateFailed: // Lambda has no other way out of that state
		outcome = Created
		err = change(ctx, p, p.api.DeleteFunction, &lambda.DeleteFunctionInput{FunctionName: name})
	}
	if err == nil && outcome == Created {
		found = &lambda.GetFunctionOutput{}
		err = p.create(ctx, name)
	}
	if err != nil {
		return "", err
	}
	for _, change := range p.changes(found) {
		if err := change(ctx, name); err != nil {
			return "", err
		}
		if outcome == Unchanged {
			outcome = Updated
		}
	}
	return outcome, nil
}

func (p *Provisioner) checkReady(ctx context.Context, name *string) error {
	found, err := p.getSettled(ctx, name)
	switch {
	case err != nil:
		return err
	case failure(found.Configuration) != nil:
		return failure(found.Configuration)
	case aws.ToString(found.Configuration.CodeSha256) != p.checksum: // a later update has hidden the failure
		return errors.New("it still has other code: run this again")
	}
	return nil
}

// getSettled is get, once Lambda has carried out or failed all earlier changes.
func (p *Provisioner) getSettled(ctx context.Context, name *string) (*lambda.GetFunctionOutput, error) {
	for start := time.Now(); time.Since(start) < settleLimit; {
		found, err := p.get(ctx, name)
		if err != nil || found.Configuration.State != types.StatePending && found.Configuration.LastUpdateStatus != types.LastUpdateStatusInProgress {
			return found, err
		}
		if !sleep.For(ctx, settlePause) {
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("it is not ready after %v: run this again", settleLimit)
}

// failure says why a function cannot run as it should. One that is merely idle comes back when it is called.
func failure(c *types.FunctionConfiguration) error {
	const advice = "Mend the cause, and run this again"
	idle := c.State == types.StateInactive && c.StateReasonCode == types.StateReasonCodeIdle
	switch {
	case c.State != types.StateActive && !idle:
		return fmt.Errorf("its state is %s (%s: %s). %s", c.State, c.StateReasonCode, aws.ToString(c.StateReason), advice)
	case c.LastUpdateStatus == types.LastUpdateStatusFailed:
		return fmt.Errorf("its update failed (%s: %s). %s", c.LastUpdateStatusReasonCode, aws.ToString(c.LastUpdateStatusReason), advice)
	}
	return nil
}

func (p *Provisioner) get(ctx context.Context, name *string) (*lambda.GetFunctionOutput, error) {
	found, err := call(ctx, p, p.api.GetFunction, &lambda.GetFunctionInput{FunctionName: name})
	if err == nil && found.TagsError != nil {
		return nil, fmt.Errorf("read its tags, which takes lambda:ListTags: %s", aws.ToString(found.TagsError.Message))
	}
	return found, err
}

func (p *Provisioner) owns(found *lambda.GetFunctionOutput) bool {
	fleet, tagged := found.Tags[FleetTag]
	return tagged && fleet == p.spec.Prefix
}

// mayChange also admits the functions of earlier versions, which set no tags. Their role shows whose they are.
func (p *Provisioner) mayChange(found *lambda.GetFunctionOutput) bool {
	_, tagged := found.Tags[FleetTag]
	return p.owns(found) || !tagged && aws.ToString(found.Configuration.Role) == p.spec.Role
}

func (p *Provisioner) tags() map[string]string {
	tags := map[string]string{}
	maps.Copy(tags, p.spec.Tags)
	tags[FleetTag] = p.spec.Prefix
	return tags
}

// changes lists what a function needs. One without a configuration is new.
func (p *Provisioner) changes(found *lambda.GetFunctionOutput) (changes []func(context.Context, *string) error) {
	if found.Concurrency == nil || aws.ToInt32(found.Concurrency.ReservedConcurrentExecutions) != 1 {
		changes = append(changes, p.reserveOne)
	}
	c := found.Configuration
	if c == nil {
		return changes
	}
	if !includes(found.Tags, p.tags()) {
		changes = append(changes, func(ctx context.Context, _ *string) error {
			return change(ctx, p, p.api.TagResource, &lambda.TagResourceInput{Resource: c.FunctionArn, Tags: p.tags()})
		})
	}
	if aws.ToString(c.CodeSha256) != p.checksum {
		changes = append(changes, p.updateCode)
	}
	var vpc types.VpcConfigResponse
	if c.VpcConfig != nil {
		vpc = *c.VpcConfig
	}
	if failure(c) != nil || // an update makes Lambda try again
		aws.ToString(c.Role) != p.spec.Role || aws.ToInt32(c.MemorySize) != p.spec.MemoryMiB || aws.ToInt32(c.Timeout) != longestInvocation ||
		!sameSet(vpc.SubnetIds, p.spec.Subnets) || !sameSet(vpc.SecurityGroupIds, p.spec.SecurityGroups) {
		changes = append(changes, p.updateConfiguration)
	}
	return changes
}

func (p *Provisioner) create(ctx context.Context, name *string) error {
	_, err := call(ctx, p, p.api.CreateFunction, &lambda.CreateFunctionInput{
		FunctionName: name, Runtime: types.RuntimeProvidedal2023, Handler: aws.String("bootstrap"), Tags: p.tags(),
		Code: &types.FunctionCode{ZipFile: p.spec.Zip}, Architectures: []types.Architecture{p.spec.Architecture},
		Role: &p.spec.Role, MemorySize: &p.spec.MemoryMiB, Timeout: aws.Int32(longestInvocation), VpcConfig: p.vpc(),
	})
	return err
}

// reserveOne makes a second caller get "busy" instead of a second, empty copy.
func (p *Provisioner) reserveOne(ctx context.Context, name *string) error {
	return change(ctx, p, p.api.PutFunctionConcurrency, &lambda.PutFunctionConcurrencyInput{
		FunctionName: name, ReservedConcurrentExecutions: aws.Int32(1),
	})
}

func (p *Provisioner) updateCode(ctx context.Context, name *string) error {
	return change(ctx, p, p.api.UpdateFunctionCode, &lambda.UpdateFunctionCodeInput{
		FunctionName: name, ZipFile: p.spec.Zip, Architectures: []types.Architecture{p.spec.Architecture},
	})
}

func (p *Provisioner) updateConfiguration(ctx context.Context, name *string) error {
	return change(ctx, p, p.api.UpdateFunctionConfiguration, &lambda.UpdateFunctionConfigurationInput{
		FunctionName: name, Role: &p.spec.Role, MemorySize: &p.spec.MemoryMiB, Timeout: aws.Int32(longestInvocation), VpcConfig: p.vpc(),
	})
}

// vpc never has nil lists: only empty ones take a function out of its VPC.
func (p *Provisioner) vpc() *types.VpcConfig {
	return &types.VpcConfig{
		SubnetIds:        append([]string{}, p.spec.Subnets...),
		SecurityGroupIds: append([]string{}, p.spec.SecurityGroups...),
	}
}

type operation[In, Out any] func(context.Context, *In, ...func(*lambda.Options)) (*Out, error)

// call performs op in its turn, and again if other users of the account have
// used up the rate limit.
func call[In, Out any](ctx context.Context, p *Provisioner, op operation[In, Out], in *In) (*Out, error) {
	for {
		if err := p.limiter.Wait(ctx); err != nil {
			return nil, err
		}
		if out, err := op(ctx, in); !is[*types.TooManyRequestsException](err) {
			return out, err
		}
	}
}

// change is call, repeated while an earlier change to the function settles.
func change[In, Out any](ctx context.Context, p *Provisioner, op operation[In, Out], in *In) error {
	for start := time.Now(); ; {
		_, err := call(ctx, p, op, in)
		if !is[*types.ResourceConflictException](err) || time.Since(start) > settleLimit {
			return err
		}
		if !sleep.For(ctx, settlePause) {
			return ctx.Err()
		}
	}
}

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

func includes(all, some map[string]string) bool {
	for key, want := range some {
		if got, ok := all[key]; !ok || got != want {
			return false
		}
	}
	return true
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
