package fakelambda

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"

	"mayfly/lab/fakelambda/sandbox"
)

// A busy machine can only make things slower, so times are tested from below, which is the side
// on which the stand-in would be kind. The benchmarks measure the other side.

func (s *standIn) timed(function string, o order) time.Duration {
	start := time.Now()
	s.invoke(function, o)
	return time.Since(start)
}

func TestDrawsFollowThePlatform(t *testing.T) {
	p := newPlatform(&Command{Profile: "aws", TimeScale: 60, KillRate: new(5.0), Seed: 1})
	percentiles := func(draw func() time.Duration) (p0, p50, p99, p100 time.Duration) {
		draws := make([]time.Duration, 100_000)
		for i := range draws {
			draws[i] = draw()
		}
		slices.Sort(draws)
		return draws[0], draws[50_000], draws[99_000], draws[99_999]
	}
	_, median, p99, _ := percentiles(p.warmDelay)
	within(t, "warm median", median, 12800*time.Microsecond, 13200*time.Microsecond)
	within(t, "warm p99", p99, 49*time.Millisecond, 51*time.Millisecond)
	least, _, _, most := percentiles(p.coldDelay)
	within(t, "quickest cold start", least, 80*time.Millisecond, 81*time.Millisecond)
	within(t, "slowest cold start", most, 249*time.Millisecond, 250*time.Millisecond)
	least, _, _, most = percentiles(p.idleLimit)
	within(t, "earliest reclaim", least, 8*time.Second, 8100*time.Millisecond)
	within(t, "latest reclaim", most, 11900*time.Millisecond, 12*time.Second)
	_, median, _, _ = percentiles(p.untilKill) // ln 2 / 5 % = 13.86 platform hours
	within(t, "median life", median, 810*time.Second, 850*time.Second)
}

func TestRoughCallsOfOneMomentShareHalfTheirVariance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const moments = 50_000
		p := newPlatform(&Command{Profile: "rough", KillRate: new(0.0), Seed: 1})
		var delays []time.Duration
		var square, product float64
		logOf := func(d time.Duration) float64 { return math.Log(float64(d) / float64(warmMedian)) }
		for range moments {
			first, second := p.warmDelay(), p.warmDelay()
			delays = append(delays, first)
			square += logOf(first) * logOf(first)
			product += logOf(first) * logOf(second)
			time.Sleep(moment)
		}
		slices.Sort(delays)
		within(t, "median", delays[moments/2], 12800*time.Microsecond, 13200*time.Microsecond)
		within(t, "p99", delays[moments*99/100], 48*time.Millisecond, 52*time.Millisecond)
		within(t, "correlation", product/square, 0.48, 0.52)
	})
}

// refusal calls a function that returns at once, and gives the reason if the call was refused.
func refusal(a *account) string {
	if err := a.admit("mayfly-a"); err != nil {
		return cmp.Or(err.reason, err.code)
	}
	a.release("mayfly-a")
	return ""
}

func accountOf(profile string) *account {
	return newAccount(&Command{Profile: profile, Prefix: "mayfly-", ReservedConcurrency: 1, AccountConcurrency: 1000, TimeScale: 1}, configuration{})
}

func TestAFunctionTakesItsBurstAndThenTenCallsASecond(t *testing.T) {
	const limited = string(types.ThrottleReasonReservedFunctionInvocationRateLimitExceeded)
	for profile, burst := range map[string]int{"aws": 10, "rough": 1} {
		synctest.Test(t, func(t *testing.T) {
			a := accountOf(profile)
			for range burst {
				equal(t, profile+", within the burst", refusal(a), "")
			}
			time.Sleep(99 * time.Millisecond)
			equal(t, profile+", too soon", refusal(a), limited)
			time.Sleep(2 * time.Millisecond)
			equal(t, profile+", a tenth of a second on", refusal(a), "")
			equal(t, profile+", once more", refusal(a), limited)
		})
	}
}

func TestAFunctionUnusedForTwoWeeksTakesMinutesToComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := accountOf("brief")
		time.Sleep(inactiveAfter - time.Second)
		equal(t, "just in time", refusal(a), "")
		time.Sleep(inactiveAfter)
		equal(t, "too late", refusal(a), "ResourceNotReadyException")
		time.Sleep(reactivation - time.Second)
		equal(t, "on its way back", refusal(a), "ResourceConflictException")
		time.Sleep(time.Second)
		equal(t, "back", refusal(a), "")
	})
}

