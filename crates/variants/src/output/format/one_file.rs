//! BCF and Parquet on standard output, where all parts make one file and there is no index.

use super::Rendering;
use crate::options::Format;
use crate::output::parquet;
use crate::output::schema::Schema;
use sluice_mapreduce::{Layout, OutputFormat, PartFile};
use std::io::{self, Write};
use std::path::PathBuf;

/// Prints the file of a format, in place of VCF text.
pub struct AsOneFile(pub Rendering);

impl OutputFormat for AsOneFile {
    fn name(&self) -> String {
        self.0.name()
    }

    fn layout(&self) -> Layout {
        self.0.layout()
    }

    fn print_all(&self, parts: &[PathBuf], out: &mut (dyn Write + Send)) -> io::Result<()> {
        let (rendering, open) = (self.0, |path| PartFile::open(path).map_err(io::Error::other));
        let first = open(parts.first().ok_or(io::ErrorKind::UnexpectedEof)?)?;
        let header = &rendering.read_header(first.bytes())?;
        if rendering.format() != Format::Parquet {
            for part in parts {
                rendering.write_part(open(part)?.bytes(), header, out)?;
            }
            return out.write_all(rendering.layout().trailer());
        }
        let shape = rendering.shape();
        let schema = &rendering.with_table(first.bytes(), |table| Schema::of(table, header))?;
        parquet::write(shape, schema, out, |file| {
            parts.iter().try_for_each(|part| {
                rendering.with_table(open(part)?.bytes(), |table| shape.append(table, schema, file))
            })
        })
    }
}
