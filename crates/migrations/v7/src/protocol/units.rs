//! Sizes, rates and spans of time as people write them.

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

pub fn parse_bytes(text: &str) -> Result<u64, String> {
    let decimal = [("", 1.0), ("B", 1.0), ("kB", 1e3), ("MB", 1e6), ("GB", 1e9), ("TB", 1e12)];
    let binary = [("KiB", KIB), ("MiB", KIB.powi(2)), ("GiB", KIB.powi(3)), ("TiB", KIB.powi(4))];
    let short = [("K", KIB), ("M", KIB.powi(2)), ("G", KIB.powi(3)), ("T", KIB.powi(4))];
    scaled(text, &[&decimal[..], &binary, &short].concat(), "64MiB or 10GB")
        .map(|bytes| bytes as u64)
}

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
