//! A cohort: many people sequenced near 30× on one small genome, whose length follows from the size
//! asked for.

use crate::bam::{Header, Writer};
use crate::genome::Genome;
use crate::genotypes;
use crate::lanes::{self, LaneWriter, Order};
use crate::library::{READ_BASES, place};
use crate::pileup::Pileup;
use crate::sequencer::{Read, Sequencer};
use crate::truth::Truth;
use crate::{Platform, Population, Shape, list, nanopore, stream};
use anyhow::{Context, Result, ensure};
use rand::{Rng, rngs::SmallRng, seq::index};
use rand_distr::LogNormal;
use rayon::prelude::*;
use std::fs::File;
use std::path::{Path, PathBuf};

pub(crate) const REFERENCE: &str = "reference.fa";
pub(crate) const EXPECTED: &str = "expected.vcf";
const GENOTYPES: &str = "genotypes.tsv";
const NEXT_NIGHT: &str = "next-night";
const MEAN_COVERAGE: f64 = 30.0;
/// The deviation of a sample's coverage from the mean: 19 in 20 lie between 19× and 45×.
const COVERAGE_SPREAD: f64 = 0.22;

/// What 150 bases of reads add to a file, as measured.
fn bytes_per_read(platform: Platform) -> f64 {
    match platform {
        Platform::Binned => 83.0,
        Platform::Unbinned => 130.0,
        Platform::Nanopore => 150.0,
        Platform::Novaseq => 56.0,
        Platform::Novaseq250 => 45.0,
        Platform::Hifi => 60.0,
    }
}

/// A cohort on disk.
pub struct Cohort {
    /// The FASTA file. Its `.fai` lies beside it.
    pub reference: PathBuf,
    /// BAM files, by sample, then by lane, then by region.
    pub files: Vec<PathBuf>,
    /// What `variants` must make of them.
    pub truth: Truth,
}

impl Cohort {
    /// Writes `reference.fa`, the BAM files, `genotypes.tsv` and `expected.vcf` into `folder`, on
    /// all cores. Until it returns, it holds about as much memory as half of what it writes, or
    /// twice as much for exomes.
    pub fn generate(folder: &Path, shape: Shape) -> Result<Self> {
        Self::generate_some(folder, shape, |_| true)
    }

    /// Writes only the `wanted` samples, which are numbered from 1, and the answer for them alone.
    /// Their files are the same as in the whole cohort, so each machine of a cluster can make its
    /// own.
    pub fn generate_some(
        folder: &Path,
        shape: Shape,
        wanted: impl Fn(usize) -> bool,
    ) -> Result<Self> {
        ensure!(shape.samples > 0, "a cohort needs at least one sample");
        let reads = shape.bytes as f64 / bytes_per_read(shape.platform) / shape.samples as f64;
        let coverage = MEAN_COVERAGE * Genome::mean_depth(&shape);
        let bases = (reads * READ_BASES as f64 / coverage) as usize;
        ensure!(bases < 1 << 30, "that is over a billion bases a sample; ask for more samples");
        let (study, reference) = (Study::begin(folder, bases, shape)?, folder.join(REFERENCE));

        let digits = (shape.samples + shape.replaced).to_string().len().max(3);
        let sequence = |folder: &Path, first: usize, lanes: Vec<Vec<Order>>| {
            let samples: Vec<_> = (first..).zip(lanes).filter(|it| wanted(it.0)).collect();
            let sequence = |(number, lanes): (usize, Vec<Order>)| {
                let name = format!("S{number:0digits$}");
                let context = format!("writing {name} in {}", folder.display());
                study.sequence(folder, name, &lanes).context(context)
            };
            samples.into_par_iter().with_max_len(1).map(sequence).collect::<Result<Vec<_>>>()
        };
        let samples = sequence(folder, 1, lanes::plan(&shape))?;
        let path = folder.join(GENOTYPES);
        std::fs::write(&path, String::from_iter(samples.iter().map(|it| &it.genotypes[..])))
            .with_context(|| format!("writing {}", path.display()))?;
        if shape.replaced > 0 {
            ensure!(shape.replaced <= samples.len(), "there are not so many samples to replace");
            let folder = folder.join(NEXT_NIGHT);
            std::fs::create_dir_all(&folder)?;
            let lanes = lanes::plan(&Shape { samples: shape.replaced, ..shape });
            let added = sequence(&folder, shape.samples + 1, lanes)?;
            let rng = &mut stream(shape.seed, "dropped");
            let dropped = index::sample(rng, samples.len(), shape.replaced).into_vec();
            let stay = (0..).zip(&samples).filter(|it| !dropped.contains(&it.0)).map(|it| it.1);
            study.cohort(&reference, stay.chain(&added)).save_truth(&folder)?;
        }
        study.cohort(&reference, samples.iter()).save_truth(folder)
    }

