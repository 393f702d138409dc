//! Users' names as cells of a table with tabs.

use std::borrow::Cow;

/// A cell that spreadsheets and readers of CSV take for this text.
///
/// What would be a formula gets an apostrophe before it. So does such a text that has apostrophes already, so that
/// no two texts get one cell. One with a quotation mark, a tab or a line's end is quoted as in CSV.
pub fn tsv_cell(text: &str) -> Cow<'_, str> {
    let mut cell = Cow::from(text);
    if text.trim_start_matches('\'').starts_with(['=', '+', '-', '@']) {
        cell = format!("'{cell}").into();
    }
    if text.contains(['"', '\t', '\r', '\n']) {
        cell = format!("\"{}\"", cell.replace('"', "\"\"")).into();
    }
    cell
}
