package fakelambda

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"time"
)

const (
	uploadLimit    = 70 << 20 // a 50 MB archive, in base64
	leastMemoryMiB = 128
	mostMemoryMiB  = 10240
	listingPage    = 50
	defaultTimeout = 3 * time.Second
)

// controlPlane serves the calls that create, configure and delete functions. Uploaded code is only
// hashed: every function runs the program that the scheduler was started with.
type controlPlane struct{ account *account }

// settings are the fields of all these calls' requests that the stand-in heeds.
type settings struct {
	FunctionName, Role           string
	MemorySize, Timeout          *int64
	Environment                  *environment
	VpcConfig                    *vpc
	Code                         struct{ ZipFile []byte }
	ZipFile                      []byte
	ReservedConcurrentExecutions int
	Tags                         map[string]string
	Marker                       string // from the query
}

type environment struct{ Variables map[string]string }

type vpc struct{ SubnetIds, SecurityGroupIds []string }

type concurrency struct{ ReservedConcurrentExecutions int }

func (p controlPlane) register(mux *http.ServeMux) {
	limit := perSecond(controlPlaneRate)
	route := func(pattern string, status int, call func(name string, s settings) (any, *apiError)) {
		mux.Handle(pattern, lambdaHandler(func(w http.ResponseWriter, r *http.Request) *apiError {
			s := settings{Marker: r.URL.Query().Get("Marker")}
			if err := json.NewDecoder(io.LimitReader(r.Body, uploadLimit)).Decode(&s); err != nil && err != io.EOF {
				return invalid(err.Error())
			}
			if !limit.Allow() {
				return throttled("CallerRateLimitExceeded")
			}
			reply, refusal := call(functionName(r), s)
			if refusal == nil {
				writeJSON(w, status, reply)
			}
			return refusal
		}))
	}
	route("POST /2015-03-31/functions", http.StatusCreated, p.create)
	route("GET /2015-03-31/functions/{name}", http.StatusOK, p.get)
	route("PUT /2015-03-31/functions/{name}/code", http.StatusOK, p.update)
	route("PUT /2015-03-31/functions/{name}/configuration", http.StatusOK, p.update)
	route("PUT /2017-10-31/functions/{name}/concurrency", http.StatusOK, p.reserve)
	route("POST /2017-03-31/tags/{name}", http.StatusNoContent, p.tag)
	route("GET /2015-03-31/functions", http.StatusOK, p.list)
	route("DELETE /2015-03-31/functions/{name}", http.StatusNoContent, p.delete)
}

func (p controlPlane) create(_ string, s settings) (any, *apiError) {
	s.ZipFile = s.Code.ZipFile
	config, refusal := s.revise(configuration{memoryMiB: leastMemoryMiB, timeout: defaultTimeout})
	if refusal != nil {
		return nil, refusal
	}
	if refusal := p.account.create(s.FunctionName, config, s.Tags); refusal != nil {
		return nil, refusal
	}
	var reply any
	refusal = p.account.with(s.FunctionName, func(fn *function) *apiError {
		reply = p.describe(s.FunctionName, fn)
		return nil
	})
	return reply, refusal
}

func (p controlPlane) get(name string, _ settings) (any, *apiError) {
	reply := map[string]any{}
	return reply, p.account.with(name, func(fn *function) *apiError {
		reply["Configuration"] = p.describe(name, fn)
		reply["Tags"] = maps.Clone(fn.tags)
		if fn.reserved != unreserved {
			reply["Concurrency"] = concurrency{fn.reserved}
		}
		return nil
	})
}

// update makes a new revision. As on Lambda, instances of the old one are never invoked again.
func (p controlPlane) update(name string, s settings) (reply any, refusal *apiError) {
	refusal = p.account.with(name, func(fn *function) *apiError {
		config, refusal := s.revise(*fn.config)
		if refusal == nil {
			refusal = p.account.update(fn, config)
			reply = p.describe(name, fn)
		}
		return refusal
	})
	return reply, refusal
}

func (p controlPlane) reserve(name string, s settings) (any, *apiError) {
	return concurrency{s.ReservedConcurrentExecutions}, p.account.reserve(name, s.ReservedConcurrentExecutions)
}

func (p controlPlane) tag(name string, s settings) (any, *apiError) {
	return nil, p.account.with(name, func(fn *function) *apiError {
		if fn.tags == nil {
			fn.tags = map[string]string{}
		}
		maps.Copy(fn.tags, s.Tags)
		return nil
	})
}

// list gives only names. Lambda's own listing has no tags either.
func (p controlPlane) list(_ string, s settings) (any, *apiError) {
	reply := map[string]any{}
	names := p.account.namesAfter(s.Marker)
	if len(names) > listingPage {
		names = names[:listingPage]
		reply["NextMarker"] = names[listingPage-1]
	}
	var functions []map[string]string
	for _, name := range names {
		functions = append(functions, map[string]string{"FunctionName": name})
	}
	reply["Functions"] = functions
	return reply, nil
}

func (p controlPlane) delete(name string, _ settings) (any, *apiError) {
	return nil, p.account.delete(name)
}

func (s settings) revise(config configuration) (*configuration, *apiError) {
	if s.MemorySize != nil {
		config.memoryMiB = *s.MemorySize
		if config.memoryMiB < leastMemoryMiB || config.memoryMiB > mostMemoryMiB {
			return nil, invalid("MemorySize must be from 128 to 10240")
		}
	}
	if s.Timeout != nil {
		config.timeout = time.Duration(*s.Timeout) * time.Second
		if config.timeout <= 0 || config.timeout > longestTimeout {
			return nil, invalid("Timeout must be from 1 to 900")
		}
	}
	config.role = cmp.Or(s.Role, config.role)
	if s.Environment != nil {
		config.environment = s.Environment.Variables
	}
	if s.VpcConfig != nil {
		config.vpc = *s.VpcConfig
	}
	if s.ZipFile != nil {
		sum := sha256.Sum256(s.ZipFile)
		config.codeSHA256 = base64.StdEncoding.EncodeToString(sum[:])
	}
	return &config, nil
}

func (p controlPlane) describe(name string, fn *function) any {
	config := fn.config
	reply := map[string]any{
		"FunctionName": name, "FunctionArn": arn(name), "Version": "$LATEST",
		"Role": config.role, "VpcConfig": config.vpc,
		"MemorySize": config.memoryMiB, "Timeout": int64(config.timeout.Seconds()),
		"Environment": environment{config.environment}, "CodeSha256": config.codeSHA256,
	}
	p.account.describeState(fn, reply)
	return reply
}