    /// Writes `expected.vcf`. It appears last and whole, so it marks the cohort as complete.
    pub(crate) fn save_truth(self, folder: &Path) -> Result<Self> {
        let (draft, expected) = (folder.join("expected.draft"), folder.join(EXPECTED));
        File::create(&draft)
            .and_then(|mut file| self.truth.write_vcf(&mut file))
            .and_then(|()| std::fs::rename(&draft, &expected))
            .with_context(|| format!("writing {}", expected.display()))?;
        Ok(self)
    }

    /// Finds the cohort that [`Cohort::generate`] left in `folder`. Fails unless that ran to its
    /// end.
    pub fn open(folder: &Path) -> Result<Self> {
        let truth = Truth::read(&folder.join(EXPECTED))
            .with_context(|| format!("{} holds no complete cohort", folder.display()))?;
        let files = list(folder, |name| name.ends_with(b".bam"))?;
        Ok(Self { reference: folder.join(REFERENCE), files, truth })
    }

    /// Finds what was generated for [`Shape::replaced`].
    pub fn next_night(&self) -> Result<NextNight> {
        let Cohort { files: added, truth, .. } =
            Self::open(&self.reference.with_file_name(NEXT_NIGHT))?;
        let stays =
            |file: &PathBuf| truth.samples().any(|it| file.file_prefix() == Some(it.as_ref()));
        let dropped = self.files.iter().filter(|file| !stays(file)).cloned().collect();
        Ok(NextNight { dropped, added, truth })
    }
}

/// How a cohort has changed a night later.
pub struct NextNight {
    /// The files of the samples that have left.
    pub dropped: Vec<PathBuf>,
    /// Those of the samples that have come.
    pub added: Vec<PathBuf>,
    /// What `variants` must now make of the cohort.
    pub truth: Truth,
}

/// One person, sequenced.
pub(crate) struct Sample {
    name: String,
    files: Vec<PathBuf>,
    /// What the reads show.
    pileup: Pileup,
    /// Its lines of `genotypes.tsv`.
    genotypes: String,
}

/// What all samples share.
pub(crate) struct Study {
    pub genome: Genome,
    dictionary: String,
    shape: Shape,
}

impl Study {
    /// Makes a genome of so many bases, and writes it into `folder`.
    pub fn begin(folder: &Path, bases: usize, shape: Shape) -> Result<Study> {
        let genome = Genome::new(bases, &shape, &mut stream(shape.seed, "genome"));
        let reference = folder.join(REFERENCE);
        std::fs::create_dir_all(folder)
            .and_then(|()| genome.write(&reference))
            .with_context(|| format!("writing {}", reference.display()))?;
        Ok(Study { dictionary: Header::dictionary(&genome), genome, shape })
    }

