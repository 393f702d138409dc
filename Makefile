# Everything is built once, in the release profile: the tests run real clusters on real data.

.PHONY: build demo test test-deploy lint setup

build:
	@scripts/setup.sh build
	cargo build --release --locked --workspace --bins

# Counts the variants of a small made-up cohort on a cluster on this machine.
demo:
	@scripts/setup.sh build
	cargo build --release --locked --bin sluice --bin sluice-lab
	@scripts/demo.sh

# Some tests start the programs of other crates, so all programs are built first.
test: setup build
	cargo test --release --locked --workspace --no-fail-fast

# Apart from `test`, because installing Debian's Slurm also enables its services.
test-deploy: build
	@scripts/setup.sh deploy
	PATH="$(CURDIR)/target/release:$$PATH" deploy/systemd/test.sh
	PATH="$(CURDIR)/target/release:$$PATH" deploy/slurm/test.sh

lint:
	@scripts/setup.sh lint
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --release --locked --workspace --no-deps

# Installs whatever the tests need and this machine lacks.
setup:
	@scripts/setup.sh test
