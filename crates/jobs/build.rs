//! Compiles the program that runs a `stream` command inside its sandbox. It is embedded, since whatever
//! program uses this crate may need libraries that a sandbox lacks.

use std::env::var;
use std::process::Command;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    const SOURCE: &str = "src/stream/reaper.rs";
    println!("cargo::rerun-if-changed={SOURCE}");
    let mut rustc = Command::new(var("RUSTC")?);
    rustc.args([SOURCE, "--edition=2024", "--target", &var("TARGET")?]);
    rustc.args([
        "-Copt-level=s",
        "-Cpanic=abort",
        "-Cstrip=symbols",
        "--out-dir",
        &var("OUT_DIR")?,
    ]);
    rustc.args(var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    if rustc.status()?.success() { Ok(()) } else { Err(format!("{SOURCE} is not built").into()) }
}
