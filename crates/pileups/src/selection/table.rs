//! Reads the tables that options name, as people and spreadsheets save them.
//!
//! Cells are separated by tabs, semicolons, commas or spaces. Which of them is settled before any row is
//! parsed, so a bad row is never read in another way. Empty rows are skipped, and so are comments, whose first
//! cell begins with `#`. A line of titles may name the columns, in any order and either case, and may itself
//! begin with `#`. A few lines of caption may stand above it, unless they could be rows. Every other line is a
//! row, or an error.

use super::{BYTE_ORDER_MARK, open_text, unreadable};
use crate::zeros::refuse_zeros;
use sluice_mapreduce::{Failure, Result};
use std::path::Path;

/// A space stands for any run of spaces.
const SEPARATORS: [char; 4] = ['\t', ';', ',', ' '];
/// The titles are looked for in so many lines, not counting comments.
const MAX_CAPTION_LINES: usize = 10;
/// A line that no table can have. It is put after the last, where a quotation that is left open takes it in.
const END: &str = "\0";

/// The titles by which a column is known, as [`letters`] spells them.
pub type Column = &'static [&'static str];

/// A kind of table.
pub struct Shape<'a> {
    /// A line of titles is one that names the first of these and some other.
    pub columns: &'a [&'a [&'a str]],
    /// For the first few of them, the remarks in brackets that leave a title's meaning as it is.
    pub remarks: &'a [&'a [&'a str]],
    /// The number of a contig's first base, if the second and third columns have positions.
    pub counts_from: Option<u8>,
    /// Whether the first column has samples. Unlike contigs, their names may have spaces or begin with `#`.
    pub has_samples: bool,
    /// Whether a column that has this title may be at this place of a [plain](Row::Plain) row.
    pub may_be_at: fn(&str, usize) -> bool,
    /// Whether the values alone show that these cells are a plain row.
    pub explains_itself: fn(&[&str]) -> bool,
}

/// A line that is neither empty nor a sure comment.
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
    /// The same for each comment that could also be the row of a sample whose name begins with `#`.
    pub doubtful: Vec<(u64, T)>,
}

/// One record, which is longer than a line if a quotation spans several.
struct Line {
    number: u64,
    record: csv::StringRecord,
    separator: char,
}

/// A line of titles.
struct Titles {
    line: u64,
    cells: Vec<String>,
    /// Where each column is.
    places: Vec<Option<usize>>,
    separator: char,
    /// Where the further column is, if one is asked for.
    further: Option<Option<usize>>,
}

