//! From counts to the files that the analyst gets. A reducer writes its rows as a [`compact`]
//! part. That is committed, and is rendered as VCF, BCF or Parquet when it is delivered. A version of a cohort
//! store has no such parts, and its rows are made from what is [`stored`].

mod bcf;
mod call_filter;
mod cells;
mod changes;
mod compact;
mod format;
mod frequencies;
mod genotype;
mod grid;
mod index;
mod lines;
mod parquet;
mod part_writer;
mod prologue;
mod record;
mod render;
mod sample_list;
mod schema;
mod select;
mod sites;
mod stored;
mod table;
mod vcf;

pub use call_filter::CallFilter;
pub use cells::{Cells, Style};
pub use compact::{Part, PartRows, Writer as PartOfRows};
pub use format::{AsOneFile, Rendering, format_named};
pub use frequencies::{AlleleCount, Frequencies};
pub use genotype::{Caller, Genotype};
pub use grid::Grid;
pub use lines::Header;
pub use parquet::{begin_file as begin_parquet, write_column};
pub use part_writer::PartWriter;
pub use sample_list::SampleList;
pub use select::{Places, select_text};
pub use sluice_mapreduce::tsv_cell;
pub use stored::{Carrier, Columns, Scope, Sieve, View};
pub use table::{Block, Row, RowVisitor, Table};
pub use vcf::{Info, check_contig_names, number as append_number, preamble, share, titles};
