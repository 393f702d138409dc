//! The coordinator's modules depend on each other in one direction only.

use std::fs;
use std::path::Path;

/// From the bottom up. Each may use only those before it.
const LAYERS: [&str; 8] =
    ["tuning", "settings", "strategy", "cluster", "transfers", "data", "job", "leader"];

/// Methods that a higher layer added to these types could be called from below without an import.
const SHARED_TYPES: [(&str, &str); 1] = [("Cluster", "cluster")];

/// Checks a file or a folder of `layer`, which is `depth` modules below the crate's root.
fn check(path: &Path, layer: &str, depth: usize) {
    if path.is_dir() {
        for child in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
            check(&child, layer, depth + usize::from(!child.ends_with("mod.rs")));
        }
        return;
    }
    let allowed = &LAYERS[..=LAYERS.iter().position(|it| *it == layer).expect("a known layer")];
    let text = fs::read_to_string(path).unwrap();
    for line in text.lines().filter(|line| !line.trim_start().starts_with("//")) {
        let place = format!("{}: `{line}`", path.display());
        for rest in line.split("crate::").skip(1) {
            let module = rest.split([':', ';', ')']).next().unwrap_or_default();
            assert!(allowed.contains(&module), "{place} may use only {allowed:?}");
        }
        let climbs_out = line.starts_with(&format!("use {}", "super::".repeat(depth)));
        assert!(!climbs_out, "{place} leaves its layer; begin the path with `crate::`");
        for (name, owner) in SHARED_TYPES {
            assert!(owner == layer || line != format!("impl {name} {{"), "{place} is for {owner}");
        }
    }
}

#[test]
fn each_layer_uses_only_those_below_it() {
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        match path.file_stem().unwrap().to_str().unwrap() {
            "lib" => {}
            layer => check(&path, layer, 1),
        }
    }
}