/// Reads the table at `path`. `parse` returns `None` for a row that says nothing.
pub fn read_table<T>(
    path: &Path,
    shape: &Shape<'_>,
    parse: impl Fn(Row<'_>) -> std::result::Result<Option<T>, String>,
) -> Result<Table<T>> {
    parse_table(path, &read_text(path, open_text(path)?)?, shape, None, parse)
}

/// The same, but a [titled](Row::Titled) row ends with its cell of a `further` column, which has no say in how the
/// table is read. If no title names that, it is the next one, provided that the others are in their plain order.
pub fn read_wider_table<T>(
    path: &Path,
    shape: &Shape<'_>,
    further: Column,
    parse: impl Fn(Row<'_>) -> std::result::Result<Option<T>, String>,
) -> Result<Table<T>> {
    parse_table(path, &read_text(path, open_text(path)?)?, shape, Some(further), parse)
}

/// Does either of those with a table's [text](read_text).
pub(super) fn parse_table<T>(
    path: &Path,
    text: &str,
    shape: &Shape<'_>,
    further: Option<Column>,
    parse: impl Fn(Row<'_>) -> std::result::Result<Option<T>, String>,
) -> Result<Table<T>> {
    let separator = shape.separator_of(text);
    let titles = shape.titles_of(text, separator).map_err(|(line, why)| at(path, line, &why))?;
    let titles = titles.map(|titles| Titles {
        further: further.map(|column| titles.place_of_further(column)),
        ..titles
    });
    let parse = |cells: &[&str]| match &titles {
        Some(titles) => parse(Row::Titled(&titles.arrange(cells, shape)?)),
        None => parse(Row::Plain(cells)),
    };
    let is_row = |cells: &[&str]| matches!(parse(cells), Ok(Some(_)));
    let begins_as_plain = titles.as_ref().is_none_or(|titles| titles.places[0] == Some(0));
    let begins_with_sample = shape.has_samples && begins_as_plain;
    let (mut rows, mut doubtful) = (Vec::new(), Vec::new());
    for line in lines(text, separator) {
        let line = if titles.is_none() && !shape.has_samples { line.split_as_bed() } else { line };
        let (number, cells) = (line.number, line.cells());
        let refuse = |why: &str| Err(at(path, number, why));
        let has_lines = |cells: &[&str]| cells.iter().any(|cell| cell.contains('\n'));
        let is_in_our_columns = match &titles {
            Some(titles) => titles.arrange(&cells, shape).is_ok_and(|ours| has_lines(&ours)),
            None => has_lines(&cells),
        };
        if is_in_our_columns || line.swallows_a_row(shape, is_row) {
            return refuse(&format!(
                "a quotation mark in line {number} makes the next line part of a cell, so remove it"
            ));
        }
        let is_sentence =
            line.is_prose() || line.separator == ' ' && line.is_comment() && rows.is_empty();
        match &titles {
            Some(titles) if cells == titles.cells => {}
            _ if !shape.has_samples && matches!(cells[0], "@HD" | "@SQ") => {
                return refuse(
                    "this begins a list of GATK or Picard, whose positions count from 1; convert \
                     it to BED",
                );
            }
            // Sorting a table can put its titles below some of its rows.
            Some(Titles { line: below, .. }) if number < *below => {
                if !line.is_comment() && is_row(&cells) {
                    return refuse(&format!(
                        "this may be a row, but stands above the titles in line {below}; move it \
                         below them, or begin it with #"
                    ));
                }
            }
            _ if !is_sentence && shape.are_other_titles(&cells, titles.as_ref()) => {
                return refuse("these titles do not fit the lines above; give all lines one order");
            }
            None if line.is_comment() && shape.is_counted_otherwise(&line) => {
                let from = shape.counts_from.unwrap_or_default();
                return refuse(&format!(
                    "these titles may count in another way than in bases from {from}, {} the end; \
                     convert the positions if so, and remove this line",
                    if from == 0 { "without" } else { "with" }
                ));
            }
            _ if line.is_remark() => {}
            _ if line.is_comment() => {
                let is_error = |at: usize| cells.get(at).is_some_and(|it| is_formulas_error(it));
                let is_numbered = !begins_as_plain && cells[0][1..].starts_with(char::is_numeric);
                if begins_with_sample {
                    doubtful.extend(parse(&cells).ok().flatten().map(|row| (number, row)));
                } else if (is_numbered || is_error(0)) && is_row(&cells)
                    || is_error(0) && is_error(1)
                {
                    return refuse(&format!(
                        "this may be a comment, or a row that begins with {}; put a space after \
                         the # of a comment, or change that cell",
                        cells[0]
                    ));
                }
            }
            _ if !shape.has_samples && line.has_grouped_digits() => {
                return refuse("its numbers may have digits in groups; join those, or use tabs");
            }
            _ => match parse(&cells) {
                Ok(row) => rows.extend(row.map(|row| (number, row))),
                Err(why) if cells[0].contains(SEPARATORS) => {
                    return refuse(&format!("{why} (this table has {separator:?} between cells)"));
                }
                Err(why) => return refuse(&why),
            },
        }
    }
    Ok(Table { titles: titles.map_or(Vec::new(), |titles| titles.cells), rows, doubtful })
}

/// The failure for a line of a table.
pub fn at(path: &Path, line: u64, problem: &str) -> Failure {
    Failure::Input(format!("{}: line {line}: {problem}", path.display()))
}

/// A title in lower case, and without spaces or punctuation.
pub fn letters(title: &str) -> String {
    title.to_lowercase().replace(|sign: char| !sign.is_alphanumeric(), "")
}

/// Whether a title is that of the column at this place, or of none of these.
pub fn is_in_order(columns: &[Column], title: &str, place: usize) -> bool {
    columns.iter().position(|column| column.contains(&title)).is_none_or(|own| own == place)
}

/// Whether two numbers follow the first of these cells.
pub(super) fn has_two_positions(cells: &[&str]) -> bool {
    cells.get(1..3).is_some_and(|two| two.iter().all(|cell| cell.starts_with(char::is_numeric)))
}

/// Whether a cell is what R, Python, a database or a spreadsheet in any language writes for a value that it
/// lacks, such as `NA`, `#NV` or `#REF!`.
pub fn marks_a_missing_value(cell: &str) -> bool {
    let is_of_a_name = |sign: char| sign.is_lowercase() || sign.is_ascii_digit();
    matches!(cell, "NA" | "N/A" | "n/a" | "<NA>" | "NaN" | "nan" | "NULL" | "null" | "\\N")
        || cell.starts_with("Err:")
        || cell.starts_with('#') && (cell.ends_with(['!', '?']) || !cell.contains(is_of_a_name))
}

/// Whether a cell is like `#N/A`, `#NV` or `#REF!`, and not just a name in capitals that is commented out.
fn is_formulas_error(cell: &str) -> bool {
    let has_sign = cell == "#NV" || cell.contains(['/', '!', '?']);
    cell.starts_with('#') && has_sign && marks_a_missing_value(cell)
}

/// The file's lines, each ended by a line feed, and then [`END`].
pub(super) fn read_text(path: &Path, mut file: impl std::io::Read) -> Result<String> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map_err(unreadable(path))?;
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
    Ok(lines + END)
}

/// The records of a text that are not empty.
fn lines(text: &str, separator: char) -> impl Iterator<Item = Line> {
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator as u8).has_headers(false).flexible(true);
    let all = reader.from_reader(text.as_bytes()).into_records().map(move |record| {
        let record = record.expect("a string can be read, and any number of cells will do");
        // The reader's own number is that of the first empty line before a record.
        let number = record.position().map_or(0, |start| {
            let rest = text.as_bytes()[start.byte() as usize..].iter();
            start.line() + rest.take_while(|byte| **byte == b'\n').count() as u64
        });
        Line { number, record, separator }.with_phrases_joined()
    });
    all.filter(|line| !matches!(line.cells()[..], [] | [END]))
}

impl Shape<'_> {
    /// That of the titles. Without those it is a tab if any row has one, and otherwise the sign that follows the
    /// first contig, or the first that all samples' rows have.
    fn separator_of(&self, text: &str) -> char {
        let is_filler = |sign| SEPARATORS.contains(&sign) || sign == '"';
        let rows = text.lines().map(str::trim).filter(|line| {
            let line = line.trim_start_matches(is_filler);
            let is_of_a_browser = !self.has_samples && is_for_a_browser(line);
            !(line.is_empty() || line == END || line.starts_with('#') || is_of_a_browser)
        });
        let of_titles = rows.clone().take(MAX_CAPTION_LINES).find_map(|row| {
            let has_titles = |line: Line| self.places(&line.cells()).is_some();
            SEPARATORS.into_iter().find(|sign| lines(row, *sign).any(has_titles))
        });
        let first = rows.clone().next().unwrap_or_default();
        let mut signs = SEPARATORS.into_iter().filter(|sign| first.contains(*sign));
        let of_rows = if rows.clone().any(|row| row.contains('\t')) {
            Some('\t')
        } else if self.has_samples {
            signs.clone().find(|sign| rows.clone().all(|row| row.contains(*sign))).or(signs.next())
        } else {
            let rest = first.trim_start_matches(|sign| !SEPARATORS.contains(&sign)).trim_start();
            signs.find(|sign| rest.starts_with(*sign)).filter(|_| !has_several_alts(first))
        };
        of_titles.or(of_rows).unwrap_or(' ')
    }

    /// Finds the titles. A comment above the first row has them only if no other line does.
    fn titles_of(
        &self,
        text: &str,
        separator: char,
    ) -> std::result::Result<Option<Titles>, (u64, String)> {
        let others = lines(text, separator).filter(|line| !line.is_comment());
        let top = Vec::from_iter(others.take(MAX_CAPTION_LINES));
        let is_as_wide =
            |line: &Line| top.first().is_some_and(|row| row.cells().len() == line.cells().len());
        let mut comments = Vec::from_iter(lines(text, separator).take_while(|line| {
            line.is_comment() || !self.has_samples && is_for_a_browser(line.cells()[0])
        }));
        // Words with spaces between them may be a sentence.
        let may_be_titles = |line: &Line| {
            let (cells, widest) = (line.cells(), top.iter().map(|row| row.cells().len()).max());
            let fit = |places: Vec<Option<usize>>| {
                places[0] == Some(0) && (self.has_samples || places.iter().all(|at| *at < widest))
            };
            separator != ' '
                || is_as_wide(line)
                || !line.is_prose()
                    && (widest == Some(cells.len()) || self.places(&cells).is_some_and(fit))
        };
        comments
            .retain(|line| line.is_comment() && may_be_titles(line) && !self.is_belied(line, &top));
        let telling =
            comments.iter().rev().filter(|line| !self.tell_the_plain_order(&line.cells()));
        let mut candidates = top.iter().chain(telling);
        if let Some((line, places)) =
            candidates.find_map(|line| Some((line, self.places(&line.cells())?)))
        {
            let cells = line.cells();
            let is_repeated = |at: usize| {
                cells[at + 1..].iter().any(|cell| self.title(cell) == self.title(cells[at]))
            };
            if let Some(&at) = places.iter().flatten().find(|at| is_repeated(**at)) {
                let why = format!("two columns have the title {:?}; rename one", cells[at]);
                return Err((line.number, why));
            }
            let is_plain = places.iter().zip(0..).all(|(place, own)| *place == Some(own));
            let fits_no_row = top.iter().all(|row| row.cells().len() != cells.len());
            if separator == ' ' && fits_no_row && !self.has_samples && !is_plain {
                let why = "this may be titles or a comment; use tabs, or put a space after the #";
                return Err((line.number, why.into()));
            }
            let cells = cells.into_iter().map(String::from).collect();
            return Ok(Some(Titles { line: line.number, cells, places, separator, further: None }));
        }
        let last = comments.last().filter(|line| is_as_wide(line) && !line.is_prose());
        match last.and_then(|line| Some((line.number, self.misplaced(&line.cells())?))) {
            None => Ok(None),
            Some((line, title)) => {
                let ours = Vec::from_iter(self.columns.iter().map(|column| column[0])).join(", ");
                let why =
                    format!("a column {title:?} is not expected there; use the titles {ours}");
                Err((line, why))
            }
        }
    }

    /// Whether some rows show that a comment above them is no line of titles: none fits it, and each can only be a plain one.
    fn is_belied(&self, comment: &Line, rows: &[Line]) -> bool {
        let words = comment.cells();
        let Some(places) = self.places(&words) else { return false };
        let belies = |row: &Line| {
            let cells = row.cells();
            let titled = places.iter().flatten().map(|at| *cells.get(*at).unwrap_or(&""));
            let fits = match self.has_samples {
                true => words.len() == cells.len(),
                false => (self.explains_itself)(&Vec::from_iter(titled)),
            };
            !fits && (self.explains_itself)(&cells)
        };
        // A position that has no known title may be meant otherwise, as a length is.
        let is_in_doubt = comment.separator != ' ' || !self.has_samples && places.contains(&None);
        !is_in_doubt && !rows.is_empty() && rows.iter().all(belies)
    }

    /// A cell's [`letters`], without a remark that is known to change no meaning, as in `start (bp)`.
    fn title(&self, cell: &str) -> String {
        let Some((word, remark)) = cell.split_once('(') else { return letters(cell) };
        let (word, remark) = (letters(word), letters(remark));
        let mut columns = self.columns.iter().zip(self.remarks);
        let is_idle =
            columns.any(|(names, idle)| names.contains(&&*word) && idle.contains(&&*remark));
        if is_idle { word } else { letters(cell) }
    }

    /// Where each column is, if these cells are titles. A column's first name wins over its others, but a
    /// table of places that begins in the plain order is read so.
    fn places(&self, cells: &[&str]) -> Option<Vec<Option<usize>>> {
        let titles = Vec::from_iter(cells.iter().map(|cell| self.title(cell)));
        let place = |column: &&[&str]| {
            column.iter().find_map(|name| titles.iter().position(|title| title == name))
        };
        place(&self.columns[0])?;
        let is_at_home = |(column, title): (&&[&str], &String)| column.contains(&title.as_str());
        let at_home = self.columns.iter().zip(&titles).take_while(|pair| is_at_home(*pair)).count();
        let places = Vec::from_iter(self.columns.iter().enumerate().map(|(own, column)| {
            if own < at_home && !self.has_samples { Some(own) } else { place(column) }
        }));
        Some(places).filter(|places| places.iter().flatten().count() > 1)
    }

    /// Whether a comment names the positions with another unit or origin than ours, as `start (kb)` and
    /// `start_one_based` do. Any other remark, such as an assembly's name, changes nothing.
    fn is_counted_otherwise(&self, comment: &Line) -> bool {
        let Some(from) = self.counts_from else { return false };
        // A comment may have spaces between its titles, whatever the rows have.
        let text = Vec::from_iter(&comment.record).join(" ").replace('[', "(").replace(']', ")");
        let spaced = Line { record: text.split(' ').collect(), separator: ' ', ..*comment };
        let spaced = spaced.with_phrases_joined();
        let has_cells = comment.separator != ' ' && comment.cells().len() > 2;
        let cells = if has_cells { comment.cells() } else { spaced.cells() };
        let [_, start, end, ..] = cells[..] else { return false };
        let [start, end] = [start, end].map(Counting::told_by);
        let differs = match from {
            // The end of BED is also its last base, counted from 1.
            0 if end.from_one => start.from_one || !(start.from_zero || end.from_zero),
            0 => start.from_one || end.is_included,
            _ => start.from_zero || end.from_zero || end.is_excluded,
        };
        (0..3).filter(|place| self.is_named(&cells, *place)).count() > 1
            && (differs || start.is_scaled || end.is_scaled)
    }

    /// Whether the cell at the place of a plain row's column has a name of that column in it.
    fn is_named(&self, cells: &[&str], place: usize) -> bool {
        let title = cells.get(place).map(|cell| letters(cell));
        title.is_some_and(|title| self.columns[place].iter().any(|name| title.contains(name)))
    }

    fn are_all_named(&self, cells: &[&str]) -> bool {
        (0..self.columns.len()).all(|place| self.is_named(cells, place))
    }

    /// Whether these cells name all columns in their plain order, though some in other words, such as `end_pos`.
    fn tell_the_plain_order(&self, cells: &[&str]) -> bool {
        let has_other_words =
            |places: Vec<_>| places.iter().zip(0..).any(|(place, own)| *place != Some(own));
        self.places(cells).is_some_and(has_other_words)
            && self.misplaced(cells).is_none()
            && self.are_all_named(cells)
    }

    /// A title among these that contradicts the order of a plain row. What follows all columns of a table of
    /// places is annotation, even if it is a gene's `start`.
    fn misplaced<'c>(&self, cells: &[&'c str]) -> Option<&'c str> {
        let is_whole = !self.has_samples && self.are_all_named(cells);
        let own = if is_whole { self.columns.len() } else { cells.len() };
        let mut all = cells.iter().copied().enumerate().take(own);
        all.find(|(place, cell)| !(self.may_be_at)(&letters(cell), *place)).map(|(_, cell)| cell)
    }

    /// Whether these cells begin a second table, whose columns are in another order.
    fn are_other_titles(&self, cells: &[&str], titles: Option<&Titles>) -> bool {
        self.places(cells).is_some_and(|places| match titles {
            Some(titles) => places != titles.places,
            None => self.misplaced(cells).is_some(),
        })
    }
}

