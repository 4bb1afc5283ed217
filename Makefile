# Each target installs the Debian packages that it lacks and builds what it needs. See docs/install.md.

PREFIX ?= /usr/local
# One job per core, and at most one per 2 GiB of available memory.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { n = int($$2 / 2^21); print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
JOBS := $(JOBS)
FUZZ_SECONDS ?= 20
SCENARIOS ?= steady two_stations
RUNS ?= 1

export OBT_CACHE_DIRECTORY ?= .cache
# Programs that Debian 12 lacks come from conda-forge.
TOOLS := $(OBT_CACHE_DIRECTORY)/tools
export PATH := $(PATH):$(CURDIR)/$(TOOLS)/minio-server/bin:$(CURDIR)/$(TOOLS)/ruff/bin:$(CURDIR)/$(TOOLS)/seaweedfs/bin
OLD_RELEASE := $(OBT_CACHE_DIRECTORY)/old-release

CODE_DIRECTORIES := $(wildcard src python tests benchmarks examples experiments scripts)
PYTHON_SOURCES = $(shell find $(filter-out tests,$(CODE_DIRECTORIES)) -name '*.py' -not -path 'python/build/*')
CTEST := ctest --parallel $(JOBS) --output-on-failure --no-tests=error --timeout 900
PYTEST := /usr/bin/python3 -m pytest -ra --dist loadfile --numprocesses $(shell expr \( $(JOBS) + 3 \) / 4)
CONFIGURE_CLANG := cmake -S . -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_BUILD_TYPE=None
SANITIZER_FLAGS := -O1 -g1 -fno-omit-frame-pointer -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS
# Named after the package list, so that it is created again when that changes.
ARM64_SYSROOT := $(CURDIR)/.cache/arm64-$(firstword $(shell cksum packaging/packages/build.txt))
# Too slow under qemu, or in need of socket options or an execv() that it lacks.
UNEMULATED_TESTS := ^lab\.|^node\.|EfficiencyTest|ModemTest|ContactTest|PartialBundleTest|CrashTest|FaultTest|S3|Fills|TenThousand|AlteredAndTruncated|WithoutFanotify

.NOTPARALLEL:
.PHONY: all configure demo benchmark compare test test-asan test-tsan fuzz lint format install deb clean
.PHONY: tools old-release test-skipped test-known-bugs test-programs asan tsan fuzzers lint-python-types
.PHONY: configure-arm64 arm64 arm64-test-programs deb-arm64 test-arm64

all: configure
	cmake --build build --parallel $(JOBS) --target obt

configure:
	@scripts/install-packages build
	cmake -S . -B build -G Ninja --log-level=WARNING

demo: all
	build/obt lab demo

benchmark: all
	@scripts/install-packages benchmark
	benchmarks/run_scenarios.py --runs $(RUNS) $(SCENARIOS)

compare: all
	$(if $(OLD_BINARY),,$(error Usage: make compare OLD_BINARY=PATH))
	@scripts/install-packages benchmark
	benchmarks/compare_binaries.py "$(OLD_BINARY)"

# The tests of the Python package skip without the frameworks, which take 1.3 GB.
tools: $(TOOLS)/minio-server/bin $(TOOLS)/frameworks/bin

test-programs: configure
	cmake --build build --parallel $(JOBS) --target obt unit_tests

test: test-programs $(if $(shell command -v micromamba),$(TOOLS)/minio-server/bin)
	@scripts/install-packages test
	$(CTEST) --test-dir build
	$(PYTEST) tests/system
	$(PYTEST) --dist load tests/python
	@command -v minio >/dev/null || echo "SKIPPED the S3 tests: they need minio, or micromamba to install it, on PATH."

# Runs the tests that the last `make test` skipped, after `make tools old-release`.
test-skipped: all
	$(PYTEST) --dist load --last-skipped tests/system
	$(PYTEST) --dist load --last-skipped tests/python

# The expected failures of docs/known-issues.md. They mostly wait.
test-known-bugs: all
	@scripts/install-packages test known-bugs
	/usr/bin/python3 -m pytest --dist load --numprocesses $(JOBS) tests/known_bugs

# The tests of upgrades skip without these builds of 0.5.0 and 0.4.0.
old-release: $(OLD_RELEASE)/7e0630b3 $(OLD_RELEASE)/984b3d0c

$(OLD_RELEASE)/%:
	@scripts/install-packages build
	mkdir -p $(OLD_RELEASE)/source
	git archive $* | tar --extract --directory $(OLD_RELEASE)/source
	cmake -S $(OLD_RELEASE)/source -B $(OLD_RELEASE)/build -G Ninja --log-level=WARNING \
	  -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -w"
	cmake --build $(OLD_RELEASE)/build --parallel $(JOBS) --target obt
	mv $(OLD_RELEASE)/build/obt $@
	rm -rf $(OLD_RELEASE)/source $(OLD_RELEASE)/build

asan:
	@scripts/install-packages build test sanitizers
	$(CONFIGURE_CLANG) -B build-asan -DCMAKE_CXX_FLAGS="$(SANITIZER_FLAGS) -fsanitize=address,undefined"
	cmake --build build-asan --parallel $(JOBS) --target unit_tests

