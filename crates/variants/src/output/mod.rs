//! From pileups to the files that the analyst gets. A reducer writes its rows as a [`compact`]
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
mod render;
mod row_batch;
mod rows;
mod select;
mod spill_buffer;
mod vcf;

pub use cells::Style;
pub use grid::Grid;
pub use part_writer::PartWriter;
pub use row_batch::{Row, RowBatch};
pub use rows::{for_each_window, reduce};
pub use spill_buffer::SpillBuffer;
pub use vcf::Counts;