/// What the title of a column of positions says about how they count.
struct Counting {
    from_zero: bool,
    from_one: bool,
    is_included: bool,
    is_excluded: bool,
    /// Whether its unit is not the base.
    is_scaled: bool,
}

impl Counting {
    fn told_by(title: &str) -> Counting {
        let (lower, joined) = (title.to_lowercase(), letters(title));
        let has = |parts: &[&str]| parts.iter().any(|part| joined.contains(part));
        let has_word = |words: &[&str]| {
            lower.split(|sign: char| !sign.is_alphabetic()).any(|word| words.contains(&word))
        };
        let counts_from = |numbers: [&str; 2]| {
            numbers.iter().any(|number| {
                ["base", "index", "offset"].iter().any(|word| has(&[&format!("{number}{word}")]))
                    || ["base", "from", "at"].iter().any(|word| has(&[&format!("{word}{number}")]))
                    || lower.contains(&format!("({number})"))
            })
        };
        let is_excluded = has(&["excl", "open", "notincl", "nonincl"]);
        Counting {
            from_zero: counts_from(["0", "zero"]) || has_word(&["bed"]),
            from_one: counts_from(["1", "one"]) || has_word(&["gff", "gtf", "vcf"]),
            is_included: has(&["incl", "closed"]) && !is_excluded,
            is_excluded,
            is_scaled: has_word(&["kb", "kbp", "mb", "mbp", "cm"])
                || has(&["kilo", "mega", "thousand", "million", "x1000"]),
        }
    }
}

