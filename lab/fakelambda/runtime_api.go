package fakelambda

import (
	"io"
	"net/http"
	"strconv"
)

// runtimeAPI is what instances see of the scheduler. They share one port: the address that each
// is given ends in a secret path element, which tells them apart.
func runtimeAPI(host *host) http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, handle func(http.ResponseWriter, *http.Request, *instance)) {
		mux.HandleFunc(method+" /{token}/2018-06-01/runtime/invocation/"+path, func(w http.ResponseWriter, r *http.Request) {
			if in := host.byToken(r.PathValue("token")); in != nil {
				handle(w, r, in)
			} else {
				http.NotFound(w, r)
			}
		})
	}
	route("GET", "next", serveNext)
	route("POST", "{id}/response", func(w http.ResponseWriter, r *http.Request, in *instance) { serveResult(w, r, in, false) })
	route("POST", "{id}/error", func(w http.ResponseWriter, r *http.Request, in *instance) { serveResult(w, r, in, true) })
	return mux
}

func serveNext(w http.ResponseWriter, _ *http.Request, in *instance) {
	call := in.next()
	if call == nil {
		w.WriteHeader(http.StatusGone)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Lambda-Runtime-Aws-Request-Id", call.id)
	w.Header().Set("Lambda-Runtime-Deadline-Ms", strconv.FormatInt(call.deadline.UnixMilli(), 10))
	w.Header().Set("Lambda-Runtime-Invoked-Function-Arn", arn(in.function))
	w.Write(call.payload)
}

func serveResult(w http.ResponseWriter, r *http.Request, in *instance, failed bool) {
	payload, err := io.ReadAll(io.LimitReader(r.Body, payloadLimit+1))
	if err != nil {
		return // it died in mid-reply, and its exit will answer the caller
	}
	outcome, status := result{payload: payload, failed: failed}, http.StatusAccepted
	if len(payload) > payloadLimit {
		outcome = failure("Function.ResponseSizeTooLarge", "Response payload size exceeded maximum allowed payload size")
		status = http.StatusRequestEntityTooLarge
	}
	if !in.respond(r.PathValue("id"), outcome) {
		status = http.StatusBadRequest
	}
	w.WriteHeader(status)
}
