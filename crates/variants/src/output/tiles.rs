//! A spike of the rival to making cells from pileups: one range's table is stored, as compact tiles.
//!
//! A night appends two: the new samples' columns, and the old samples' cells in the new rows. It still
//! needs the summary to find those rows, and the pileups to fill them. It has no top-up and no withdrawal.

use super::Counts;
use super::cells::Cells;
use super::compact::{self, Part};
use super::lines::Header;
use super::select::{Places, Plan};
use super::stored::{Scope, View};
use super::table::{Row, Table};
use crate::bgzf;
use crate::pileup::Change;
use sluice_mapreduce::cohort::Version;
use sluice_mapreduce::{PartBytes, Selection};
use std::collections::HashSet;

type RowKey = (String, u64, Change);

/// The stored table of one range.
#[derive(Default)]
pub struct Tiles {
    tiles: Vec<Vec<u8>>,
    rows: HashSet<RowKey>,
    samples: Vec<String>,
}

fn open(file: &Vec<u8>) -> Part<'_> {
    Part::open(PartBytes { file, bytes: file.len() as u64 }).unwrap()
}

fn key(row: &Row<'_>) -> RowKey {
    (row.contig.into(), row.position, row.change.clone())
}

impl Tiles {
    /// The table of a first version.
    pub fn new(part: PartBytes<'_>) -> Tiles {
        let mut tiles = Tiles::default();
        tiles.append(part);
        tiles
    }

    /// Brings the table up to a version that has more samples.
    pub fn append(&mut self, part: PartBytes<'_>) {
        let version = Version::open(part).unwrap().unwrap();
        let names = version.labels(version.all()).unwrap();
        let is_old =
            |place: &usize| self.samples.binary_search_by_key(&names[*place], |name| name).is_ok();
        let (old, new): (Vec<_>, Vec<_>) = (0..names.len()).partition(is_old);
        let mut new_rows = HashSet::new();
        let sites = View::open(&version, Scope::Samples(&[])).unwrap();
        sites
            .for_each_row(&Places::ALL, &mut |row| {
                new_rows.extend(self.rows.insert(key(&row)).then(|| key(&row)));
                Ok(())
            })
            .unwrap();

        let mut columns = Vec::new();
        compact::write_table(&View::open(&version, Scope::Samples(&new)).unwrap(), &mut columns)
            .unwrap();
        self.tiles.push(columns);
        if !old.is_empty() && !new_rows.is_empty() {
            let header = Header {
                contigs: new_rows.iter().map(|row| row.0.clone()).collect(),
                ..Header::default()
            };
            let regions =
                new_rows.iter().map(|(contig, at, _)| format!("{contig}:{at}-{at}")).collect();
            let plan = Plan::new(&header, &Selection { regions, ..Selection::default() }).unwrap();
            let (view, mut rows) =
                (View::open(&version, Scope::Samples(&old)).unwrap(), Vec::new());
            let mut out =
                compact::Writer::new(&mut rows, 0, self.samples.clone(), Default::default());
            view.for_each_row(&plan.regions, &mut |row| match new_rows.contains(&key(&row)) {
                true => {
                    out.write_row((row.contig, row.position), row.letters, row.change, row.counts)
                }
                false => Ok(()),
            })
            .unwrap();
            out.finish().unwrap();
            self.tiles.push(rows);
        }
        self.samples = names.iter().map(|name| name.to_string()).collect();
    }

    /// Writes the range's stretch of the VCF.
    pub fn export(&self, part: PartBytes<'_>, file: &mut Vec<u8>) {
        let version = Version::open(part).unwrap().unwrap();
        let cohort = View::open(&version, Scope::Cohort).unwrap();
        std::io::copy(&mut cohort.text().reader(0), file).unwrap();
        let (names, style) = cohort.columns().unwrap().unwrap();
        let next = |rows: &mut compact::PartRows<'_>| {
            rows.next().unwrap().map(|(contig, at, head)| (contig.to_owned(), at, head.change))
        };
        let mut readers = Vec::from_iter(self.tiles.iter().map(|tile| {
            let mut rows = open(tile).into_rows();
            let columns = Vec::from_iter(
                rows.samples().iter().map(|name| names.binary_search(&&name[..]).unwrap()),
            );
            (next(&mut rows), rows, columns)
        }));
        let (cells, mut out) = (&Cells::new(style, &names), bgzf::Writer::for_wide_rows(file));
        let [mut counts, mut some] = [(); 2].map(|()| vec![Counts::default(); names.len()]);
        View::open(&version, Scope::Samples(&[]))
            .unwrap()
            .for_each_row(&Places::ALL, &mut |row| {
                let wanted = Some(key(&row));
                for (head, rows, columns) in readers.iter_mut().filter(|(head, ..)| *head == wanted)
                {
                    rows.read_counts(&mut some[..columns.len()])?;
                    columns.iter().zip(&some).for_each(|(column, cell)| counts[*column] = *cell);
                    *head = next(rows);
                }
                Row { counts: &counts, cells, ..row }.append(
                    &mut out,
                    |out| &mut out.text,
                    bgzf::Writer::drain,
                )
            })
            .unwrap();
        out.finish().unwrap();
    }

    /// The sum of the depths in the selected cells.
    pub fn look_up(&self, plan: &[u8]) -> u64 {
        let (plan, mut sum) = (Plan::decode(plan).unwrap(), 0);
        if !self
            .rows
            .iter()
            .any(|(contig, at, _)| plan.regions.has_any(contig.as_bytes(), *at, *at))
        {
            return 0;
        }
        for tile in self.tiles.iter().map(open) {
            let (names, _) = tile.columns().unwrap().unwrap();
            let columns = match plan.samples.is_empty() {
                true => Vec::from_iter(0..names.len()),
                false => plan
                    .samples
                    .iter()
                    .filter_map(|place| names.binary_search(&&self.samples[*place][..]).ok())
                    .collect(),
            };
            if !columns.is_empty() {
                tile.for_each_row(&plan.regions, &mut |row| {
                    sum += columns.iter().map(|column| row.counts[*column].site.depth).sum::<u64>();
                    Ok(())
                })
                .unwrap();
            }
        }
        sum
    }

    /// The same without a stored table.
    pub fn from_pileups(part: PartBytes<'_>, plan: &[u8]) -> u64 {
        let (version, plan, mut sum) =
            (Version::open(part).unwrap().unwrap(), Plan::decode(plan).unwrap(), 0);
        let scope =
            if plan.samples.is_empty() { Scope::Cohort } else { Scope::Samples(&plan.samples) };
        View::open(&version, scope)
            .unwrap()
            .for_each_row(&plan.regions, &mut |row| {
                sum += row.counts.iter().map(|cell| cell.site.depth).sum::<u64>();
                Ok(())
            })
            .unwrap();
        sum
    }

    /// The room that it takes.
    pub fn bytes(&self) -> usize {
        self.tiles.iter().map(Vec::len).sum()
    }

    /// How many cells it has.
    pub fn cells(&self) -> usize {
        self.rows.len() * self.samples.len()
    }
}
