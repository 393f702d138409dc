//! Reads the tables that options name, as people and spreadsheets save them.
//!
//! Cells are separated by tabs, semicolons, commas or spaces: the first of these with which the table
//! can be read. Empty rows are skipped. A line of titles may name the columns, in any order and either
//! case, and a few lines of caption may stand above it, unless they could be rows. Every other line is a
//! row, or an error.

use super::{BYTE_ORDER_MARK, open_text, unreadable};
use crate::zeros::refuse_zeros;
use sluice_mapreduce::{Failure, Result};
use std::path::Path;

/// A space stands for any run of spaces and tabs, and so comes last.
const SEPARATORS: [u8; 4] = *b"\t;, ";
/// The titles are looked for in so many lines.
const MAX_CAPTION_LINES: usize = 10;

/// The titles by which a column is known, as [`letters`] spells them.
pub type Column = &'static [&'static str];

/// A line that is not empty.
#[derive(Clone, Copy)]
pub enum Row<'a> {
    /// Its cells, in a table without titles.
    Plain(&'a [&'a str]),
    /// Its cell in each of the columns that were asked for. That of a column which the table lacks is
    /// empty.
    Titled(&'a [&'a str]),
}

/// What was made of a table.
pub struct Table<T> {
    /// Its line of titles, if it has one.
    pub titles: Vec<String>,
    /// What was made of each row, with the number of its line.
    pub rows: Vec<(u64, T)>,
}

/// Why a table cannot be read with one separator.
struct Problem {
    line: u64,
    cells: usize,
    is_titled: bool,
    text: String,
}

