package target

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"mayfly/internal/cluster/network"
)

// RAM is an S3 client with a server of its own, inside this process, that keeps objects in memory
// and does nothing else: it checks no signature, hashes nothing and stores nothing durably. It shows
// how fast the client and this machine could go. It knows only the requests that S3 makes.
type RAM struct {
	*S3
	server *http.Server

	mu sync.Mutex
	// objects has each path's parts by their numbers. A single PUT is part 0.
	objects map[string]map[int][]byte
}

// StartRAM starts the server on loopback.
func StartRAM(ctx context.Context, bucket string) (*RAM, error) {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &RAM{objects: map[string]map[int][]byte{}}
	routes := http.NewServeMux()
	routes.HandleFunc("PUT /", r.putPart)
	routes.HandleFunc("GET /", r.get)
	routes.HandleFunc("DELETE /", r.delete)
	routes.HandleFunc("POST /", func(w http.ResponseWriter, _ *http.Request) {
		// One answer serves both to begin and to complete an upload, because parts count once they arrive.
		fmt.Fprint(w, "<Result><UploadId>only</UploadId></Result>")
	})
	r.server = &http.Server{Handler: routes}
	go r.server.Serve(listener)

	service := Service{Endpoints: []string{"http://" + listener.Addr().String()}, Region: "any", AccessKey: "any", SecretKey: "any"}
	r.S3, err = OpenS3(ctx, service, bucket)
	if err != nil {
		r.server.Close()
		return nil, err
	}
	return r, nil
}

// Close stops the server.
func (r *RAM) Close() {
	r.S3.Close()
	r.server.Close()
}

func (r *RAM) putPart(w http.ResponseWriter, request *http.Request) {
	number, _ := strconv.Atoi(request.URL.Query().Get("partNumber"))
	part := make([]byte, max(0, request.ContentLength))
	if _, err := io.ReadFull(request.Body, part); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.objects[request.URL.Path] == nil {
		r.objects[request.URL.Path] = map[int][]byte{}
	}
	r.objects[request.URL.Path][number] = part
}

func (r *RAM) delete(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.objects, request.URL.Path)
	w.WriteHeader(http.StatusNoContent)
}

func (r *RAM) partsOf(path string) (parts [][]byte, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	numbered := r.objects[path]
	for _, number := range slices.Sorted(maps.Keys(numbered)) {
		parts = append(parts, numbered[number])
		size += len(numbered[number])
	}
	return parts, size
}

// get writes straight from the stored parts. http.ServeContent would copy them 32 KiB at a time.
func (r *RAM) get(w http.ResponseWriter, request *http.Request) {
	parts, size := r.partsOf(request.URL.Path)
	if parts == nil {
		http.NotFound(w, request)
		return
	}
	first, last := 0, size-1
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last) // what it does not say stays
	w.Header().Set("Content-Length", strconv.Itoa(last+1-first))
	if request.Method == http.MethodHead {
		return
	}
	offset := 0
	for _, part := range parts {
		from, to := max(first-offset, 0), min(last+1-offset, len(part))
		if from < to {
			_, _ = w.Write(part[from:to]) // a client that has hung up needs no report
		}
		offset += len(part)
	}
}
