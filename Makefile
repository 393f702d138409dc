# Everything is built in the release profile: the tests run real clusters on real data.

# The pinned toolchain is `rust-version` in Cargo.toml. If it is not the default but rustup has it,
# it is used. A rust-toolchain.toml would make every cargo command fail where it cannot be downloaded.
RUST := $(shell sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
ifeq ($(filter $(RUST).%,$(shell rustc --version 2>/dev/null)),)
PINNED := $(firstword $(filter $(RUST).% $(RUST)-%,$(shell rustup toolchain list 2>/dev/null)))
ifneq ($(PINNED),)
export RUSTUP_TOOLCHAIN := $(PINNED)
endif
endif

# No test may ask a cloud's metadata service for keys. See also .cargo/config.toml.
export AWS_METADATA_ENDPOINT := http://127.0.0.1:1

# Nothing is cached of a file on tmpfs, so the tests of reuse need a disk.
ifeq ($(shell stat -f -c %T "$${TMPDIR:-/tmp}" 2>/dev/null),tmpfs)
export TMPDIR := /var/tmp
endif

.PHONY: build demo dist golden test test-deploy test-known-issues test-years lint setup

build:
	@scripts/setup.sh build
	cargo build --release --locked --workspace --bins

# Counts the variants of a small made-up cohort on a cluster on this machine.
demo:
	@scripts/setup.sh build
	cargo build --release --locked --bin sluice --bin sluice-lab
	@scripts/demo.sh

# JOBS chooses groups or single jobs, and JOBS=--list shows them. Only `tests` runs by default: `lint` and
# `packages` insist on the pinned Rust, and `deploy` installs Debian's Slurm, which enables its services.
JOBS := tests
test:
	@scripts/setup.sh build
	@python3 -B -u -m scripts.runner $(JOBS)

# The tests that are expected to fail. This fails if one of them passes.
test-known-issues:
	@$(MAKE) --no-print-directory test JOBS=known-issues

# Cohort stores and adopted files through restores, expiries, retirements and lost disks. A run that fails keeps its folder.
SEED := 1
test-years: build setup
	run=$$(mktemp -d) && echo "$$run" && python3 -B -m checker.nights "$$run/years" --seed $(SEED) --seconds 10 --years && rm -r "$$run"

test-deploy:
	@$(MAKE) --no-print-directory test JOBS="deploy packages"

# Makes the program, a wheel and a .deb in dist/, for machines without Rust. Zig compiles the C and links
# against the symbols of an old glibc, that of Rocky 8, so they run on systems older than this one.
# Its target folder is its own, since cargo locks one while it compiles.
GLIBC := 2.28
TARGET := $(shell uname -m)-unknown-linux-gnu
dist:
	@scripts/setup.sh dist
	PATH="$(CURDIR)/target/zig/bin:$$PATH" CARGO_PROFILE_RELEASE_STRIP=none \
		cargo zigbuild --release --locked --bin sluice --target $(TARGET).$(GLIBC) --target-dir target/dist
	deploy/package/build.sh target/dist/$(TARGET)/release/sluice dist $(GLIBC)

# Rewrites the golden bytes of the unreleased version, after a message has changed.
golden:
	UPDATE_GOLDEN=1 cargo test --release --locked --workspace --test golden

# It has a target folder of its own, so that it can run beside the compiler. Nothing in it is run, so nothing is optimized.
lint: export CARGO_TARGET_DIR := $(CURDIR)/target/lint
lint: export CARGO_PROFILE_RELEASE_OPT_LEVEL := 0
lint:
	@scripts/setup.sh lint
	cargo fmt --all --check
	scripts/lint-python.sh
	python3 -B -m doctest scripts/licences.py && scripts/licences.py
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --release --locked --workspace --no-deps
	cp Cargo.lock fuzz/
	cargo check --release --manifest-path fuzz/Cargo.toml

# Installs whatever the tests need and this machine lacks.
setup:
	@scripts/setup.sh test
