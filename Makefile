# Where `make up` keeps its state, and any further flags for it.
DIR   ?= .run
FLAGS ?=
# Where `make build` puts the programs, and how many times slower their clocks run.
BIN   ?= bin
SLOW  ?= 1
# Another checkout, whose gateways, members, agents and function `make bench` and `make peak` time in place of this one's.
PRODUCT ?=
# What `make image` builds for: amd64 or arm64.
ARCH  ?= amd64

STAMP := -X mayfly/internal/base/version.stamp=$(shell git describe --always --dirty 2>/dev/null || echo unknown)

.PHONY: build up bench peak crowd slow-motion dist image clean
.PHONY: quick quick-unit quick-e2e test tools lint unit models simulate replay stack s3server released clients installation e2e
.PHONY: the-rest untimed clusters before-e2e upgrades full-cores large-catalog soak planted

build: ## every program, into BIN
ifneq ($(SLOW),1)
	go run ./lab/bench/slowmotion/overlay $(SLOW) $(BIN)/overlay
endif
	CGO_ENABLED=0 go build $(if $(filter-out 1,$(SLOW)),-overlay $(BIN)/overlay/overlay.json) -ldflags='$(STAMP)' -o $(BIN)/ ./cmd/... ./lab/cmd/...

up: build ## start a local cluster in the foreground
	exec $(BIN)/mayfly up --dir $(DIR) $(FLAGS)

# For example: make bench BENCH='storm --duration 30s'. docs/testing/benchmarks.md has the rest.
bench: build ## start a cluster, measure it against the plain object store, print the ratios
	$(if $(PRODUCT),$(MAKE) -C $(PRODUCT) build BIN=bin)
	$(BIN)/mayfly bench --out results $(if $(PRODUCT),--product $(PRODUCT)/bin) $(BENCH)

# For example: make peak PEAK='--reads 0 --fault slow-gateway'.
peak: SLOW = 4
peak: slow-motion ## play a share of Larkspur's peak in slow motion, with every node behind a link of its own
	$(if $(PRODUCT),$(MAKE) -C $(PRODUCT) build SLOW=$(SLOW) BIN=bin/slow$(SLOW))
	$(BIN)/slow$(SLOW)/mayfly-lab peak $(if $(PRODUCT),--product $(PRODUCT)/bin/slow$(SLOW)) $(PEAK)

crowd: SLOW = 64
crowd: ## have 400 machines read one file at once, through the whole peak's gateways
	$(MAKE) peak SLOW=$(SLOW) PEAK='--crowd --machines 400 --gateways 24 --share 0.1 $(PEAK)'

slow-motion: SLOW = 4
slow-motion: ## the programs of `make peak`, whose edits of the source must still fit and compile
	$(MAKE) build SLOW=$(SLOW) BIN=$(BIN)/slow$(SLOW)

# Go runs again only those packages that a change can affect. They mostly wait, so two cores are enough for each.
quick: build ## between commits: lint, the packages' tests without the race detector, and the main job
	+$(SIDE_BY_SIDE) lint quick-unit quick-e2e

quick-unit:
	MAYFLY_TEST_BIN=$(abspath $(BIN)) $(TEST) -p $(call ONE_FOR,2) -timeout 15m $(MODELS) $(REAL_CLOCK) ./test/imports ./test/docs

quick-e2e:
	MAYFLY_TEST_BIN=$(abspath $(BIN)) $(TEST) -count 1 -short ./test -run '^Test(MainJob|AStoreOfFormat.*Opens)$$'
	$(TEST) $(SIMULATION) -run '^TestSeeds$$' -seeds 1000

# The unit tests have the machine to themselves. Then clusters run, which mostly wait, and what no delay can fail
# gets the cores that they leave. Every stage runs, whichever fail, and the failures are listed again at the end.
test: ## install what the tests need, then run them all
	@mkdir -p results
	+bash -o pipefail -c '$(IN_TURN) tools deploy/aws/node_modules unit the-rest 2>&1 | tee results/test.log' || \
		{ echo 'What failed:'; grep -aE '^( *--- FAIL|FAIL|not ok|make.*\*\*\*)' results/test.log; exit 1; }

the-rest:
	+$(SIDE_BY_SIDE) untimed clusters
