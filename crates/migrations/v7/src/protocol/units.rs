//! Sizes, rates and spans of time as people write them.

use std::time::Duration;

const KIB: f64 = 1024.0;

fn scaled(text: &str, units: &[(&str, f64)], example: &str) -> Result<f64, String> {
    let text = text.trim();
    let (number, unit) = text.split_at(text.trim_end_matches(char::is_alphabetic).len());
    let scale = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit));
    match (number.trim().parse::<f64>(), scale) {
        (Ok(number), Some((_, scale))) if (0.0..1e18).contains(&(number * scale)) => {
            Ok(number * scale)
        }
        _ => Err(format!("cannot read `{text}`: write it like {example}")),
    }
}

/// Reads a size such as `64MiB`, `10GB` or `4096`, in bytes.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    let decimal = [("", 1.0), ("B", 1.0), ("kB", 1e3), ("MB", 1e6), ("GB", 1e9), ("TB", 1e12)];
    let binary = [("KiB", KIB), ("MiB", KIB.powi(2)), ("GiB", KIB.powi(3)), ("TiB", KIB.powi(4))];
    let short = [("K", KIB), ("M", KIB.powi(2)), ("G", KIB.powi(3)), ("T", KIB.powi(4))];
    scaled(text, &[&decimal[..], &binary, &short].concat(), "64MiB or 10GB")
        .map(|bytes| bytes as u64)
}

/// Reads a rate in bytes a second. `1Gbit`, `3.3Mbit/s`, `50M`, `50Mbps` and `50Mb/s` are bits, and
/// only a capital `B` is bytes, as in `2MB/s`.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let amount = without(text.trim(), &["/s", "ps"]);
    let (amount, unit_bytes) = match amount.strip_suffix('B') {
        Some(amount) => (amount, 1.0),
        None => (without(amount, &["bits", "bit", "b"]), 0.125),
    };
    let decimal = [("", 1.0), ("k", 1e3), ("M", 1e6), ("G", 1e9)];
    let binary = [("Ki", KIB), ("Mi", KIB.powi(2)), ("Gi", KIB.powi(3))];
    match scaled(amount, &[&decimal[..], &binary].concat(), "").map(|units| units * unit_bytes) {
        Ok(rate) if rate >= 1.0 => Ok(rate as u64),
        Ok(_) => Err(format!("a rate of `{text}` carries nothing: write it like 1Gbit")),
        Err(_) => Err(format!("cannot read `{text}`: write it like 1Gbit, 3.3Mbit or 2MB/s")),
    }
}

/// `text` less the first of `endings` that it has, in either case.
fn without<'t>(text: &'t str, endings: &[&str]) -> &'t str {
    let lower = text.to_ascii_lowercase();
    &text[..endings
        .iter()
        .find_map(|ending| lower.strip_suffix(ending))
        .map_or(text.len(), str::len)]
}

/// Reads a span such as `100ms`, `2s`, `0.1` (seconds), `10m` or `7d`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let units = [
        ("", 1.0),
        ("ms", 1e-3),
        ("s", 1.0),
        ("m", 60.0),
        ("min", 60.0),
        ("h", 3600.0),
        ("d", 86400.0),
    ];
    scaled(text, &units, "100ms, 2s or 7d").map(Duration::from_secs_f64)
}

/// Reads a span after which something is deleted. `14` and `6M` are refused, because their writer
/// probably means days and months, and not seconds and minutes.
pub fn parse_lifetime(text: &str) -> Result<Duration, String> {
    if text.trim().ends_with(|last: char| last == 'M' || !last.is_alphabetic()) {
        return Err(format!("`{text}` needs a unit: write it like 30min, 12h or 14d"));
    }
    parse_duration(text)
}

/// Writes a size with three significant digits, such as `1.50 GB`.
pub fn show_bytes(bytes: u64) -> String {
    let mut value = bytes as f64;
    for unit in ["B", "kB", "MB", "GB", "TB"] {
        if value < 999.5 {
            let decimals =
                if unit == "B" || value >= 99.95 { 0 } else { 1 + usize::from(value < 9.995) };
            return format!("{value:.decimals$} {unit}");
        }
        value /= 1000.0;
    }
    format!("{value:.2} PB")
}

/// Writes so many bytes a second as a network's rate, such as `9.54 Mbit/s`.
pub fn show_rate(bytes_per_s: u64) -> String {
    show_bytes(bytes_per_s.saturating_mul(8)).replace('B', "bit/s")
}

/// Writes a span of time as precisely as is useful.
pub fn show_seconds(span_s: f64) -> String {
    let whole = span_s.round() as u64;
    match span_s {
        ..0.1 => format!("{:.0} ms", span_s * 1e3),
        ..10.0 => format!("{span_s:.2} s"),
        ..120.0 => format!("{span_s:.1} s"),
        ..7200.0 => format!("{} min {} s", whole / 60, whole % 60),
        ..172_800.0 => format!("{} h {} min", whole / 3600, whole / 60 % 60),
        _ => format!("{} d {} h", whole / 86_400, whole / 3600 % 24),
    }
}