/// Reads the table at `path`. A line of titles is one that names the first of `columns` and some other,
/// and that `parse` refuses as a plain row. It returns `None` for a comment.
pub fn read_table<T>(
    path: &Path,
    columns: &[&[&str]],
    parse: impl Fn(Row<'_>) -> std::result::Result<Option<T>, String>,
) -> Result<Table<T>> {
    let mut bytes = Vec::new();
    open_text(path)?.read_to_end(&mut bytes).map_err(unreadable(path))?;
    let text = str::from_utf8(&bytes).map_err(|error| {
        let line = bytes[..error.valid_up_to()].split(|&byte| byte == b'\n').count();
        at(path, line as u64, "this is not text in UTF-8; save the table as \"CSV UTF-8\"")
    })?;
    let mut lines = String::with_capacity(text.len());
    for (line, number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
        refuse_zeros(line.as_bytes())
            .map_err(|why| at(path, number, &format!("{why}; check it")))?;
        match line.trim_start_matches(BYTE_ORDER_MARK) {
            // A quotation mark in a comment must not take in the lines after it.
            comment if comment.starts_with('#') => lines.push_str(&comment.replace('"', "")),
            line => lines.push_str(line),
        }
        lines.push('\n');
    }
    let (mut problems, mut is_empty) = (Vec::new(), false);
    for separator in SEPARATORS {
        if separator == b' ' {
            lines = lines.replace('\t', " ");
        }
        match read_rows(&lines, separator, columns, &parse) {
            // What is a comment with one separator may be a row with another.
            Ok(table) if table.rows.is_empty() && table.titles.is_empty() => is_empty = true,
            Ok(table) => return Ok(table),
            // Titles show which separator is meant.
            Err(problem) if problem.is_titled => return Err(at(path, problem.line, &problem.text)),
            Err(problem) => problems.push(problem),
        }
    }
    let furthest = problems.into_iter().rev().max_by_key(|problem| (problem.line, problem.cells));
    match furthest.filter(|_| !is_empty) {
        Some(problem) => Err(at(path, problem.line, &problem.text)),
        None => Ok(Table { titles: Vec::new(), rows: Vec::new() }),
    }
}

/// The failure for a line of a table.
pub fn at(path: &Path, line: u64, problem: &str) -> Failure {
    Failure::Input(format!("{}: line {line}: {problem}", path.display()))
}

/// A title in lower case, and without spaces or punctuation.
pub fn letters(title: &str) -> String {
    title.to_lowercase().replace(|sign: char| !sign.is_alphanumeric(), "")
}

fn read_rows<T>(
    text: &str,
    separator: u8,
    columns: &[&[&str]],
    parse: &impl Fn(Row<'_>) -> std::result::Result<Option<T>, String>,
) -> std::result::Result<Table<T>, Problem> {
    let mut table = Table { titles: Vec::new(), rows: Vec::new() };
    // Where each column is, and the lines that are errors unless titles follow them.
    let (mut places, mut caption) =
        (None::<Vec<Option<usize>>>, Vec::<(Problem, Vec<String>)>::new());
    let parse_titled = |cells: &[&str], places: &[Option<usize>], titles: usize| {
        if cells.len() > titles {
            return Err("it has more cells than there are titles; give each column one".into());
        }
        let cell = |place: &Option<usize>| place.and_then(|at| cells.get(at).copied());
        let ordered = places.iter().map(|place| cell(place).unwrap_or_default());
        parse(Row::Titled(&Vec::from_iter(ordered)))
    };
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator).has_headers(false).flexible(true);
    for record in reader.from_reader(text.as_bytes()).records() {
        let record = record.expect("a string can be read, and any number of cells will do");
        let mut cells = Vec::from_iter(record.iter().map(str::trim));
        cells.retain(|cell| separator != b' ' || !cell.is_empty());
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        if cells.is_empty() || cells == table.titles {
            continue;
        }
        let (line, is_titled) = (line_of(&record, text), places.is_some());
        let problem = |text| Problem { line, cells: cells.len(), is_titled, text };
        let has_lines = record.iter().any(|cell| cell.contains('\n'));
        if has_lines && (!is_titled || swallows_a_line(&record, separator)) {
            return Err(problem(format!(
                "a quotation mark in line {line} makes the next line part of a cell, so remove it"
            )));
        }
        let is_at_top = !is_titled && table.rows.is_empty() && caption.len() < MAX_CAPTION_LINES;
        let is_unread = || parse(Row::Plain(&cells)).is_err();
        if is_at_top && let Some(found) = find_titles(&cells, columns).filter(|_| is_unread()) {
            let found = found.map_err(|text| Problem { is_titled: true, ..problem(text) })?;
            // Sorting a table can put its titles below some of its rows.
            for (above, its_cells) in caption.drain(..) {
                let its_cells = Vec::from_iter(its_cells.iter().map(String::as_str));
                let is_row = matches!(parse_titled(&its_cells, &found, cells.len()), Ok(Some(_)));
                if is_row && !its_cells[0].starts_with('#') {
                    let text = format!(
                        "this may be a row, but stands above the titles in line {line}; move it \
                         below them, or begin it with #"
                    );
                    return Err(Problem { is_titled: true, text, ..above });
                }
            }
            places = Some(found);
            table.titles = cells.into_iter().map(String::from).collect();
            continue;
        }
        let row = match &places {
            None => parse(Row::Plain(&cells)),
            Some(places) => parse_titled(&cells, places, table.titles.len()),
        };
        match row {
            Ok(None) => {}
            Ok(Some(row)) if caption.is_empty() => table.rows.push((line, row)),
            Err(text) if is_at_top => {
                caption.push((problem(text), cells.iter().copied().map(String::from).collect()))
            }
            Err(text) if caption.is_empty() => return Err(problem(text)),
            Ok(Some(_)) | Err(_) => break,
        }
    }
    caption.into_iter().next().map_or(Ok(table), |(problem, _)| Err(problem))
}

/// Where each column is, if these cells are titles.
fn find_titles(
    cells: &[&str],
    columns: &[&[&str]],
) -> Option<std::result::Result<Vec<Option<usize>>, String>> {
    let titles = Vec::from_iter(cells.iter().map(|cell| letters(cell)));
    // A column's first name wins over its others.
    let place = |column: &&[&str]| {
        column.iter().find_map(|name| titles.iter().position(|title| title == name))
    };
    let places = Vec::from_iter(columns.iter().map(place));
    if places[0].is_none() || places.iter().flatten().count() < 2 {
        return None;
    }
    let repeated = places.iter().flatten().find(|&&at| titles[at + 1..].contains(&titles[at]));
    Some(match repeated {
        Some(&at) => Err(format!("two columns have the title {:?}; rename one", cells[at])),
        None => Ok(places),
    })
}

/// The reader's own number is that of the first empty line before a record.
fn line_of(record: &csv::StringRecord, text: &str) -> u64 {
    record.position().map_or(0, |start| {
        let rest = text.as_bytes()[start.byte() as usize..].iter();
        start.line() + rest.take_while(|byte| **byte == b'\n').count() as u64
    })
}

/// A stray quotation mark, such as one for "ditto", makes the lines after it part of one cell. A note
/// under a title may have several lines too, but hardly a further one with as many separators as a line
/// of the table.
fn swallows_a_line(record: &csv::StringRecord, separator: u8) -> bool {
    let separator = char::from(separator);
    let has_all_columns = |text: &str| text.split(separator).count() >= record.len();
    record.iter().any(|cell| cell.contains('\n') && has_all_columns(cell)) && {
        let whole = Vec::from_iter(record).join(&separator.to_string());
        whole.split('\n').skip(1).any(has_all_columns)
    }
}
