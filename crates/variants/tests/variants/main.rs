//! The `variants` job from files to files, judged by samtools, bcftools and its own invariants.

mod awkward;
mod bad_input;
mod base;
mod bench;
mod counting;
mod dividing;
mod doubtful_indexes;
mod formats;
mod fuzz;
mod genotypes;
mod htsjdk;
mod index;
mod mates;
mod mpileup;
mod nothing_dropped;
mod one_reading;
mod options;
mod reference;
mod same_reads;
mod selection;
mod sites;
mod splitting;
mod staged;
mod store;
mod strips;
mod tables;