untimed:
	+nice -n 19 $(SIDE_BY_SIDE) simulate models slow-motion
clusters:
	+$(IN_TURN) before-e2e e2e
# These take every core for moments, which an end-to-end test could take for a stall of the store.
before-e2e:
	+$(SIDE_BY_SIDE) lint clients installation stack s3server released

IN_TURN = $(MAKE) --no-print-directory --keep-going --jobs=1
# On a small machine the stages would starve each other, so there they take turns after all.
SIDE_BY_SIDE = $(IN_TURN) --jobs=$(shell echo $$(( $$(nproc) >= 24 ? 4 : 1 )))

tools: ## install the linters, Helm and the real S3 clients that the tests drive, where missing
	.ci/install-tools
	.ci/current-clients >/dev/null
	.ci/current-clients deploy/helm/tools.txt .ci/linters.txt >/dev/null

lint: deploy/aws/node_modules
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	nice go vet ./...
	nice go tool staticcheck ./...
	nice .ci/lint-scripts

# go test, which also lists its skips, and fails on one that is not expected.
TEST = go run ./test/skips
# $(call ONE_FOR,N) is one for each N cores, and at least two.
ONE_FOR = $(shell echo $$(( $$(nproc) / $(1) > 2 ? $$(nproc) / $(1) : 2 )))
# $(call APART,N) is go test with a process for each test, and one test at a time for each N cores.
APART = MAYFLY_TEST_BIN=$(abspath $(BIN)) $(TEST) -count 1 -p $(call ONE_FOR,4) -timeout 80m -exec 'go run mayfly/test/apart $(call ONE_FOR,$(1))'

# These run on a fake clock or on none: they take all the cores that they get, and no delay can fail them.
MODELS := ./internal/datapath/admission ./internal/metadata/commitlog ./internal/fleet/pool ./internal/fleet/ownership ./lab/bench/load ./lab/bench/daysim
SIMULATION := ./internal/metadata/commitlog/simulation
# All other packages but those of test/.
REAL_CLOCK = $$(go list ./... | grep -vxF "$$(go list $(MODELS) $(SIMULATION) ./test/...)")

unit: build ## the packages whose tests run on the real clock, under the race detector
	$(call APART,2) -race $(REAL_CLOCK)

models: ## the others, likewise
	$(call APART,4) -race $(MODELS) $(SIMULATION)

# With this runtime a seed gives one trace.
EXACT = -overlay $(BIN)/exact/$@/overlay.json
WRITE_EXACT = go run $(SIMULATION)/replay/overlay $(BIN)/exact/$@

simulate: ## all the seeds, which the race detector makes too slow, and the planted bugs
	$(TEST) ./internal/metadata/commitlog/intentmodel
	$(WRITE_EXACT)
	$(call APART,4) $(EXACT) $(SIMULATION) -parallel 2

replay: RUN = TestSeeds
replay: SEED = 0
replay: ## repeat a test of the simulation exactly, or only one SEED of TestSeeds or TestUploadSeeds
	$(WRITE_EXACT)
	go test $(EXACT) -count 1 -v $(SIMULATION) -run '^$(RUN)$$' -seed $(SEED)

