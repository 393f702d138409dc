//! Random look-ups in a night's output, whose answers the model knows.

use super::Study;
use crate::calls::{self, AllReads, Evidence};
use crate::rules::{self, Allele, Cell, Options, Table, Threshold};
use crate::{assert_same_rows, options, output};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

/// An output that is kept.
pub struct Kept<'a> {
    pub job: u64,
    /// What one machine has written.
    pub vcf: &'a str,
    pub is_version: bool,
}

impl Study<'_> {
    /// `tonight` has counted the present files with these options. The study's own random numbers are not drawn
    /// from, so its nights are the same as without look-ups.
    pub(super) fn look_up(&self, tonight: &Kept<'_>, options: &Options, earlier: &[Kept<'_>]) {
        let rng = &mut StdRng::from_rng(&mut self.rng.clone());
        let table = output::parse_vcf(tonight.vcf.into(), &self.genome.contigs).table;
        if tonight.is_version && options.regions.is_none() && !options.only_sites {
            self.look_up_alleles(tonight.job, options, &table, rng);
        }
        let reference =
            |vcf: &str| vcf.lines().find(|line| line.starts_with("##reference=")).map(String::from);
        let comparable =
            earlier.iter().filter(|night| reference(night.vcf) == reference(tonight.vcf));
        let listed = self.reads_of_listed_indels(options, &table);
        let (mut words, mut rows) = ("--carriers".to_owned(), table.rows);
        words.extend(
            (options.regions.is_some() || options.only_sites).then_some(" --allow-partial"),
        );
        if let Some(since) = comparable.choose(rng).filter(|_| rng.random()) {
            let old = output::parse_vcf(since.vcf.into(), &self.genome.contigs).table.rows;
            let old = BTreeSet::from_iter(old.into_iter().map(|(allele, _)| allele));
            rows.retain(|(allele, _)| !old.contains(allele));
            words += &format!(" --new-since {}", since.job);
            self.tally.add("new rows that were looked up", rows.len() as u64);
        } else {
            let regions = options::regions(&self.genome, rng);
            rows.retain(|(Allele { site, .. }, _)| {
                regions.iter().any(|region| {
                    region.contig == site.contig && region.positions.contains(&site.position)
                })
            });
            words.extend(regions.iter().map(|rules::Region { contig, positions }| {
                let name = &self.genome.contigs[*contig].name;
                format!(" --regions '{name}:{}-{}'", positions.start(), positions.end())
            }));
        }
        let mut expected = Vec::new();
        for (allele, cells) in &rows {
            let is_carrier = |sample: usize| {
                let reads = listed.get(allele).map_or(cells[sample].allele, |row| [row[sample], 0]);
                options.sample_threshold.is_met_by(&[Cell { allele: reads, ..cells[sample] }])
            };
            let carriers = (0..cells.len()).filter(|sample| is_carrier(*sample));
            let carriers = carriers.map(|sample| (&table.samples[sample], &cells[sample]));
            expected.extend(carriers.map(
                |(sample, Cell { depth, reference: [a, b], allele: [c, d] })| {
                    format!("{}\t{sample}\t{depth}\t{a}\t{b}\t{c}\t{d}", self.spelt(allele, "\t"))
                },
            ));
        }
        let found =
            self.sandbox.shell(&format!("sluice fetch {} {words} | cut -f1-10", tonight.job));
        assert_eq!(Vec::from_iter(found.lines().skip(1)), expected, "{}: {words}", self.story);
        self.tally.add("carriers", expected.len() as u64);
    }

    /// Each sample's reads for all spellings of the listed indels that are called from those.
    fn reads_of_listed_indels(
        &self,
        options: &Options,
        table: &Table,
    ) -> BTreeMap<Allele, Vec<u64>> {
        if self.genotypes.is_empty() || options.sites.is_empty() {
            return BTreeMap::new();
        }
        let contigs = &self.genome.contigs;
        let all = AllReads::count(contigs, &self.files(), options);
        let rows = table.rows.iter().filter(|(allele, _)| options.sites.contains(allele));
        let with_reads = |(allele, cells): &(Allele, Vec<Cell>)| {
            let others = calls::spellings_taken(contigs, options, allele)?;
            Some((allele.clone(), all.sums(cells, &others)))
        };
        rows.filter_map(with_reads).collect()
    }

    /// Asks for alleles that have rows, that have too few reads for one, and that have none.
    fn look_up_alleles(&self, job: u64, options: &Options, table: &Table, rng: &mut StdRng) {
        let (contigs, files) = (&self.genome.contigs, self.files());
        let drawn = (0..8).filter_map(|_| self.genome.allele(rng));
        let sites = drawn.chain(self.genome.repeats.iter().cloned()).collect();
        let sample_threshold = Threshold { reads: 1, percent_of_depth: 0 };
        let lenient = Options { sites, sample_threshold, ..options.clone() };
        let (mut expected, _) = rules::count(contigs, &files, &lenient);
        let with_rows = BTreeSet::from_iter(table.rows.iter().map(|(allele, _)| allele));
        let chance = (60.0 / expected.rows.len() as f64).min(1.0);
        expected.rows.retain(|(allele @ Allele { site, reference, alternative }, _)| {
            let end = site.position + reference.len() - 1;
            let is_countable =
                end <= contigs[site.contig].letters.len() && !allele.can_shift_left();
            (lenient.sites.contains(allele) || rng.random_bool(chance))
                && reference.len() + alternative.len() < 1000
                && (is_countable || with_rows.contains(allele))
        });
        let names =
            Vec::from_iter(expected.rows.iter().rev().map(|(allele, _)| self.spelt(allele, ":")));
        if !names.is_empty() {
            let found =
                self.sandbox.shell(&format!("sluice fetch {job} --alleles '{}'", names.join(",")));
            let found = output::parse_vcf(found, contigs);
            assert_same_rows(&found.table, &expected, &self.story);
            if !self.genotypes.is_empty() {
                // A store has every read, so an indel gets no call only if a row further left has it.
                let asked = expected.rows.iter().map(|(allele, _)| allele);
                let of_asked =
                    BTreeSet::from_iter(asked.flat_map(|allele| allele.further_right(contigs)));
                let of_listed = BTreeSet::from_iter(
                    options.sites.iter().flat_map(|site| site.further_right(contigs)),
                );
                let all = AllReads::count(contigs, &files, options);
                let of_row = |(allele, cells): &(Allele, Vec<Cell>)| {
                    if of_asked.contains(allele)
                        || of_listed.contains(allele) && with_rows.contains(allele)
                    {
                        return vec![Evidence::default(); cells.len()];
                    }
                    let leftmost = allele.leftmost(contigs);
                    let mut others = [leftmost.further_right(contigs), vec![leftmost]].concat();
                    others.retain(|other| other != allele);
                    self.tally.add(
                        "asked calls with strays",
                        all.sums(cells, &others) != all.sums(cells, &[]),
                    );
                    all.evidence(cells, &others)
                };
                let due = Vec::from_iter(expected.rows.iter().map(of_row));
                calls::assert_calls(&found.calls, &expected, &due, &self.story);
            }
        }
        let without_rows = expected.rows.iter().filter(|(allele, _)| !with_rows.contains(allele));
        self.tally.add("alleles without rows", without_rows.count() as u64);
    }

    fn spelt(&self, Allele { site, reference, alternative }: &Allele, separator: &str) -> String {
        let contig = &self.genome.contigs[site.contig].name;
        [contig.as_str(), &site.position.to_string(), reference, alternative].join(separator)
    }
}