    pub fn cohort<'a>(
        &self,
        reference: &Path,
        samples: impl Iterator<Item = &'a Sample> + Clone,
    ) -> Cohort {
        let files = samples.clone().flat_map(|it| it.files.clone()).collect();
        let (names, pileups): (Vec<_>, Vec<_>) =
            samples.map(|it| (it.name.clone(), &it.pileup)).unzip();
        let truth = Truth::new(&self.genome, &names, &pileups, self.shape.min_alt_reads);
        Cohort { reference: reference.to_owned(), files, truth }
    }

    pub fn sequence(&self, folder: &Path, name: String, lanes: &[Order]) -> Result<Sample> {
        let sample = name.as_str();
        let (coverage, header, mut rng) = self.prepare(sample, lanes.len())?;
        let writer = |(lane, &order): (usize, &Order)| {
            let name = match lanes.len() {
                1 => sample.to_owned(),
                _ => format!("{sample}.L{}", lane + 1),
            };
            LaneWriter::new(folder.join(name), &header, order, &self.shape)
        };
        let mut writers: Vec<_> = lanes.iter().enumerate().map(writer).collect();
        let mut pileup = Pileup::new(&self.genome);
        let genotypes =
            self.read((sample, coverage, &header), &mut rng, |contig, read, record| {
                pileup.add(read, contig, &self.genome.contigs[contig].bases);
                let cluster = read.placement.cluster;
                writers[header.lane_of(cluster) % lanes.len()].add(cluster, record)
            })?;
        let files: Vec<_> =
            writers.into_iter().map(LaneWriter::finish).collect::<Result<_, _>>()?;
        Ok(Sample { name, files: files.concat(), pileup, genotypes })
    }

    /// Writes the same reads into one file, which is compressed little, and does not count them.
    pub fn sequence_in_haste(&self, folder: &Path, sample: &str) -> Result<PathBuf> {
        let (coverage, header, mut rng) = self.prepare(sample, 1)?;
        let path = folder.join(format!("{sample}.bam"));
        let mut file = Writer::new(File::create(&path)?, &header.bytes("coordinate"))?.hastily();
        self.read((sample, coverage, &header), &mut rng, |_, _, record| file.write(record))?;
        Ok(file.finish().map(|()| path)?)
    }

    /// A sample's coverage, its header, and the source of all else that is random about it.
    fn prepare(&self, sample: &str, lanes: usize) -> Result<(f64, Header, SmallRng)> {
        let mut rng = stream(self.shape.seed, sample);
        let coverage = rng.sample(LogNormal::from_mean_cv(MEAN_COVERAGE, COVERAGE_SPREAD)?);
        let header =
            Header::new(&self.genome.lengths(), &self.dictionary, sample, lanes, rng.random());
        Ok((coverage, header, rng))
    }

    /// Lets `take` have each read, with its contig and its record. Returns the sample's lines of `genotypes.tsv`.
    fn read(
        &self,
        (sample, coverage, header): (&str, f64, &Header),
        rng: &mut SmallRng,
        mut take: impl FnMut(usize, &Read, &[u8]) -> std::io::Result<()>,
    ) -> Result<String> {
        let mut sequencer = Sequencer::new(self.shape.platform);
        let (mut record, mut genotypes) = (Vec::new(), String::new());
        for (number, contig) in self.genome.contigs.iter().enumerate() {
            let first = contig.haplotype(rng);
            let is_haploid = self.shape.population == Population::Strains;
            let second = if is_haploid { first.clone() } else { contig.haplotype(rng) };
            genotypes += &genotypes::lines(sample, contig, [&first, &second]);
            let placements = match self.shape.platform.paired_bases() {
                None => nanopore::place(self.shape.platform, contig, coverage, rng),
                Some(read_bases) => place(contig, coverage, read_bases, rng),
            };
            for placement in placements {
                let haplotype = [&first, &second][usize::from(placement.haplotype)];
                let read = sequencer.sequence(contig, haplotype, placement, rng);
                header.encode(read, (number, 0), &contig.bases, &mut record);
                take(number, read, &record)?;
            }
        }
        Ok(genotypes)
    }
}
