//! The `sluice` command, with the jobs that Sluice ships.

fn main() -> std::process::ExitCode {
    sluice::main(sluice::registry())
}
