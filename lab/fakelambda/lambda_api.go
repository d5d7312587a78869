package fakelambda

import (
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"strings"
)

// apiError is a refusal, in the terms of Lambda's API.
type apiError struct {
	status  int
	code    string
	message string
	reason  string // of a 429
}

func throttled(reason string) *apiError {
	return &apiError{http.StatusTooManyRequests, "TooManyRequestsException", "Rate Exceeded.", reason}
}

func invalid(message string) *apiError {
	return &apiError{http.StatusBadRequest, "InvalidParameterValueException", message, ""}
}

// lambdaHandler answers a call unless it returns a refusal.
type lambdaHandler func(http.ResponseWriter, *http.Request) *apiError

func (handle lambdaHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	refusal := handle(w, r)
	if refusal == nil {
		return
	}
	body := map[string]string{"Type": "User", "message": refusal.message, "Message": refusal.message}
	if refusal.status >= http.StatusInternalServerError {
		body["Type"] = "Service"
	}
	if refusal.reason != "" {
		body["Reason"] = refusal.reason
	}
	w.Header().Set("X-Amzn-Errortype", refusal.code)
	writeJSON(w, refusal.status, body)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(body)
}

const arnPrefix = "arn:aws:lambda:us-east-1:000000000000:function:"

func arn(name string) string { return arnPrefix + name }

func functionName(r *http.Request) string { return strings.TrimPrefix(r.PathValue("name"), arnPrefix) }

// lambdaAPI is what callers see of the scheduler.
func lambdaAPI(account *account, fleet *fleet) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /2015-03-31/functions/{name}/invocations", invokeHandler(account, fleet))
	controlPlane{account}.register(mux)
	return mux
}

func invokeHandler(account *account, fleet *fleet) lambdaHandler {
	return func(w http.ResponseWriter, r *http.Request) *apiError {
		payload, refusal := readPayload(r)
		if refusal != nil {
			return refusal
		}
		name, id := functionName(r), rand.Text()
		if !fleet.awaitZones(r, name) {
			return nil
		}
		if r.Header.Get("X-Amz-Invocation-Type") == "DryRun" {
			return account.with(name, func(*function) *apiError {
				w.WriteHeader(http.StatusNoContent)
				return nil
			})
		}
		if refusal := account.admit(name); refusal != nil {
			return refusal
		}
		// The request's context is ignored: cancelling a call stops nothing.
		result, err := fleet.invoke(name, id, payload)
		account.release(name)
		if !fleet.awaitZones(r, name) {
			return nil
		}
		if err != nil {
			return &apiError{http.StatusInternalServerError, "ServiceException", err.Error(), ""}
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("X-Amzn-Requestid", id)
		w.Header().Set("X-Amz-Executed-Version", "$LATEST")
		if result.failed {
			w.Header().Set("X-Amz-Function-Error", "Unhandled")
		}
		w.Write(result.payload)
		return nil
	}
}

func readPayload(r *http.Request) ([]byte, *apiError) {
	if kind := r.Header.Get("X-Amz-Invocation-Type"); kind != "" && kind != "RequestResponse" && kind != "DryRun" {
		return nil, invalid("the stand-in has only RequestResponse and DryRun invocations")
	}
	payload, err := io.ReadAll(io.LimitReader(r.Body, payloadLimit+1))
	switch {
	case len(payload) > payloadLimit:
		return nil, &apiError{http.StatusRequestEntityTooLarge, "RequestTooLargeException", "Request must be smaller than 6 MiB", ""}
	case err == nil && len(payload) == 0:
		return []byte("{}"), nil
	case err != nil || !json.Valid(payload):
		return nil, &apiError{http.StatusBadRequest, "InvalidRequestContentException", "Could not parse request body into json", ""}
	}
	return payload, nil
}