stack: build deploy/aws/node_modules ## synthesise the CDK stack, check its template, and boot its machines on loopback
	cd deploy/aws && MAYFLY_TEST_BIN=$(abspath $(BIN)) node --test test/*.test.js

deploy/aws/node_modules: deploy/aws/package-lock.json
	cd deploy/aws && npm ci --no-audit --no-fund --ignore-scripts

# Some tests run clusters on these. Compiling them there would starve the tests beside those.
s3server:
	go tool -C test/testdata/versitygw-1.8 -n versitygw >/dev/null
	go tool -C test/testdata/versitygw -n versitygw

# The releases of formats 7 and 8, which tests upgrade from. A checkout without the project's history skips those.
RELEASED := $(foreach commit,62376a93 b4d63ebe 505ead59,$(if $(shell git cat-file -t $(commit) 2>/dev/null),$(BIN)/$(commit)/mayfly))
released: $(RELEASED)
# The last commits of formats 1 to 6.
EARLIER := $(foreach commit,e720583 ced245f 11bfd11 20a6b0f 32b5cf1 45033b0,$(BIN)/$(commit)/mayfly)
$(RELEASED) $(EARLIER): $(BIN)/%/mayfly:
	source=$$(mktemp -d) && trap 'rm -rf "$$source"' EXIT && git archive $* | tar -x -C "$$source" && \
		CGO_ENABLED=0 go build -C "$$source" -o $(abspath $@) ./cmd/mayfly

E2E = env MAYFLY_TEST_BIN=$(abspath $(BIN)) $(TEST) -count 1 -p 1 -timeout 75m

clients: build ## the real S3 clients, and whatever else is in a folder of test/
	$(E2E) $$(go list ./test/... | grep -vxF "$$(go list ./test ./test/install)")

installation: build ## the README's commands, and its ways to install
	nice $(E2E) ./test/install

e2e: build s3server released ## real clusters under faults, one for each five cores
	$(E2E) ./test

upgrades: build $(EARLIER) ## upgrade from the real programs of each earlier format, under load
	$(E2E) ./test -run '^TestAnUpgrade' -earlier "$$(echo $(abspath $(EARLIER)) | tr ' ' ,)"

# Each overloads some cores on purpose, and its clients need the others.
full-cores: build ## a cluster on three cores, and a gateway on one (about 8 minutes)
	if [ $$(nproc) -lt 8 ]; then echo 'SKIP full-cores: it needs eight cores'; \
	else $(E2E) ./test -run FullCores -few-cores $(FEW_CORES); fi
FEW_CORES = $(shell awk '/^Cpus_allowed_list/ { first = $$2 + 0; print first "-" first + 2 }' /proc/self/status)

large-catalog: build ## every fault of the members at 100,000 objects, held to the promised times (about 10 minutes)
	MAYFLY_TEST_BIN=$(abspath $(BIN)) go test -count 1 -timeout 30m -v ./test -run TestCatalogFaultTimes -catalog-objects 100000

# For example: make soak MINUTES=30 SCRATCH=/dev/shm/soak. Four clusters can be too much for one disk.
soak: MINUTES = 12
soak: SCRATCH = results/soak
soak: build ## check two million operations under faults, with every kind of client (15 minutes on 32 cores, and an hour on 10)
	lab/check/soak $(BIN)/mayfly $(SCRATCH) $(MINUTES)

planted: ## build the store with one bug at a time, and see each caught (about 20 minutes on eight cores)
	go test -count 1 -timeout 90m -v ./test/planted -catch

dist: dist/mayfly-linux-amd64.tar.gz dist/mayfly-linux-arm64.tar.gz ## static programs and the function's zip, loose and in an archive
	cd dist && sha256sum */* *.tar.gz > SHA256SUMS

# It has no times or owners, so the same programs give the same archive.
dist/mayfly-linux-amd64.tar.gz dist/mayfly-linux-arm64.tar.gz: dist/mayfly-%.tar.gz: dist/%
	tar -czf $@ --sort=name --mtime=2000-01-01Z --owner=0 --group=0 --numeric-owner --mode=go-w,a+rX \
		--transform='s,^dist/$*,mayfly-$*,;s,^LICENSE,mayfly-$*/&,' dist/$* LICENSE

# The zip depends only on the program's code, so `mayfly provision` leaves the
# functions, and what they hold, alone unless that has changed. The lab's programs
# come too, because `mayfly up`, `bench` and `check` run them from the same folder.
dist/linux-%: FORCE
	rm -rf $@
	CGO_ENABLED=0 GOOS=linux GOARCH=$* go build -trimpath -ldflags='-s $(STAMP)' -o $@/ ./cmd/mayfly ./lab/cmd/...
	CGO_ENABLED=0 GOOS=linux GOARCH=$* go build -trimpath -ldflags=-s -buildvcs=false -tags lambda.norpc -o $@/bootstrap ./cmd/mayfly-function
	cd $@ && chmod 755 bootstrap && touch -t 200001010000 bootstrap && zip -qXm mayfly-function.zip bootstrap

image: dist/linux-$(ARCH) ## a container image, as a file for `docker load`; it needs no engine
	go run ./deploy/image dist/linux-$(ARCH)/mayfly dist/mayfly-image-$(ARCH).tar

FORCE:

clean:
	rm -rf bin dist
