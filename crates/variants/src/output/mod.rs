//! From counts to the files that the analyst gets. A part is BGZF blocks of VCF text, so the parts
//! in a row, with an end marker, are the whole file.

mod cells;
mod csi;
mod format;
mod genotype;
mod grid;
mod lines;
mod parquet;
mod part_writer;
mod select;
mod vcf;

pub use cells::Style;
pub use grid::Grid;
pub use part_writer::PartWriter;
pub use vcf::Counts;