/// Whether a line begins like `chr1:100:A:G,T`, whose comma is no separator.
fn has_several_alts(line: &str) -> bool {
    let is_alt = |text: &str| {
        text.starts_with(['*', '<'])
            || !text.is_empty() && text.chars().all(|base| "ACGTNacgtn".contains(base))
    };
    let word = line.split([' ', ';']).next().unwrap_or(line);
    let mut pieces = word.split(',');
    let first_alt = pieces.next().and_then(|allele| allele.rsplit_once([':', '-', '_']));
    first_alt.is_some_and(|(_, alt)| is_alt(alt)) && pieces.next().is_some_and(is_alt)
}

/// Whether a line of a BED file begins as the settings of a genome browser do.
pub(super) fn is_for_a_browser(line: &str) -> bool {
    matches!(line.split_whitespace().next(), Some("track" | "browser"))
}

impl Titles {
    /// A row's cell in each of the shape's columns.
    fn arrange<'c>(
        &self,
        cells: &[&'c str],
        shape: &Shape<'_>,
    ) -> std::result::Result<Vec<&'c str>, String> {
        // The comment above a BED file often names only its first three columns.
        let may_have_more =
            || !shape.has_samples && self.cells[0].starts_with('#') && self.are_in_order();
        if cells.len() > self.cells.len() && !may_have_more() {
            return Err("it has more cells than there are titles; give each column one".into());
        }
        // Spaces cannot show an empty cell, nor a title of two words. Only a first cell is surely in its column.
        let is_in_doubt = |place: &usize| (1..cells.len()).contains(place);
        if self.separator == ' '
            && cells.len() < self.cells.len()
            && shape.has_samples
            && self.places.iter().flatten().any(is_in_doubt)
        {
            return Err(
                "it has fewer cells than there are titles, and spaces do not tell which is \
                        missing; use tabs or commas, or put a space after the # of a comment"
                    .into(),
            );
        }
        let cell = |place: &Option<usize>| place.and_then(|at| cells.get(at).copied());
        let places = self.places.iter().chain(&self.further);
        Ok(places.map(|place| cell(place).unwrap_or_default()).collect())
    }

    fn are_in_order(&self) -> bool {
        self.places.iter().zip(0..).all(|(place, own)| *place == Some(own))
    }

    fn place_of_further(&self, column: Column) -> Option<usize> {
        let place = |name: &&str| self.cells.iter().position(|title| letters(title) == *name);
        let next = self.places.len();
        let title = self.cells.get(next).map(|title| letters(title));
        let is_other = matches!(title.as_deref(), Some("strand" | "score" | "width" | "length"));
        column.iter().find_map(place).or((self.are_in_order() && !is_other).then_some(next))
    }
}

