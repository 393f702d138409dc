//! The sites as text with tabs. Each field of `INFO` has a column, with the text that the VCF has.

use super::frame::{Frame, Kind, TableFile, Value};
use crate::options::Format;
use crate::output::Rendering;
use sluice_mapreduce::{Answer, OutputFormat, Result, Threshold, disk};
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

const ROWS_OF_A_FRAME: Threshold<usize> = Threshold::new(50_000, 3);

/// The table of some parts' answers.
pub fn of(parts: &[PathBuf], scratch: &Path) -> Result<Answer> {
    let (vcf, table) = (scratch.join("sites.vcf"), scratch.join("table"));
    let convert = || {
        Rendering::Sites(Format::Vcf).print_all(parts, &mut File::create(&vcf)?)?;
        let mut out = BufWriter::new(File::create(&table)?);
        write_frames(BufReader::new(File::open(&vcf)?), &mut out)?;
        out.flush()
    };
    convert().map_err(|error| error.downcast().unwrap_or_else(disk(scratch)))?;
    Ok(Answer { format: Box::new(TableFile::Text("sites.tsv")), parts: vec![table] })
}

fn write_frames(vcf: impl BufRead, out: &mut dyn Write) -> io::Result<()> {
    let mut fields = Vec::<String>::new();
    let empty = |fields: &[String]| {
        let titles = ["chrom", "pos", "id", "ref", "alt"]
            .into_iter()
            .chain(fields.iter().map(String::as_str));
        Frame::new(titles.map(|title| (title, Kind::Text)))
    };
    let mut frame = None;
    for (number, line) in vcf.lines().enumerate() {
        let line = line?;
        let defined = line.strip_prefix("##INFO=<ID=").and_then(|rest| rest.split(',').next());
        fields.extend(defined.map(String::from));
        let cells = Vec::from_iter(line.split('\t').filter(|_| !line.starts_with('#')));
        let [contig, position, id, old, new, _, _, info] = cells[..] else { continue };
        let info = std::collections::HashMap::<_, _>::from_iter(
            info.split(';').filter_map(|field| field.split_once('=')),
        );
        let values = fields.iter().map(|field| info.get(field.as_str()).copied().unwrap_or("."));
        let rows = frame.get_or_insert_with(|| empty(&fields));
        rows.push([contig, position, id, old, new].into_iter().chain(values).map(Value::Text));
        if number % ROWS_OF_A_FRAME.get() == 0 {
            std::mem::replace(rows, empty(&fields)).write(out)?;
        }
    }
    frame.unwrap_or_else(|| empty(&fields)).write(out)
}