func TestAWSProfileDelaysCallsAndDoesNotBillTheDelay(t *testing.T) {
	// Without a reservation a function has no rate limit of its own.
	s := start(t, "--profile=aws", "--instance-memory=1GiB", "--reserved-concurrency=-1")
	var waits []time.Duration
	var total time.Duration
	begun := time.Now()
	for i := range 5 {
		within(t, "cold start", s.timed(fmt.Sprint("mayfly-", i), order{}), coldLeast, never)
	}
	starts := s.Stats().BilledGBSeconds
	within(t, "bill of the starts", starts, 5*coldLeast.Seconds(), time.Since(begun).Seconds())
	for range 200 {
		wait := s.timed("mayfly-0", order{})
		waits, total = append(waits, wait), total+wait
	}
	slices.Sort(waits)
	within(t, "median", waits[100], 12*time.Millisecond, never)
	within(t, "p95", waits[190], 28*time.Millisecond, never)
	within(t, "bill", math.Round((s.Stats().BilledGBSeconds-starts)*1000)/1000, 200*0.001, total.Seconds()-200*0.012)
	equal(t, "cold starts", s.Stats().ColdStarts, 5)
	equal(t, "invocations", s.Stats().Invocations, 205)
}

func TestAWSProfileCapsBandwidthEachWay(t *testing.T) {
	const mib = 30
	const floor = (mib<<20 - 256<<10) * time.Second / instanceBandwidth
	s := start(t, "--profile=aws")
	address, accept := listen(t)
	s.invoke("mayfly-a", order{})
	for _, direction := range []string{"send", "receive"} {
		begun := time.Now()
		done := s.begin(t.Context(), "mayfly-a", order{Do: direction, Address: address, N: mib})
		conn := accept()
		if direction == "send" {
			io.CopyN(io.Discard, conn, mib<<20)
		} else {
			conn.Write(make([]byte, mib<<20))
			conn.Close()
		}
		<-done
		within(t, direction, time.Since(begun), floor, never)
	}
	equal(t, "bytes out", s.Stats().BytesOut, mib<<20)
	equal(t, "bytes in", s.Stats().BytesIn, mib<<20)
}

func TestFrozenBetweenInvocations(t *testing.T) {
	s := start(t)
	address, accept := listen(t)
	pid := s.invoke("mayfly-a", order{Do: "tick", Address: address}).PID
	conn := accept()
	eventually(t, "it is stopped", func() bool { return state(pid) == 'T' })
	drain(conn, 100*time.Millisecond)
	n, closed := drain(conn, 200*time.Millisecond)
	equal(t, "bytes while frozen", n, 0)
	equal(t, "socket closed", closed, false)

	equal(t, "pid after the thaw", s.invoke("mayfly-a", order{Do: "sleep", N: 100}).PID, pid)
	n, _ = drain(conn, 200*time.Millisecond)
	within(t, "bytes after the thaw", n, 1, 1<<20)
	if text := s.invoke("mayfly-a", order{Do: "recall-init"}).Text; !strings.Contains(text, sandbox.ErrNotInvoked.Error()) {
		t.Errorf("a dial before the first invocation gave %q", text)
	}
}

func TestBusyFunctionIsThrottledEvenAfterItsCallerLeft(t *testing.T) {
	s := start(t)
	ctx, cancel := context.WithCancel(t.Context())
	done := s.begin(ctx, "mayfly-a", order{Do: "sleep", N: 60_000})
	cancel()
	<-done
	time.Sleep(100 * time.Millisecond)
	_, err := s.try(t.Context(), "mayfly-a", order{})
	equal(t, "reason", throttleReason(err), types.ThrottleReasonReservedFunctionConcurrentInvocationLimitExceeded)
	equal(t, "running", s.Stats().Running, 1)
	eventually(t, "the unfinished invocation is on the bill", func() bool { return s.Stats().BilledGBSeconds > 0.3 })
}

func TestConcurrencyIsTakenBeforeTheDelay(t *testing.T) {
	s := start(t, "--profile=aws")
	go s.try(t.Context(), "mayfly-a", order{Do: "sleep", N: 60_000})
	eventually(t, "the call arrives", func() bool { return s.Stats().Invocations == 1 })
	_, err := s.try(t.Context(), "mayfly-a", order{})
	equal(t, "reason", throttleReason(err), types.ThrottleReasonReservedFunctionConcurrentInvocationLimitExceeded)
}

func TestBusyFunctionWithoutReservationGetsASecondCopy(t *testing.T) {
	s := start(t, "--reserved-concurrency=-1", "--account-concurrency=2")
	s.begin(t.Context(), "mayfly-a", order{Do: "sleep", N: 60_000})
	s.begin(t.Context(), "mayfly-a", order{Do: "sleep", N: 60_000})
	equal(t, "alive", s.Stats().Alive, 2)
	equal(t, "duplicates", s.Stats().Duplicates, 1)
	_, err := s.try(t.Context(), "mayfly-b", order{})
	equal(t, "reason", throttleReason(err), types.ThrottleReasonConcurrentInvocationLimitExceeded)
}

