//! Draws a combination of all options that bear on the table, and writes it as a command line.

use crate::cohort::{GROUPS, Genome, SAMPLES, pick};
use crate::rules::{Allele, Options, Region, SheetLine, Site, Threshold};
use crate::sam::SamFile;
use crate::sandbox::Sandbox;
use rand::{Rng, rngs::StdRng};
use std::fs;

pub fn random(genome: &Genome, files: &[SamFile], rng: &mut StdRng) -> Options {
    let (pooled, has_sites) = (rng.random_bool(0.1), rng.random_bool(0.3));
    let has_sheet = !pooled && rng.random_bool(0.2);
    let sites = if has_sites { rng.random_range(1..30) } else { 0 };
    let regions = rng.random_range(1..=genome.spots.len() + 1);
    Options {
        pooled,
        sample_sheet: if has_sheet { sample_sheet(files, rng) } else { Vec::new() },
        exclude_flags: pick(rng, &[0x704, 0x704, 0x704, 0, 0xf00, 0x410, 0x80]),
        min_mapq: pick(rng, &[0, 0, 1, 20, 60]),
        min_baseq: pick(rng, &[13, 13, 13, 13, 13, 13, 13, 0, 0, 0, 1, 20, 20, 41, 94]),
        count_mates_once: rng.random_bool(0.3),
        exclude_spliced: rng.random_bool(0.3),
        sample_threshold: threshold(&[0, 1, 1, 2, 2, 3, 3, 3, 4, 9], rng),
        cohort_threshold: rng.random_bool(0.3).then(|| threshold(&[1, 2, 3, 5, 12], rng)),
        regions: rng.random_bool(0.25).then(|| (0..regions).map(|_| region(genome, rng)).collect()),
        sites: (0..sites).filter_map(|_| genome.allele(rng)).collect(),
        only_sites: has_sites && rng.random_bool(0.3),
        has_genotypes: false,
    }
}

/// Draws one of the options anew, most often one that leaves the pileups as they are.
pub fn vary(options: &mut Options, genome: &Genome, files: &[SamFile], rng: &mut StdRng) {
    let other = random(genome, files, rng);
    match rng.random_range(0..14) {
        0..3 => options.sample_threshold = other.sample_threshold,
        3 => options.cohort_threshold = other.cohort_threshold,
        4 | 5 => options.regions = other.regions,
        6 => (options.sites, options.only_sites) = (other.sites, other.only_sites),
        7 => (options.pooled, options.sample_sheet) = (!options.pooled, Vec::new()),
        8 => (options.pooled, options.sample_sheet) = (false, sample_sheet(files, rng)),
        9 => options.exclude_flags = other.exclude_flags,
        10 => options.min_mapq = other.min_mapq,
        11 => options.min_baseq = other.min_baseq,
        12 => options.count_mates_once ^= true,
        _ => options.exclude_spliced ^= true,
    }
}

/// Makes a sample sheet, if there is one, name these files and no others.
pub fn update_sheet(sheet: &mut Vec<SheetLine>, files: &[SamFile], rng: &mut StdRng) {
    if sheet.is_empty() {
        return;
    }
    let is_about = |line: &SheetLine, file: &SamFile| {
        let is_listed = |id: &String| file.groups.iter().any(|group| group.id == *id);
        line.file.as_ref() == Some(&file.name) && line.read_group.as_ref().is_none_or(is_listed)
    };
    sheet.retain(|line| line.file.is_none() || files.iter().any(|file| is_about(line, file)));
    for file in files {
        if !sheet.iter().any(|line| is_about(line, file)) {
            let (sample, file) = (pick(rng, &SAMPLES).into(), Some(file.name.clone()));
            sheet.push(SheetLine { sample, file, read_group: None });
        }
    }
}

