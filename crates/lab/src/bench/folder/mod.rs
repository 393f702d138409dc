//! Nights and questions on a cohort in a folder, and on S3 with 40 ms a request.
//!
//! The night is that of `growing-cohort`, and runs from the `add` until the changes are delivered. Each night and each
//! question begins with an empty cache, as on a new machine.
//!
//! `gene_s` and `s3_gene_s` are the medians of five questions about rare carriers. S3 is SeaweedFS on loopback, with 80
//! MB/s a connection.

mod distant_s3;

use super::growing_cohort::{check_list_of_changes, generate};
use super::nightly::check;
use super::one_machine::{Cost, measure};
use super::{Figures, Options, is_right, percentile};
use anyhow::{Context, Result, ensure};
use distant_s3::DistantS3;
use serde_json::json;
use sluice_cohort::{Growth, Shape};
use std::fs;
use std::path::{Path, PathBuf};

const MAPPED_BYTES: u64 = 400_000_000;
const QUESTIONS: usize = 5;
const RARE_CARRIERS: [&str; 3] = ["--carriers", "--max-af", "0.01"];

struct Machine<'a> {
    scratch: &'a Path,
    sluice: String,
    s3: DistantS3,
}

impl Machine<'_> {
    fn path(&self, name: &str) -> String {
        self.scratch.join(name).display().to_string()
    }

    fn sluice(&self, words: &[&str], files: &[PathBuf]) -> Result<Cost> {
        let cache = tempfile::tempdir_in(self.scratch)?;
        let mut settings = self.s3.settings();
        settings.push(format!("SLUICE_CACHE={}", cache.path().display()));
        let program =
            ["env"].into_iter().chain(settings.iter().map(String::as_str)).chain([&*self.sluice]);
        measure(None, &Vec::from_iter(program.chain(words.iter().copied())), files)
    }

    fn init(&self, url: &str, reference: &Path, options: &[&str]) -> Result<Cost> {
        self.sluice(
            &[&["cohort", "init", url, "--reference", &reference.to_string_lossy()], options]
                .concat(),
            &[],
        )
    }

    /// Copies a cohort from a folder to S3, and returns its URL there.
    fn upload(&self, name: &str) -> Result<String> {
        for folder in ["data", "log"] {
            for entry in fs::read_dir(self.scratch.join(name).join(folder))? {
                let entry = entry?;
                self.s3.put(
                    &entry.path(),
                    &format!("{name}/{folder}/{}", entry.file_name().display()),
                )?;
            }
        }
        Ok(format!("s3://lab/{name}"))
    }

    /// Counts and delivers a cohort of so many samples, and returns its folder's name.
    fn fill(&self, growth: &Growth, samples: usize) -> Result<String> {
        let name = format!("cohort-{samples}");
        let (url, list) = (&self.path(&name), &self.path("files.txt"));
        fs::write(
            list,
            String::from_iter(
                growth.files(samples).iter().map(|file| format!("{}\n", file.display())),
            ),
        )?;
        self.init(url, &growth.reference(), &["--genotypes"])?;
        self.sluice(&["cohort", "add", url, "--input-list", list], &[])?;
        self.sluice(&["cohort", "update", url, "-o", &self.path("first")], &[])?;
        fs::remove_dir_all(self.path("first"))?;
        self.sluice(&["cohort", "sweep", url], &[])?;
        Ok(name)
    }

    /// Also says whether the changes are right. The files of the earlier nights are not named, and so cannot be read.
    fn night(&self, growth: &Growth, samples: usize, url: &str) -> Result<(Figures, bool)> {
        let output = tempfile::tempdir_in(self.scratch)?;
        let changes = output.path().join("changes");
        let dropped = growth.dropped();
        let dropped = dropped.file_name().context("a file has no name")?.to_string_lossy();
        self.s3.take_traffic();
        let costs = [
            self.sluice(&["cohort", "add", url], &growth.added())?,
            self.sluice(&["cohort", "drop", url, &dropped], &[])?,
            self.sluice(&["cohort", "update", url, "-o", &changes.to_string_lossy()], &[])?,
        ];
        let (requests, fetched_bytes) = self.s3.take_traffic();
        let figures = json!({
            "s": costs.iter().map(|cost| cost.wall_s).sum::<f64>(),
            "cpu_s": costs.iter().map(|cost| cost.cpu_s).sum::<f64>(),
            "add_s": costs[0].wall_s, "update_s": costs[2].wall_s,
            "peak_bytes": costs.iter().map(|cost| cost.peak_bytes).max(),
            "requests": requests, "fetched_bytes": fetched_bytes,
        });
        Ok((Figures::default().with(figures), is_right(check_changes(growth, samples, &changes))))
    }

    /// Asks for the rare carriers in all of the genome, which is as long as a gene. Also returns the answer.
    fn question(&self, url: &str) -> Result<(Figures, Vec<u8>)> {
        let mut times = Vec::new();
        let mut answer = Vec::new();
        self.s3.take_traffic();
        for _ in 0..QUESTIONS {
            let output = tempfile::tempdir_in(self.scratch)?;
            let folder = output.path().join("answer");
            times.push(
                self.sluice(
                    &[&["fetch", url, "-o", &folder.to_string_lossy()], &RARE_CARRIERS[..]]
                        .concat(),
                    &[],
                )?
                .wall_s,
            );
            answer = fs::read(folder.join("carriers.tsv"))?;
        }
        let (requests, fetched_bytes) = self.s3.take_traffic();
        let figures = json!({
            "s": percentile(50, times.clone()), "worst_s": percentile(100, times),
            "requests": requests / QUESTIONS as u64, "fetched_bytes": fetched_bytes / QUESTIONS as u64,
            "lines": answer.iter().filter(|byte| **byte == b'\n').count(),
        });
        Ok((Figures::default().with(figures), answer))
    }

    /// Runs a job on a cluster of this machine, from its disk and from S3. Each counts on its second run.
    fn mapping_on_a_cluster(
        &self,
        reference: &str,
        files: &[PathBuf],
        input_bytes: u64,
    ) -> Result<Figures> {
        let cluster = &self.path("cluster");
        let sizes = ["--schedulers", "1", "--workers", "2", "--threads", "1"];
        self.sluice(&[&["cluster", "up", "--dir", cluster], &sizes[..]].concat(), &[])?;
        let run = |output: &str, files: &[PathBuf]| {
            let job = [
                "run",
                "variants",
                "--cluster",
                cluster,
                "--reuse",
                "none",
                "--reference",
                reference,
            ];
            let output = ["--overwrite", "-o", &self.path(output)];
            self.sluice(&[&job[..], &output].concat(), files)?;
            self.s3.take_traffic();
            self.sluice(&[&job[..], &output].concat(), files)
        };
        let both = run("cluster-from-disk", files).and_then(|from_disk| {
            Ok((from_disk, run("cluster-from-s3", &["s3://lab/reads/".into()])?))
        });
        let (requests, fetched_bytes) = self.s3.take_traffic();
        self.sluice(&["cluster", "down", "--dir", cluster], &[])?;
        let (from_disk, from_s3) = both?;
        Ok(Figures::default().with(json!({
            "cluster_run_s": from_disk.wall_s, "cluster_s3_run_over_disk": from_s3.wall_s / from_disk.wall_s,
            "cluster_s3_requests": requests, "cluster_s3_fetched_over_input": fetched_bytes as f64 / input_bytes as f64,
        })))
    }

    /// Counts the same files by a plain run, into a cohort, and from S3.
    fn mapping(&self, options: &Options) -> Result<(Figures, bool)> {
        let cohort = options.cohort(
            self.scratch,
            Shape::new(options.size.unwrap_or(MAPPED_BYTES), 8, options.seed),
        )?;
        let files = cohort.files.clone();
        let mut input_bytes = 0;
        for file in &files {
            self.s3.put(
                file,
                &format!("reads/{}", file.file_name().context("a file has no name")?.display()),
            )?;
            input_bytes += file.metadata()?.len();
        }
        let reference = cohort.reference.to_string_lossy();
        let run = |output: &str, files: &[PathBuf]| {
            self.sluice(
                &["run", "variants", "--reference", &reference, "-o", &self.path(output)],
                files,
            )
        };
        let add = |name: &str, files: &[PathBuf]| {
            self.init(&self.path(name), &cohort.reference, &[])?;
            self.sluice(&["cohort", "add", &self.path(name)], files)
        };
        let plain = run("plain", &files)?;
        let added = add("from-disk", &files)?;
        let updated = self.sluice(
            &["cohort", "update", &self.path("from-disk"), "-o", &self.path("changes")],
            &[],
        )?;
        let objects = ["s3://lab/reads/".into()];
        self.s3.take_traffic();
        let added_from_s3 = add("from-s3", &objects)?;
        let (requests, fetched_bytes) = self.s3.take_traffic();
        let plain_from_s3 = run("plain-from-s3", &objects)?;
        self.sluice(&["cohort", "update", &self.path("from-s3")], &[])?;
        self.sluice(&["fetch", &self.path("from-s3"), "-o", &self.path("whole")], &[])?;
        let on_a_cluster = self.mapping_on_a_cluster(&reference, &files, input_bytes)?;
        let checks = ["plain", "plain-from-s3", "whole", "cluster-from-disk", "cluster-from-s3"]
            .map(|output| check(&cohort.truth, self.path(output).as_ref()));
        let of_changes = cohort.truth.check(&self.scratch.join("changes/new-samples.vcf.gz"));
        let figures = json!({
            "input_bytes": input_bytes, "run_cpu_s": plain.cpu_s, "add_cpu_s": added.cpu_s, "update_cpu_s": updated.cpu_s,
            "add_and_update_over_run_cpu": (added.cpu_s + updated.cpu_s) / plain.cpu_s,
            "map_s": added.wall_s, "s3_map_s": added_from_s3.wall_s, "s3_map_over_disk": added_from_s3.wall_s / added.wall_s,
            "s3_run_over_disk": plain_from_s3.wall_s / plain.wall_s,
            "s3_map_requests": requests, "s3_fetched_over_input": fetched_bytes as f64 / input_bytes as f64,
        });
        Ok((on_a_cluster.with(figures), checks.into_iter().chain([of_changes]).all(is_right)))
    }
}