impl Line {
    /// In a comment with spaces, a remark in brackets belongs to the word before it. And `and` or an arrow is no title.
    fn with_phrases_joined(self) -> Line {
        if self.separator != ' ' || !self.is_comment() {
            return self;
        }
        let mut cells = Vec::<String>::new();
        for word in self.record.iter().filter(|word| !matches!(*word, "" | "and" | "->")) {
            match cells.last_mut() {
                Some(last) if word.starts_with('(') || last.rfind('(') > last.rfind(')') => {
                    *last = format!("{last} {word}")
                }
                _ => cells.push(word.into()),
            }
        }
        Line { record: cells.into(), ..self }
    }

    /// In BED, a line that has no tab may stand among lines that do, and then has spaces between its cells.
    fn split_as_bed(self) -> Line {
        match self.separator == '\t' && self.record.len() == 1 {
            true => Line { record: self.record[0].split(' ').collect(), separator: ' ', ..self },
            false => self,
        }
    }

    fn first(&self) -> &str {
        let mut cells = self.record.iter().map(str::trim);
        cells.find(|cell| self.separator != ' ' || !cell.is_empty()).unwrap_or_default()
    }

    /// Its cells, up to the last that is not empty.
    fn cells(&self) -> Vec<&str> {
        let mut cells = cells_of(self.record.iter(), self.separator);
        if self.is_prose() && cells.len() > 1 && cells[0] == "#" {
            cells.remove(0);
        }
        cells
    }

