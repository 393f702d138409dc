//! Reads what the engine wrote back into a table.

use crate::calls::Call;
use crate::rules::{Allele, Cell, Contig, Site, Table};
use crate::sandbox::Sandbox;
use parquet::file::reader::SerializedFileReader;
use parquet::record::Field;
use std::collections::HashMap;
use std::fmt::Write;

pub struct Output {
    pub table: Table,
    /// Those of each row, if genotypes are called.
    pub calls: Vec<Vec<Call>>,
    /// All that the files say, genotypes included.
    pub text: String,
}

fn allele(reference: &[Contig], [contig, position, before, after]: [&str; 4]) -> Allele {
    let contig = reference.iter().position(|it| it.name == contig).unwrap();
    let site = Site { contig, position: position.parse().unwrap() };
    Allele { site, reference: before.into(), alternative: after.into() }
}

/// The whole table that a folder has in this format.
pub fn read(format: &str, sandbox: &Sandbox, folder: &str, reference: &[Contig]) -> Output {
    match format {
        "vcf" => parse_vcf(String::from_utf8(sandbox.vcf(folder)).unwrap(), reference),
        _ => read_parquet(sandbox, folder, reference),
    }
}

/// Also checks the fields that only repeat others: `AD`, and the sums in `INFO`.
pub fn parse_vcf(text: String, reference: &[Contig]) -> Output {
    let mut lines = text.lines().skip_while(|line| line.starts_with("##"));
    let samples = lines.next().unwrap().split('\t').skip(9).map(String::from).collect();
    let mut calls = Vec::new();
    let row = |line: &str| {
        let fields = Vec::from_iter(line.split('\t'));
        if fields[8].starts_with("GT:") {
            calls.push(fields[9..].iter().map(|cell| vcf_call(cell)).collect());
        }
        let cells = Vec::from_iter(
            fields[9..]
                .iter()
                .map(|it| vcf_cell(fields[8].split(':').zip(it.split(':')).collect())),
        );

        let info = HashMap::from_iter(fields[7].split(';').filter_map(|it| it.split_once('=')));
        let with_depth = cells.iter().filter(|cell| cell.depth > 0).count();
        assert_eq!(info["NS"], with_depth.to_string(), "{line}");
        let sum = |number: &dyn Fn(&Cell) -> u64| cells.iter().map(number).sum();
        let sums = Cell {
            depth: sum(&|cell| cell.depth),
            reference: [0, 1].map(|strand| sum(&|cell| cell.reference[strand])),
            allele: [0, 1].map(|strand| sum(&|cell| cell.allele[strand])),
        };
        assert_eq!(vcf_cell(info), sums, "{line}");
        (allele(reference, [fields[0], fields[1], fields[3], fields[4]]), cells)
    };
    let rows = lines.map(row).collect();
    Output { table: Table { samples, rows }, calls, text }
}

/// `GT` is the first field, and `PL` the last.
fn vcf_call(cell: &str) -> Call {
    let (name, _) = cell.split_once(':').unwrap();
    let (_, likelihoods) = cell.rsplit_once(':').unwrap();
    let likelihoods = Vec::from_iter(likelihoods.split(',').map(|number| number.parse().unwrap()));
    Call { name: name.into(), likelihoods: likelihoods.try_into().unwrap() }
}

fn vcf_cell(fields: HashMap<&str, &str>) -> Cell {
    let numbers = |key| Vec::from_iter(fields[key].split(',').map(|it| it.parse::<u64>().unwrap()));
    let (forward, reverse) = (numbers("ADF"), numbers("ADR"));
    let [reference, allele] = [0, 1].map(|index| [forward[index], reverse[index]]);
    assert_eq!(numbers("AD"), [reference, allele].map(|[forward, reverse]| forward + reverse));
    Cell { depth: fields["DP"].parse().unwrap(), reference, allele }
}

/// Parquet names the samples only in its rows, so a table without rows has no samples.
fn read_parquet(sandbox: &Sandbox, folder: &str, reference: &[Contig]) -> Output {
    let folder = format!("{folder}/variants.parquet");
    let files = sandbox.names(&folder).into_iter().filter(|name| name.ends_with(".parquet"));
    let open = |name| SerializedFileReader::try_from(sandbox.path(&folder).join(name).as_path());
    let (mut table, mut text) = (Table::default(), String::new());
    let mut calls = Vec::<Vec<Call>>::new();
    for record in files.flat_map(|name| open(name).unwrap()) {
        let record = record.unwrap();
        writeln!(text, "{record}").unwrap();
        let fields: HashMap<_, _> = record.get_column_iter().map(|(k, v)| (&k[..], v)).collect();
        let field = |name| match fields[name] {
            Field::Str(text) => text.clone(),
            number => number.to_string(),
        };
        let number = |name| field(name).parse().unwrap();

        let spelled = ["chrom", "pos", "ref", "alt"].map(field);
        let allele = allele(reference, spelled.each_ref().map(String::as_str));
        if table.rows.last().is_none_or(|(last, _)| *last != allele) {
            table.rows.push((allele, Vec::new()));
        }
        if table.rows.len() == 1 {
            table.samples.push(field("sample"));
        }
        if fields.contains_key("genotype") {
            let likelihoods =
                ["pl_hom_ref", "pl_het", "pl_hom_alt"].map(|name| field(name).parse().unwrap());
            calls.resize_with(table.rows.len(), Vec::new);
            calls.last_mut().unwrap().push(Call { name: field("genotype"), likelihoods });
        }
        let (_, cells) = table.rows.last_mut().unwrap();
        assert_eq!(table.samples[cells.len()], field("sample"));
        cells.push(Cell {
            depth: number("depth"),
            reference: ["ref_forward", "ref_reverse"].map(number),
            allele: ["alt_forward", "alt_reverse"].map(number),
        });
    }
    Output { table, calls, text }
}