func TestRateLimits(t *testing.T) {
	invoke := func(s *standIn) error { _, err := s.try(t.Context(), "mayfly-a", order{}); return err }
	describe := func(s *standIn) error {
		_, err := s.lambda.GetFunction(t.Context(), &lambda.GetFunctionInput{FunctionName: aws.String("mayfly-a")})
		return err
	}
	for _, limit := range []struct {
		flag   string
		call   func(*standIn) error
		rate   float64
		reason types.ThrottleReason
	}{
		{"--account-concurrency=2", invoke, 20, types.ThrottleReasonFunctionInvocationRateLimitExceeded},
		{"--limit-function-rate", invoke, 10, types.ThrottleReasonReservedFunctionInvocationRateLimitExceeded},
		{"--profile=aws", invoke, 10, types.ThrottleReasonReservedFunctionInvocationRateLimitExceeded},
		{"--profile=brief", describe, 15, types.ThrottleReasonCallerRateLimitExceeded},
	} {
		s, begun, admitted := start(t, limit.flag), time.Now(), 0.0
		for range 100 {
			if err := limit.call(s); err == nil {
				admitted++
			} else {
				equal(t, "reason", throttleReason(err), limit.reason)
			}
		}
		within(t, string(limit.reason), admitted, limit.rate, limit.rate*(1+time.Since(begun).Seconds()))
	}
}

func TestBillIsTimeAwakeTimesSize(t *testing.T) {
	s := start(t, "--instance-memory=2GiB")
	wall := s.timed("mayfly-a", order{Do: "sleep", N: 300})
	bill := s.Stats().BilledGBSeconds
	within(t, "bill", bill, 0.3*2, (wall.Seconds()+0.001)*2)
	time.Sleep(4 * patrolInterval)
	equal(t, "bill after idling", s.Stats().BilledGBSeconds, bill)
}

func TestFunctionErrors(t *testing.T) {
	s := start(t, "--instance-memory=64MiB", "--timeout=3s")
	for _, c := range []struct {
		order     order
		errorType string
		survives  bool
	}{
		{order{Do: "fail"}, "errorString", true},
		{order{Do: "allocate", N: 32}, "", true},
		{order{Do: "allocate", N: 32}, "Runtime.OutOfMemory", false},
		{order{Do: "exit"}, "Runtime.ExitError", false},
		{order{Do: "sleep", N: 60_000}, "Sandbox.Timedout", false},
	} {
		before := s.invoke("mayfly-a", order{}).PID
		equal(t, c.order.Do, s.invoke("mayfly-a", c.order).ErrorType, c.errorType)
		equal(t, c.order.Do+" survived", s.invoke("mayfly-a", order{}).PID == before, c.survives)
	}
	equal(t, "killed", s.Stats().Killed, 2)
	equal(t, "alive", s.Stats().Alive, 1)
}

func TestDescriptorLimit(t *testing.T) {
	within(t, "files", start(t).invoke("mayfly-a", order{Do: "open-files"}).N, 1000, 1021)
}

func TestProvisioning(t *testing.T) {
	s, ctx, name := start(t), t.Context(), aws.String("other")
	_, err := s.try(ctx, *name, order{})
	equal(t, "not found", errors.As(err, new(*types.ResourceNotFoundException)), true)

	create := &lambda.CreateFunctionInput{
		FunctionName: name, Role: aws.String("role"), MemorySize: aws.Int32(256), Code: &types.FunctionCode{ZipFile: []byte("1")},
	}
	created, err := s.lambda.CreateFunction(ctx, create)
	must(t, err)
	_, err = s.lambda.CreateFunction(ctx, create)
	equal(t, "conflict", errors.As(err, new(*types.ResourceConflictException)), true)
	first := s.invoke(*name, order{Do: "describe"})
	equal(t, "first revision", first, report{PID: first.PID, N: 1, Text: "256"})

	reserve := func(units int32) error {
		_, err := s.lambda.PutFunctionConcurrency(ctx, &lambda.PutFunctionConcurrencyInput{FunctionName: name, ReservedConcurrentExecutions: &units})
		return err
	}
	equal(t, "over the quota", errors.As(reserve(5001), new(*types.InvalidParameterValueException)), true)
	must(t, reserve(1))
	_, err = s.lambda.UpdateFunctionCode(ctx, &lambda.UpdateFunctionCodeInput{FunctionName: name, ZipFile: []byte("2")})
	must(t, err)
	_, err = s.lambda.UpdateFunctionConfiguration(ctx, &lambda.UpdateFunctionConfigurationInput{FunctionName: name, MemorySize: aws.Int32(2048)})
	must(t, err)
	got, err := s.lambda.GetFunction(ctx, &lambda.GetFunctionInput{FunctionName: name})
	must(t, err)
	equal(t, "reserved", *got.Concurrency.ReservedConcurrentExecutions, 1)
	equal(t, "same code", *got.Configuration.CodeSha256 == *created.CodeSha256, false)
	second := s.invoke(*name, order{Do: "describe"})
	equal(t, "second revision", second, report{PID: second.PID, N: 2, Text: "2048"})
}