fn check_changes(growth: &Growth, samples: usize, output: &Path) -> Result<()> {
    growth.truth(samples)?.check_sites(&output.join("sites.vcf.gz")).context("in the sites")?;
    growth
        .fresh_truth()?
        .check_counts(&output.join("new-samples.vcf.gz"))
        .context("in the new samples")?;
    check_list_of_changes(growth.changes(), output)
}

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (growth, [small, large]) = generate(options, scratch)?;
    ensure!(small < large, "the two cohorts must differ in size");
    let server = tempfile::tempdir_in(scratch)?;
    let sluice = options.sluice.clone().map_or_else(|| crate::program("sluice"), Ok)?;
    let machine = Machine {
        scratch,
        sluice: sluice.display().to_string(),
        s3: DistantS3::start(server.path())?,
    };
    let (mut all, mut correct) = machine.mapping(options)?;
    let mut record = |prefix: &str, figures: Figures| {
        all.0
            .extend(figures.0.into_iter().map(|(name, value)| (format!("{prefix}_{name}"), value)));
    };
    let small_url = machine.path(&machine.fill(&growth, small)?);
    let name = machine.fill(&growth, large)?;
    let (large_url, s3_url) = (machine.path(&name), machine.upload(&name)?);
    for (prefix, samples, url) in
        [("small", small, &small_url), ("large", large, &large_url), ("s3_large", large, &s3_url)]
    {
        let (night, is_correct) = machine.night(&growth, samples, url)?;
        record(prefix, night.with(json!({ "samples": samples })));
        correct &= is_correct;
    }
    let (from_disk, answer) = machine.question(&large_url)?;
    let (from_s3, same_answer) = machine.question(&s3_url)?;
    record("gene", from_disk);
    record("s3_gene", from_s3);
    machine.sluice(&["fetch", &large_url, "-o", &machine.path("table")], &[])?;
    correct &= answer == same_answer
        && is_right(growth.truth(large)?.check_counts(&scratch.join("table/variants.vcf.gz")));
    let ratio = |name: &str| {
        anyhow::Ok(all.number(&format!("large_{name}"))? / all.number(&format!("small_{name}"))?)
    };
    let ratios = json!({ "correct": correct, "large_over_small": ratio("s")?, "large_over_small_cpu": ratio("cpu_s")? });
    Ok(all.with(ratios))
}