fn threshold(reads: &[u64], rng: &mut StdRng) -> Threshold {
    // In floating point, 0.28 times 25 is more than 7.
    let percent_of_depth = pick(rng, &[0, 0, 0, 0, 5, 10, 20, 20, 25, 28, 28, 50, 100]);
    Threshold { reads: pick(rng, reads), percent_of_depth }
}

pub fn regions(genome: &Genome, rng: &mut StdRng) -> Vec<Region> {
    (0..rng.random_range(1..=3)).map(|_| region(genome, rng)).collect()
}

fn region(genome: &Genome, rng: &mut StdRng) -> Region {
    let Site { contig, position } = genome.near_a_spot(rng, 20);
    let [before, after] = [(); 2].map(|()| pick(rng, &[0, 1, 30, 5000]));
    // A region may reach beyond its contig, but must begin within it.
    let first = position.saturating_sub(before).clamp(1, genome.contigs[contig].letters.len());
    Region { contig, positions: first..=position + after }
}

/// The sheet must name each file, or one of its read groups.
fn sample_sheet(files: &[SamFile], rng: &mut StdRng) -> Vec<SheetLine> {
    let mut subjects = vec![(None, Some(pick(rng, &GROUPS).to_owned()))];
    for SamFile { name, groups, .. } in files {
        let has_line_for_a_group = !groups.is_empty() && rng.random();
        if has_line_for_a_group {
            subjects.push((Some(name.clone()), Some(groups[0].id.clone())));
        }
        if !has_line_for_a_group || rng.random() {
            subjects.push((Some(name.clone()), None));
        }
    }
    let line =
        |(file, read_group)| SheetLine { sample: pick(rng, &SAMPLES).into(), file, read_group };
    subjects.into_iter().map(line).collect()
}

/// Also writes the files that the options name.
pub fn command_line(options: &Options, genome: &Genome, sandbox: &Sandbox) -> String {
    let Options { exclude_flags, min_mapq, min_baseq, .. } = options;
    let mut line = format!(
        "--reference case/ref.fa --exclude-flags {exclude_flags} --min-mapq {min_mapq} \
         --min-baseq {min_baseq}"
    );
    for (name, is_on) in [
        (" --pooled", options.pooled),
        (" --count-mates-once", options.count_mates_once),
        (" --exclude-spliced", options.exclude_spliced),
        (" --only-sites", options.only_sites),
    ] {
        line.extend(is_on.then_some(name));
    }
    for (name, threshold) in
        [("alt", Some(options.sample_threshold)), ("cohort-alt", options.cohort_threshold)]
    {
        if let Some(Threshold { reads, percent_of_depth }) = threshold {
            let fraction = percent_of_depth as f64 / 100.0;
            line += &format!(" --min-{name}-reads {reads} --min-{name}-fraction {fraction}");
        }
    }

    let name_of = |contig: usize| &genome.contigs[contig].name;
    for Region { contig, positions } in options.regions.iter().flatten() {
        let (first, last) = (positions.start(), positions.end());
        line += &format!(" --regions {}:{first}-{last}", name_of(*contig));
    }
    let mut add_file = |option: &str, text: String| {
        fs::write(sandbox.path("case").join(option), text).unwrap();
        line += &format!(" --{option} case/{option}");
    };
    if !options.sites.is_empty() || options.only_sites {
        let row = |Allele { site, reference, alternative }: &Allele| {
            format!("{}\t{}\t.\t{reference}\t{alternative}\n", name_of(site.contig), site.position)
        };
        add_file("sites", options.sites.iter().map(row).collect());
    }
    if !options.sample_sheet.is_empty() {
        let row = |SheetLine { sample, file, read_group }: &SheetLine| {
            let [file, read_group] = [file, read_group].map(|it| it.as_deref().unwrap_or(""));
            format!("{sample},{file},{read_group}\n")
        };
        let rows = String::from_iter(options.sample_sheet.iter().map(row));
        add_file("sample-sheet", format!("sample,file,read_group\n{rows}"));
        // Its line for a read group in any file may apply to none.
        line += " --allow-unused-lines";
    }
    line
}