    fn is_comment(&self) -> bool {
        self.first().starts_with('#')
    }

    /// Whether it is a comment that does not begin as any name does.
    fn is_remark(&self) -> bool {
        let rest = self.first().strip_prefix('#');
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with([' ', '#']))
    }

    /// Whether its cells may be just the words of a sentence.
    fn is_prose(&self) -> bool {
        self.separator == ' ' && self.is_remark()
    }

    /// Whether it is like `chr1,1,200,000,1,300,000`, which could also be the region from 1 to 200.
    fn has_grouped_digits(&self) -> bool {
        let is_group = |cell: &&str| cell.len() <= 3 && cell.parse::<u16>().is_ok();
        let groups = Vec::from_iter(self.cells().into_iter().skip(1).take_while(is_group));
        let number = |groups: &[&str]| {
            let is_one = groups[1..].iter().all(|group| group.len() == 3);
            groups.concat().parse::<u32>().ok().filter(|_| is_one && !groups[0].starts_with('0'))
        };
        let is_region = |(start, end)| number(start).zip(number(end)).is_some_and(|(a, b)| a < b);
        matches!(self.separator, ',' | ' ')
            && (2..groups.len()).any(|middle| is_region(groups.split_at(middle)))
    }

    /// A stray quotation mark, such as one for "ditto", makes the lines after it part of one cell. A note
    /// may have several lines too, but it is closed, and its further lines hardly look like rows.
    fn swallows_a_row(&self, shape: &Shape<'_>, is_row: impl Fn(&[&str]) -> bool) -> bool {
        let Line { record, separator, .. } = self;
        if !record.as_slice().contains('\n') {
            return false;
        }
        let whole = Vec::from_iter(record).join(&separator.to_string());
        let further = Vec::from_iter(whole.split('\n').skip(1));
        let is_row = |line: &&str| {
            let cells = cells_of(line.split(*separator), *separator);
            !cells.is_empty() && is_row(&cells)
        };
        // Any two words pass for a sample's row, so the line that closes the quotation must reach its column.
        let closes_as_a_row = record.iter().enumerate().any(|(column, cell)| {
            let last = cell.rsplit_once('\n').map(|(_, last)| last);
            cell.contains(*separator)
                && last.is_some_and(|last| last.split(*separator).count() > column)
        });
        whole.ends_with(END)
            || closes_as_a_row
            || further[..further.len() - usize::from(shape.has_samples)].iter().any(is_row)
    }
}

fn cells_of<'c>(pieces: impl Iterator<Item = &'c str>, separator: char) -> Vec<&'c str> {
    let mut cells = Vec::from_iter(pieces.map(str::trim));
    cells.retain(|cell| separator != ' ' || !cell.is_empty());
    while cells.pop_if(|cell| cell.is_empty()).is_some() {}
    cells
}
