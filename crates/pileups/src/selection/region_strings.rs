//! Regions as samtools writes them on a command line, such as `chr7:55,000,000-55,300,000`.

use super::regions::Region;
use super::{PassedOver, unknown_contig};

/// Parses regions that are separated by commas. Each is `CONTIG`, `CONTIG:FIRST-LAST`,
/// `CONTIG:FIRST` (to the contig's end) or `CONTIG:-LAST`. Positions count from 1 and include both
/// ends. `contig_id` looks a name up, which is how a colon in a contig's name is recognised.
pub fn parse_regions(
    text: &str,
    contig_id: impl Fn(&str) -> Option<u32>,
) -> Result<Vec<Region>, String> {
    parse_known_regions(text, contig_id, None)
}

/// The same, but those on other contigs are only counted, if there is a count of the `unknown`.
pub fn parse_known_regions(
    text: &str,
    contig_id: impl Fn(&str) -> Option<u32>,
    mut unknown: Option<&mut PassedOver>,
) -> Result<Vec<Region>, String> {
    let mut regions = Vec::new();
    for text in split_list(text, &contig_id)? {
        match (
            parse_region(&text, &contig_id),
            unknown.as_mut().zip(unknown_contig_of(&text, &contig_id)),
        ) {
            (Err(_), Some((unknown, contig))) => unknown.add(contig),
            (parsed, _) => regions.push(parsed?),
        }
    }
    Ok(regions)
}

/// The contig of a region that is sound but for that. What looks like the name of a file that is missing is none.
fn unknown_contig_of(text: &str, contig_id: impl Fn(&str) -> Option<u32>) -> Option<&str> {
    let braced = text.strip_prefix('{').and_then(|rest| rest.split_once('}'));
    let is_extension = |end: &str| end.contains(|letter: char| letter.is_ascii_alphabetic());
    let is_like_a_file =
        text.contains('/') || text.rsplit_once('.').is_some_and(|(_, end)| is_extension(end));
    let (contig, range) = match braced {
        Some((contig, rest)) => (contig, rest.strip_prefix(':').unwrap_or(rest)),
        None => text.rsplit_once(':').or((!is_like_a_file).then_some((text, "")))?,
    };
    (!contig.is_empty() && contig_id(contig).is_none() && bounds(range).is_some()).then_some(contig)
}

/// Splits at the commas between regions, and drops those that group a position's digits.
fn split_list(text: &str, contig_id: &impl Fn(&str) -> Option<u32>) -> Result<Vec<String>, String> {
    let is_group = |piece: &str| {
        let group = piece.split('-').next().unwrap_or_default();
        group.len() == 3 && position(group).is_some() && !piece.contains(':')
    };
    let ends_in_position =
        |region: &str| region.contains(':') && region.ends_with(|last: char| last.is_ascii_digit());
    let (mut regions, mut pieces) = (Vec::<String>::new(), text.split(',').peekable());
    while let Some(piece) = pieces.next() {
        match regions.last_mut() {
            Some(region) if is_group(piece) && ends_in_position(region) => {
                let is_region = |text: &str| parse_region(text, contig_id).is_ok();
                let goes_on = pieces.peek().is_some_and(|next| is_group(next) && !is_region(next));
                if is_region(region) && is_region(piece) && !goes_on {
                    return Err(format!(
                        "{region},{piece} is ambiguous; write {region}{piece} or {region},{{{piece}}}"
                    ));
                }
                region.push_str(piece);
            }
            _ => regions.push(piece.into()),
        }
    }
    Ok(regions)
}

fn parse_region(text: &str, contig_id: impl Fn(&str) -> Option<u32>) -> Result<Region, String> {
    let braced = text.strip_prefix('{').and_then(|rest| rest.split_once('}'));
    let (name, range) = match (braced, text.rsplit_once(':')) {
        (Some((name, rest)), _) => (name, rest.strip_prefix(':').unwrap_or(rest)),
        (None, Some((name, range))) if contig_id(text).is_none() => (name, range),
        (None, Some((name, range))) if contig_id(name).is_some() && bounds(range).is_some() => {
            return Err(format!("{text} is ambiguous; write {{{text}}} or {{{name}}}:{range}"));
        }
        (None, _) => (text, ""),
    };
    let contig = contig_id(name).ok_or_else(|| unknown_contig(name))?;
    let (start, end) = bounds(range).ok_or_else(|| {
        format!("{text} is not a region; write CONTIG:FIRST-LAST, with positions counted from 1")
    })?;
    Ok(Region { contig, start, end })
}

/// The start and the end of `FIRST-LAST`, counted from 0. Either may be left out.
pub(super) fn bounds(range: &str) -> Option<(u32, u32)> {
    let (first, last) = range.split_once('-').unwrap_or((range, ""));
    let start = if first.is_empty() { 0 } else { position(first)?.checked_sub(1)? };
    let end = if last.is_empty() { u32::MAX } else { position(last)? };
    (start < end).then_some((start, end))
}

pub(super) fn position(digits: &str) -> Option<u32> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: u32 = u32::MAX;

    fn parse(text: &str) -> Result<Vec<(u32, u32, u32)>, String> {
        let contigs = ["chr1", "100", "HLA-A*01:01", "chr1:5"];
        let contig_id = |name: &str| (0..).zip(contigs).find(|it| it.1 == name).map(|it| it.0);
        let regions = parse_regions(text, contig_id)?;
        Ok(regions.iter().map(|region| (region.contig, region.start, region.end)).collect())
    }

    #[test]
    fn a_comma_separates_regions_unless_it_groups_digits() {
        assert_eq!(parse("chr1:1,000-2,000,000").unwrap(), [(0, 999, 2_000_000)]);
        assert_eq!(parse("chr1:7-8,100:3-4").unwrap(), [(0, 6, 8), (1, 2, 4)]);
        assert_eq!(parse("chr1,100").unwrap(), [(0, 0, END), (1, 0, END)]);
    }

    #[test]
    fn a_contig_may_have_a_colon_in_its_name() {
        assert_eq!(parse("HLA-A*01:01,HLA-A*01:01:9").unwrap(), [(2, 0, END), (2, 8, END)]);
        assert!(parse("chr1:5").unwrap_err().contains("ambiguous"));
        assert_eq!(parse("{chr1:5},{chr1}:5").unwrap(), [(3, 0, END), (0, 4, END)]);
    }

    #[test]
    fn mistakes_are_refused() {
        for text in ["chr1:0-5", "chr1:9-8", "chr1:a-b", "chr1:1-2-3", "chr1:1-99999999999"] {
            assert!(parse(text).unwrap_err().contains("not a region"), "{text}");
        }
        for text in ["chr2", "chr2:1-5", "chr1,", ""] {
            assert!(parse(text).unwrap_err().contains("no contig"), "{text}");
        }
    }
}
