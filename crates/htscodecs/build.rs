//! Compiles the copy of htscodecs in `vendor`.
//!
//! Each vector decoder gets its own flags, and htscodecs chooses one at run time.

use std::env;
use std::error::Error;
use std::path::PathBuf;

/// Only the tests call the last, to encode names.
const PORTABLE: [&str; 6] =
    ["arith_dynamic", "pack", "rANS_static32x16pr", "rANS_static4x16pr", "rle", "tokenise_name3"];

/// Each vector decoder, the instruction sets that it needs, and the macros that enable it.
const X86_64: [(&str, &[&str], &[&str]); 3] = [
    ("sse4", &["-msse4.1", "-mssse3", "-mpopcnt"], &["HAVE_SSE4_1", "HAVE_SSSE3", "HAVE_POPCNT"]),
    ("avx2", &["-mavx2", "-mpopcnt"], &["HAVE_AVX2"]),
    ("avx512", &["-mavx512f", "-mpopcnt"], &["HAVE_AVX512"]),
];
const AARCH64: [(&str, &[&str], &[&str]); 1] = [("neon", &[], &[])];

/// Without the last two, htscodecs would not ask an x86 processor which vectors it has.
const MACROS: [&str; 4] = [
    "HAVE_LIBBZ2",
    "HAVE_BUILTIN_PREFETCH",
    "HAVE_DECL___CPUID_COUNT",
    "HAVE_DECL___GET_CPUID_MAX",
];

fn main() -> Result<(), Box<dyn Error>> {
    let source = PathBuf::from("vendor");
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let vector_decoders: &[_] = match env::var("CARGO_CFG_TARGET_ARCH")?.as_str() {
        "x86_64" => &X86_64,
        "aarch64" => &AARCH64,
        _ => &[],
    };
    let macros = vector_decoders.iter().flat_map(|decoder| decoder.2).chain(&MACROS);
    let config = String::from_iter(macros.map(|name| format!("#define {name} 1\n")));
    std::fs::write(out.join("config.h"), config)?;

    let mut build = cc::Build::new();
    build.include(&out).include(env::var("DEP_BZIP2_INCLUDE")?).warnings(false).opt_level(3);
    // An assertion would end the process. The other two turn some overruns into a crash.
    build.define("NDEBUG", None).flag("-fstack-protector-strong").flag("-fstack-clash-protection");
    // By default each thread keeps its tables, which takes up to 70 MB for good, and lets a corrupt
    // stream read what an earlier one left there.
    let mut utils = build.clone();
    utils.define("NO_THREADS", None).file(source.join("utils.c"));
    build.objects(utils.try_compile_intermediates()?);
    let mut quality = build.clone();
    quality.define("htscodecs_tls_alloc", "sluice_take_models");
    quality.define("htscodecs_tls_free", "sluice_keep_models");
    build.objects(quality.file(source.join("fqzcomp_qual.c")).try_compile_intermediates()?);
    // GCC takes the inner loop of rANS 4x8 for unlikely code, and would leave calls in it.
    let mut rans = build.clone();
    rans.define("inline", "inline __attribute__((always_inline))");
    build.objects(rans.file(source.join("rANS_static.c")).try_compile_intermediates()?);
    for (name, flags, _) in vector_decoders {
        let file = source.join(format!("rANS_static32x16pr_{name}.c"));
        let mut own = build.clone();
        build.objects(own.flags(*flags).file(file).try_compile_intermediates()?);
    }
    build.files(PORTABLE.map(|name| source.join(format!("{name}.c")))).try_compile("htscodecs")?;
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rerun-if-changed=vendor");
    Ok(())
}
