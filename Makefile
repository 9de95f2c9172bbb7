# Every target sets up what it needs. The tools and libraries go into .conda/.
ENV := $(CURDIR)/.conda
export PATH := $(ENV)/bin:$(PATH)
PYTHON := $(ENV)/bin/python
PREFIX ?= /usr/local
# A compiler needs up to 1.5 GB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / 1500000); print n < 1 ? 1 : n < cores ? n : cores }' /proc/meminfo)
# Each end-to-end test runs a cluster of its own.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
CXX_FILES = $(shell find src bench fuzz -name '*.cc' -o -name '*.h')

.PHONY: build env demo test test-asan test-tsan lint format package install torture fuzz bench \
        bench-herd bench-origin bench-query power-cuts clean

build: env
	cmake --preset release --log-level=WARNING
	cmake --build build --parallel $(JOBS)

env: $(ENV)/.ready

$(ENV)/.ready: environment.yml scripts/create-environment
	@scripts/create-environment "$(ENV)"
	@touch "$@"

demo: build
	$(PYTHON) -m demo

test: build
	ctest --test-dir build --parallel $(TEST_JOBS) --output-on-failure
	$(PYTHON) -m pytest -n $(TEST_JOBS) --dist worksteal

test-asan test-tsan: test-%: env
	scripts/test-sanitized $* $(JOBS) $(TEST_JOBS)

lint: env
	clang-format --dry-run --Werror $(CXX_FILES)
	ruff format --check .
	ruff check .
	mypy python/lacuna harness demo.py bench scripts torture
	cmake --preset release --log-level=WARNING
	cmake --build build --parallel $(JOBS) --target tidy -- -k 0

format: env
	clang-format -i $(CXX_FILES)
	ruff format .

package: build
	$(PYTHON) -m scripts.package

install: build
	$(PYTHON) -m scripts.package --install "$(DESTDIR)$(PREFIX)"

# ARGS passes options on, as in `make bench-herd ARGS=--help`.
torture: build
	$(PYTHON) -m torture $(ARGS)

power-cuts: build
	build/bin/power_cuts $(ARGS)

fuzz: env
	fuzz/run $(ARGS)

bench: build
	$(PYTHON) -m bench.main_job $(ARGS)

bench-herd bench-origin bench-query: bench-%: build
	$(PYTHON) -m bench.$* $(ARGS)

clean:
	rm -rf build build-asan build-tsan dist