test-asan: asan
	$(CTEST) --test-dir build-asan

tsan:
	@scripts/install-packages build test sanitizers
	$(CONFIGURE_CLANG) -B build-tsan -DCMAKE_CXX_FLAGS="$(SANITIZER_FLAGS) -fsanitize=thread"
	cmake --build build-tsan --parallel $(JOBS) --target obt platform_test store_test status_test link_test

# Most unit tests run in virtual time on one thread, so this runs the others, and real nodes.
test-tsan: export TSAN_OPTIONS := suppressions=$(CURDIR)/tests/tsan_suppressions.txt
test-tsan: tsan
	$(CTEST) --test-dir build-tsan --tests-regex 'SystemEventLoop|SocketThreads|WorkerPool|CustodyStoreTest|Catalog'
	OBT_BINARY=$(CURDIR)/build-tsan/obt TSAN_OPTIONS="$$TSAN_OPTIONS log_path=$(CURDIR)/build-tsan/race" \
	  $(PYTEST) tests/system/test_push.py tests/system/test_client_commands.py tests/system/test_serve.py \
	    tests/system/test_http_api.py -k 'not test_memory_'
	! find build-tsan -maxdepth 1 -name 'race.*' -exec cat {} \; -delete | grep .

fuzzers:
	@scripts/install-packages build test sanitizers
	$(CONFIGURE_CLANG) -B build-fuzz -DFUZZ_SECONDS=$(FUZZ_SECONDS) \
	  -DCMAKE_CXX_FLAGS="$(SANITIZER_FLAGS) -fsanitize=address,undefined,fuzzer-no-link"
	cmake --build build-fuzz --parallel $(JOBS) --target fuzzers

fuzz: fuzzers
	$(CTEST) --timeout $$(($(FUZZ_SECONDS) + 300)) --test-dir build-fuzz/tests/fuzz

lint: lint-python-types $(if $(shell command -v ruff),,$(TOOLS)/ruff/bin)
	@scripts/install-packages build lint
	cmake -S . -B build-lint -G Ninja --log-level=WARNING
	find $(CODE_DIRECTORIES) -name '*.cpp' -o -name '*.h' | xargs clang-format-14 --dry-run --Werror
	@# Two types with one name would link, and share their inline functions.
	! grep -rhoE --include='*.h' '^(struct|class) \w+ (\{|:|final)' src | cut -d ' ' -f 2 | sort | uniq -d | grep .
	shellcheck .ci/run scripts/install-packages packaging/debian/*
	ruff check $(CODE_DIRECTORIES)
	ruff format --check $(CODE_DIRECTORIES)
	run-clang-tidy-19 -p build-lint -config-file .clang-tidy -quiet -j $(JOBS)
	@# This check skips included files, and a unity unit includes every source.
	grep -rlE '^ *using [a-zA-Z0-9_:]+;' src | xargs -P $(JOBS) -n 1 clang-tidy-19 -p build-lint -quiet \
	  -extra-arg-before=-Wno-everything -config='{Checks: "-*,misc-unused-using-decls", WarningsAsErrors: "*"}'

lint-python-types:
	@scripts/install-packages lint
	/usr/bin/python3 -m mypy --strict $(PYTHON_SOURCES)

format: $(if $(shell command -v ruff),,$(TOOLS)/ruff/bin)
	@scripts/install-packages lint
	find $(CODE_DIRECTORIES) -name '*.cpp' -o -name '*.h' | xargs clang-format-14 -i
	ruff format $(CODE_DIRECTORIES)

install: all
	cmake --install build --prefix "$(PREFIX)" --strip

deb: all
	@scripts/install-packages deb
	cd build && cpack

configure-arm64:
	@scripts/install-packages build arm64
	test -f "$(ARM64_SYSROOT)/shlibs" || scripts/create-arm64-sysroot "$(ARM64_SYSROOT)"
	cmake -S . -B build-arm64 -G Ninja --log-level=WARNING --toolchain packaging/arm64.cmake -DCMAKE_SYSROOT="$(ARM64_SYSROOT)"

arm64: configure-arm64
	cmake --build build-arm64 --parallel $(JOBS) --target obt

deb-arm64: arm64
	cd build-arm64 && cpack -D CPACK_DEBIAN_PACKAGE_DEPENDS="$$(../scripts/list-dependencies obt "$(ARM64_SYSROOT)/shlibs")"

arm64-test-programs: configure-arm64
	cmake --build build-arm64 --parallel $(JOBS) --target obt unit_tests

test-arm64: all arm64-test-programs
	@scripts/install-packages test
	$(CTEST) --test-dir build-arm64 --exclude-regex '$(UNEMULATED_TESTS)'
	ARM64_SYSROOT="$(ARM64_SYSROOT)" PYTHONPATH=tests/system $(PYTEST) tests/processors

clean:
	rm -rf build build-*

$(TOOLS)/frameworks/bin:
	micromamba create --yes --quiet --prefix "$(CURDIR)/$(@D)" --channel conda-forge --file packaging/frameworks.txt

$(TOOLS)/%/bin:
	micromamba create --yes --quiet --prefix "$(CURDIR)/$(TOOLS)/$*" --channel conda-forge $*
