//! From counts to the files that the analyst gets. A reducer writes its rows as a [`compact`]
//! part. That is committed, and is rendered as VCF or Parquet when it is delivered.

mod cells;
mod compact;
mod csi;
mod format;
mod genotype;
mod grid;
mod lines;
mod parquet;
mod part_writer;
mod prologue;
mod render;
mod select;
mod vcf;

pub use cells::Style;
pub use compact::{Part, PartRows};
pub use grid::Grid;
pub use part_writer::PartWriter;
pub use vcf::{Counts, check_contig_names};
