//! The modules of the catalog, the coordinator, the worker and the client depend on each other in one direction only.

use std::fs;
use std::path::{Path, PathBuf};

/// A crate's layers, from the bottom up. Each may use only those before it.
struct Layers {
    source: PathBuf,
    names: Vec<&'static str>,
    /// The text of its `lib.rs`.
    root: String,
}

/// Methods that a higher layer added to these types could be called from below without an import.
const SHARED_TYPES: [(&str, &str); 2] = [("Cluster", "cluster"), ("Worker", "worker")];

impl Layers {
    fn check(package: &str, names: &'static str) {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(package).join("src");
        let root = fs::read_to_string(source.join("lib.rs")).unwrap();
        let layers = Layers { source, names: names.split(' ').collect(), root };
        for path in children(&layers.source) {
            match path.file_stem().unwrap().to_str().unwrap() {
                "lib" => {}
                layer => layers.check_path(&path, layer, 1),
            }
        }
    }

    /// Checks a file or a folder of `layer`, which is `depth` modules below the crate's root.
    fn check_path(&self, path: &Path, layer: &str, depth: usize) {
        if path.is_dir() {
            for child in children(path) {
                self.check_path(&child, layer, depth + usize::from(!child.ends_with("mod.rs")));
            }
            return;
        }
        let height = self.names.iter().position(|name| *name == layer).expect("a known layer");
        let mut text = fs::read_to_string(path).unwrap();
        // The catalog's unit tests apply whole changes, which pass through every layer.
        if self.source.ends_with("catalog/src") {
            let tests = text.find("#[cfg(test)]\nmod tests {").unwrap_or(text.len());
            text.truncate(if path.ends_with("tests.rs") { 0 } else { tests });
        }
        let lines =
            Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("//")));
        let (code, place) = (lines.join("\n"), path.display());
        for name in code.split("crate::").skip(1).flat_map(first_steps) {
            let used = self.layer_of(name);
            assert!(used.is_none_or(|used| used <= height), "{place} may not use `{name}`");
        }
        for line in lines {
            let climbs_out = line.starts_with(&format!("use {}", "super::".repeat(depth)));
            assert!(!climbs_out, "{place}: `{line}` leaves its layer; begin with `crate::`");
        }
        for (name, owner) in SHARED_TYPES {
            let is_foreign = owner != layer && !code.contains(&format!("struct {name}"));
            assert!(
                !is_foreign || !code.contains(&format!("impl {name} {{")),
                "{place} extends {name}"
            );
        }
    }

    /// The layer of a module, or of an item that the root exports from one.
    fn layer_of(&self, name: &str) -> Option<usize> {
        let exports = self.root.split("pub use ").skip(1).filter_map(|rest| rest.split(';').next());
        let mut exports = exports.filter(|path| words(path).skip(1).any(|word| word == name));
        let position = |module| self.names.iter().position(|layer| *layer == module);
        position(name).or_else(|| position(words(exports.next()?).next()?))
    }
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|sign: char| !sign.is_alphanumeric() && sign != '_').filter(|word| !word.is_empty())
}

/// The first step of the path, or of each path in the group, with which this text begins.
fn first_steps(text: &str) -> Vec<&str> {
    match text.strip_prefix('{').and_then(|group| group.split(';').next()) {
        Some(group) => group.split(',').filter_map(|path| words(path).next()).collect(),
        None => words(text).take(1).collect(),
    }
}

#[test]
fn each_layer_of_the_catalog_uses_only_those_below_it() {
    Layers::check("catalog", "rules bounds persons files rights cohort blobs datasets jobs state");
}

#[test]
fn each_layer_of_the_coordinator_uses_only_those_below_it() {
    Layers::check(
        "coordinator",
        "tuning lobby settings spare_time strategy cluster transfers data job leader",
    );
}

#[test]
fn each_layer_of_the_worker_uses_only_those_below_it() {
    let names = "config budget state files disk executor pool worker input export item_store tasks \
                 upkeep session";
    Layers::check("worker", names);
}

#[test]
fn each_layer_of_the_client_uses_only_those_below_it() {
    Layers::check("client", "error session local_file transfer output input labels job");
}
